// Channel timestamps change their sign after 37 minutes and wrap after 73, and sequence numbers of
// 16 bits wrap after 65,536 datagrams or probes.
#include <fmt/format.h>

#include "core/wire/channel_timestamp.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

constexpr Duration kTimestampRange = kChannelTimestampRange;
constexpr Duration kLongPeriod = 100ms;

// Two racks on two machines, with one switch between them.
Topology BuildLine() {
  Topology topology;
  const Rate rate = Rate::FromBitsPerSecond(1e6);
  for (const char* name : {"a", "b"}) AddSwitch(topology, name, 1, rate);
  AddSwitch(topology, "middle");
  for (const SwitchId id : {0, 1}) AddLink(topology, id, 2, rate, kDefaultLinkDelay);
  AssignHostAddresses(topology);
  PlaceOnMachines(topology, 2);
  ApplyTestSettings(topology, {"probe_period=100ms", "batch_interval=50ms", "hold_timeout=24h"});
  return topology;
}

// One packet in each probe period, in each direction.
FlowTable MakeSteadyFlows(Duration duration) {
  FlowTable flows;
  for (const HostIndex source : {0, 1}) {
    Flow flow = MakeFlow(source, 1 - source, 100 * 8 / ToSeconds(kLongPeriod), duration);
    flow.packet_bytes = 100;
    flows.AddFlow(flow);
  }
  return flows;
}

TEST(WrapTest, RunningFabricDoesNotNoticeAnyWrap) {
  TestFabric fabric(BuildLine());
  const SimulationResult result = fabric.Simulate(MakeSteadyFlows(70'000 * kLongPeriod));
  EXPECT_TRUE(IsLossless(result));
  EXPECT_GT(result.records.duration, kTimestampRange);
  EXPECT_EQ(result.run.evidence.fabric.totals.retransmitted, 0);
  EXPECT_LT(result.records.GetLongestDeliveryGap(), 2 * kLongPeriod);
  for (const char* link : {"a:middle", "middle:a", "b:middle", "middle:b"}) {
    EXPECT_GT(fabric.GetWire(link).tx_datagrams.Get(), 1U << 16U) << link;
    EXPECT_EQ(fabric.GetLink(link).suspicion_count.Get(), 0) << link;
    EXPECT_EQ(fabric.GetLink(link).lost_datagrams.Get(), 0) << link;
  }
  EXPECT_EQ(fabric.CountSessionResets(), 0);
}

TEST(WrapTest, PacketsSurviveAnOutageAsLongAsATimestampsRange) {
  for (const Duration outage : {kTimestampRange / 2, kTimestampRange}) {
    for (const auto& [fault, repair] : {std::pair{"pause,middle", "resume,middle"},
                                        {"pause,b", "resume,b"},
                                        {"cut,a:middle", "heal,a:middle"}}) {
      SCOPED_TRACE(fmt::format("{} for {} s", fault, ToSeconds(outage)));
      TestFabric fabric(BuildLine());
      const SimulationResult result = fabric.Simulate(
          MakeSteadyFlows(2s), fmt::format("1,{},\n{},{},", fault, ToSeconds(1s + outage), repair));
      EXPECT_TRUE(IsLossless(result));
      EXPECT_LT(ToSeconds(result.records.GetLongestDeliveryGap() - outage),
                50 * ToSeconds(kLongPeriod));
      EXPECT_EQ(fabric.CountSessionResets(), 0);
    }
  }
}

}  // namespace
}  // namespace suvi
