#include "lab/check/underlay_monitor.h"

#include <algorithm>

namespace suvi {

UnderlayMonitor::UnderlayMonitor(const WatchedFabric& fabric)
    : fabric_(fabric), initial_totals_(ReadTotals()) {}

void UnderlayMonitor::Finish(FabricEvidence& evidence) const {
  for (const auto& [machine, totals] : ReadTotals()) {
    const Totals& initial = initial_totals_.at(machine);
    const uint64_t echo_count = std::max(totals.echo_count - initial.echo_count, 1UL);
    const Duration delay((totals.delay_ns - initial.delay_ns) / echo_count);
    evidence.underlay_delay = std::max(evidence.underlay_delay, delay);
    // The datagrams that a fault destroys look the same.
    if (!evidence.faults.empty()) continue;
    const uint64_t sent = std::max(totals.sent_datagrams - initial.sent_datagrams, 1UL);
    const uint64_t lost = totals.lost_datagrams - initial.lost_datagrams;
    evidence.underlay_loss_fraction = std::max(
        evidence.underlay_loss_fraction, static_cast<double>(lost) / static_cast<double>(sent));
  }
}

std::map<Ipv4Address, UnderlayMonitor::Totals> UnderlayMonitor::ReadTotals() const {
  const Topology& topology = fabric_.topology;
  std::map<Ipv4Address, Totals> machines;
  for (const WireIndex wire : fabric_.wires) {
    const Ipv4Address machine = topology.switches[GetSender(topology, wire)].endpoint.address;
    if (machine == topology.switches[GetReceiver(topology, wire)].endpoint.address) continue;
    const WireCounters& counters = fabric_.GetCounters(wire);
    Totals& totals = machines[machine];
    totals.echo_count += counters.echo_count.Get();
    totals.delay_ns += counters.underlay_delay_ns.Get();
    totals.sent_datagrams += counters.tx_datagrams.Get();
    const PortIndex port = GetSenderPort(topology, wire);
    totals.lost_datagrams +=
        fabric_.GetSenderState(wire).counters().links[port].lost_datagrams.Get();
  }
  return machines;
}

}  // namespace suvi
