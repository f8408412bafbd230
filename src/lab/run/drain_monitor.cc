#include "lab/run/drain_monitor.h"

#include "management/topology/resolve.h"

namespace suvi {

DrainMonitor::DrainMonitor(const Fabric& fabric, const HostRunner& hosts)
    : fabric_(fabric),
      hosts_(hosts),
      initial_totals_(ReadTotals()),
      round_trip_(ComputeRoundTrip(fabric.topology())) {}

DrainMonitor::Totals DrainMonitor::ReadTotals() const {
  Totals totals;
  // Only the run's ports count. Indexed by SwitchId.
  std::vector<uint64_t> custody_counts(fabric_.topology().switches.size());
  for (const HostIndex host : hosts_.session().GetActiveHosts()) {
    const auto [rack, port] = GetHostLocation(fabric_.topology(), host);
    const HostPortCounters& counters = fabric_.GetSharedState(rack).counters().host_ports[port];
    totals.accepted += counters.accepted.Get();
    totals.delivered += counters.delivered.Get();
    custody_counts[rack] += counters.GetInCustody();
  }
  for (const SwitchId id : fabric_.local_switches()) {
    const SharedState state = fabric_.GetSharedState(id);
    totals.all_delivered += state.counters().delivered.Get();
    totals.resequenced += state.counters().resequenced.Get();
    if (custody_counts[id] != 0 && fabric_.GetProcess(id).IsAlive()) {
      totals.in_custody += custody_counts[id];
      totals.has_running_tor_packets |= fabric_.GetProcessStatus(id).state == SwitchState::kRunning;
    }
    for (size_t port = 0; port < state.port_count(); ++port) {
      totals.forwarded += state.GetWireCounters(port).tx_data_packets.Get();
    }
  }
  return totals;
}

Duration DrainMonitor::GetIdleTimeout(const Totals& totals) const {
  // A stalled or backlogged machine can still send notices, which are lost if these hosts have
  // left. It counts as alive for the silence timeout, as it does while flows run.
  if (fabric_.local_switches().size() < fabric_.topology().switches.size()) {
    return hosts_.session().GetSilenceTimeout();
  }
  const Duration timeout = 2 * round_trip_ + 2 * fabric_.topology().settings.probe_period.value();
  // A stalled ToR or host thread has not read its frames yet.
  const bool has_unread_frames =
      totals.accepted - initial_totals_.accepted < hosts_.GetSentCount() ||
      totals.delivered - initial_totals_.delivered > hosts_.GetReceivedCount();
  return has_unread_frames ? timeout + std::chrono::seconds(1) : timeout;
}

bool DrainMonitor::IsDrained(TimePoint now) {
  const Totals totals = ReadTotals();
  // Without hosts, only the wires show that other machines are still sending.
  const bool has_hosts = !hosts_.session().GetActiveHosts().empty();
  const uint64_t activity_count =
      has_hosts ? hosts_.GetSentCount() + hosts_.GetReceivedCount() : totals.forwarded;
  if (std::exchange(activity_count_, activity_count) != activity_count || totals.in_custody != 0) {
    last_activity_time_ = now;
  }

  const Duration idle_timeout = GetIdleTimeout(totals);
  // No kind of progress can go on for ever, whatever other clients send.
  const uint64_t received_count = hosts_.GetReceivedCount();
  const bool is_resequencing =
      totals.resequenced != resequenced_count_ &&
      totals.all_delivered - initial_totals_.all_delivered <= received_count;
  if (has_hosts && (received_count != received_count_ || is_resequencing ||
                    totals.in_custody < min_in_custody_)) {
    received_count_ = received_count;
    resequenced_count_ = totals.resequenced;
    min_in_custody_ = totals.in_custody;
    progress_time_ = now;
  }
  // A starved ToR is stopped at most instants.
  if (totals.has_running_tor_packets) running_time_ = now;
  const bool has_running_tor_packets =
      running_time_ >= now - hosts_.session().GetDrainTimeout(/*has_running_tor_packets=*/false);
  const Duration drain_timeout =
      hosts_.session().GetDrainTimeout(has_running_tor_packets) + 2 * idle_timeout +
      (IsOnLoopback(fabric_.topology()) ? Duration() : kArpRetryInterval);
  return now - last_activity_time_ >= idle_timeout ||
         (has_hosts && now - progress_time_ >= drain_timeout);
}

}  // namespace suvi
