#include "daemon/io/tap_host_port.h"

#include <cerrno>
#include <sstream>

namespace suvi {
namespace {

// About a millisecond of reads, so that a flooding host cannot delay probes.
constexpr int kMaxReadsPerBatch = 1024;
constexpr Duration kDropCheckInterval = std::chrono::milliseconds(100);
// In a line of /proc/net/dev, the numbers up to and including the transmit drops.
constexpr int kTransmitDropField = 12;

}  // namespace

TapHostPort::TapHostPort(const TapRecord& record, uint32_t mtu, Counter& kernel_drop_count)
    : device_name_(record.device_name), kernel_drop_count_(kernel_drop_count) {
  const NamespaceScope scope(record.namespace_name);
  device_ = OpenTapDevice(device_name_, mtu);
  device_statistics_.open("/proc/thread-self/net/dev");
  // Earlier drops were counted by an earlier process, or happened on a dead link.
  kernel_drop_total_ = ReadKernelDropTotal().value_or(0);
}

std::optional<uint64_t> TapHostPort::ReadKernelDropTotal() {
  device_statistics_.clear();
  device_statistics_.seekg(0);
  for (std::string line; std::getline(device_statistics_, line);) {
    std::istringstream fields(line);
    std::string name;
    if (!std::getline(fields >> std::ws, name, ':') || name != device_name_) continue;
    uint64_t value = 0;
    for (int field = 0; field < kTransmitDropField; ++field) fields >> value;
    return value;
  }
  return std::nullopt;
}

void TapHostPort::CountKernelDrops() {
  const uint64_t total = ReadKernelDropTotal().value_or(kernel_drop_total_);
  kernel_drop_count_.Add(total - std::exchange(kernel_drop_total_, total));
  has_read_since_drop_check_ = false;
}

void TapHostPort::AddToPoll(PollSet& poll_set, bool can_read) {
  events_ = 0;
  // While stopping, only a read that finds the queue empty ends the input.
  is_input_polled_ = can_read && !is_stopping_;
  if (!device_.is_open()) return;
  const int events = (is_input_polled_ ? POLLIN : 0) | (is_output_blocked_ ? POLLOUT : 0);
  poll_set.Add(device_, static_cast<PollEvents>(events), events_);
}

void TapHostPort::BeginBatch(TimePoint now) {
  if ((events_ & POLLERR) != 0) device_ = {};
  if ((events_ & POLLOUT) != 0) is_output_blocked_ = false;
  const bool is_input_empty = is_input_polled_ && (events_ & POLLIN) == 0;
  remaining_read_count_ = is_input_empty || IsInputFinished() ? 0 : kMaxReadsPerBatch;
  if (has_read_since_drop_check_ && now >= next_drop_check_time_) {
    CountKernelDrops();
    next_drop_check_time_ = now + kDropCheckInterval;
  }
}

std::optional<Bytes> TapHostPort::ReadFrame() {
  if (remaining_read_count_ == 0) return std::nullopt;
  --remaining_read_count_;
  const MutableBytes buffer = frame_memory_.bytes();
  const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
  if (size > 0) {
    has_read_since_drop_check_ = true;
    return buffer.first(size);
  }
  remaining_read_count_ = 0;
  if (is_stopping_) {
    is_input_finished_ = true;
    CountKernelDrops();
  }
  return std::nullopt;
}

size_t TapHostPort::WriteFrames(std::span<const iovec> frames) {
  size_t frame_count = 0;
  for (const iovec& frame : frames) {
    // EIO means that the host has set its interface down. POLLOUT reports that it is up again.
    if (write(device_.get(), static_cast<const uint8_t*>(frame.iov_base) + kLengthPrefixSize,
              frame.iov_len - kLengthPrefixSize) < 0) {
      break;
    }
    ++frame_count;
  }
  is_output_blocked_ = frame_count < frames.size();
  return frame_count;
}

}  // namespace suvi
