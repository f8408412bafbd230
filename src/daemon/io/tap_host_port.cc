#include "daemon/io/tap_host_port.h"

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/system_time.h"
#include "daemon/io/socket_calls.h"
#include "daemon/io/tap_steering.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kMemoryReleaseDelay = std::chrono::seconds(10);
// Covers a scheduler's time slices and a control group's CPU period.
constexpr Duration kMaxLateness = 500ms;
constexpr int kMaxFinalCountAttempts = 8;
constexpr Duration kDropCheckInterval = 100ms;
// A caller without the right to enter the device's namespace never finds it.
constexpr Duration kMaxLocateInterval = std::chrono::seconds(5);

size_t GetFrameSize(const SwitchConfig& config) {
  return kEthernetHeaderSize + config.settings.host_mtu;
}

TapInputQueue::Limits GetQueueLimits(const SwitchConfig& config, HostPortIndex port) {
  using std::chrono_literals::operator""us;
  const Rate rate = config.host_ports[port].rate;
  const size_t frame_size = GetFrameSize(config);
  // The capacity takes all that the device has queued during a pause of the switch. The quantum is
  // a whole large segment on a fast link, so that the destination can join the frames again.
  return {.capacity = kTapQueueLength * frame_size,
          .quantum = std::clamp<size_t>(rate.GetBytesIn(100us), frame_size, kMaxFrameSize),
          .max_frame_size = frame_size,
          .target = 5000us + 2 * config.batch_interval() + 2 * rate.GetTransferTime(frame_size),
          .host = HostAddresses::FromPlan(config.addresses, {config.id, port})};
}

// A queue's backlog keeps the link busy until the kernel has refilled its ring, which can need
// a new credit.
TapQueueReader::Limits GetReadLimits(const SwitchConfig& config, Rate rate,
                                     const TapProperties& properties, bool is_adopted) {
  if (!properties.is_owned && !is_adopted) return {};
  const auto frame_size = static_cast<double>(GetFrameSize(config));
  const Duration time = (properties.has_backpressure ? 2ms : 20ms) + 4 * config.batch_interval();
  const int min_frame_count = properties.has_backpressure ? 16 : 2 * kLeakDivisor;
  constexpr int kMaxFrameCount = kTapQueueLength / 8;
  return {.tcp_backlog = kTapQueueLength * frame_size,
          .other_backlog = static_cast<size_t>(std::clamp(
              rate.GetBytesIn(time), min_frame_count * frame_size, kMaxFrameCount * frame_size))};
}

TapQdiscs GetQdiscs(const SwitchConfig& config, HostPortIndex port, const TapDevice& device,
                    int device_index) {
  return {device_index, device.queues.size(), device.properties.has_backpressure,
          config.host_ports[port].rate, /*has_lanes=*/!device.properties.is_owned};
}

DeviceRefresher CreateRefresher(const SwitchConfig& config, HostPortIndex port,
                                const TapDevice& device, int device_index, TakenFrameLog log) {
  return {config.addresses,
          {config.id, port},
          GetQdiscs(config, port, device, device_index),
          device.properties.is_owned,
          GetFrameSize(config),
          std::move(log)};
}

template <typename Result>
bool IsReady(const std::future<Result>& future) {
  return future.valid() && future.wait_for(Duration::zero()) != std::future_status::timeout;
}

}  // namespace

HostIoState TapHostPort::OpenDevice(const TapRecord& record, const SwitchConfig& config,
                                    HostPortIndex port) {
  const HostLocation host{config.id, port};
  TapDevice device =
      OpenTapDevice(".", config.addresses.GetHostIndex(host), record,
                    {config.settings.host_mtu, config.host_ports[port].rate,
                     HostAddresses::FromPlan(config.addresses, host), config.classes});
  HostIoState state{.is_tap = true};
  if (device.queues.empty()) return state;
  const NamespaceScope scope(device.location.namespace_file);
  // No process had the device open, so it has been dropping the host's packets anyway.
  state.is_connected =
      CreateRefresher(config, port, device, device.location.index, TakenFrameLog(device.counter))
          .RefreshDevice([] { return true; });
  state.device_statistics = QdiscDropReader(device.location.index, device.counter).ReadStatistics();
  state.device_properties = device.properties;
  state.device_location = std::move(device.location);
  state.descriptors = std::move(device.queues);
  if (device.counter.is_open()) state.descriptors.push_back(std::move(device.counter));
  return state;
}

