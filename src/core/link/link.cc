#include "core/link/link.h"

namespace suvi {
namespace {

// One interval's utilization is mostly noise from whole flowlets, and chasing it unbalances the
// fabric. The queue, which shows overload at once, is not smoothed.
constexpr double kUtilizationGain = 1.0 / 8;
// A degraded link counts as this busy, so it gets only what would load the others more. That is
// below the 90% which the balance promise allows them.
constexpr double kDegradedUtilization = 0.7;
// The time constant with which a late neighbor's margin decays.
constexpr int kOverdueMarginPeriods = 256;

}  // namespace

Link::Link(SwitchContext& context, PortIndex port, PhysicalLayer& physical_layer,
           LinkListener& listener)
    : context_(context),
      physical_layer_(physical_layer),
      listener_(listener),
      counters_(context.counters.links[port]),
      port_(port),
      status_(physical_layer.GetPortStatus(port)),
      connection_(context, port, physical_layer),
      lease_(context.limits, context.driver_time),
      queue_(context, port) {
  counters_.is_up.Set(0);
  counters_.is_degraded.Set(0);
}

void Link::HandleDatagram(Bytes datagram) {
  const bool is_from_session = connection_.OpenDatagram(datagram);
  if (is_up_ && session_id_ != connection_.session_id()) quality_.RecordDown();
  UpdateSessionState();
  if (!is_from_session) return;
  proof_time_ = context_.now;
  expiry_time_ = context_.driver_time + context_.limits.dead_interval;
  connection_.ReadRecords(listener_);
}

void Link::CheckLiveness() {
  const SwitchLimits& limits = context_.limits;
  const bool is_silent = context_.now - proof_time_ > limits.overdue_interval + overdue_margin_;
  // The neighbor was only late. On an overloaded machine it will be again.
  if (is_silent_ && !is_silent && is_up_) overdue_margin_ += limits.probe_period;
  if (is_up_ && is_silent && !is_silent_) counters_.suspicion_count.Add();
  is_silent_ = is_up_ && is_silent;
  lease_.CheckExpiry(context_.driver_time);
  if (!is_up_ || context_.driver_time < expiry_time_) return;
  quality_.RecordDown();
  RenewSession();
}

void Link::RenewSession() {
  connection_.EndSession();
  UpdateSessionState();
}

void Link::UpdateSessionState() {
  if (session_id_ == connection_.session_id()) return;
  session_id_ = connection_.session_id();
  if (is_up_) counters_.session_reset_count.Add();
  if (is_up_) SetUp(false);
  if (session_id_ != 0) SetUp(true);
}

void Link::SetUp(bool is_up) {
  is_up_ = is_up;
  // A returning link that looked idle for as long as the smoothing lasts would attract all flows.
  if (is_up_) utilization_ = 1;
  lease_ = SendLease(context_.limits, context_.driver_time);
  counters_.is_up.Set(is_up_ ? 1 : 0);
  if (!is_up_) counters_.down_count.Add();
  context_.RecordEvent(is_up_ ? EventKind::kLinkUp : EventKind::kLinkDown, port_);
  listener_.HandleSessionChange(port_);
}

void Link::MeasureLoad(Duration duration) {
  const double utilization =
      static_cast<double>(interval_byte_count_) / status_.rate.GetBytesIn(duration);
  utilization_ += kUtilizationGain * (utilization - utilization_);
  const double queue =
      std::max(GetBacklog(), 0.0) / status_.rate.GetBytesIn(context_.limits.load_horizon);
  load_ =
      static_cast<float>(std::max(utilization_, is_degraded() ? kDegradedUtilization : 0) + queue);
  interval_byte_count_ = 0;
}

void Link::EndPeriod() {
  connection_.EndPeriod();
  overdue_margin_ -= overdue_margin_ / kOverdueMarginPeriods;
  quality_.EndPeriod(is_up_);
  if (is_degraded() != (counters_.is_degraded.Get() != 0)) {
    counters_.is_degraded.Set(is_degraded() ? 1 : 0);
    context_.RecordEvent(is_degraded() ? EventKind::kLinkDegraded : EventKind::kLinkRecovered,
                         port_);
  }
}

void Link::HandleProbe(const Probe& probe) {
  if (probe.acknowledged_sequence != 0) {
    lease_.HandleEcho(probe.acknowledged_sequence, context_.driver_time);
  }
  const size_t lost_count = connection_.HandleLossReport(probe.lost_datagram_count);
  if (lost_count > 0) quality_.RecordLost(lost_count);
}

void Link::Transmit(bool is_period_start, Bytes probe, DatagramWriter& writer) {
  counters_.tx_probe_bytes.Add(connection_.SendControlDatagrams(is_period_start));
  if (is_up_ && (!probe.empty() || queue_.byte_count() > 0)) {
    connection_.BeginRecords(writer);
    // Probes do not wait for budget: on a slow link one data packet can outlast the dead interval.
    if (!probe.empty()) writer.AddRecord(probe);
    if (!probe.empty()) physical_layer_.ObserveProbe(port_, probe, /*is_outgoing=*/true);
    queue_.WriteAcks(status_.send_budget, writer);
    if (CanSendData()) queue_.WriteData(status_.send_budget, writer, physical_layer_);
    connection_.FinishRecords(writer);
    quality_.RecordSent(writer.datagram_count());
    interval_byte_count_ += writer.byte_count();
    status_.send_budget -= static_cast<double>(writer.byte_count());
    counters_.tx_probe_bytes.Add(probe.size());
  }
  counters_.queue_bytes.Set(queue_.byte_count());
}

TimePoint Link::GetDeadline(bool has_demand) const {
  if (!is_up_) return kNever;
  const TimePoint expiry_time = context_.now + (expiry_time_ - context_.driver_time);
  const bool has_data = CanSendData() && (has_demand || queue_.byte_count() > 0);
  if (!has_data && !queue_.has_acks()) return expiry_time;
  return std::min(expiry_time, GetNextSendTime(context_.now, status_.rate, status_.send_budget));
}

}  // namespace suvi
