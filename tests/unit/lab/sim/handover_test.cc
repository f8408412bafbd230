// The campaign covers handovers among other faults. These tests cover their cost, and a successor
// with another configuration.
#include <gmock/gmock.h>

#include "base/errors.h"
#include "core/gateway/neighbor.h"
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(HandoverTest, EveryTorHandsOverUnderLoadWithAShortGap) {
  TestFabric fabric(BuildTestClos());
  const size_t rack_count = fabric.topology().addresses.rack_count();
  RackId rack = 0;
  const SimulationResult result =
      SimulateRun(fabric, MakeRackMesh(fabric.topology(), 0.7 * kLinkBps / 5, 250ms), {}, 1,
                  [&](Duration time, size_t /*finished_flow_count*/) {
                    if (rack < rack_count && time > 30ms * (rack + 1)) fabric.HandOver(rack++);
                  });
  EXPECT_EQ(rack, rack_count);
  EXPECT_TRUE(IsLossless(result));
  // A handshake, a probe, a request with its report, and a second copy.
  EXPECT_LT(result.records.GetLongestDeliveryGap(), 10 * kProbePeriod);
  for (const SimulatedSwitch& process : fabric.switches()) {
    EXPECT_EQ(process.shared_state().counters().unconfirmed.GetTotal(), 0);
  }
}

// The switch that hands over, and the pattern of the switches that run once in 0.8 hold_timeout.
class SlowHandoverTest : public testing::TestWithParam<std::pair<std::string, std::string>> {};

