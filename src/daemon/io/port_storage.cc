#include "daemon/io/port_storage.h"

#include <unistd.h>

#include "base/errors.h"
#include "base/system_time.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/frame_cursor.h"
#include "daemon/io/frame_segmenter.h"
#include "daemon/io/memory_budget.h"
#include "daemon/io/spare_space.h"

namespace suvi {
namespace {

static_assert(sizeof(ProcessCommits::read_buffer) >= kLengthPrefixSize + kMaxFrameSize);

// Holds a stream port's largest frame, or a TAP port's kept read and the frames of one more TCP
// segment, so a port works in a full file system.
constexpr size_t kMinFileSize = 160 << 10;
constexpr size_t kMaxGrowthSize = 64 << 10;
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

MemoryMap MapInputFile(const std::filesystem::path& path, size_t max_size) {
  const size_t min_size = std::min(kMinFileSize, max_size);
  MemoryMap::GrowFile(path, min_size);
  // A copy of the file may have holes.
  if (const size_t size = std::filesystem::file_size(path); size > min_size) {
    MemoryMap::GrowFile(path, size);
  }
  return MemoryMap::OpenFile(path, max_size);
}

}  // namespace

PortStorage PortStorage::SelectStreamClass(TrafficClass traffic_class) const {
  PortStorage storage = *this;
  storage.stream_class = traffic_class;
  storage.input_path = GetClassInputPath(input_path, traffic_class);
  return storage;
}

TapInputCommit PortStorage::RecoverTapCommit(std::optional<TapReadTotals> device_totals) const {
  DoubleBuffer<TapInputCommit>& commit = port_commits().tap;
  if (commit.Get().rx_frames > rx_frames()) commit.Swap();
  TapInputCommit last = commit.Get();
  if (!std::exchange(last.is_reading, false) ||
      last.read_header[0] == TapInputCommit::kUnreadFlags) {
    return last;
  }
  // The call's result has ended with the process, and only the device knows the read's size.
  const bool has_size = device_totals && device_totals->count == last.read_totals.count + 1 &&
                        device_totals->size - last.read_totals.size <= kMaxFrameSize;
  last.read_size = has_size ? device_totals->size - last.read_totals.size : kMaxFrameSize;
  const size_t frame_count = FrameSegmenter(std::bit_cast<VirtioHeader>(last.read_header),
                                            Bytes(commits.read_buffer).first(last.read_size))
                                 .frame_count();
  last.frame_count += frame_count;
  last.unqueued_count = has_size ? frame_count : 0;
  return last;
}

void PortStorage::CommitTapReadTotals(TapReadTotals device_totals, bool is_same_device) const {
  TapInputCommit next =
      RecoverTapCommit(is_same_device ? std::optional(device_totals) : std::nullopt);
  next.read_totals = device_totals;
  port_commits().tap.Set(next);
}

void PortStorage::DiscardTapInput() const {
  CommitRefusals(port_commits().tap, {}, RefusalReason::kInputLost, RecoverTapCommit().frame_count);
}

void PortStorage::CommitStreamRead() const {
  StreamInputCommit next = stream_commits().input.Get();
  if (!std::exchange(next.is_reading, false) || next.read_number != commits.read_count.Get())
    return;
  next.size += commits.read_message.msg_len;
  const FrameCursor::Totals totals =
      FrameCursor{Bytes(commits.read_buffer).first(next.size), next.skip_size}.ScanRest();
  next.frame_count = totals.frame_count;
  next.end = totals.end;
  CommitRefusals(stream_commits().input, next, RefusalReason::kMalformed, totals.invalid_count);
}

void PortStorage::DiscardStreamInput() const {
  for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
    SelectStreamClass(traffic_class).ReplaceStreamInput({});
  }
}

void PortStorage::ReplaceStreamInput(const StreamInputCommit& next) const {
  CommitStreamRead();
  const StreamInputCommit last = stream_commits().input.Get();
  const uint64_t frame_count =
      last.frame_count - std::min<uint64_t>(last.CountTakenFrames(rx_frames()), last.frame_count);
  CommitRefusals(stream_commits().input, next, RefusalReason::kInputLost,
                 frame_count + (last.end.is_in_frame ? 1 : 0));
}

InputFile::InputFile(std::filesystem::path path, size_t max_size)
    : path_(std::move(path)), max_size_(max_size), map_(MapInputFile(path_, max_size)) {
  size_ = map_.bytes().size();
}

bool InputFile::Grow(size_t size) try {
  const TimePoint now = GetMonotonicTime();
  if (size > max_size_ || now < retry_time_) return false;
  retry_time_ = now + kRetryInterval;
  if (!HasSpareFileSpace(path_)) throw std::system_error(ENOSPC, std::generic_category());
  size = std::clamp(size_ + std::min(size_, kMaxGrowthSize), size, max_size_);
  if (!GetProcessMemoryBudget().Reserve(size - size_)) {
    throw std::system_error(ENOMEM, std::generic_category());
  }
  MemoryMap::GrowFile(path_, size, size_);
  size_ = size;
  retry_time_ = {};
  has_warned_ = false;
  return true;
} catch (const std::system_error& error) {
  if (!std::exchange(has_warned_, true)) {
    PrintWarning(path_.string() + " cannot grow, so its port holds no more: " + error.what());
  }
  return false;
}

void InputFile::Shrink() {
  if (size_ > kMinFileSize && truncate(path_.c_str(), kMinFileSize) == 0) size_ = kMinFileSize;
}

}  // namespace suvi
