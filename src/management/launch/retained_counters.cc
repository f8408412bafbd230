#include "management/launch/retained_counters.h"

#include <fmt/core.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <utility>

#include "base/errors.h"
#include "daemon/io/sent_frame_counter.h"
#include "daemon/io/tap_device.h"

namespace suvi {

RetainedCounters::RetainedCounters() {
  // Only root can open a counter.
  if (geteuid() != 0) return;
  try {
    directory_watch_ =
        FileDescriptor(CheckSystemCall(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "inotify_init1"));
    // WriteTapRecord renames its file.
    CheckSystemCall(inotify_add_watch(directory_watch_.get(), ".", IN_MOVED_TO),
                    "inotify_add_watch");
  } catch (const std::system_error& error) {
    PrintWarning(
        fmt::format("tap_kernel_drop may omit frames of deleted devices: {}", error.what()));
  }
  ReadRecords();
}

void RetainedCounters::AddToPoll(PollSet& poll_set) {
  if (directory_watch_.is_open()) poll_set.Add(directory_watch_, POLLIN, events_);
}

void RetainedCounters::HandleChanges() {
  if (std::exchange(events_, 0) == 0) return;
  std::array<char, 4096> buffer;
  while (read(directory_watch_.get(), buffer.data(), buffer.size()) > 0) {
  }
  ReadRecords();
}

void RetainedCounters::ReadRecords() try {
  std::map<uint32_t, std::shared_ptr<void>> counters;
  for (const auto& entry : std::filesystem::directory_iterator(".")) {
    const std::optional<TapRecord> record = ReadTapRecordFile(entry.path());
    if (!record) continue;
    const uint32_t id = record->sent_counter_id;
    counters[id] = counters_[id] ? counters_[id] : RetainSentFrameCounter(id);
  }
  counters_ = std::move(counters);
} catch (const std::filesystem::filesystem_error& error) {
  PrintWarning(error.what());
}

}  // namespace suvi
