#include "daemon/io/tap_host_port.h"

#include <fmt/core.h>
#include <net/if.h>
#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/errors.h"
#include "base/system_time.h"
#include "core/custody/custody_checksum.h"
#include "daemon/io/sent_frame_counter.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

// About a millisecond of reads, so that a flooding host cannot delay probes.
constexpr int kMaxReadsPerBatch = 1024;
constexpr size_t kMaxReadSizePerBatch = 2 << 20;
constexpr Duration kMemoryReleaseDelay = std::chrono::seconds(10);
// Covers a scheduler's time slices and a control group's CPU period.
constexpr Duration kMaxLateness = std::chrono::milliseconds(500);
// A backlogged class of the shaper has 1/64 of the link. Its timer is late on a busy machine.
constexpr size_t kShaperShareDivisor = 64;
constexpr int kMaxShaperGapFrameCount = 128;
constexpr Duration kMaxShaperLateness = std::chrono::milliseconds(200);
// On such a link, the turns of the shaper's 16 other classes stay within the reassembly distance.
constexpr Duration kMinSlowLinkFrameTime = std::chrono::microseconds(600);
constexpr int kMaxFinalCountAttempts = 8;
constexpr Duration kDropCheckInterval = std::chrono::milliseconds(100);

TapInputQueue::Limits GetQueueLimits(const SwitchConfig& config, HostPortIndex port,
                                     bool has_shaper) {
  const Rate rate = config.host_ports[port].rate;
  using std::chrono_literals::operator""us;
  const size_t frame_size = kEthernetHeaderSize + config.settings.host_mtu;
  // The wait makes a whole datagram the flow's backlog, which its share must carry in hold_timeout.
  // Otherwise it is used only where the receiver would discard datagrams, which nothing counts.
  const bool waits_for_fragments =
      has_shaper &&
      (rate.GetTransferTime(kShaperShareDivisor * kMaxFrameSize) <= config.settings.hold_timeout ||
       rate.GetTransferTime(frame_size) < kMinSlowLinkFrameTime);
  // The capacity takes all that the device has queued during a pause of the switch. The quantum is
  // a whole large segment on a fast link, so that the destination can join the frames again.
  return {.capacity = kTapQueueLength * frame_size,
          .quantum = std::clamp<size_t>(rate.GetBytesIn(100us), frame_size, kMaxFrameSize),
          .max_frame_size = frame_size,
          .target = 5000us + 2 * config.batch_interval() + 2 * rate.GetTransferTime(frame_size),
          .timeout = config.settings.hold_timeout,
          .shaped_source = has_shaper
                               ? std::optional(config.addresses.GetHostAddress({config.id, port}))
                               : std::nullopt,
          .fragment_timeout =
              waits_for_fragments
                  ? kMaxShaperLateness + kMaxShaperGapFrameCount * rate.GetTransferTime(frame_size)
                  : Duration()};
}

// An inherited device goes on working after its namespace has lost its name.
FileDescriptor OpenPortNamespace(const TapRecord& record, const HostIoState& inherited_state) {
  FileDescriptor file = OpenNamespace(record);
  if (file.is_open() || record.namespace_name.empty() || inherited_state.descriptors.empty()) {
    return file;
  }
  return OpenDeviceNamespace(inherited_state.descriptors[0]);
}

// Opens the device in the thread's namespace. Only `suvi netns add` creates and records that of a
// named namespace, because it needs an address.
FileDescriptor OpenRecordedDevice(TapRecord& record, HostIndex host, uint32_t mtu) {
  const std::optional<std::string> current_name = FindDeviceName(record);
  if (!current_name && !record.namespace_name.empty()) return {};
  const std::string name = current_name.value_or(record.device_name);
  FileDescriptor device = OpenTapDevice(name, mtu);
  if (!record.namespace_name.empty() || if_nametoindex(record.device_alias.c_str()) != 0)
    return device;
  record.sent_counter_id = AddSentFrameCounter(name, record.is_owned);
  const auto device_index = static_cast<int>(if_nametoindex(name.c_str()));
  try {
    record.device_alias = AddDeviceAlias(device_index);
    WriteTapRecord(".", host, record);
  } catch (const std::system_error& error) {
    // Without the record, the counter would stay on a device that outlasts the fabric.
    if (!record.is_owned)
      RemoveSentFrameCounter(device_index, std::exchange(record.sent_counter_id, 0));
    PrintWarning(fmt::format("device {} must keep its name; cannot record an alias: {}", name,
                             error.what()));
  }
  return device;
}

