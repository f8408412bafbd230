#pragma once

#include "core/link/link_quality.h"
#include "core/link/link_queue.h"
#include "core/link/record_reader.h"
#include "core/link/send_lease.h"
#include "core/link/session.h"
#include "core/wire/probe_record.h"

namespace suvi {

class LinkListener {
 public:
  virtual ~LinkListener() = default;

  // A session began or ended. Nothing of an earlier session is valid any more.
  virtual void HandleSessionChange(PortIndex port) = 0;
  // HandleRecord will take this record soon.
  virtual void PrefetchRecordState(Bytes /*record*/) {}
  // Returns false if the record is malformed.
  virtual bool HandleRecord(PortIndex port, Bytes record) = 0;
};

// One end of a switch-to-switch link: its session, its queue and its measurements.
class Link {
 public:
  Link(SwitchContext& context, PortIndex port, PhysicalLayer& physical_layer,
       LinkListener& listener);

  [[nodiscard]] bool is_up() const { return is_up_; }
  [[nodiscard]] bool is_degraded() const { return quality_.is_degraded(); }
  [[nodiscard]] bool is_failing() const { return quality_.is_failing(); }
  // The neighbor has missed a probe, or the lease has expired. Avoiding it from then on limits the
  // damage of a failure long before the dead interval ends, and costs little if it was only late.
  [[nodiscard]] bool is_overdue() const { return is_up_ && (is_silent_ || !CanSendData()); }
  [[nodiscard]] const PortStatus& status() const { return status_; }
  // Smoothed transmit rate plus queue, relative to the link rate.
  [[nodiscard]] float load() const { return load_; }
  [[nodiscard]] LinkQuality& quality() { return quality_; }
  [[nodiscard]] LinkQueue& queue() { return queue_; }
  [[nodiscard]] const LinkQueue& queue() const { return queue_; }
  // Bytes that would still wait if the batch ended now; negative if the link could take more.
  [[nodiscard]] double GetBacklog() const {
    return static_cast<double>(queue_.byte_count()) - status_.send_budget;
  }

  void BeginBatch() { status_ = physical_layer_.GetPortStatus(port_); }
  void HandleDatagram(Bytes datagram);
  // Ends the session if the neighbor has been silent for the dead interval.
  void CheckLiveness();
  void RenewSession();
  // Updates the load at the end of a load interval that lasted `duration`.
  void MeasureLoad(Duration duration);
  // Updates the other measurements at the end of a probe period.
  void EndPeriod();

  // What the next probe carries.
  [[nodiscard]] uint16_t lost_datagram_count() const { return reported_lost_count_; }
  [[nodiscard]] uint32_t GetTimestamp() const { return lease_.GetTimestamp(context_.driver_time); }
  // Takes the echo and the loss report from the neighbor's newest probe.
  void HandleProbe(const Probe& probe);

  // Sends the hello if one is due, `probe` unless it is empty, and what the budget allows.
  void Transmit(bool is_period_start, Bytes probe, DatagramWriter& writer);
  // When the link needs the next batch. `has_demand` says that more packets wait for its queue.
  [[nodiscard]] TimePoint GetDeadline(bool has_demand) const;

 private:
  [[nodiscard]] bool CanSendData() const { return lease_.AllowsData(context_.driver_time); }
  void UpdateSessionState();
  void SendHello(const Hello& hello);

  SwitchContext& context_;
  PhysicalLayer& physical_layer_;
  LinkListener& listener_;
  LinkCounters& counters_;
  PortIndex port_;
  bool is_up_ = false;
  bool is_silent_ = false;
  Duration overdue_margin_{};
  PortStatus status_;
  Session session_;
  SendLease lease_;
  LinkQueue queue_;
  RecordReader reader_;
  LinkQuality quality_;
  uint16_t next_sequence_ = 0;
  size_t interval_byte_count_ = 0;
  double utilization_ = 0;
  float load_ = 0;
  // Incoming losses at the end of the last period, and those of them that have not arrived since.
  uint16_t suspected_lost_count_ = 0;
  uint16_t reported_lost_count_ = 0;
  // Outgoing losses that the neighbor has reported.
  uint16_t outgoing_lost_count_ = 0;
};

}  // namespace suvi
