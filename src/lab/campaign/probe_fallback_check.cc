#include "lab/campaign/probe_fallback_check.h"

#include "lab/campaign/violation.h"
#include "lab/sim/simulation.h"

namespace suvi {
namespace {

constexpr int kHoldTimeoutPeriods = 40;
// In each direction, so that round trips exceed the 10 periods of a fallback.
constexpr int kDelayPeriods = 8;
constexpr int kDelayEndPeriods = 200;
constexpr int kRunPeriods = 1000;
constexpr int kFlowCount = 20;

std::vector<Fault> ListDelayFaults(const Topology& topology, Duration period) {
  std::vector<Fault> faults;
  for (const bool is_repair : {false, true}) {
    for (const TopologyLink& link : topology.links) {
      faults.push_back({.time = is_repair ? kDelayEndPeriods * period : Duration(),
                        .action = FaultAction::kSetDelay,
                        .target = link.switches[0],
                        .peer = link.switches[1],
                        .value = ToSeconds(is_repair ? link.delay : kDelayPeriods * period)});
    }
  }
  return faults;
}

}  // namespace

void CheckProbeFallback(const Scenario& scenario) {
  Choices choices(MixBits(scenario.seed) + 2);
  const size_t host_count = scenario.topology.addresses.host_count();
  if (!choices.DrawChance(0.05) || host_count < 2) return;
  Topology topology = scenario.topology;
  const Duration period = topology.settings.probe_period.value();
  topology.settings = {.policy = topology.settings.policy,
                       .probe_period = period,
                       .max_probe_period = choices.Pick({2, 4}) * kHoldTimeoutPeriods * period,
                       .batch_interval = topology.settings.batch_interval,
                       .send_groups = topology.settings.send_groups,
                       .hold_timeout = kHoldTimeoutPeriods * period,
                       .underlay_mtu = topology.settings.underlay_mtu};
  FlowTable flows;
  for (int index = 1; index <= kFlowCount; ++index) {
    const HostIndex source = choices.DrawBelow(host_count);
    const HostIndex destination = (source + 1 + choices.DrawBelow(host_count - 1)) % host_count;
    flows.AddFlow({.start = index * kRunPeriods * period / kFlowCount,
                   .size_bytes = 100,
                   .source = source,
                   .destination = destination});
  }

  SimulatedFabric fabric(topology, {}, scenario.seed);
  const SimulationResult result =
      SimulateRun(fabric, flows, ListDelayFaults(topology, period), /*run_id=*/1);
  for (const SimulatedSwitch& process : fabric.switches()) {
    for (const LinkCounters& link : process.shared_state().counters().links) {
      Require(link.session_reset_count.Get() == 0, "probe fallback: {} ended a healthy session",
              topology.switches[process.config().id].name);
    }
  }
  for (const FlowResult& flow : result.run.flows) {
    Require(flow.finish != kNoTime, "probe fallback: a packet from host {} to host {} was lost",
            flow.source, flow.destination);
  }
}

}  // namespace suvi