TapHostPort::TapHostPort(const TapRecord& record, const SwitchConfig& config,
                         const PortStorage& storage, FlowFilter can_accept_flow,
                         HostIoState inherited_state, RunPolicy run_policy)
    : config_(config),
      storage_(storage),
      namespace_id_(record.namespace_id),
      namespace_watch_(record, OpenNamespace(record), config.settings.hold_timeout),
      connection_time_(GetMonotonicTime()),
      rate_(config.host_ports[storage.port].rate),
      output_(storage) {
  HostIoState state = inherited_state.is_tap ? std::move(inherited_state)
                                             : OpenDevice(record, config, storage.port);
  if (!state.descriptors.empty()) {
    device_ = std::make_unique<TapDevice>(
        TapDevice{.queues = std::move(state.descriptors), .properties = state.device_properties});
    if (device_->properties.has_counter) {
      device_->counter = std::move(device_->queues.back());
      device_->queues.pop_back();
    }
    taken_frames_ = TakenFrameLog(device_->counter);
    DeviceLocation location = std::move(state.device_location);
    if (location.index == 0 && device_->properties.creation_id == record.creation_id) {
      location = FindRecordedDevice(record);
    }
    device_mac_ = state.device_mac;
    CreateMonitor(location.index != 0 ? std::move(location) : LocateOpenDevice(device_->queues[0]));
    is_forwarding_ =
        state.is_recovered ? !monitor_ || monitor_->refresher.IsForwarding() : state.is_connected;
    // Neither process gets a notification of a change during a handover.
    if (monitor_ && monitor_->watch.UpdateAddress()) BeginConnection(connection_time_);
  }
  const std::optional<TransmitStatistics> statistics =
      device_ ? ResolveInterruptedCalls(state) : std::nullopt;
  input_ = std::make_unique<TapInputQueue>(
      GetQueueLimits(config, storage.port), std::move(can_accept_flow), storage,
      MakeDestinationFunction(config.addresses), config.classes);
  input_->SetRunPolicy(std::move(run_policy));
  if (!device_) return;
  reader_.emplace(device_->queues,
                  GetReadLimits(config, rate_, device_->properties, taken_frames_.is_adopted()),
                  *input_, taken_frames_);
  // A named namespace's device has belonged to this port since its creation.
  loss_account_.emplace(
      storage_, device_->properties.device_id, device_->queues.size() > 1,
      namespace_id_.empty() ? statistics.value_or(TransmitStatistics()) : TransmitStatistics());
  if (state.device_statistics) loss_account_->HandleOpening(*state.device_statistics);
}

void TapHostPort::CreateMonitor(DeviceLocation location) {
  if (location.index == 0) return;
  const NamespaceScope scope(location.namespace_file);
  const bool has_moved = location.namespace_file.is_open() &&
                         !HasSameInode(ReadNamespaceId(location.namespace_file), namespace_id_);
  // NOLINTNEXTLINE(modernize-make-unique): its members cannot be moved.
  monitor_.reset(
      new Monitor{DeviceWatch(location.index, device_mac_),
                  MacAnnouncer(config_.addresses, {config_.id, storage_.port}, location.index),
                  CreateRefresher(config_, storage_.port, *device_, location.index, taken_frames_),
                  QdiscDropReader(location.index, device_->counter),
                  NamespaceWatch({.attached_path = "/", .device_index = location.index},
                                 has_moved ? std::move(location.namespace_file) : FileDescriptor(),
                                 config_.settings.hold_timeout)});
  changes_ = {.has_changed = true};
  // The watch gets no notification of a move that has preceded it.
  if (!monitor_->watch.HasDevice()) return monitor_.reset();
  locate_interval_ = {};
  if ((device_->properties.is_owned || taken_frames_.is_adopted()) &&
      !device_->properties.has_backpressure) {
    monitor_->credits.emplace(GetQdiscs(config_, storage_.port, *device_, location.index));
  }
  if (taken_frames_.is_adopted()) {
    monitor_->pacer.emplace(
        GetQdiscs(config_, storage_.port, *device_, location.index).AddressLanes(),
        kTapQueueLength * GetFrameSize(config_));
  }
}

