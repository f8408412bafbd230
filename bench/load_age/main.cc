// Simulates flows, and prints how old the loads are that ToRs hold for their next hops. A load's
// age counts from when the last switch before its rack measured it, over the hops that gave it.
// bench/underlay_delay.py runs it.
#include <fmt/format.h>

#include <map>

#include "core/config/values.h"
#include "core/routing/route_table.h"
#include "lab/sim/simulation.h"
#include "lab/sim/traffic_driver.h"
#include "lab/workload/flow_file.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

// Blocks change once a period, so this sees each version.
constexpr int kSamplesPerPeriod = 2;

// Follows the block of loads that holds one rack's. Whole blocks rarely repeat under load, so a
// neighbor's copy shows which version it is.
class AgeTracker {
 public:
  AgeTracker(const SimulatedFabric& fabric, RackId rack)
      : fabric_(fabric), rack_(rack), measurement_times_(fabric.switches().size()) {}

  void AddSamples(std::vector<Duration>& ages) {
    for (size_t distance = 1; distance <= kMaxTopologyHopCount; ++distance) {
      for (const SimulatedSwitch& process : fabric_.switches()) {
        if (process.core().routes().GetRoute(rack_).distance == distance) Visit(process, ages);
      }
    }
  }

 private:
  using Block = std::array<uint8_t, kProbeBlockSize>;

  [[nodiscard]] Block GetBlock(Bytes vector) const {
    Block block;
    const size_t offset = rack_ / ProbeLayout::kRacksPerLoadBlock * block.size();
    std::ranges::copy(vector.subspan(offset, block.size()), block.begin());
    return block;
  }

  void Visit(const SimulatedSwitch& process, std::vector<Duration>& ages) {
    const SwitchConfig& config = process.config();
    const RouteTable& routes = process.core().routes();
    const auto get_measurement_time = [&](PortIndex port) {
      if (config.ports[port].neighbor == rack_) return fabric_.now();
      return measurement_times_[config.ports[port].neighbor]
          .try_emplace(GetBlock(routes.GetExchange(port).received()), start_time_)
          .first->second;
    };
    // Of equal loads, the newest one counts.
    std::pair<int, Duration> best{kLoadLevels.size(), Duration()};
    for (const PortIndex port : routes.GetNextHops(rack_)) {
      const Duration age = fabric_.now() - get_measurement_time(port);
      best = std::min(best, {QuantizeLoad(routes.GetPathLoad(rack_, port)), age});
      if (config.is_tor()) ages.push_back(age);
    }
    const PortIndex upstream_port =
        (PortSet::MakeFull() - routes.GetRoute(rack_).shortest_hops).front();
    if (upstream_port >= config.ports.size()) return;
    const Block block = GetBlock(routes.GetExchange(upstream_port).advertised());
    measurement_times_[config.id][block] = fabric_.now() - best.second;
  }

  const SimulatedFabric& fabric_;
  RackId rack_;
  TimePoint start_time_ = fabric_.now();
  // By SwitchId, for each version of its block.
  std::vector<std::map<Block, TimePoint>> measurement_times_;
};

void MeasureAges(std::span<char*> arguments) {
  SimulatedFabric fabric(ResolveSimulatedTopology(LoadTopology(arguments[0])), {},
                         ParseInteger(arguments[2], 0, UINT64_MAX));
  const FlowTable flows = ReadFlowFile(arguments[1], &fabric.topology());
  fabric.WaitUntilConverged();
  const auto parse_delays = [&](size_t index) {
    return DelayQuantiles{ParseDuration(arguments[index]), ParseDuration(arguments[index + 1]),
                          ParseDuration(arguments[index + 2])};
  };
  fabric.model().underlay_delay = {parse_delays(4), parse_delays(7)};
  const TrafficDriver traffic(fabric, flows, /*run_id=*/1);

  std::vector<AgeTracker> trackers;
  const size_t rack_count = fabric.topology().addresses.rack_count();
  for (size_t rack = 0; rack < rack_count; rack += 9) trackers.emplace_back(fabric, rack);
  std::vector<Duration> ages;
  for (const TimePoint end = fabric.now() + ParseDuration(arguments[3]); fabric.now() < end;) {
    for (AgeTracker& tracker : trackers) tracker.AddSamples(ages);
    fabric.RunFor(fabric.probe_period() / kSamplesPerPeriod);
  }
  std::ranges::sort(ages);
  const auto get_periods = [&](size_t percent) {
    return ToSeconds(ages.at((ages.size() - 1) * percent / 100)) / ToSeconds(fabric.probe_period());
  };
  fmt::print(R"({{"p50": {}, "p99": {}, "max": {}}})", get_periods(50), get_periods(99),
             get_periods(100));
}

}  // namespace
}  // namespace suvi

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) {
  if (argc != 11) {
    fmt::print(stderr, "usage: load-age TOPOLOGY FLOWS SEED DURATION (P50 P99 LONGEST)x2\n");
    return 2;
  }
  suvi::MeasureAges(std::span(argv, argc).subspan(1));
}
