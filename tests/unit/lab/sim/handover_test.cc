// The campaign covers handovers among other faults. These tests cover their cost, and a successor
// with another configuration.
#include <gmock/gmock.h>

#include "base/errors.h"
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

// tor-0-0 holds packets for a host of the last rack, which is paused.
class ChangedConfigurationTest : public testing::Test, private SwitchOutput {
 protected:
  ChangedConfigurationTest() {
    fabric_.WaitUntilConverged();
    fabric_.Inject("pause", "tor-2-1");
    flows_.AddFlow(MakeFlow(1, 11, kLinkBps, 20ms));
    TrafficDriver traffic(fabric_, flows_, 1);
    fabric_.RunFor(30ms);
    custody_count_ = fabric_.GetCounters("tor-0-0").GetInCustody();
    // ExportState changes only the queues' credits.
    state_ = const_cast<EmulatedSwitch&>(fabric_.GetSwitch("tor-0-0").core()).ExportState();
  }

  // Returns the successor's own state.
  EdgeState ImportState() {
    memory_ = MemoryMap::CreateAnonymous(SharedState::GetSize(config_));
    SwitchOutput& output = *this;
    successor_.emplace(config_, SharedState::Initialize(memory_->bytes(), config_), output, 1,
                       fabric_.now(), state_);
    return successor_->ExportState();
  }

  [[nodiscard]] const SwitchCounters& GetCounters() const {
    return SharedState(memory_->bytes()).counters();
  }

  TestFabric fabric_{BuildTestClos()};
  FlowTable flows_;
  SwitchConfig config_ = fabric_.GetSwitch("tor-0-0").config();
  uint64_t custody_count_ = 0;
  EdgeState state_;

 private:
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> /*frames*/) override {
    return 0;
  }

  std::optional<MemoryMap> memory_;
  std::optional<EmulatedSwitch> successor_;
};

TEST_F(ChangedConfigurationTest, CustodyOutlastsNewRacksRemovedPortsAndSmallerBuffers) {
  ASSERT_GT(custody_count_, 100);
  config_.host_ports.pop_back();
  config_.addresses.first_hosts = {0, 1, 3, 5, 7, 9, 11, 20};
  config_.settings.ingress_buffer = config_.settings.hold_buffer = 1;
  const IngressChannelState channel = ImportState().ingress.channels.at(0);
  EXPECT_EQ(channel.destination, (HostLocation{5, 1}));
  EXPECT_EQ(channel.packets.size(), custody_count_);
}

TEST_F(ChangedConfigurationTest, PacketsForARemovedRackAreCountedAndTheirSequencesNotReused) {
  config_.addresses.first_hosts.pop_back();
  const IngressState ingress = ImportState().ingress;
  EXPECT_TRUE(ingress.channels.empty());
  EXPECT_EQ(ingress.unused_sequence, state_.ingress.channels.at(0).next_sequence);
  EXPECT_EQ(GetCounters().dropped[LossReason::kNoSuchHost].Get() +
                GetCounters().unconfirmed[LossReason::kNoSuchHost].Get(),
            custody_count_);
}

TEST_F(ChangedConfigurationTest, HostPortThatReturnsStillKnowsWhatItDelivered) {
  const EgressChannelState expected{
      .source_rack = 5, .owner = 7, .cumulative = 40, .resolved_sequences = {42}};
  state_.host_ports.at(1).egress.channels = {expected};
  const SwitchConfig previous_config = config_;
  config_.host_ports.pop_back();
  config_.addresses.first_hosts = {0, 1};
  state_ = ImportState();
  config_ = previous_config;
  const EgressChannelState channel = ImportState().host_ports.at(1).egress.channels.at(0);
  EXPECT_EQ(channel.owner, expected.owner);
  EXPECT_EQ(channel.cumulative, expected.cumulative);
  EXPECT_EQ(channel.resolved_sequences, expected.resolved_sequences);
}

TEST_F(ChangedConfigurationTest, RefusesAnMtuBelowAHeldPacket) {
  config_.settings.host_mtu = 576;
  EXPECT_THAT([&] { ImportState(); }, ThrowsMessage<OperationError>(HasSubstr("host_mtu is 576")));
}

TEST_F(ChangedConfigurationTest, RefusesAnotherSubnet) {
  config_.addresses.network += 1 << 16;
  EXPECT_THAT([&] { ImportState(); }, ThrowsMessage<OperationError>(HasSubstr("subnet")));
}

}  // namespace
}  // namespace suvi
