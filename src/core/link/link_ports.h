#pragma once

#include "core/runtime/packet.h"
#include "core/wire/datagram.h"

namespace suvi {

// What a switch can see of its own end of a link. Cuts, loss and delay are not among it.
struct PortStatus {
  Rate rate;
  // Bytes that the link accepts in this batch. Sending may overdraw it by one record.
  double send_budget = 0;
  // The operator wants no traffic on this link.
  bool is_drained = false;
  // While the links take turns in send groups: the time until this one can send, and until it can
  // after this batch. Otherwise both are zero.
  Duration turn_wait{};
  Duration next_turn_wait{};
};

// A switch's ends of its links to other switches.
class LinkPorts {
 public:
  virtual ~LinkPorts() = default;

  [[nodiscard]] virtual PortStatus GetPortStatus(PortIndex port) const = 0;
  // Zero if the link may send in this batch. Otherwise batching holds it back for at least this
  // long. Apart from turn_wait, that is at most one batch interval if its periodic probe is due.
  // `round_trip` is the link's measured one.
  [[nodiscard]] virtual Duration GetBatchingWait(PortIndex /*port*/, Duration /*round_trip*/,
                                                 bool /*is_probe_due*/) {
    return {};
  }
  // Writes the wire stamp of each routed record, before SendDatagrams carries it.
  virtual void ScheduleRecord(PortIndex /*port*/, Packet& /*packet*/) {}
  // Returns true if a received record is still on its wire. The wire then copies it, and later
  // passes it to SwitchCore::RouteRecord.
  virtual bool HoldRecord(PortIndex /*port*/, Bytes /*record*/, TimePoint /*ready_time*/) {
    return false;
  }
  // Gets each record that the link sends or accepts, whole and unsealed.
  virtual void ObserveRecord(PortIndex /*port*/, bool /*is_outgoing*/, Bytes /*record*/) {}
  virtual void SendDatagrams(PortIndex port, const DatagramBatch& batch) = 0;
};

// Returns when a port that has `budget` left at `now` accepts more.
inline TimePoint GetNextSendTime(TimePoint now, Rate rate, double budget) {
  return budget > 0 ? now
                    : now + std::chrono::ceil<Duration>(rate.GetExactTransferTime(1 - budget));
}

}  // namespace suvi