// Returns zero unless the device is in the thread's namespace.
int FindDeviceIndex(const TapRecord& record) {
  return static_cast<int>(if_nametoindex(FindDeviceName(record).value_or("").c_str()));
}

uint64_t GetDeviceId(const TapRecord& record, int device_index) {
  // Unlike its index, a device's counter stays the same while it is in another namespace.
  const std::string identity = record.sent_counter_id != 0
                                   ? fmt::format("counter {}", record.sent_counter_id)
                                   : fmt::format("{} {}", record.namespace_id, device_index);
  return HashStoredBytes(identity.data(), identity.size());
}

// Empties the device's queue, and returns the number of frames that it held.
size_t DiscardDeviceFrames(const FileDescriptor& device) {
  VirtioHeader header;
  std::vector<uint8_t> buffer(kMaxFrameSize);
  const std::array<iovec, 2> pieces{{{&header, sizeof header}, {buffer.data(), buffer.size()}}};
  size_t frame_count = 0;
  for (int count = 0; count < kTapQueueLength; ++count) {
    const ssize_t size = readv(device.get(), pieces.data(), pieces.size());
    if (size < static_cast<ssize_t>(sizeof header)) break;
    frame_count +=
        FrameSegmenter(header, MutableBytes(buffer).first(size - sizeof header)).CountFrames();
  }
  return frame_count;
}

}  // namespace

TapHostPort::TapHostPort(TapRecord record, const SwitchConfig& config, const PortStorage& storage,
                         FlowFilter can_accept_flow, HostIoState inherited_state)
    : namespace_watch_(record, OpenPortNamespace(record, inherited_state),
                       config.settings.hold_timeout),
      connection_time_(GetMonotonicTime()),
      probe_period_(config.probe_period()),
      rate_(config.host_ports[storage.port].rate),
      output_(storage),
      unread_count_(storage.counters.unread) {
  const NamespaceScope scope = inherited_state.is_tap
                                   ? NamespaceScope(OpenPortNamespace(record, inherited_state))
                                   : NamespaceScope(record);
  if (!inherited_state.is_tap) {
    device_ = OpenRecordedDevice(record, config.addresses.GetHostIndex({config.id, storage.port}),
                                 config.settings.host_mtu);
  }
  if (!inherited_state.descriptors.empty()) device_ = std::move(inherited_state.descriptors[0]);
  const int device_index = FindDeviceIndex(record);
  if (device_.is_open()) {
    mac_watch_.emplace(device_index, inherited_state.device_mac);
    // Neither process gets a notification of a change during the handover.
    if (mac_watch_->UpdateAddress()) BeginConnection(connection_time_);
    if (device_index != 0) {
      refresher_ = std::make_unique<DeviceRefresher>(
          config.addresses, HostLocation{config.id, storage.port}, device_index);
      needs_refresh_ = inherited_state.is_tap;
      is_forwarding_ = needs_refresh_ ? inherited_state.is_connected : refresher_->RefreshDevice();
    }
    qdisc_drops_ =
        std::make_unique<QdiscDropReader>(device_index, record.sent_counter_id, record.is_owned);
  }
  input_ = std::make_unique<TapInputQueue>(
      GetQueueLimits(config, storage.port, record.shaper_rate_bps != 0), std::move(can_accept_flow),
      storage, [&addresses = config.addresses](const FlowKey& flow) -> size_t {
        const std::optional<HostLocation> owner = addresses.FindOwner(flow.destination);
        return owner ? addresses.GetHostIndex(*owner) : addresses.host_count();
      });
  if (!device_.is_open()) return;
  // A named namespace's device has belonged to this port since its creation, and a stored account
  // has its own baseline.
  const uint64_t device_id = GetDeviceId(record, device_index);
  if (!inherited_state.device_baseline && record.namespace_name.empty() &&
      !TapLossAccount::HasStoredAccount(storage, device_id)) {
    inherited_state.device_baseline = qdisc_drops_->ReadStatistics();
  }
  loss_account_.emplace(storage, device_id, inherited_state.is_tap,
                        inherited_state.device_baseline.value_or(TransmitStatistics()));
}