void TapHostPort::BeginLocating(TimePoint now) {
  locate_time_ = now + locate_interval_;
  locate_interval_ = std::clamp<Duration>(2 * locate_interval_, 10ms, kMaxLocateInterval);
  if (monitor_) device_mac_ = monitor_->watch.address();
  // The monitor's destructor waits for its threads.
  const auto old_monitor = std::make_shared<std::unique_ptr<Monitor>>(std::move(monitor_));
  new_location_ = std::async(std::launch::async | std::launch::deferred,
                             [old_monitor, &queue = device_->queues[0]] {
                               old_monitor->reset();
                               return LocateOpenDevice(queue);
                             });
}

std::optional<TransmitStatistics> TapHostPort::ResolveInterruptedCalls(const HostIoState& state) {
  const bool is_same_device =
      TapLossAccount::HasStoredAccount(storage_, device_->properties.device_id);
  std::optional<TransmitStatistics> statistics = state.device_statistics;
  if (!statistics && monitor_ && (!is_same_device || state.is_recovered)) {
    statistics = monitor_->drop_reader.ReadStatistics();
  }
  if (!statistics) return std::nullopt;
  storage_.CommitTapReadTotals({statistics->read_count, statistics->read_size}, is_same_device);
  if (is_same_device && !statistics->has_xdp_program) {
    output_.ResolveInterruptedWrite(statistics->write_count, [&](std::span<const iovec> pieces) {
      return writev(device_->queues[0].get(), pieces.data(), static_cast<int>(pieces.size())) >= 0;
    });
  } else {
    storage_.port_commits().tap_write_count.Set(statistics->write_count);
  }
  return statistics;
}

TapHostPort::~TapHostPort() {
  BeginClose();
  if (final_counts_.valid()) FinishClose();
}

HostIoState TapHostPort::ExportState() const {
  HostIoState state{.is_tap = true, .is_connected = is_connected()};
  if (!device_) return state;
  for (const FileDescriptor& queue : device_->queues) {
    state.descriptors.push_back(DuplicateDescriptor(queue));
  }
  if (device_->counter.is_open()) {
    state.descriptors.push_back(DuplicateDescriptor(device_->counter));
  }
  state.device_mac = monitor_ ? monitor_->watch.address() : device_mac_;
  state.device_properties = device_->properties;
  return state;
}

