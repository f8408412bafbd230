// Switches with two versions of a topology forward together, as they do during `suvi apply`.
#include <gtest/gtest.h>

#include "lab/campaign/invariant_monitor.h"
#include "lab/campaign/test_hosts.h"
#include "lab/campaign/topology_changes.h"
#include "management/topology/clos.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kRacksPerPod = 4;

// Eight pods fill the first 32 slots of the probe vector, so a ninth changes its layout.
Topology BuildPods(uint32_t pod_count, double link_bps = 20e6) {
  Topology topology =
      BuildClos({pod_count, kRacksPerPod, 2, 1, 1, Rate::FromBitsPerSecond(link_bps)});
  topology.settings.probe_period = milliseconds(2);
  topology.settings.batch_interval = milliseconds(1);
  topology.settings.underlay_mtu = kLoopbackMtu;
  topology.settings.wire_sample_interval = 1;
  return topology;
}

// Removes the first link, which changes the index of every other port at both its ends.
Topology RemoveFirstLink(Topology topology) {
  const std::vector<TopologyLink> links = std::exchange(topology.links, {});
  for (TopologySwitch& entry : topology.switches) entry.links.clear();
  for (const TopologyLink& link : std::span(links).subspan(1)) {
    AddLink(topology, link.switches[0], link.switches[1], link.rate, link.delay);
  }
  return topology;
}

class MixedTopologyTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Gives the switches their configurations of `topology` in a random order, under traffic.
  void ApplyTopology(const Topology& topology) {
    std::vector<SwitchConfig> configs = MakeSimulatedConfigs(fabric_, topology);
    std::shuffle(configs.begin(), configs.end(), random_);
    for (const SwitchConfig& config : configs) {
      fabric_.Reconfigure(config);
      SendPackets(8 * kRacksPerPod);
      fabric_.RunFor(static_cast<int>(1 + random_.DrawBelow(4)) * fabric_.probe_period());
      // A mixed fabric must work for as long as an operator leaves it so.
      if (random_.DrawBelow(8) == 0) ExpectAllReceived();
    }
  }

  void SendPackets(HostIndex host_count) {
    for (size_t index = 0; index < ledger_.flows().size(); ++index) {
      const TestFlow& flow = ledger_.flows()[index];
      if (std::max(flow.source, flow.destination) < host_count) hosts_.SendPackets(index, 1);
    }
  }

  void ExpectAllReceived() {
    fabric_.RunFor(fabric_.probe_period());
    ASSERT_TRUE(fabric_.WaitUntil([&] { return hosts_.IsIdle() && fabric_.IsIdle(); },
                                  50 * fabric_.probe_period()));
    for (const LedgerEntry& entry : ledger_.entries()) {
      ASSERT_EQ(entry.state, PacketState::kReceived) << ledger_.DescribePacket(entry.packet.id);
    }
  }

  Random random_{GetParam()};
  Scenario scenario_{.seed = GetParam(), .traffic = {.flows_per_host = 2}};
  SimulatedFabric fabric_{BuildPods(9), {}, GetParam()};
  InvariantMonitor monitor_{fabric_};
  PacketLedger ledger_;
  TestHosts hosts_{fabric_, scenario_, ledger_};
};

TEST_P(MixedTopologyTest, ShrinksAndGrowsInAnyOrderWithoutLoss) {
  fabric_.WaitUntilConverged();
  // Each ToR learns its host's MAC address from these.
  SendPackets(9 * kRacksPerPod);
  ExpectAllReceived();
  ApplyTopology(BuildPods(8));
  ExpectAllReceived();

  Topology grown = RemoveFirstLink(BuildPods(9, 40e6));
  grown.settings.hold_timeout *= 2;
  ApplyTopology(grown);
  fabric_.WaitUntilConverged();
  SendPackets(9 * kRacksPerPod);
  ExpectAllReceived();

  uint64_t confirmed_count = 0;
  for (const SimulatedSwitch& process : fabric_.switches()) {
    const SwitchCounters& counters = process.shared_state().counters();
    EXPECT_EQ(counters.accepted.Get(), counters.confirmed.Get()) << process.config().name;
    EXPECT_EQ(counters.mismatches.count(), 0) << process.config().name;
    confirmed_count += counters.confirmed.Get();
  }
  EXPECT_EQ(confirmed_count, ledger_.entries().size());
  EXPECT_GT(confirmed_count, 3000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedTopologyTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace suvi
