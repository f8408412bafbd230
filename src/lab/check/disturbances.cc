#include "lab/check/disturbances.h"

#include <cmath>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

// Returns by how much the window from `time` differs from the one before it, summed over the wires
// that leave `switches` or over those that enter.
double MeasureChange(const Evidence& evidence, std::array<SwitchId, 2> switches, Duration time) {
  const Topology& topology = evidence.topology;
  const int64_t period = std::max(time, Duration::zero()) / evidence.probe_period();
  const int64_t first_period = std::max<int64_t>(period - kWindowPeriods, 0);
  const auto get_change = [&](WireIndex wire) {
    const LinkLoad& load = evidence.fabric.link_load;
    return std::abs(static_cast<double>(load.SumBytes(wire, period, kWindowPeriods)) -
                    static_cast<double>(load.SumBytes(wire, first_period, period - first_period)));
  };
  double outgoing_bytes = 0;
  double incoming_bytes = 0;
  for (size_t port = 0; port < topology.switches[switches[0]].links.size(); ++port) {
    const WireIndex wire = GetWire(topology, switches[0], port);
    if (switches[0] != switches[1] && GetReceiver(topology, wire) != switches[1]) continue;
    outgoing_bytes += get_change(wire);
    incoming_bytes += get_change(wire ^ 1);
  }
  return std::max(outgoing_bytes, incoming_bytes);
}

}  // namespace

std::vector<Disturbance> ListDisturbances(const Evidence& evidence) {
  std::vector<Disturbance> disturbances;
  for (const FaultRecord& record : ListEffectiveFaults(evidence.topology, evidence.fabric.faults)) {
    const Fault& fault = record.fault;
    disturbances.push_back({{record.begin, record.end},
                            {fault.target, fault.is_link_fault() ? fault.peer : fault.target}});
  }
  for (const UnplannedPause& pause : evidence.fabric.unplanned_pauses) {
    disturbances.push_back({{pause.begin, pause.end}, {pause.switch_id, pause.switch_id}});
  }
  for (const DrainChange& drain : evidence.fabric.drains) {
    // A drain is noticed up to one bin after it begins.
    disturbances.push_back({{drain.time - evidence.bin_width(), drain.time},
                            evidence.topology.links[drain.wire / 2].switches});
  }
  for (auto& [interval, switches, moved_bytes] : disturbances) {
    moved_bytes = std::max(MeasureChange(evidence, switches, interval.begin),
                           MeasureChange(evidence, switches, interval.end));
  }
  return disturbances;
}

}  // namespace suvi
