#pragma once

#include "core/link/link_connection.h"
#include "core/link/link_quality.h"
#include "core/link/link_queue.h"
#include "core/link/send_lease.h"
#include "core/wire/probe_record.h"

namespace suvi {

class LinkListener : public RecordListener {
 public:
  // A session began or ended. Nothing of an earlier session is valid any more.
  virtual void HandleSessionChange(PortIndex port) = 0;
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
  [[nodiscard]] uint16_t lost_datagram_count() const { return connection_.lost_datagram_count(); }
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
  void SetUp(bool is_up);

  SwitchContext& context_;
  PhysicalLayer& physical_layer_;
  LinkListener& listener_;
  LinkCounters& counters_;
  PortIndex port_;
  bool is_up_ = false;
  bool is_silent_ = false;
  Duration overdue_margin_{};
  PortStatus status_;
  LinkConnection connection_;
  uint32_t session_id_ = 0;
  // When the neighbor was last heard, on the switch's clock.
  TimePoint proof_time_;
  // When the session expires unless the neighbor is heard, on the driver's clock: repeated short
  // stalls of this switch must not delay failover.
  TimePoint expiry_time_;
  SendLease lease_;
  LinkQueue queue_;
  LinkQuality quality_;
  size_t interval_byte_count_ = 0;
  double utilization_ = 0;
  float load_ = 0;
};

}  // namespace suvi