HostIoState TapHostPort::OpenDevice(TapRecord record, const SwitchConfig& config,
                                    HostPortIndex port) {
  const HostLocation host{config.id, port};
  const NamespaceScope scope(record);
  FileDescriptor device =
      OpenRecordedDevice(record, config.addresses.GetHostIndex(host), config.settings.host_mtu);
  HostIoState state{.is_tap = true};
  if (!device.is_open()) return state;
  state.descriptors.push_back(std::move(device));
  const int device_index = FindDeviceIndex(record);
  state.is_connected = DeviceRefresher(config.addresses, host, device_index).RefreshDevice();
  if (record.namespace_name.empty()) {
    state.device_baseline =
        QdiscDropReader(device_index, record.sent_counter_id, record.is_owned).ReadStatistics();
  }
  return state;
}

TapHostPort::~TapHostPort() {
  BeginClose();
  if (final_counts_.valid()) FinishClose();
}

HostIoState TapHostPort::ExportState() const {
  HostIoState state{.is_tap = true, .is_connected = is_connected()};
  if (device_.is_open()) state.descriptors.push_back(DuplicateDescriptor(device_));
  if (mac_watch_) state.device_mac = mac_watch_->address();
  return state;
}

bool TapHostPort::HasDeviceInput() const {
  pollfd entry{.fd = device_.get(), .events = POLLIN};
  return poll(&entry, 1, 0) > 0 && (entry.revents & POLLIN) != 0;
}

void TapHostPort::BeginClose() {
  if (!device_.is_open()) return;
  struct Resources {
    FileDescriptor device;
    std::unique_ptr<QdiscDropReader> qdisc_drops;
    std::unique_ptr<DeviceRefresher> refresher;
  };
  // If std::async cannot create a thread, it needs the function a second time.
  const auto shared_resources = std::make_shared<Resources>(
      Resources{std::exchange(device_, {}), std::move(qdisc_drops_), std::move(refresher_)});
  mac_watch_.reset();
  const auto close_device = [shared_resources] {
    const Resources resources = std::move(*shared_resources);
    // The shaper goes on sending. Its backlog is exact if no frame has left it since the reading.
    FinalCounts counts;
    for (int attempt = 0; attempt < kMaxFinalCountAttempts; ++attempt) {
      counts.statistics = resources.qdisc_drops->ReadStatistics();
      const size_t frame_count = DiscardDeviceFrames(resources.device);
      counts.frame_count += frame_count;
      if (frame_count == 0) break;
    }
    counts.frame_count += counts.statistics.queued_count;
    return counts;
  };
  final_counts_ = std::async(std::launch::async | std::launch::deferred, close_device);
}

void TapHostPort::FinishClose() {
  const FinalCounts counts = final_counts_.get();
  loss_account_->Finish(counts.statistics, counts.frame_count);
}

void TapHostPort::FinishCloseIfReady() {
  if (final_counts_.valid() &&
      final_counts_.wait_for(Duration::zero()) != std::future_status::timeout) {
    FinishClose();
  }
}

bool TapHostPort::PollClose() {
  if (loss_account_) loss_account_->EndReads();
  BeginClose();
  FinishCloseIfReady();
  return !final_counts_.valid() && !namespace_watch_.IsChecking();
}

void TapHostPort::CountKernelDrops() {
  const auto statistics = qdisc_drops_->PollStatistics(std::exchange(needs_drop_check_, false));
  if (statistics) needs_drop_check_ = loss_account_->Update(*statistics, !HasDeviceInput());
}

void TapHostPort::AddToPoll(PollSet& poll_set, bool can_read) {
  events_ = 0;
  is_input_polled_ = can_read;
  if (!device_.is_open()) return;
  const int events = (is_input_polled_ ? POLLIN : 0) | (is_output_blocked_ ? POLLOUT : 0);
  poll_set.Add(device_, static_cast<PollEvents>(events), events_);
  mac_watch_->AddToPoll(poll_set);
}

void TapHostPort::BeginConnection(TimePoint now) {
  ++connection_id_;
  connection_time_ = now;
}

