#include "daemon/io/tap_host_port.h"

#include <algorithm>
#include <cerrno>
#include <sstream>

#include "base/system_time.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

// About a millisecond of reads, so that a flooding host cannot delay probes.
constexpr int kMaxReadsPerBatch = 1024;
constexpr size_t kMaxReadSizePerBatch = 2 << 20;
constexpr Duration kMemoryReleaseDelay = std::chrono::seconds(10);
constexpr Duration kDropCheckInterval = std::chrono::milliseconds(100);
// In a line of /proc/net/dev, the numbers up to and including the transmit drops.
constexpr int kTransmitDropField = 12;

TapInputQueue::Limits GetQueueLimits(const SwitchConfig& config, Rate rate) {
  using std::chrono_literals::operator""us;
  const size_t frame_size = kEthernetHeaderSize + config.settings.host_mtu;
  // The capacity takes all that the device has queued during a pause of the switch. The quantum is
  // a whole large segment on a fast link, so that the destination can join the frames again.
  return {.capacity = std::min<size_t>(kTapQueueLength * frame_size, 16 << 20),
          .quantum = std::clamp<size_t>(rate.GetBytesIn(100us), frame_size, kMaxFrameSize),
          .target = 5000us + 2 * config.batch_interval() + 2 * rate.GetTransferTime(frame_size),
          .timeout = config.settings.hold_timeout};
}

}  // namespace

TapHostPort::TapHostPort(const TapRecord& record, const SwitchConfig& config, HostPortIndex port,
                         SwitchCounters& counters, FlowFilter can_accept_flow,
                         HostIoState inherited_state)
    : device_name_(record.device_name),
      namespace_watch_(record),
      input_(GetQueueLimits(config, config.host_ports[port].rate), std::move(can_accept_flow),
             counters.refused[RefusalReason::kTapOverflow]),
      max_lateness_(config.probe_period()),
      kernel_drop_count_(counters.refused[RefusalReason::kTapKernelDrop]) {
  const NamespaceScope scope(record.namespace_name);
  device_statistics_.open("/proc/thread-self/net/dev");
  if (!inherited_state.is_tap) device_ = OpenTapDevice(device_name_, config.settings.host_mtu);
  qdisc_drops_.emplace(device_name_);
  if (inherited_state.is_tap) {
    ImportState(std::move(inherited_state));
    return;
  }
  // Earlier drops were counted by an earlier process, or happened on a dead link.
  kernel_drop_total_ = ReadKernelDropTotal().value_or(0);
}

HostIoState TapHostPort::ExportState() const {
  if (output_.has_early_frames()) {
    throw OperationError("interface " + device_name_ +
                         " went down during a write; set it up first");
  }
  HostIoState state{.is_tap = true, .kernel_drop_total = kernel_drop_total_};
  if (device_.is_open()) state.descriptors.push_back(DuplicateDescriptor(device_));
  input_.ForEachFrame([&](Bytes frame) {
    const size_t offset = state.input.size();
    state.input.resize(offset + kLengthPrefixSize);
    StoreInteger<uint32_t>(&state.input[offset], frame.size());
    state.input.insert(state.input.end(), frame.begin(), frame.end());
  });
  return state;
}

void TapHostPort::ImportState(HostIoState state) {
  if (!state.descriptors.empty()) device_ = std::move(state.descriptors.front());
  kernel_drop_total_ = state.kernel_drop_total;
  has_read_since_drop_check_ = true;
  const TimePoint now = GetMonotonicTime();
  for (Bytes rest = state.input; !rest.empty();) {
    const Bytes frame = rest.subspan(kLengthPrefixSize, LoadInteger<uint32_t>(rest.data()));
    input_.Push({}, frame, now);
    rest = rest.subspan(kLengthPrefixSize + frame.size());
  }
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
    return value + qdisc_drops_->PollTotal(has_read_since_drop_check_);
  }
  return std::nullopt;
}

void TapHostPort::CountKernelDrops() {
  const uint64_t total = ReadKernelDropTotal().value_or(kernel_drop_total_);
  // A qdisc that the host replaces starts from zero.
  kernel_drop_count_.Add(total - std::min(std::exchange(kernel_drop_total_, total), total));
  has_read_since_drop_check_ = false;
}

void TapHostPort::AddToPoll(PollSet& poll_set, bool can_read) {
  events_ = 0;
  is_input_polled_ = can_read;
  if (!device_.is_open()) return;
  const int events = (is_input_polled_ ? POLLIN : 0) | (is_output_blocked_ ? POLLOUT : 0);
  poll_set.Add(device_, static_cast<PollEvents>(events), events_);
}

void TapHostPort::BeginBatch(TimePoint now) {
  if ((events_ & POLLERR) != 0) device_ = {};
  if (namespace_watch_.ReleaseIfAbandoned(now)) {
    device_ = {};
    device_statistics_.close();
    qdisc_drops_.reset();
  }
  if ((events_ & POLLOUT) != 0) {
    is_output_blocked_ = false;
    // The host may have changed its MAC address meanwhile.
    if (std::exchange(is_interface_down_, false)) ++connection_id_;
  }
  should_read_device_ = !is_input_polled_ || (events_ & POLLIN) != 0;
  earliest_input_time_ = std::max(std::exchange(batch_time_, now), now - max_lateness_);
  if (now >= memory_release_time_ && input_.empty()) {
    input_.ReleaseMemory();
    memory_release_time_ = kNever;
  }
  if (qdisc_drops_ && (has_read_since_drop_check_ || qdisc_drops_->is_updating()) &&
      now >= next_drop_check_time_) {
    CountKernelDrops();
    next_drop_check_time_ = now + kDropCheckInterval;
  }
}

// Empties the device's queue, which is one FIFO for all flows.
void TapHostPort::ReadDevice() {
  const MutableBytes buffer = read_memory_.bytes();
  size_t total_size = 0;
  for (int count = 0; count < kMaxReadsPerBatch && total_size < kMaxReadSizePerBatch; ++count) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    if (size < static_cast<ssize_t>(sizeof(VirtioHeader))) break;
    VirtioHeader header;
    std::memcpy(&header, buffer.data(), sizeof header);
    input_.Push(header, buffer.first(size).subspan(sizeof header), GetMonotonicTime());
    total_size += size;
  }
  if (total_size > 0) {
    has_read_since_drop_check_ = true;
    memory_release_time_ = batch_time_ + kMemoryReleaseDelay;
  }
}

std::optional<Bytes> TapHostPort::ReadFrame() {
  if (std::exchange(should_read_device_, false) && device_.is_open()) ReadDevice();
  return input_.Pop(batch_time_);
}

size_t TapHostPort::WriteFrames(std::span<const iovec> frames) {
  const size_t frame_count = output_.WriteFrames(frames, [this](std::span<const iovec> pieces) {
    if (writev(device_.get(), pieces.data(), static_cast<int>(pieces.size())) >= 0) return true;
    // POLLOUT reports that the interface is up again.
    is_interface_down_ = errno == EIO;
    return false;
  });
  is_output_blocked_ = frame_count < frames.size();
  // The host's kernel has acknowledged or answered the frames within the writes.
  should_read_device_ = true;
  return frame_count;
}

}  // namespace suvi
