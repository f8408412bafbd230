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
  // Whether the link is known to have no far end: it is cut, or the neighbor's process is gone. A
  // slow neighbor or underlay never gives true. It may take system calls, and decides no route.
  [[nodiscard]] virtual bool IsLinkClosed(PortIndex /*port*/) { return false; }
  // The link is about to send routed records.
  virtual void PrefetchSendState(PortIndex /*port*/) const {}
  // These write the wire stamp of each routed record, before SendDatagrams carries it. The first is
  // for data records and requests.
  virtual void ScheduleRecord(PortIndex /*port*/, Packet& /*packet*/) {}
  virtual void ScheduleAck(PortIndex /*port*/, MutableBytes /*record*/, TimePoint /*ready_time*/) {}
  // A received record with a later ready time is still on its wire, and goes to HoldRecord.
  [[nodiscard]] TimePoint hold_time() const { return hold_time_; }
  // The wire copies the record, and later passes it to SwitchCore::RouteRecord.
  virtual void HoldRecord(PortIndex /*port*/, Bytes /*record*/, TimePoint /*ready_time*/) {}
  // Whether ObserveRecord needs a record that the link sends or accepts. It gets it whole and
  // unsealed.
  [[nodiscard]] bool IsObserved(Bytes record) const {
    return observes_routed_records_ || GetRecordType(record) == RecordType::kProbe;
  }
  virtual void ObserveRecord(PortIndex /*port*/, bool /*is_outgoing*/, Bytes /*record*/) {}
  virtual void SendDatagrams(PortIndex port, const DatagramBatch& batch) = 0;

 protected:
  TimePoint hold_time_ = kNever;
  bool observes_routed_records_ = true;
};

// Returns when a port that has `budget` left at `now` accepts more.
inline TimePoint GetNextSendTime(TimePoint now, Rate rate, double budget) {
  return budget > 0 ? now
                    : now + std::chrono::ceil<Duration>(rate.GetExactTransferTime(1 - budget));
}

}  // namespace suvi
