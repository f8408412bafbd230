// The sizes of runs on fast links, and of the pieces that they make.
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

struct Transfer {
  double packets_per_record = 0;
  double retransmitted_fraction = 0;
};

// Its links permit runs of 21 packets.
Topology BuildFastClos(const std::vector<std::string>& settings) {
  Topology topology = BuildClos({.pods = 2,
                                 .tors_per_pod = 1,
                                 .aggs_per_pod = 2,
                                 .spines_per_plane = 1,
                                 .hosts_per_rack = 1,
                                 .link_rate = Rate::FromBitsPerSecond(10e9)});
  ApplyTestSettings(topology, settings);
  return topology;
}

// Sends 40 MB between two machines, with an underlay MTU of 1,500.
Transfer SimulateTransfer(double loss_probability, const std::string& max_run_packets = "auto") {
  Topology topology = BuildFastClos({"underlay_mtu=1500", "max_run_packets=" + max_run_packets});
  PlaceOnMachines(topology, 2);
  TestFabric fabric(topology);
  fabric.model().loss_probability = loss_probability;
  FlowTable flows;
  flows.AddFlow({.size_bytes = 40'000'000, .source = 0, .destination = 1});
  EXPECT_TRUE(IsLossless(fabric.Simulate(flows)));
  const SwitchCounters& counters = fabric.GetCounters("tor-0-0");
  const auto packet_count = static_cast<double>(counters.accepted.Get());
  return {packet_count / static_cast<double>(counters.flowlet_packets.Get()),
          static_cast<double>(counters.retransmitted.Get()) / packet_count};
}

// Of 28,000 packets, those until 2,700 are delivered may be single, and the others take 1,200
// records.
TEST(RunsTest, LosslessPathGetsRunsOfManyDatagrams) {
  const Transfer transfer = SimulateTransfer(0);
  EXPECT_GT(transfer.packets_per_record, 7);
  EXPECT_EQ(transfer.retransmitted_fraction, 0);
}

TEST(RunsTest, RunsAddFewRetransmissionsAtAnyLossRate) {
  for (const double loss_probability : {1e-4, 3e-4, 1e-3, 3e-3, 1e-2}) {
    EXPECT_LT(SimulateTransfer(loss_probability).retransmitted_fraction,
              SimulateTransfer(loss_probability, "1").retransmitted_fraction + 0.01)
        << loss_probability;
  }
}

TEST(RunsTest, PieceOfAnElephantTakesAsManyShortRunsAsFitTwoWholeOnes) {
  TestFabric fabric(BuildFastClos({"flowlet_gap=10ms"}));
  FlowTable flows;
  Flow flow{.size_bytes = 10'000'000, .rate_bps = 4e8, .source = 0, .destination = 1};
  flow.burst_packets = 7;
  flows.AddFlow(flow);
  ASSERT_TRUE(IsLossless(fabric.Simulate(flows)));
  const SwitchCounters& counters = fabric.GetCounters("tor-0-0");
  const auto packet_count = static_cast<double>(counters.accepted.Get());
  ASSERT_NEAR(packet_count / static_cast<double>(counters.flowlet_packets.Get()), 7, 0.5);
  // Epochs end a few pieces early.
  EXPECT_NEAR(packet_count / static_cast<double>(counters.first_hop_choices.Get()), 40, 2);
}

}  // namespace
}  // namespace suvi
