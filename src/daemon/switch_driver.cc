#include "daemon/switch_driver.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>
#include <utility>

#include "base/errors.h"
#include "base/system_time.h"
#include "core/link/link_terms.h"
#include "core/routing/route_table.h"
#include "core/runtime/packet.h"
#include "core/runtime/switch_limits.h"
#include "core/switch/query_relay.h"
#include "daemon/daemon_interface.h"
#include "daemon/holder/holder_requests.h"
#include "daemon/io/failed_host_port.h"
#include "daemon/io/host_port_factory.h"

namespace suvi {
namespace {

// A batch stops reading from the hosts at kMaxBatchFootprint, and the next follows at once. Each
// port gets one quantum at a time.
constexpr size_t kPortQuantum = 48 << 10;
constexpr Duration kReloadPollInterval = std::chrono::milliseconds(1);

uint64_t DrawSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// See kGraphFileName. Returns the time at which the wait has ended.
TimePoint WaitForOtherSwitches() {
  const FileDescriptor file(open(kGraphFileName, O_RDONLY | O_CLOEXEC));
  TEMP_FAILURE_RETRY(flock(file.get(), LOCK_SH));
  return GetMonotonicTime();
}

}  // namespace

SwitchDriver::SwitchDriver(SwitchConfig& config, SharedState state, CustodyMemory* custody_memory,
                           ProcessState inherited_state)
    : config_(config),
      state_(state),
      links_(config, state.counters().ignored_datagrams),
      heartbeat_(config, state, links_, DrawSeed()),
      hosts_(OpenHostPorts(inherited_state)),
      control_(GetControlSocketName(config.label)),
      core_(config, state, *this, DrawSeed(), WaitForOtherSwitches(),
            {.memory = custody_memory,
             .write_progress = state.process_commits().GetWriteProgress(),
             .connections = inherited_state.connections.empty()
                                ? std::nullopt
                                : std::optional(inherited_state.connections),
             .kept_connections = ListKeptConnections()},
            &heartbeat_.state()) {
  heartbeat_.FinishStart();
  links_.SetStrayHelloHandler(std::bind_front(&SwitchDriver::AnswerStrayHello, this));
  control_.SetQueryHandler(
      [this](Bytes record) { needs_next_batch_ |= queries_.HandleRecord(record); });
  if (const std::string reason = core_.discard_reason(); !reason.empty()) {
    PrintWarning("starting without the stored state: " + reason);
  }
}

// A replay with a forged source gets as many replies as the links' own handshakes could cause.
std::optional<std::vector<uint8_t>> SwitchDriver::AnswerStrayHello(Bytes datagram,
                                                                   MachineAddress source) {
  if (const TimePoint now = GetMonotonicTime(); now >= stray_hello_refill_time_) {
    stray_hello_refill_time_ = now + config_.probe_period();
    stray_hello_budget_ = config_.ports.size();
  }
  if (stray_hello_budget_ == 0) return std::nullopt;
  --stray_hello_budget_;
  return BuildMoveNotice(config_, state_.counters().topology_revision, datagram, source,
                         core_.routes().map().ListMoves());
}

PortStorage SwitchDriver::GetPortStorage(HostPortIndex port) {
  return {GetInputFileName(config_.name, port), state_.process_commits(), state_.counters(), port,
          &holders_};
}

std::unique_ptr<HostPortIo> SwitchDriver::OpenPort(HostPortIndex port, bool is_start,
                                                   HostIoState inherited_state) {
  return OpenHostPort(config_, GetPortStorage(port),
                      [this, port](const FlowKey& flow, TrafficClass traffic_class) {
                        return (core_.GetReadableClasses(port) & GetClassBit(traffic_class)) != 0 &&
                               core_.CanReadFrameFor(port, flow.destination, traffic_class);
                      },
                      is_start, std::move(inherited_state),
                      {[this, port](const FlowKey& flow, TrafficClass traffic_class) {
                         return core_.GetMaxRunPacketCount(port, flow.destination, traffic_class);
                       },
                       [this] { return core_.ReserveRunSlot(); }});
}

void SwitchDriver::HoldDevice(HostAttachment& host, HostPortIndex port, bool is_inherited) {
  host.held_device = {};
  if (host.port->has_tap_device()) {
    host.held_device = holders_.HoldPort(
        port, is_inherited, [device = host.port.get()] { return device->ExportState(); });
  } else if (host.port->is_tap()) {
    holders_.VoidPort(port);
  }
}

std::vector<SwitchDriver::HostAttachment> SwitchDriver::OpenHostPorts(
    ProcessState& inherited_state) {
  // The ports resume their input at rx_frames.
  state_.counters().RedoLastCommit();
  state_.process_commits().RedoRefusals(state_.counters());
  std::vector<HostAttachment> hosts(config_.host_ports.size());
  if (hosts.empty()) return hosts;
  if (inherited_state.host_ports.empty()) {
    inherited_state.host_ports = FetchHeldPorts(".", config_.name, state_.process_commits());
  }
  inherited_state.host_ports.resize(hosts.size());
  const std::vector<HostConnectionState>& core_ports = inherited_state.connections;
  for (size_t port = 0; port < hosts.size(); ++port) {
    hosts[port].connection_id = port < core_ports.size() && core_ports[port].is_connected ? 1 : 0;
    try {
      HostIoState& port_state = inherited_state.host_ports[port];
      if (port_state.descriptors.empty() || port_state.is_recovered) {
        CountFramesOfMissingDevice(config_, GetPortStorage(port), port_state);
      }
      const bool is_inherited_device = port_state.is_tap;
      hosts[port].port = OpenPort(port, /*is_start=*/true, std::move(port_state));
      HoldDevice(hosts[port], port, is_inherited_device);
      if (core_ports.empty() && !hosts[port].port->is_tap() &&
          state_.process_commits().ports[port].is_connection_reported.Get()) {
        hosts[port].connection_id = hosts[port].port->connection_id();
      }
      state_.counters().is_host_port_failed[port].Set(false);
    } catch (const std::exception& error) {
      // At the first start, no host depends on the switch yet, and a command reports the error.
      if (state_.counters().start_count.Get() == 0) throw;
      PrintWarning(fmt::format("host port {} is out of service: {}", port, error.what()));
      hosts[port].port = std::make_unique<FailedHostPort>();
      holders_.VoidPort(port);
      state_.counters().is_host_port_failed[port].Set(true);
    }
  }
  holders_.Synchronize(GetMonotonicTime());
  return hosts;
}

std::bitset<kMaxHostsPerRack> SwitchDriver::ListKeptConnections() const {
  std::bitset<kMaxHostsPerRack> ports;
  for (size_t port = 0; port < hosts_.size(); ++port) ports[port] = hosts_[port].connection_id != 0;
  return ports;
}

void SwitchDriver::Run() {
  TimePoint deadline = GetMonotonicTime();
  while (true) {
    const auto [now, wake_delay] = WaitForBatch(deadline);
    heartbeat_.RecordProgress(now);
    core_.BeginBatch(now, wake_delay);
    deadline = RunBatch(now);
    if (HasPendingHostWork() || std::exchange(needs_next_batch_, false)) deadline = now;
    heartbeat_.FinishBatch(std::max(deadline, core_.scheduler().GetEarliestTime()));
  }
}

void SwitchDriver::ListWorkingSet() {
  // One line of each page outside the heap's huge ones, so that their page walks overlap. The first
  // two are in the vDSO, and among the vtables.
  const SwitchCounters& counters = state_.counters();
  for (const void* address : std::to_array<const void*>(
           {vdso_address_, &typeid(*this), &config_, &links_, &state_.is_drained(),
            &state_.GetWireCounters(0), &state_.service(), &counters.lateness,
            &counters.source_permits})) {
    if (address != nullptr) working_set_.AddLine(address);
  }
  for (const HostAttachment& host : hosts_) {
    working_set_.Add(host);
    host.port->AddToWorkingSet(working_set_);
  }
}

SwitchDriver::WakeUp SwitchDriver::WaitForBatch(TimePoint deadline) {
  poll_set_.Clear();
  links_.AddToPoll(poll_set_);
  control_.AddToPoll(poll_set_);
  neighbors_.AddToPoll(poll_set_);
  holders_.AddToPoll(poll_set_);
  for (size_t port = 0; port < hosts_.size(); ++port) {
    hosts_[port].port->AddToPoll(poll_set_, core_.GetReadableClasses(port));
  }
  if (config_.batch_interval() > kColdCacheGap) ListWorkingSet();

  WakeUp wake_up{GetMonotonicTime()};
  bool should_block = false;
  const auto wait_until = [&](TimePoint time, auto wait) {
    wait();
    working_set_.Load();
    wake_up = {GetMonotonicTime()};
    if (wake_up.time >= time) wake_up.delay = wake_up.time - time;
  };
  // A sleep costs the senders nothing, while a blocked poll makes each of them wake this process.
  if (const TimePoint time = core_.scheduler().GetEarliestTime(); wake_up.time < time) {
    wait_until(time, [time] { SleepUntil(time); });
  } else {
    should_block = wake_up.time < deadline;
  }
  while (true) {
    if (should_block) {
      wait_until(deadline,
                 [&] { poll_set_.Wait(deadline - wake_up.time, /*include_deferrable=*/false); });
    }
    working_set_.Load();
    for (HostAttachment& host : hosts_) host.port->PreparePoll(wake_up.time);
    // The poll follows the reading of the clock, so that a stall between the two cannot hide
    // datagrams from a batch that then judges its neighbors by the later time.
    poll_set_.Wait(Duration::zero());
    if (wake_up.time >= deadline || poll_set_.HasUrgentEvent()) return wake_up;
    should_block = true;
  }
}

TimePoint SwitchDriver::RunBatch(TimePoint now) {
  for (size_t port = 0; port < hosts_.size(); ++port) {
    hosts_[port].port->BeginBatch(now);
    if (hosts_[port].held_device.id() != 0 && !hosts_[port].port->has_tap_device()) {
      HoldDevice(hosts_[port], port, /*is_inherited=*/false);
    }
    ReportConnection(port, hosts_[port].port->connection_id());
    if (hosts_[port].port->PollReadProgress(now)) core_.RecordHostProgress(port);
    hosts_[port].port->PeekFrames(now, [&](Bytes frame) { core_.LearnMacAddress(port, frame); });
  }
  RecordInputEnds();
  // Datagrams come first, because their acknowledgments free ingress buffer space.
  links_.ReceiveDatagrams(
      now, core_.arena(),
      [this](PortIndex port, Bytes datagram, TimePoint arrival_time) {
        core_.HandleDatagram(port, datagram, arrival_time);
      },
      [this](TimePoint time) { heartbeat_.RecordProgress(time); });
  neighbors_.HandleEvents(now, [this](PortIndex port) { core_.HandleNeighborExit(port); });
  core_.DeliverFrames();
  if (ReadHostPorts()) core_.scheduler().AllowNextBatch();
  TimePoint deadline = core_.FinishBatch();

  if (reload_count_ > 0) AdvanceReloads();
  if (next_prefixes_) UpdatePortPrefixes();
  control_.HandleRequests([this](const nlohmann::json& request, ControlConnection& connection) {
    HandleRequest(request, connection);
  });
  if (queries_.has_work()) deadline = std::min(deadline, ServeQueries(now));
  if (!hosts_.empty()) {
    holders_.Synchronize(now);
    deadline = std::min(deadline, holders_.deadline());
  }
  control_.WriteOutput();
  return reload_count_ > 0 ? std::min(deadline, now + kReloadPollInterval) : deadline;
}

void SwitchDriver::ReportConnection(HostPortIndex port, uint64_t connection_id) {
  core_.SetHostCoalescing(port, hosts_[port].port->is_tap());
  if (hosts_[port].connection_id == connection_id) return;
  // A client that replaces another may have another MAC address.
  if (hosts_[port].connection_id != 0) core_.SetHostConnected(port, false);
  if (connection_id != 0) core_.SetHostConnected(port, true);
  hosts_[port].connection_id = connection_id;
  state_.process_commits().ports[port].is_connection_reported.Set(connection_id != 0);
}

bool SwitchDriver::ReadHostPorts() {
  for (size_t total_footprint = 0; total_footprint < kMaxBatchFootprint;) {
    bool has_more = false;
    for (size_t port = 0; port < hosts_.size(); ++port) {
      const size_t footprint = ReadFrames(port);
      total_footprint += footprint;
      has_more |= footprint >= kPortQuantum;
    }
    if (!has_more) return false;
  }
  return true;
}

size_t SwitchDriver::ReadFrames(HostPortIndex port) {
  HostPortIo& host_port = *hosts_[port].port;
  size_t footprint = 0;
  for (ClassSet classes = 0;
       footprint < kPortQuantum && (classes = core_.GetReadableClasses(port)) != 0;) {
    const std::optional<Bytes> frame = host_port.ReadFrame(classes);
    if (!frame) break;
    const size_t packet_count = host_port.input_packet_count();
    if (control_.is_capturing()) CaptureFrame(port, /*is_outgoing=*/false, *frame, packet_count);
    core_.HandleFrame(port, *frame, host_port.input_time(), host_port.IsInputStale(), packet_count);
    footprint += GetCacheFootprint(frame->size());
  }
  host_port.FinishReading();
  if (footprint > 0) heartbeat_.RecordProgress(GetMonotonicTime());
  return footprint;
}

bool SwitchDriver::HasPendingHostWork() const {
  for (size_t port = 0; port < hosts_.size(); ++port) {
    const HostAttachment& host = hosts_[port];
    if (host.connection_id != host.port->connection_id()) return true;
    if (!host.port->HasBufferedFrame(kAllClasses)) continue;
    const ClassSet classes = core_.GetReadableClasses(port);
    if (classes == kAllClasses || (classes != 0 && host.port->HasBufferedFrame(classes)))
      return true;
  }
  return false;
}

void SwitchDriver::SendDatagrams(PortIndex port, const DatagramBatch& batch) {
  links_.SendDatagrams(port, batch, state_.counters().links[port].is_up.Get() != 0);
  heartbeat_.RecordProgress(GetMonotonicTime());
}

void SwitchDriver::CaptureRecord(PortIndex port, bool is_outgoing, Bytes record) {
  CaptureBytes({.is_host_port = false, .port = port}, is_outgoing, record);
}

size_t SwitchDriver::WriteFrames(HostPortIndex port, std::span<const iovec> frames) {
  const size_t frame_count = hosts_[port].port->WriteFrames(frames);
  heartbeat_.RecordProgress(GetMonotonicTime());
  if (!control_.is_capturing()) return frame_count;
  for (const iovec& frame : frames.first(frame_count)) {
    const Bytes bytes(static_cast<const uint8_t*>(frame.iov_base), frame.iov_len);
    CaptureFrame(port, /*is_outgoing=*/true, bytes.subspan(kLengthPrefixSize),
                 GetPrefixedPacketCount(frame.iov_base));
  }
  return frame_count;
}

void SwitchDriver::CaptureFrame(HostPortIndex port, bool is_outgoing, Bytes frame,
                                size_t packet_count) {
  ForEachFrame(frame, packet_count, [&](Bytes bytes) {
    CaptureBytes({.is_host_port = true, .port = port}, is_outgoing, bytes);
  });
}

void SwitchDriver::CaptureBytes(CapturePoint point, bool is_outgoing, Bytes bytes) {
  if (!control_.is_capturing()) return;
  const iovec piece{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  control_.CaptureRecord(point, is_outgoing, {&piece, 1});
}

}  // namespace suvi
