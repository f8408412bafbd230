#include "run/drain_monitor.h"

#include "config/resolve.h"

namespace suvi {

DrainMonitor::DrainMonitor(const Fabric& fabric, const HostRunner& hosts)
    : fabric_(fabric),
      hosts_(hosts),
      initial_accepted_count_(ReadTotals().accepted),
      round_trip_(ComputeRoundTrip(fabric.topology())) {}

DrainMonitor::Totals DrainMonitor::ReadTotals() const {
  Totals totals;
  for (const SwitchId id : fabric_.local_switches()) {
    const SharedState state = fabric_.GetSharedState(id);
    totals.accepted += state.counters().accepted.Get();
    // Only ReadCounters knows that a dead ToR holds nothing.
    if (state.counters().GetInCustody() != 0) {
      totals.in_custody += fabric_.ReadCounters(id).GetInCustody();
    }
    for (size_t port = 0; port < state.port_count(); ++port) {
      totals.forwarded += state.GetWireCounters(port).tx_data_packets.Get();
    }
  }
  return totals;
}

bool DrainMonitor::IsDrained(TimePoint now) {
  const Settings& settings = fabric_.topology().settings;
  const Totals totals = ReadTotals();
  const uint64_t sent_count = hosts_.GetSentCount();
  // Without hosts, only the wires show that other machines are still sending.
  const bool has_hosts = !hosts_.session().GetActiveHosts().empty();
  const uint64_t activity_count =
      has_hosts ? sent_count + hosts_.GetReceivedCount() : totals.forwarded;
  if (std::exchange(activity_count_, activity_count) != activity_count || totals.in_custody != 0) {
    last_activity_time_ = now;
  }

  Duration idle_timeout = 2 * round_trip_ + 2 * settings.probe_period.value();
  const bool has_other_machines =
      fabric_.local_switches().size() < fabric_.topology().switches.size();
  // Frames may be unread by a stalled ToR.
  if (totals.accepted - initial_accepted_count_ < sent_count || has_other_machines) {
    idle_timeout += std::chrono::seconds(1);
  }
  // A slower machine may still hold packets for these hosts, which would be lost if they left.
  if (has_other_machines || !has_hosts) idle_timeout += settings.hold_timeout;
  if (!has_hosts) return now - last_activity_time_ >= idle_timeout;
  if (deadline_ == kNever) deadline_ = now + 2 * settings.hold_timeout + 2 * idle_timeout;
  return now - last_activity_time_ >= idle_timeout || now >= deadline_;
}

}  // namespace suvi