TEST_P(SlowHandoverTest, LosesNothingThoughTheNewSessionsOutlastHoldTimeout) {
  const auto& [name, slow_pattern] = GetParam();
  for (const SlicePhases phases : {SlicePhases::kUnrelated, SlicePhases::kEqual}) {
    // One path between two racks.
    Topology topology = BuildClos({.pods = 2,
                                   .tors_per_pod = 1,
                                   .aggs_per_pod = 1,
                                   .spines_per_plane = 1,
                                   .hosts_per_rack = 2,
                                   .link_rate = Rate::FromBitsPerSecond(kLinkBps)});
    ApplyTestSettings(topology, {"hold_timeout=50ms"});
    TestFabric fabric(topology);
    fabric.SetSlow(slow_pattern, 40ms, {}, phases);
    const SwitchId id = fabric.GetSwitch(name).config().id;
    const SharedState state = fabric.GetSwitch(name).shared_state();
    const FlowTable flows = MakeRackMesh(topology, 1e6, 600ms);
    const TrafficDriver traffic(fabric, flows, 1);
    fabric.RunFor(200ms);
    fabric.HandOver(id);
    fabric.RunFor(1s);
    EXPECT_TRUE(fabric.WaitUntil([&] { return fabric.IsIdle(); }, 10s));
    EXPECT_EQ(state.counters().start_count.Get(), 2);
    for (const char* tor : {"tor-0-0", "tor-1-0"}) {
      const SwitchCounters& counters = fabric.GetCounters(tor);
      EXPECT_GT(counters.accepted.Get(), 50);
      EXPECT_EQ(counters.confirmed.Get(), counters.accepted.Get()) << tor;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Switches, SlowHandoverTest,
                         testing::Values(SlowHandoverTest::ParamType{"tor-0-0", "agg-*"},
                                         SlowHandoverTest::ParamType{"tor-0-0", "*"},
                                         SlowHandoverTest::ParamType{"agg-0-0", "spine-*"},
                                         SlowHandoverTest::ParamType{"spine-0-0", "agg-1-*"}));

// A stall must not make an expiry look like a restart.
TEST(HandoverTest, DeadRackIsNoPendingRestartAfterItsNeighborsStalled) {
  const Topology topology = BuildTestClos({"hold_timeout=100ms"});
  TestFabric fabric(topology);
  fabric.SetSlow("agg-0-*", 40ms, 30ms, SlicePhases::kEqual);
  const FlowTable flows = MakeRackMesh(topology, 1e6, 100ms);
  const TrafficDriver traffic(fabric, flows, 1);
  fabric.RunFor(50ms);
  fabric.Inject("kill", "tor-0-0");
  fabric.RunFor(2 * topology.settings.hold_timeout);
  EXPECT_GT(fabric.GetCounters("tor-1-0").dropped[LossReason::kHoldTimeout].Get(), 0);
}

// Hosts 2 and 11 overload host 1. Its ToR alone loses the last rack, and gets it back.
TEST(HandoverTest, RackThatReturnsToTheConfigurationDeliversNothingTwice) {
  TestFabric fabric(BuildTestClos());
  const SwitchConfig config = fabric.GetSwitch("tor-0-0").config();
  std::array configs = {config, config};
  configs[0].addresses.first_hosts.pop_back();
  FlowTable flows;
  for (const HostIndex source : {2, 11}) flows.AddFlow(MakeFlow(source, 1, 0.7 * kLinkBps, 150ms));
  int change_count = 0;
  const SimulationResult result =
      SimulateRun(fabric, flows, {}, 1, [&](Duration time, size_t /*finished_flow_count*/) {
        if (change_count == 6 || time < 20ms * (change_count + 1)) return;
        fabric.Reconfigure(configs[change_count++ % 2]);
      });
  EXPECT_EQ(change_count, 6);
  EXPECT_TRUE(IsLossless(result));
}

// tor-0-0 holds packets from host 1 for a host of the last rack, which is paused.
class ChangedConfigurationTest : public testing::Test {
 protected:
  ChangedConfigurationTest() {
    hosts_.Send(1, 11, 10);
    fabric_.RunFor(10ms);
    fabric_.Inject("pause", "tor-2-1");
    hosts_.Send(1, 11, kHeldCount);
    fabric_.RunFor(30ms);
    EXPECT_EQ(counters_.GetInCustody(), kHeldCount);
  }

  static constexpr size_t kHeldCount = 150;

  TestFabric fabric_{BuildTestClos()};
  ScriptedHosts hosts_{fabric_};
  const SwitchCounters& counters_ = fabric_.GetCounters("tor-0-0");
  const SwitchConfig first_config_ = fabric_.GetSwitch("tor-0-0").config();
  SwitchConfig config_ = first_config_;
};

TEST_F(ChangedConfigurationTest, CustodyOutlastsNewRacksRemovedPortsAndOtherBuffers) {
  config_.host_ports.pop_back();
  config_.addresses.first_hosts = {0, 1, 3, 5, 7, 9, 11, 20};
  config_.settings.ingress_buffer = config_.settings.hold_buffer = 1;
  fabric_.Reconfigure(config_);
  config_ = first_config_;
  config_.settings.host_mtu = 9000;
  config_.settings.hold_buffer = 100'000;
  fabric_.Reconfigure(config_);
  fabric_.Reconfigure(first_config_);
  fabric_.Inject("resume", "tor-2-1");
  fabric_.RunFor(200ms);
  EXPECT_EQ(hosts_.CountMissingPackets(), 0);
}

TEST_F(ChangedConfigurationTest, SmallerHoldBufferDoesNotOverfillTheIngressBuffer) {
  config_.settings.ingress_buffer = config_.settings.hold_buffer = 2;
  fabric_.Reconfigure(config_);
  EXPECT_LE(fabric_.GetSwitch("tor-0-0").core().Inspect().host_ports[1].ingress_packets, 2);
}

TEST_F(ChangedConfigurationTest, PacketsForARemovedRackAreCountedAndTheirSequencesNotReused) {
  config_.addresses.first_hosts.pop_back();
  fabric_.Reconfigure(config_);
  EXPECT_EQ(counters_.dropped[LossReason::kNoSuchHost].Get() +
                counters_.unconfirmed[LossReason::kNoSuchHost].Get(),
            kHeldCount);
  fabric_.Reconfigure(first_config_);
  fabric_.Inject("resume", "tor-2-1");
  fabric_.RunFor(50ms);
  const size_t missing_count = hosts_.CountMissingPackets();
  hosts_.Send(1, 11, 5);
  fabric_.RunFor(50ms);
  EXPECT_EQ(hosts_.CountMissingPackets(), missing_count);
}

TEST_F(ChangedConfigurationTest, HostPortThatReturnsStillKnowsWhatItDelivered) {
  hosts_.Send(4, 1, 50);
  ASSERT_TRUE(fabric_.WaitUntil([&] { return counters_.delivered.Get() > 5; }, 10ms));
  // Its successor sends again what no report has confirmed.
  fabric_.Inject("kill", "tor-1-0");
  fabric_.RunFor(10ms);
  ASSERT_GT(counters_.delivered.Get(), fabric_.GetCounters("tor-1-0").confirmed.Get());
  config_.host_ports.pop_back();
  config_.addresses.first_hosts = {0, 1};
  fabric_.Reconfigure(config_);
  fabric_.Reconfigure(first_config_);
  fabric_.WakeHost(1);
  fabric_.Inject("restart", "tor-1-0");
  // The host connects to its new port, and does not answer ARP.
  fabric_.RunFor(Neighbor::kResolutionTimeout + 100ms);
  EXPECT_EQ(counters_.delivered.Get(), fabric_.GetCounters("tor-1-0").accepted.Get());
}

TEST_F(ChangedConfigurationTest, RefusesAnMtuBelowAHeldPacket) {
  config_.settings.host_mtu = 576;
  EXPECT_THAT([&] { fabric_.Reconfigure(config_); },
              ThrowsMessage<OperationError>(HasSubstr("host_mtu is 576")));
}

TEST_F(ChangedConfigurationTest, RefusesAnotherSubnet) {
  config_.addresses.network += 1 << 16;
  EXPECT_THAT([&] { fabric_.Reconfigure(config_); },
              ThrowsMessage<OperationError>(HasSubstr("subnet")));
}

// The ingress ToR gives up the two packets that did not fit into the host's socket.
TEST(HandoverTest, BlockedPortKeepsItsFramingAcrossAHandoverAndALongStall) {
  TestFabric fabric(BuildTestClos({"hold_timeout=50ms"}), {.stream_buffer_bytes = 2000});
  ScriptedHosts hosts(fabric);
  hosts.SetReading(1, false);
  hosts.Send(4, 1, 3);
  fabric.RunFor(10ms);
  ASSERT_GT(fabric.GetCounters("tor-0-0").host_ports[1].blocked_writes.Get(), 0);
  fabric.Inject("pause", "tor-0-0");
  fabric.HandOver(0);
  fabric.RunFor(1s);
  ASSERT_EQ(fabric.GetCounters("tor-1-0").unconfirmed.GetTotal(), 2);
  fabric.Inject("resume", "tor-0-0");
  fabric.RunFor(100ms);
  hosts.SetReading(1, true);
  fabric.RunFor(10ms);
  hosts.Send(4, 1, 3);
  fabric.RunFor(50ms);
  EXPECT_EQ(hosts.CountMissingPackets(), 2);
}

}  // namespace
}  // namespace suvi
