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
};

// The wires and host links below a switch core.
class PhysicalLayer {
 public:
  virtual ~PhysicalLayer() = default;

  [[nodiscard]] virtual PortStatus GetPortStatus(PortIndex port) const = 0;
  // Zero if the link may send in this batch. Otherwise batching holds it back for at least this
  // long: at most one batch interval if its periodic probe is due, and else possibly until it is.
  // `round_trip` is the link's measured one.
  [[nodiscard]] virtual Duration GetBatchingWait(PortIndex /*port*/, Duration /*round_trip*/,
                                                 bool /*is_probe_due*/) {
    return {};
  }
  // While set, the probe that is sent is a periodic one without routing news.
  virtual void SetProbeRoutine(bool /*is_routine*/) {}
  // The operator wants no traffic through this switch.
  [[nodiscard]] virtual bool IsTransitDrained() const = 0;
  // Shows each data record to the wire before SendDatagrams carries it.
  virtual void ObserveDataRecord(Packet& packet) = 0;
  // Shows each probe record that is sent or received to the wire, which times its echo.
  virtual void ObserveProbe(PortIndex /*port*/, Bytes /*record*/, bool /*is_outgoing*/) {}
  // Writes the wire stamp of each routed record, before SendDatagrams carries it.
  virtual void ScheduleRecord(PortIndex /*port*/, Packet& /*packet*/) {}
  virtual void SendDatagrams(PortIndex port, const DatagramBatch& batch) = 0;
  // As in SwitchOutput.
  [[nodiscard]] virtual bool IsCapturing() const { return false; }
  virtual void CaptureRecord(PortIndex /*port*/, bool /*is_outgoing*/, Bytes /*record*/) {}
  // Returns false if a record for this rack is due. Otherwise the wire copies it, and later passes
  // it to SwitchCore::HandleDeferredRecord.
  virtual bool DeferRecord(RoutedRecord /*record*/, TimePoint /*ready_time*/) { return false; }

  [[nodiscard]] virtual PortStatus GetHostPortStatus(HostPortIndex port) const = 0;
  // Returns the time, before which the frame must not be written.
  virtual TimePoint ScheduleFrame(HostPortIndex /*port*/, size_t /*frame_size*/,
                                  TimePoint ready_time) {
    return ready_time;
  }
  // As SwitchOutput::WriteFrames.
  virtual size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) = 0;
};

// Returns when a port that has `budget` left at `now` accepts more.
inline TimePoint GetNextSendTime(TimePoint now, Rate rate, double budget) {
  return budget > 0 ? now : now + rate.GetTransferTime(1 - budget);
}

}  // namespace suvi
