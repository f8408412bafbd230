// A flow leaves a lossy or delayed link for a clean path beside it.
#include <fmt/format.h>

#include <cmath>

#include "lab/sim/record_filter.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

constexpr Duration kFaultTime = 30ms;
constexpr Duration kRecoveryTime = kFaultTime + 50 * kProbePeriod;
constexpr Duration kFlowDuration = 330ms;
constexpr double kFlowBps = 70e6;

// Returns the lowest rate at which `rack` receives in any 50 periods from kRecoveryTime on.
double GetLowestReceivedBps(const HostRecords& records, RackId rack) {
  const std::span<const LoadBin> bins = records.rack_load[rack];
  const Duration window = 50 * kProbePeriod;
  double lowest_bytes = INFINITY;
  for (Duration time = kRecoveryTime; time + window <= kFlowDuration; time += records.bin_width) {
    double bytes = 0;
    for (const LoadBin& bin : bins.subspan(time / records.bin_width, window / records.bin_width)) {
      bytes += bin.received_bytes;
    }
    lowest_bytes = std::min(lowest_bytes, bytes);
  }
  const double payload_share =
      1.0 * kDefaultPacketBytes / (kDefaultPacketBytes + kFrameHeaderBytes);
  return lowest_bytes * payload_share * 8 / ToSeconds(window);
}

struct Impairment {
  const char* name;
  const char* action;
  const char* value;
};

class CleanPathTest : public testing::TestWithParam<Impairment> {
 protected:
  static void ExpectRecovery(const Topology& topology, HostIndex destination, const char* link) {
    SCOPED_TRACE(link);
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, destination, kFlowBps, kFlowDuration));
    const SimulationResult result = TestFabric(topology).Simulate(
        flows, fmt::format("{},{},{},{}", ToSeconds(kFaultTime), GetParam().action, link,
                           GetParam().value));
    EXPECT_TRUE(IsLossless(result));
    EXPECT_GE(GetLowestReceivedBps(result.records, GetHostLocation(topology, destination).rack),
              0.9 * kFlowBps);
  }
};

TEST_P(CleanPathTest, FlowRecoversOnAPathOfEqualLength) {
  for (const char* link :
       {"tor-0-0:agg-0-0", "agg-0-0:spine-0-0", "spine-0-0:agg-1-0", "agg-1-0:tor-1-0"}) {
    ExpectRecovery(BuildTestClos(), /*destination=*/4, link);
  }
}

TEST_P(CleanPathTest, FlowRecoversOnALongerPath) {
  Topology triangle;
  const Rate rate = Rate::FromBitsPerSecond(kLinkBps);
  for (const char* name : {"a", "b"}) AddSwitch(triangle, name, 1, rate);
  AddSwitch(triangle, "detour");
  for (SwitchId id = 0; id < 3; ++id) AddLink(triangle, id, (id + 1) % 3, rate, kDefaultLinkDelay);
  AssignHostAddresses(triangle);
  ApplyTestSettings(triangle, {});
  ExpectRecovery(triangle, /*destination=*/1, "a:b");
}

// An echo must survive both directions, so heavy loss stops echoes long before it stops all data.
TEST(OnlyPathTest, StaysInUseWithoutEchoesWhileDatagramsArrive) {
  TestFabric fabric(BuildTestClos({"hold_timeout=20ms"}));
  const TimePoint end_time = fabric.now() + 100ms;
  fabric.SetDatagramFilter(MakeRecordFilter([&](SwitchId receiver, Bytes record) {
    return receiver == 0 && fabric.now() < end_time && GetRecordType(record) == RecordType::kProbe;
  }));
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 10e6, 120ms));
  EXPECT_TRUE(IsLossless(fabric.Simulate(flows)));
}

INSTANTIATE_TEST_SUITE_P(Impairments, CleanPathTest,
                         testing::Values(Impairment{"Loss30", "set-loss", "0.3"},
                                         Impairment{"Loss60", "set-loss", "0.6"},
                                         Impairment{"Delay20Periods", "set-delay", "20ms"},
                                         Impairment{"Delay200Periods", "set-delay", "200ms"}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace suvi