void TapHostPort::HandleDeviceChanges(TimePoint now) {
  if (mac_watch_ && mac_watch_->PollDeviceEvent()) {
    if (mac_watch_->UpdateAddress()) BeginConnection(now);
    needs_refresh_ = needs_drop_check_ = true;
  }
  if (!refresher_) return;
  is_forwarding_ =
      refresher_->PollRefresh(std::exchange(needs_refresh_, false)).value_or(is_forwarding_);
  // A bridge does not count the frames that it discards, so this is an upper bound.
  if (!is_forwarding_) {
    unread_count_.Add(std::exchange(unverified_frame_count_, 0));
  } else if (!refresher_->is_refreshing()) {
    unverified_frame_count_ = 0;
  }
}

void TapHostPort::BeginBatch(TimePoint now) {
  if ((events_ & POLLERR) != 0) BeginClose();
  if (namespace_watch_.ReleaseIfAbandoned(now, [this] { return HasInput(); })) BeginClose();
  FinishCloseIfReady();
  if ((events_ & POLLOUT) != 0) {
    is_output_blocked_ = false;
    // The host may have changed its MAC address meanwhile.
    if (std::exchange(is_interface_down_, false)) BeginConnection(now);
  }
  HandleDeviceChanges(now);
  should_read_device_ = !is_input_polled_ || (events_ & POLLIN) != 0;
  // Before the first batch, the last sign of a running switch is the newest recovered frame.
  const Duration gap = now - std::max(batch_time_, input_->last_push_time());
  if (gap > 2 * probe_period_) input_->HandleStall(gap);
  earliest_input_time_ = std::max({std::exchange(batch_time_, now), connection_time_,
                                   now - std::max(probe_period_, kMaxLateness)});
  if (now >= memory_release_time_ && input_->empty()) {
    input_->ReleaseMemory();
    memory_release_time_ = kNever;
  }
  if (qdisc_drops_ && (needs_drop_check_ || qdisc_drops_->is_updating()) &&
      now >= next_drop_check_time_) {
    CountKernelDrops();
    next_drop_check_time_ = now + kDropCheckInterval;
  }
}

// Empties the device's queue, which is one FIFO for all flows.
void TapHostPort::ReadDevice() {
  size_t total_size = 0;
  for (int count = 0; count < kMaxReadsPerBatch && total_size < kMaxReadSizePerBatch; ++count) {
    const auto [header_bytes, buffer] = input_->BeginRead();
    VirtioHeader header;
    const std::array<iovec, 2> pieces{
        {{header_bytes.data(), sizeof header}, {buffer.data(), buffer.size()}}};
    const ssize_t size = readv(device_.get(), pieces.data(), pieces.size());
    if (size < static_cast<ssize_t>(sizeof header)) break;
    std::memcpy(&header, pieces[0].iov_base, sizeof header);
    total_size += input_->Push(header, buffer.first(size - sizeof header), GetMonotonicTime());
  }
  if (total_size > 0) {
    needs_drop_check_ = true;
    memory_release_time_ = batch_time_ + kMemoryReleaseDelay;
  }
}

std::optional<Bytes> TapHostPort::ReadFrame() {
  if (std::exchange(should_read_device_, false) && device_.is_open()) ReadDevice();
  const std::optional<Bytes> frame =
      input_->Pop(batch_time_, std::max(link_time_, earliest_input_time_));
  if (!frame) return std::nullopt;
  is_input_stale_ = input_->last_push_time() < connection_time_ ||
                    (mac_watch_ && mac_watch_->HasFormerSource(*frame));
  link_time_ = std::max(link_time_, input_time()) + rate_.GetTransferTime(frame->size());
  return frame;
}

size_t TapHostPort::WriteFrames(std::span<const iovec> frames) {
  size_t write_count = 0;
  const size_t frame_count = output_.WriteFrames(frames, [&](std::span<const iovec> pieces) {
    if (writev(device_.get(), pieces.data(), static_cast<int>(pieces.size())) >= 0) {
      ++write_count;
      return true;
    }
    // POLLOUT reports that the interface is up again.
    is_interface_down_ = errno == EIO;
    return false;
  });
  // The kernel counts a write to a former address as one frame, however many it joins.
  if (frame_count > write_count && mac_watch_->IsOutdated())
    unread_count_.Add(frame_count - write_count);
  unverified_frame_count_ += frame_count;
  is_output_blocked_ = frame_count < frames.size();
  // The host's kernel has acknowledged or answered the frames within the writes.
  should_read_device_ = true;
  return frame_count;
}

}  // namespace suvi
