// A host that stays within its share is not delayed by other hosts' traffic.
#include <map>

#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// Host 1 shares the receiver's rack, and hosts 4 and 63 share their channels with incast senders.
// Host 8 has many flows.
TEST(HostPortFairnessTest, ShortFlowsPassAnIncastWhoseSendersGetEqualShares) {
  constexpr auto kLightSenders = std::to_array<HostIndex>({1, 4, 63});
  constexpr Duration kLineRateTime = 12ms;
  FlowTable flows;
  for (HostIndex source = 1; source < 64; ++source) {
    if (std::ranges::count(kLightSenders, source) > 0) continue;
    const int flow_count = source == 8 ? 8 : 1;
    for (int index = 0; index < flow_count; ++index) {
      flows.AddFlow(MakeFlow(source, 0, 1e9, kLineRateTime / flow_count));
    }
  }
  const size_t incast_flow_count = flows.size();
  for (size_t index = 0; index < 12; ++index) {
    flows.AddFlow({.start = 200ms + static_cast<int>(index) * 35ms,
                   .size_bytes = 16'000,
                   .source = kLightSenders[index % kLightSenders.size()],
                   .destination = 0});
  }
  const SimulationResult result =
      TestFabric(ResolveSimulatedTopology(BuildClos(GetPreset("small")))).Simulate(flows);
  ASSERT_TRUE(IsLossless(result));
  std::map<HostIndex, double> finish_seconds;
  for (const FlowResult& flow : result.run.flows) {
    if (flow.index < incast_flow_count) {
      finish_seconds[flow.source] = std::max(finish_seconds[flow.source], ToSeconds(flow.finish));
    } else {
      EXPECT_LT(ToSeconds(flow.GetCompletionTime()), 0.02) << "host " << flow.source;
    }
  }
  const auto [first, last] = std::ranges::minmax_element(
      finish_seconds,
      [](const auto& left, const auto& right) { return left.second < right.second; });
  EXPECT_LT(last->second / first->second, 1.25) << "hosts " << first->first << ", " << last->first;
}

}  // namespace
}  // namespace suvi
