#include "lab/campaign/overload_check.h"

#include "lab/campaign/choices.h"
#include "lab/campaign/violation.h"
#include "lab/sim/simulation.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

// Full-sized packets that one core carries in a second, roughly. The search for the capacity starts
// below it.
constexpr double kNominalCoreRate = 70'000;
constexpr double kFirstLoadFactor = 0.7;
constexpr double kLoadStepFactor = 1.25;
constexpr int kMaxLoadStepCount = 6;
// A run whose goodput is a smaller part of its offered load is beyond the capacity.
constexpr double kSaturatedFraction = 0.85;
// The last packets would measure latency instead of goodput.
constexpr double kMeasuredFraction = 0.95;

constexpr double kOverloadFactor = 3;
constexpr double kMaxHopsPerDelivery = 7;
constexpr double kMinGoodputFraction = 0.8;

double GetNominalRate(const OverloadScenario& scenario) {
  return kNominalCoreRate * static_cast<double>(scenario.cpu.core_count);
}

// The links carry six times the nominal rate.
OverloadScenario BuildScenario(ClosShape shape, size_t core_count, Duration probe_period) {
  OverloadScenario scenario{.cpu = {.core_count = core_count}};
  const double host_count = shape.pods * shape.tors_per_pod * shape.hosts_per_rack;
  const double host_bps = 6 * GetNominalRate(scenario) * 8 * kDefaultPacketBytes / host_count;
  shape.host_link_rate = Rate::FromBitsPerSecond(host_bps);
  shape.link_rate = Rate::FromBitsPerSecond(host_bps * shape.hosts_per_rack / shape.aggs_per_pod);
  Topology topology = BuildClos(shape);
  topology.settings.probe_period = topology.settings.max_probe_period = probe_period;
  topology.settings.batch_interval = probe_period / 2;
  scenario.topology = ResolveSimulatedTopology(std::move(topology));
  return scenario;
}

FlowTable GenerateFlows(const OverloadScenario& scenario, double offered_rate) {
  Choices choices(scenario.seed);
  const HostIndex host_count = scenario.topology.addresses.host_count();
  const double flow_count = host_count * scenario.flows_per_host;
  const auto packet_count = static_cast<uint64_t>(
      std::ceil(GetNominalRate(scenario) * ToSeconds(scenario.capacity_time) / flow_count));
  const Duration packet_interval = FromSeconds(flow_count / offered_rate);
  FlowTable flows;
  for (HostIndex source = 0; source < host_count; ++source) {
    for (uint32_t index = 0; index < scenario.flows_per_host; ++index) {
      flows.AddFlow({.start = choices.DrawUniform(packet_interval),
                     .size_bytes = packet_count * kDefaultPacketBytes,
                     .rate_bps = 8 * kDefaultPacketBytes / ToSeconds(packet_interval),
                     .source = source,
                     .destination = (source + 1 + choices.DrawBelow(host_count - 1)) % host_count});
    }
  }
  return flows;
}

double CountDataArrivals(TrafficSession& session, HostIndex host_count) {
  uint64_t count = 0;
  for (HostIndex host = 0; host < host_count; ++host) {
    const HostTotals& totals = session.FindHost(host)->totals();
    count += totals.received_packets - totals.received_notices;
  }
  return static_cast<double>(count);
}

}  // namespace

OverloadScenario MakeReferenceOverloadScenario() {
  return BuildScenario(
      {.pods = 3, .tors_per_pod = 8, .aggs_per_pod = 4, .spines_per_plane = 2, .hosts_per_rack = 8},
      /*core_count=*/1, 50ms);
}

