// A destination that takes nothing must cost only its own traffic.
#include "core/runtime/switch_limits.h"
#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

constexpr Duration kHoldTimeout = 100ms;
constexpr HostIndex kStuckHost = 4;

// Traffic hosts, one of which stops running on request.
class StuckHostDriver : public TrafficDriver {
 public:
  using TrafficDriver::TrafficDriver;

  TimePoint RunHost(HostIndex index, TimePoint now) override {
    return is_stuck && index == kStuckHost ? kNever : TrafficDriver::RunHost(index, now);
  }

  bool is_stuck = false;
};

class HoldTest : public testing::Test {
 protected:
  static FlowTable MakeFlows() {
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, kStuckHost, 40e6, 700ms));
    flows.AddFlow(MakeFlow(0, 8, 40e6, 700ms));
    return flows;
  }

  HoldTest() { fabric_.RunFor(20ms); }

  [[nodiscard]] uint64_t CountTimedOutPackets() const {
    return ingress_.dropped[LossReason::kHoldTimeout].Get() +
           ingress_.unconfirmed[LossReason::kHoldTimeout].Get();
  }

  void ExpectTimeoutWithoutSlowingTheOtherFlow(Duration timeout = kHoldTimeout) {
    const Counter& other_count = fabric_.GetCounters("tor-2-0").delivered;
    const uint64_t count_before = other_count.Get();
    fabric_.RunFor(timeout);
    EXPECT_EQ(CountTimedOutPackets(), 0);
    fabric_.RunFor(kHoldTimeout);
    EXPECT_GT(CountTimedOutPackets(), 0);
    const double expected_count =
        40e6 / 8 * ToSeconds(timeout + kHoldTimeout) / kDefaultPacketBytes;
    EXPECT_NEAR(other_count.Get() - count_before, expected_count, 0.02 * expected_count);
  }

  void ExpectRecovery() {
    fabric_.RunFor(30ms);
    const Counter& delivered = fabric_.GetCounters("tor-1-0").delivered;
    const uint64_t delivered_count = delivered.Get();
    const uint64_t timed_out_count = CountTimedOutPackets();
    fabric_.RunFor(50ms);
    EXPECT_GT(delivered.Get(), delivered_count + 150);
    EXPECT_EQ(CountTimedOutPackets(), timed_out_count);
    const PacketTotals packets = hosts_.session().TakeRecords(fabric_.now()).GetPacketTotals();
    EXPECT_EQ(packets.reordered + packets.duplicated + packets.corrupted, 0);
  }

  TestFabric fabric_{BuildTestClos({"hold_timeout=100ms"})};
  const FlowTable flows_ = MakeFlows();
  StuckHostDriver hosts_{fabric_, flows_, 1};
  const SwitchCounters& ingress_ = fabric_.GetCounters("tor-0-0");
};

TEST_F(HoldTest, HostThatStopsReading) {
  hosts_.is_stuck = true;
  // The port has another flow, so the first drop is due when the flow has filled the hold buffer.
  const SwitchLimits limits(fabric_.GetSwitch("tor-0-0").config());
  const Duration fill_time = FromSeconds(static_cast<double>(limits.hold_buffer_size) / (40e6 / 8));
  ExpectTimeoutWithoutSlowingTheOtherFlow(fill_time - kHoldTimeout / 2);
  hosts_.is_stuck = false;
  fabric_.WakeHost(kStuckHost);
  ExpectRecovery();
}

TEST_F(HoldTest, DeadRack) {
  fabric_.Inject("kill", "tor-1-0");
  ExpectTimeoutWithoutSlowingTheOtherFlow();
  fabric_.Inject("restart", "tor-1-0");
  ExpectRecovery();
}

TEST(HoldBufferFairnessTest, LightSenderToAStuckHostKeepsReachingOthers) {
  Topology topology = BuildClos({.pods = 1,
                                 .tors_per_pod = 3,
                                 .aggs_per_pod = 4,
                                 .hosts_per_rack = 4,
                                 .link_rate = Rate::FromBitsPerSecond(kLinkBps)});
  ApplyTestSettings(topology, {"hold_timeout=2s"});
  TestFabric fabric(topology);
  FlowTable flows;
  for (HostIndex source = 0; source < 3; ++source)
    flows.AddFlow(MakeFlow(source, kStuckHost, 84e6, 3s));
  flows.AddFlow(MakeFlow(3, kStuckHost, 6e6, 3s));
  flows.AddFlow(MakeFlow(3, 8, 2e6, 3s));
  StuckHostDriver hosts(fabric, flows, 1);
  fabric.RunFor(1ms);
  hosts.is_stuck = true;
  const Counter& delivered = fabric.GetCounters("tor-0-2").delivered;
  for (Duration time{}; time < 2500ms; time += 50ms) {
    const uint64_t old_count = delivered.Get();
    fabric.RunFor(50ms);
    ASSERT_GT(delivered.Get(), old_count) << "at " << ToSeconds(time) << " s";
  }
}

TEST(IncastTest, LosesNothingAndFillsTheHostLink) {
  TestFabric fabric(BuildTestClos());
  FlowTable flows;
  for (HostIndex source = 1; source < 12; ++source) flows.AddFlow(MakeFlow(source, 0, 1e9, 20ms));
  const SimulationResult result = fabric.Simulate(flows);
  ASSERT_TRUE(IsLossless(result));
  // Frame headers add 3%.
  for (const FlowResult& flow : result.run.flows) EXPECT_LT(flow.finish, 11 * 20ms * 1.1);
}

}  // namespace
}  // namespace suvi
