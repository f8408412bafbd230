#include "lab/campaign/unaffected_flow_check.h"

#include "lab/campaign/distances.h"
#include "lab/campaign/violation.h"
#include "lab/sim/simulation.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kRunDuration = 400ms;
constexpr Duration kHoldTimeout = 150ms;
// Of the flow to the failed rack. It takes 30% of the slowest link of any scenario, and fills the
// ingress buffer in 70 ms, which is the repair time of the longest paths.
constexpr double kRateBps = 15e6;
constexpr uint32_t kIngressBuffer = 96;
constexpr int kMaxExtraPeriods = 10;

// One outage or several in a row, which end before the run does.
std::vector<Fault> DrawOutages(Choices& choices, const Topology& topology, RackId rack) {
  const auto [action, repair] = choices.Pick<std::pair<FaultAction, FaultAction>>(
      {{FaultAction::kPause, FaultAction::kResume},
       {FaultAction::kKill, FaultAction::kWipe},
       {FaultAction::kCut, FaultAction::kHeal}});
  std::vector<Fault> faults;
  Duration time{};
  const auto add_faults = [&](FaultAction kind, Duration max_wait) {
    time += choices.DrawUniform(max_wait);
    Fault fault{.time = time, .action = kind, .target = rack};
    const size_t count = fault.is_link_fault() ? topology.switches[rack].links.size() : 1;
    for (size_t port = 0; port < count; ++port) {
      fault.peer = GetNeighbor(topology, rack, port);
      faults.push_back(fault);
    }
  };
  const int outage_count = choices.Pick({1, 1, 4});
  for (int index = 0; index < outage_count; ++index) {
    add_faults(action, 20ms);
    add_faults(repair, 2 * kHoldTimeout / outage_count);
  }
  return faults;
}

// Of all flows but the first.
Duration GetLongestCompletionTime(const SimulationResult& result) {
  Duration longest{};
  for (const FlowResult& flow : result.run.flows) {
    if (flow.index == 0) continue;
    Require(flow.finish != kNoTime, "unaffected flow: a packet from host {} to host {} was lost",
            flow.source, flow.destination);
    longest = std::max(longest, flow.GetCompletionTime());
  }
  return longest;
}

}  // namespace

void CheckUnaffectedFlows(const Scenario& scenario) {
  Choices choices(MixBits(scenario.seed) + 1);
  if (!choices.DrawChance(0.1)) return;
  Topology topology = scenario.topology;
  topology.settings = {.policy = topology.settings.policy,
                       .probe_period = topology.settings.probe_period,
                       .batch_interval = topology.settings.batch_interval,
                       .send_groups = topology.settings.send_groups,
                       .hold_timeout = kHoldTimeout,
                       .underlay_mtu = topology.settings.underlay_mtu,
                       .ingress_buffer = kIngressBuffer};
  const auto draw_host = [&] {
    const HostIndex host = choices.DrawBelow(topology.addresses.host_count());
    return std::pair(host, GetHostLocation(topology, host).rack);
  };
  const auto get_distance = [&](RackId from, RackId to) {
    return ComputeDistances(topology, from, [](SwitchId, PortIndex) { return true; })[to].value();
  };
  const auto [source, source_rack] = draw_host();
  const auto [healthy_host, healthy_rack] = draw_host();
  const auto [failed_host, failed_rack] = draw_host();
  // Traffic that starts or ends in the failed rack, or crosses it, is no unaffected flow.
  if (get_distance(source_rack, failed_rack) + get_distance(failed_rack, healthy_rack) ==
      get_distance(source_rack, healthy_rack)) {
    return;
  }

  FlowTable flows;
  flows.AddFlow({.size_bytes = static_cast<uint64_t>(kRateBps / 8 * ToSeconds(kRunDuration)),
                 .rate_bps = kRateBps,
                 .source = source,
                 .destination = failed_host});
  for (Duration start{}; start < kRunDuration; start += 3ms) {
    flows.AddFlow(
        {.start = start, .size_bytes = 100, .source = source, .destination = healthy_host});
  }
  const auto measure_periods = [&](std::span<const Fault> faults) {
    SimulatedFabric fabric(topology, {}, scenario.seed);
    return ToSeconds(GetLongestCompletionTime(SimulateRun(fabric, flows, faults, /*run_id=*/1))) /
           ToSeconds(fabric.probe_period());
  };
  const std::vector<Fault> faults = DrawOutages(choices, topology, failed_rack);
  const double extra_periods = measure_periods(faults) - measure_periods({});
  Require(extra_periods <= kMaxExtraPeriods,
          "unaffected flow: {} of {} delayed packets from host {} to host {} by {:.1f} periods",
          GetName(faults[0].action), topology.switches[failed_rack].name, source, healthy_host,
          extra_periods);
}

}  // namespace suvi