OverloadScenario GenerateOverloadScenario(uint64_t seed) {
  Choices choices(MixBits(seed) + 3);
  const ClosShape shape{.pods = choices.DrawBetween(2, 4),
                        .tors_per_pod = choices.DrawBetween(3, 8),
                        .aggs_per_pod = choices.DrawBetween(2, 4),
                        .spines_per_plane = choices.DrawBetween(1, 3),
                        .hosts_per_rack = choices.DrawBetween(2, 8)};
  OverloadScenario scenario =
      BuildScenario(shape, choices.Pick<size_t>({1, 1, 2}), choices.Pick<Duration>({30ms, 50ms}));
  scenario.seed = seed;
  scenario.flows_per_host = choices.Pick({4, 16, 64});
  return scenario;
}

LoadResult MeasureLoad(const OverloadScenario& scenario, double offered_rate) {
  SimulatedFabric fabric(scenario.topology, {}, scenario.seed);
  fabric.WaitUntilConverged();
  fabric.model().cpu = scenario.cpu;
  const FlowTable flows = GenerateFlows(scenario, offered_rate);
  const auto packet_count = static_cast<double>(flows.size() * flows[0].GetPacketCount());
  TrafficDriver traffic(fabric, flows, scenario.seed);
  const TimePoint start_time = fabric.now();
  double arrival_count = 0;
  while (arrival_count < kMeasuredFraction * packet_count &&
         fabric.now() < start_time + 3 * scenario.capacity_time) {
    fabric.RunFor(scenario.capacity_time / 200);
    arrival_count = CountDataArrivals(traffic.session(), scenario.topology.addresses.host_count());
  }

  const double elapsed_s = ToSeconds(fabric.now() - start_time);
  LoadResult result{.offered_rate = offered_rate, .goodput = arrival_count / elapsed_s};
  uint64_t delivered_count = 0;
  uint64_t record_count = 0;
  uint64_t retransmitted_count = 0;
  for (const SimulatedSwitch& process : fabric.switches()) {
    const SwitchCounters& counters = process.shared_state().counters();
    delivered_count += counters.delivered.Get();
    retransmitted_count += counters.retransmitted.Get();
    record_count += process.sent_record_count();
    for (const LinkCounters& link : counters.links)
      result.link_failure_count += link.down_count.Get();
  }
  const double divisor = std::max(static_cast<double>(delivered_count), 1.0);
  result.hops_per_delivery = static_cast<double>(record_count) / divisor;
  result.retransmitted_fraction = static_cast<double>(retransmitted_count) / divisor;
  result.cpu_utilization = ToSeconds(fabric.cores().value().busy_time()) / elapsed_s /
                           static_cast<double>(scenario.cpu.core_count);
  return result;
}

OverloadResult MeasureOverload(const OverloadScenario& scenario) {
  OverloadResult result;
  double rate = kFirstLoadFactor * GetNominalRate(scenario);
  for (int step = 0; step < kMaxLoadStepCount; ++step, rate *= kLoadStepFactor) {
    const LoadResult run = MeasureLoad(scenario, rate);
    if (run.goodput > result.best.goodput) result.best = run;
    if (run.goodput < kSaturatedFraction * rate) break;
  }
  result.overloaded = MeasureLoad(scenario, kOverloadFactor * result.best.goodput);
  return result;
}

std::string FormatLoadResult(const LoadResult& result) {
  return fmt::format(
      "offered {:.0f} packets/s, goodput {:.0f}, {} link failures, {:.2f} record hops for each "
      "delivery, {:.2f}% retransmitted, {:.0f}% of the CPU time",
      result.offered_rate, result.goodput, result.link_failure_count, result.hops_per_delivery,
      100 * result.retransmitted_fraction, 100 * result.cpu_utilization);
}

void CheckOverload(const OverloadResult& result) {
  const LoadResult& run = result.overloaded;
  Require(run.link_failure_count == 0 && run.hops_per_delivery <= kMaxHopsPerDelivery &&
              run.goodput >= kMinGoodputFraction * result.best.goodput,
          "overload: {}; the best goodput is {:.0f}", FormatLoadResult(run), result.best.goodput);
}

}  // namespace suvi
