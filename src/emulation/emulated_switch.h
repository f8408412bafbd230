#pragma once

#include <memory>
#include <set>

#include "core/custody/custody_interface.h"
#include "core/switch/echo_target.h"
#include "core/switch/inspection.h"
#include "core/switch/switch_output.h"
#include "emulation/shared_state.h"
#include "scheduler/batch_scheduler.h"

namespace suvi {

class QueryRelay;
class ReceiveArena;
class RouteTable;
struct ProxyDrains;
struct HeartbeatState;

// A switch core with its emulated wires and shaped host links: what the daemon and the simulator
// drive. It does no I/O and reads no clock.
//
// A driver runs batches: BeginBatch, then all the input that is waiting, then FinishBatch. It runs
// the next batch at the returned deadline, or earlier if a datagram that is not deferrable arrives,
// a port for which CanReadFrame is true becomes readable, or a port that refused a frame becomes
// writable; but not sooner than scheduler() allows. Time never goes back.
class EmulatedSwitch {
 public:
  // `seed` must differ for each start. A ToR goes on from `inherited_state` if that is exactly
  // what the last commit in `state` describes. Otherwise it counts the packets in custody as lost
  // to a crash. Throws OperationError if its memory has no space. `output` must outlive the switch.
  // So must `heartbeats`, which is that of the switch's EmulatedHeartbeat, if it has one.
  EmulatedSwitch(const SwitchConfig& config, SharedState state, SwitchOutput& output, uint64_t seed,
                 TimePoint now, const InheritedState& inherited_state = {},
                 HeartbeatState* heartbeats = nullptr);
  ~EmulatedSwitch();

  // Call before the commit of a handover. Changes nothing, and throws OperationError if
  // `inherited_state` does not fit `config`.
  static void CheckInheritedState(const SwitchConfig& config,
                                  const InheritedState& inherited_state);
  // Why a ToR did not recover the state of an earlier process; empty if it did, or there was none.
  [[nodiscard]] std::string discard_reason() const;

  // `wake_delay` is as for BatchScheduler::BeginBatch.
  void BeginBatch(TimePoint now, std::optional<Duration> wake_delay);
  [[nodiscard]] BatchScheduler& scheduler();

  // See SwitchCore::arena.
  [[nodiscard]] ReceiveArena& arena();
  // Takes one datagram that reached this machine at `arrival_time`, which must not precede its
  // sending. The driver has checked that it came from the neighbor on `port`. Bytes 2 and 3 of
  // every datagram hold that port, big-endian.
  void HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time);
  // After the datagrams: the neighbor's process has ended, so its link is avoided until it sends.
  void HandleNeighborExit(PortIndex port);

  // Optional, after the datagrams: writes to the hosts what has arrived for them, so that the
  // hosts' own frames can reuse buffers that are still in the cache.
  void DeliverFrames();

  // Tells whether the port joins the TCP segments of one WriteFrames call.
  void SetHostCoalescing(HostPortIndex port, bool is_coalescing);
  // Host ports start disconnected.
  void SetHostConnected(HostPortIndex port, bool is_connected);
  // The host has read, so its packets must not be given up, although its port takes no frame yet.
  void RecordHostProgress(HostPortIndex port);
  // See Ingress::RequestSpace.
  void RequestSpace(HostPortIndex port);
  // False while the host link's rate or the class of its latest packet holds the port back.
  [[nodiscard]] bool CanReadFrame(HostPortIndex port) const;
  // For a port with an input queue for each class: the classes of which it may pass a frame.
  [[nodiscard]] ClassSet GetReadableClasses(HostPortIndex port) const;
  // False while `destination` has its share of the class's ingress buffer. A port need not obey it.
  [[nodiscard]] bool CanReadFrameFor(HostPortIndex port, IpAddress destination,
                                     TrafficClass traffic_class = kDefaultClass) const;
  // Takes one Ethernet frame, without its length. The port must be readable. `read_time` must not
  // precede the host's write. After a kill, the port's rx_frames shows whether it was taken.
  // `is_stale` tells that the frame's sender is no longer the port's host.
  void HandleFrame(HostPortIndex port, Bytes frame, TimePoint read_time, bool is_stale = false,
                   size_t packet_count = 1);
  // The packets that a new run of the flow may have; see HostPort::GetMaxRunPacketCount.
  size_t GetMaxRunPacketCount(HostPortIndex port, IpAddress destination,
                              TrafficClass traffic_class);
  // HandleFrame takes a run, with its `packet_count`, only after this has returned true.
  bool ReserveRunSlot();
  // See HostPort::LearnMacAddress.
  void LearnMacAddress(HostPortIndex port, Bytes frame);

  // Runs timers, sends the output, and returns the next deadline.
  TimePoint FinishBatch();

  // Between batches; see SwitchCore::SetClassPlan.
  void SetClassPlan(ClassPlan plan);
  [[nodiscard]] const ClassPlan& class_plan() const;

  // Between batches: whether Reconfigure is as good as a handover to a process with `config`, which
  // differs from the running one only in the fields of CopyLiveFields.
  [[nodiscard]] bool CanReconfigure(const SwitchConfig& config) const;
  // Takes those fields. Sessions, routes and packets stay.
  void Reconfigure(const SwitchConfig& config);

  // For a handover, between batches.
  [[nodiscard]] std::vector<HostConnectionState> ListConnections() const;

  // True if no packet is in custody or queued for a link or a host.
  [[nodiscard]] bool IsIdle() const;
  [[nodiscard]] SwitchView Inspect() const;
  [[nodiscard]] const RouteTable& routes() const;
  bool FloodDrainsByProxy(const ProxyDrains& drains);
  // `flow_hash` comes from HashFlow in core/wire/flow_hash.h. Changes no forwarding state.
  [[nodiscard]] HopExplanation ExplainHop(uint32_t flow_hash, RackId destination) const;
  // Only for a ToR; see RackEcho::Exchange.
  std::optional<Duration> ExchangeEcho(EchoTarget target, TimePoint start_time);
  // See Ingress::ListFormerOwners.
  [[nodiscard]] std::set<HostLocation> ListFormerOwners() const;
  [[nodiscard]] QueryRelay& queries();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace suvi
