#include "management/launch/action_log.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "core/config/values.h"
#include "daemon/daemon_interface.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// No switch's file has this extension.
constexpr const char* kRingFileName = "actions.ring";

// It takes no lock, which a stopped command could keep.
struct Ring {
  struct Slot {
    // 1 + the index of the entry, once `text` has it.
    std::atomic<uint64_t> number;
    // Ends with a zero byte.
    std::array<char, 248 + 6 * kMaxLinksPerSwitch> text;
  };

  std::atomic<uint64_t> count;
  std::array<Slot, 100> slots;
};

Ring& GetRing(const MemoryMap& map) { return *reinterpret_cast<Ring*>(map.bytes().data()); }

MemoryMap OpenRing(const fs::path& directory) {
  MemoryMap map = MemoryMap::OpenFile(directory / kRingFileName);
  if (map.bytes().size() != sizeof(Ring)) {
    throw OperationError((directory / kRingFileName).string() + " has the wrong size");
  }
  return map;
}

// Not the process id, which is unique only within a namespace.
uint32_t GetWriterId() {
  static const uint32_t id = std::random_device()();
  return id;
}

int64_t FormatTime(TimePoint time) { return time.time_since_epoch().count(); }
TimePoint ParseTime(const Json& time) { return TimePoint(Duration(time.get<int64_t>())); }

ControlChange ParseChange(const Json& entry) {
  ControlChange change{
      .kind = ParseEnum<ChangeKind>(entry.at("change").get<std::string>(), "change"),
      .target = entry.at("target_label"),
      .value = entry.at("value"),
      .neighbors = entry.value("neighbors", std::vector<SwitchLabel>()),
      .begin = ParseTime(entry.value("begin_ns", entry.at("time_ns")))};
  if (change.kind == ChangeKind::kFault) {
    change.action = ParseEnum<FaultAction>(entry.at("action").get<std::string>(), "action");
  }
  if (entry.contains("peer_label")) change.peer = entry.at("peer_label").get<SwitchLabel>();
  if (entry.contains("lease_end_ns")) change.lease_end = ParseTime(entry.at("lease_end_ns"));
  if (entry.contains("begin_ns")) change.end = ParseTime(entry.at("time_ns"));
  return change;
}

}  // namespace

void CreateActionLog(const fs::path& directory) {
  MemoryMap::CreateFile(directory / kRingFileName, sizeof(Ring));
}

void ClearActionLog(const fs::path& directory) {
  fs::remove(directory / kActionLogFileName);
  std::ranges::fill(OpenRing(directory).bytes(), 0);
}

void AppendToActionFile(const fs::path& directory, const Json& entry) {
  const std::string line = entry.dump() + '\n';
  const fs::path path = directory / kActionLogFileName;
  // One write with O_APPEND, so that concurrent writers do not interleave.
  const FileDescriptor file(CheckSystemCall(
      open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), path.c_str()));
  const int written_size =
      CheckSystemCall(static_cast<int>(write(file.get(), line.data(), line.size())), path.c_str());
  if (written_size < std::ssize(line)) {
    throw OperationError(
        fmt::format("{}: only {} of {} bytes were written; is the file system full?", path.string(),
                    written_size, line.size()));
  }
}

void AppendToActionRing(const fs::path& directory, const Json& entry) {
  const std::string line = entry.dump();
  if (line.size() >= sizeof(Ring::Slot::text)) {
    throw OperationError(fmt::format("{} cannot take {} bytes", kRingFileName, line.size()));
  }
  const MemoryMap map = OpenRing(directory);
  Ring& ring = GetRing(map);
  const uint64_t index = ring.count++;
  Ring::Slot& slot = ring.slots[index % ring.slots.size()];
  std::copy_n(line.c_str(), line.size() + 1, slot.text.begin());
  slot.number = index + 1;
}

Json FormatChange(const ControlChange& change) {
  Json entry = {
      {"time_ns", FormatTime(change.end.value_or(change.begin))},
      {"action", change.kind == ChangeKind::kFault ? GetName(change.action) : GetName(change.kind)},
      {"change", GetName(change.kind)},
      {"target_label", change.target},
      {"value", change.value},
      {"writer", GetWriterId()}};
  if (change.peer) entry["peer_label"] = *change.peer;
  if (change.kind == ChangeKind::kPorts) entry["neighbors"] = change.neighbors;
  if (change.kind == ChangeKind::kRenewal) entry["lease_end_ns"] = FormatTime(change.lease_end);
  if (change.end) entry["begin_ns"] = FormatTime(change.begin);
  return entry;
}

ActionLogReader::ActionLogReader(const fs::path& directory)
    : path_(directory / kActionLogFileName), ring_(OpenRing(directory)) {}

std::vector<Json> ActionLogReader::ReadEntries() {
  std::vector<std::string> lines;
  ReadRing(lines);
  // The file is missing before the first action.
  std::error_code error;
  if (fs::file_size(path_, error) > offset_ && !error) {
    std::ifstream file(path_);
    file.seekg(static_cast<std::streamoff>(offset_));
    // A line without its newline is still being written.
    for (std::string line; std::getline(file, line) && !file.eof(); offset_ += line.size() + 1) {
      // Anything before the last brace is the remainder of a short write.
      lines.push_back(line.substr(line.rfind('{')));
    }
  }
  std::vector<Json> entries;
  entries.reserve(lines.size());
  for (const std::string& line : lines) entries.push_back(Json::parse(line));
  std::ranges::stable_sort(entries, {},
                           [](const Json& entry) { return ParseTime(entry.at("time_ns")); });
  return entries;
}

void ActionLogReader::ReadRing(std::vector<std::string>& lines) {
  const Ring& ring = GetRing(ring_);
  std::vector<uint64_t> indexes = std::exchange(unfinished_indexes_, {});
  for (const uint64_t end = ring.count; ring_cursor_ < end;) indexes.push_back(ring_cursor_++);
  for (const uint64_t index : indexes) {
    const Ring::Slot& slot = ring.slots[index % ring.slots.size()];
    const bool is_finished = slot.number == index + 1;
    const auto text = slot.text;
    std::atomic_thread_fence(std::memory_order_acquire);
    if (ring.count - index > ring.slots.size()) {
      has_missed_entry_ = true;
    } else if (is_finished) {
      lines.emplace_back(text.data());
    } else {
      unfinished_indexes_.push_back(index);
    }
  }
}

std::vector<ControlChange> ActionLogReader::ReadChanges() {
  has_missed_entry_ = false;
  std::vector<ControlChange> changes;
  for (const Json& entry : ReadEntries()) {
    if (entry.contains("change") && entry.at("writer") != GetWriterId()) {
      changes.push_back(ParseChange(entry));
    }
  }
  if (std::exchange(has_read_changes_, true) && has_missed_entry_) {
    throw OperationError(
        fmt::format("{} cannot grow, and {} has overwritten actions; is the file system full?",
                    path_.string(), kRingFileName));
  }
  return changes;
}

}  // namespace suvi
