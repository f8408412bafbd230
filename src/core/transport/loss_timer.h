#pragma once

#include "core/transport/path_delay.h"
#include "core/transport/reorder_window.h"

namespace suvi {

// One channel's loss detection and probe timer (RFC 9002, section 6).
//
// A copy is lost once a report shows that a record sent no earlier has arrived, and the copy is
// overdue by the reorder window (RACK, RFC 8985). Silence proves nothing, so the probe timeout only
// asks for such a report. A delay on all paths, a paused egress ToR or a lost report therefore
// causes no retransmission, however long it lasts.
class LossTimer {
 public:
  LossTimer(SwitchContext& context, const PathDelay& delay, const ReorderWindow& reorder_window)
      : context_(context), delay_(delay), reorder_window_(reorder_window) {}

  // When an overtaken copy becomes lost, and when a request for a report is due.
  [[nodiscard]] TimePoint loss_time() const { return loss_time_; }
  [[nodiscard]] TimePoint probe_time() const { return probe_time_; }

  // A report echoes a record that was sent at `send_time`.
  void RecordArrival(TimePoint send_time);
  [[nodiscard]] bool IsOvertaken(TimePoint send_time) const {
    return send_time + min_lead_ <= arrived_send_time_;
  }

  // Clears loss_time() before a pass of CheckLoss over the overtaken copies.
  void BeginLossDetection();
  // Returns whether the copy is lost. If not, loss_time() is no later than when it will be.
  bool CheckLoss(TimePoint send_time);
  // Whether nothing arrived for so long after a lost copy that the window is out of date.
  [[nodiscard]] bool IsPersistentLoss(TimePoint send_time) const {
    return context_.now - send_time > kPersistentLossDelays * loss_delay_;
  }

  // Lost copies are not resent before this time.
  [[nodiscard]] TimePoint resend_time() const { return resend_time_; }
  // Call once for a pass that found a retransmission lost, and when a report shows that one has
  // arrived. First transmissions do not count: they may be what displaces each retry.
  void RecordFailedRetry();
  void RecordSuccessfulRetry() {
    failed_retry_count_ = 0;
    resend_time_ = TimePoint::min();
  }

  // Queues do not explain a longer wait for a report.
  [[nodiscard]] Duration GetReportTimeout() const {
    return context_.limits.stall_timeout + delay_.round_trip() + delay_.GetSpread();
  }

  // Call when a copy is sent, or a report has new state.
  void RestartProbeTimer(TimePoint latest_time = kNever);
  // Makes a request due within a round trip.
  void ResetBackoff();
  // Call when probe_time() has passed.
  void BackOffProbeTimer();
  // Call after BackOffProbeTimer if another channel asks instead, and when that one has an answer.
  void DeferRequest();
  void ResumeRequest() { probe_time_ = context_.now; }

 private:
  // RFC 9002, section 7.6.1.
  static constexpr int kPersistentLossDelays = 3;

  [[nodiscard]] Duration GetReorderWindow() const;
  [[nodiscard]] Duration GetProbeTimeout() const;
  [[nodiscard]] Duration GetMaxRequestInterval() const;

  SwitchContext& context_;
  const PathDelay& delay_;
  const ReorderWindow& reorder_window_;
  // The send time and round trip of the most recently sent record that is known to have arrived.
  TimePoint arrived_send_time_ = TimePoint::min();
  Duration arrived_round_trip_{};
  Duration loss_delay_{};
  // How much later than a copy the record that overtakes it must have been sent.
  Duration min_lead_{};
  TimePoint loss_time_ = kNever;
  TimePoint probe_time_;
  // Of the latest RestartProbeTimer.
  TimePoint wait_start_ = context_.now;
  // Since the last successful one.
  int failed_retry_count_ = 0;
  TimePoint resend_time_ = TimePoint::min();
};

}  // namespace suvi