void TapHostPort::BeginClose() {
  if (!device_) return;
  struct Resources {
    std::unique_ptr<TapDevice> device;
    std::unique_ptr<Monitor> monitor;
    std::future<DeviceLocation> new_location;
  };
  reader_.reset();
  taken_frames_ = TakenFrameLog(FileDescriptor());
  // If std::async cannot create a thread, it needs the function a second time.
  const auto shared_resources = std::make_shared<Resources>(
      Resources{std::move(device_), std::move(monitor_), std::move(new_location_)});
  const auto close_device = [shared_resources] {
    const Resources resources = std::move(*shared_resources);
    // The qdiscs go on sending. Their backlog is exact if no frame has left them since the reading.
    FinalCounts counts;
    for (int attempt = 0; attempt < kMaxFinalCountAttempts; ++attempt) {
      counts.statistics =
          resources.monitor
              ? resources.monitor->drop_reader.ReadStatistics()
              : TransmitStatistics{.sent_counts = ReadFrameCounter(resources.device->counter)};
      // A frame counter tells how many are missing.
      if (counts.statistics.sent_counts && resources.device->queues.size() > 1) return counts;
      const size_t frame_count = DiscardRingInput(resources.device->queues);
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
  if (IsReady(final_counts_)) FinishClose();
}

bool TapHostPort::PollClose() {
  if (loss_account_) loss_account_->EndReads();
  BeginClose();
  FinishCloseIfReady();
  return !final_counts_.valid() && !namespace_watch_.IsChecking();
}

void TapHostPort::CountKernelDrops() {
  const std::optional<SentFrameCounts> counts = taken_frames_.ReadSentCounts();
  needs_drop_check_ |= std::exchange(checked_counts_, counts) != counts;
  if (!needs_drop_check_ && !monitor_->drop_reader.is_updating()) return;
  const auto statistics = monitor_->drop_reader.PollStatistics(
      std::exchange(needs_drop_check_, false), needs_synchronization_);
  // They can be of another device with the same index.
  ReadDeviceChanges();
  if (!statistics || changes_.has_left) return;
  const uint64_t drop_count = statistics->device_drop_count + statistics->qdisc_drop_count;
  if (std::exchange(kernel_drop_count_, drop_count) < drop_count) monitor_->refresher.HandleDrop();
  if (monitor_->credits && statistics->queued_count > 0) {
    for (size_t index = 0; index < device_->queues.size(); ++index) {
      if (device_->queues.size() == 1 || taken_frames_.CountPendingFrames(index) > 0) {
        monitor_->credits->RequestRenewal(index);
      }
    }
  }
  needs_synchronization_ = false;
  needs_drop_check_ = loss_account_->Update(*statistics, !HasRingInput(device_->queues));
  if (needs_drop_check_ || !statistics->sent_counts) return;
  needs_synchronization_ = input_->empty() && !taken_frames_.Settle(*statistics->sent_counts,
                                                                    statistics->is_synchronized);
  needs_drop_check_ = !input_->empty() || needs_synchronization_;
}

void TapHostPort::UpdateSteering() {
  if (device_->queues.size() == 1 || !device_->counter.is_open() ||
      *taken_frames_.steering_hash() == kStatelessSteeringHash) {
    return;
  }
  if (monitor_->steering_task.is_running())
    monitor_->steering_task.Poll(false, [] { return true; });
  if (monitor_->steering_task.is_running() || steered_classes_ == config_.classes) return;
  steered_classes_ = config_.classes;
  const auto host = HostAddresses::FromPlan(config_.addresses, {config_.id, storage_.port});
  monitor_->steering_task.Poll(
      *taken_frames_.steering_hash() != HashSteeringProgram(host, config_.classes),
      [&device = *device_, host, classes = config_.classes] {
        try {
          ReplaceSteeringProgram(device, host, classes);
        } catch (const std::system_error& error) {
          PrintWarning(std::string("a TAP device keeps its former classes: ") + error.what());
        }
        return true;
      });
}

void TapHostPort::AddToPoll(PollSet& poll_set, ClassSet readable_classes) {
  events_ = 0;
  if (!device_) return;
  poll_set.Add(device_->queues[0], is_output_blocked_ ? POLLOUT : 0, events_);
  is_input_paused_ = readable_classes == 0;
  reader_->AddToPoll(poll_set, !is_input_paused_);
  if (monitor_) monitor_->watch.AddToPoll(poll_set);
}

void TapHostPort::BeginConnection(TimePoint now) {
  ++connection_id_;
  connection_time_ = now;
}

void TapHostPort::ReadDeviceChanges() {
  monitor_->watch.ReadChanges(changes_);
  is_forwarding_ = std::exchange(changes_.is_forwarding, std::nullopt).value_or(is_forwarding_);
}

void TapHostPort::HandleDeviceChanges(TimePoint now) {
  if (IsReady(new_location_)) CreateMonitor(new_location_.get());
  if (!monitor_) {
    if (device_ && !new_location_.valid() && now >= locate_time_) BeginLocating(now);
    return;
  }
  if (monitor_->watch.has_poll_event()) ReadDeviceChanges();
  if (changes_.has_left) return BeginLocating(now);
  const bool has_changed = std::exchange(changes_.has_changed, false);
  const MacAddress old_address = monitor_->watch.address();
  if (has_changed && monitor_->watch.UpdateAddress()) {
    BeginConnection(now);
    output_.ReaddressKeptFrames(old_address, monitor_->watch.address());
  }
  needs_drop_check_ |= has_changed;
  if (monitor_->announcer.Update(now, connection_time_, has_changed)) BeginConnection(now);
  const std::optional<bool> is_forwarding = monitor_->refresher.PollRefresh(has_changed, now);
  // While another refresh runs, the result can be older than a notification.
  const bool is_verified = !monitor_->refresher.is_refreshing();
  if (is_verified) is_forwarding_ = is_forwarding.value_or(is_forwarding_);
  // A bridge does not count the frames that it discards, so this is an upper bound.
  if (!is_forwarding_) storage_.counters.unread.Add(unverified_frame_count_);
  unverified_frame_count_ = 0;
}

void TapHostPort::BeginBatch(TimePoint now) {
  const auto has_input = [this] { return HasInput(); };
  if ((events_ & POLLERR) != 0 || namespace_watch_.ReleaseIfAbandoned(now, has_input) ||
      (monitor_ && monitor_->namespace_watch.ReleaseIfAbandoned(now, has_input))) {
    BeginClose();
  }
  FinishCloseIfReady();
  if ((events_ & POLLOUT) != 0) {
    is_output_blocked_ = false;
    // The host may have changed its MAC address meanwhile.
    if (std::exchange(is_interface_down_, false)) BeginConnection(now);
  }
  HandleDeviceChanges(now);
  if (output_.has_kept_frames() && !is_output_blocked_) {
    output_.WriteKeptFrames([this](std::span<const iovec> pieces) { return WriteDevice(pieces); });
    is_output_blocked_ = output_.has_kept_frames();
  }
  earliest_input_time_ = std::max({std::exchange(batch_time_, now), connection_time_,
                                   now - std::max(config_.probe_period(), kMaxLateness)});
  if (now >= memory_release_time_ && input_->empty()) {
    input_->ReleaseMemory();
    memory_release_time_ = kNever;
  }
  const size_t paced_backlog =
      monitor_ && monitor_->pacer ? monitor_->pacer->Poll(input_->lane_loads(), now) : 0;
  reader_ ? reader_->BeginBatch(paced_backlog) : input_->ReleaseHeldFragments();
  if (!monitor_) return;
  if (now >= next_drop_check_time_) {
    CountKernelDrops();
    UpdateSteering();
    next_drop_check_time_ = now + kDropCheckInterval;
  }
}

void TapHostPort::FinishReading() {
  taken_frames_.Flush();
  if (monitor_ && monitor_->credits) monitor_->credits->Poll(*reader_);
}

void TapHostPort::PeekFrames(TimePoint now, const std::function<void(Bytes)>& visit) {
  if (is_input_paused_) ReadDevice();
  input_->PeekNeighborFrames(connection_time_, visit);
  if (!monitor_ || !is_connected() || is_interface_down_) return;
  monitor_->announcer.Announce(now, monitor_->watch.address(), visit);
}

void TapHostPort::ReadDevice() {
  if (!reader_ || !reader_->ReadQueues()) return;
  needs_drop_check_ = true;
  memory_release_time_ = batch_time_ + kMemoryReleaseDelay;
}

bool TapHostPort::HasDeviceInput() const {
  // A ring can be empty while its qdisc is not.
  return device_ && (taken_frames_.HasPendingFrames() || HasRingInput(device_->queues));
}

size_t TapHostPort::GetMaxUnreadSize() const {
  // Linux does not report the length of the device's queue.
  return (storage_.port_commits().tap.Get().frame_count +
          (HasDeviceInput() ? kTapQueueLength : 0)) *
         kMaxFrameSize;
}

void TapHostPort::MarkInput() {
  marked_serial_.reset();
  for (size_t index = 0; reader_ && index < device_->queues.size(); ++index) {
    marked_counts_[index] =
        reader_->GetTotals(index).frame_count + taken_frames_.CountPendingFrames(index);
  }
}

std::optional<size_t> TapHostPort::FindMarkedInputEnd() {
  if (!marked_serial_ && device_) {
    for (size_t index = 0; index < device_->queues.size(); ++index) {
      if (taken_frames_.CountPendingFrames(index) == 0) marked_counts_[index] = 0;
      if (reader_->GetTotals(index).frame_count < marked_counts_[index]) return std::nullopt;
    }
    if (!device_->counter.is_open() && HasRingInput(device_->queues)) return std::nullopt;
  }
  marked_serial_ = marked_serial_.value_or(input_->GetEndSerial());
  return input_->HasFrameBefore(*marked_serial_) ? std::nullopt : std::optional(0);
}

std::optional<Bytes> TapHostPort::ReadFrame(ClassSet /*readable_classes*/) {
  taken_frames_.Flush();
  ReadDevice();
  const std::optional<Bytes> frame =
      input_->Pop(batch_time_, std::max(link_time_, earliest_input_time_));
  if (!frame) return std::nullopt;
  if (reader_) taken_frames_.AddTaken(reader_->GetLastQueueIndex(), *frame, input_packet_count());
  // A request such as DHCP's is a broadcast, and is answered even behind a later announcement. No
  // announcement passes another.
  is_input_stale_ = input_->last_push_time() < connection_time_ ||
                    (reader_ && input_->last_push_time() < reader_->announcement_time() &&
                     PacketFields::Read(*frame) && (frame->front() & 1) == 0);
  link_time_ =
      std::max(link_time_, input_time()) +
      rate_.GetTransferTime(frame->size() + (input_packet_count() - 1) * kEthernetHeaderSize);
  return frame;
}

bool TapHostPort::WriteDevice(std::span<const iovec> pieces) {
  // A device that has been down gets no frame before BeginBatch has looked at its addresses.
  if (!is_connected() || is_interface_down_) return false;
  if (writev(device_->queues[0].get(), pieces.data(), static_cast<int>(pieces.size())) >= 0) {
    return true;
  }
  // POLLOUT reports that the interface is up again.
  is_interface_down_ = errno == EIO;
  return false;
}

size_t TapHostPort::WriteFrames(std::span<const iovec> frames) {
  // The bridge may have stopped forwarding since the poll.
  if (monitor_) ReadDeviceChanges();
  size_t write_count = 0;
  const size_t frame_count = output_.WriteFrames(frames, [&](std::span<const iovec> pieces) {
    const bool is_written = WriteDevice(pieces);
    write_count += is_written ? 1 : 0;
    return is_written;
  });
  is_output_blocked_ = frame_count < frames.size() || output_.has_kept_frames();
  if (frame_count == 0) return 0;
  const size_t packet_count = CountPrefixedPackets(frames.first(frame_count));
  // The kernel counts a write to a former address as one frame, however many it joins.
  if (packet_count > write_count && !device_->properties.has_hook_programs && monitor_ &&
      monitor_->watch.IsOutdated()) {
    storage_.counters.unread.Add(packet_count - write_count);
  }
  unverified_frame_count_ += packet_count;
  // The host's kernel has acknowledged or answered the frames within the writes.
  reader_->ExpectInput();
  return frame_count;
}

}  // namespace suvi
