#pragma once

#include <memory>

#include "core/switch/inspection.h"
#include "core/switch/switch_output.h"
#include "core/transport/handover_state.h"
#include "emulation/batch_scheduler.h"
#include "emulation/shared_state.h"

namespace suvi {

class RouteTable;

// A switch core with its emulated wires and shaped host links: what the daemon and the simulator
// drive. It does no I/O and reads no clock.
//
// A driver runs batches: BeginBatch, then all the input that is waiting, then FinishBatch. It runs
// the next batch at the returned deadline, or earlier if a datagram that is not deferrable arrives,
// a port for which CanReadFrame is true becomes readable, or a port that refused a frame becomes
// writable; but not sooner than scheduler() allows. Time never goes back.
class EmulatedSwitch {
 public:
  // `seed` must differ for each start. Packets that `state` shows in custody are counted as lost to
  // a crash, unless `inherited_state` comes from the predecessor's ExportState. Throws
  // OperationError if that does not fit `config`. `output` must outlive the switch.
  EmulatedSwitch(const SwitchConfig& config, SharedState state, SwitchOutput& output, uint64_t seed,
                 TimePoint now, const EdgeState& inherited_state = {});
  ~EmulatedSwitch();

  // `wake_delay` is as for BatchScheduler::BeginBatch.
  void BeginBatch(TimePoint now, std::optional<Duration> wake_delay);
  [[nodiscard]] BatchScheduler& scheduler();

  // Takes one datagram that reached this machine at `arrival_time`, which must not precede its
  // sending. The driver has checked that it came from the neighbor on `port`. Bytes 2 and 3 of
  // every datagram hold that port, big-endian.
  void HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time);

  // Optional, after the datagrams: writes to the hosts what has arrived for them, so that the
  // hosts' own frames can reuse buffers that are still in the cache.
  void DeliverFrames();

  // Tells whether the port joins the TCP segments of one WriteFrames call.
  void SetHostCoalescing(HostPortIndex port, bool is_coalescing);
  // Host ports start disconnected.
  void SetHostConnected(HostPortIndex port, bool is_connected);
  // The host has read, so its packets must not be given up, although its port takes no frame yet.
  void RecordHostProgress(HostPortIndex port);
  // False while the host link's rate or a full ingress buffer holds the port back.
  [[nodiscard]] bool CanReadFrame(HostPortIndex port) const;
  // False while `destination` has its share of the ingress buffer. A port need not obey it.
  [[nodiscard]] bool CanReadFrameFor(HostPortIndex port, Ipv4Address destination) const;
  // Takes one Ethernet frame, without its length. CanReadFrame must be true. `read_time` must not
  // precede the host's write.
  void HandleFrame(HostPortIndex port, Bytes frame, TimePoint read_time);

  // Runs timers, sends the output, and returns the next deadline.
  TimePoint FinishBatch();

  // Only between batches. The switch can go on, which invalidates the result.
  EdgeState ExportState();

  // True if no packet is in custody or queued for a link or a host.
  [[nodiscard]] bool IsIdle() const;
  [[nodiscard]] SwitchView Inspect() const;
  [[nodiscard]] const RouteTable& routes() const;
  // `flow_hash` comes from HashFlow in core/wire/flow_hash.h. Changes no forwarding state.
  [[nodiscard]] HopExplanation ExplainHop(uint32_t flow_hash, RackId destination) const;
  // Only for a ToR; see RackEcho::Exchange.
  std::vector<RackEchoReply> ExchangeEchoes(std::span<const RackId> racks, TimePoint start_time);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace suvi
