#include "lab/workload/generators.h"

#include <set>

#include "lab/workload/load_meter.h"
#include "management/topology/topology_file.h"
#include "workload_test_support.h"

namespace suvi {
namespace {

using std::chrono::seconds;

// Returns the busy seconds of the flows of `job_name`, or of all flows.
double MeasureFlows(const Topology& topology, const FlowTable& flows,
                    std::string_view job_name = {}) {
  LoadMeter meter(topology);
  for (const Flow& flow : flows.flows()) {
    if (job_name.empty() || flows.job_names()[flow.job] == job_name) meter.AddFlow(flow);
  }
  return meter.busy_seconds();
}

class Generators : public testing::Test {
 protected:
  Topology topology_ = MakeSmallTopology();
};

TEST_F(Generators, TheMeterFindsTheBusiestTier) {
  constexpr double kHostSeconds = 1000 * 1442 * 8 / 100e6;
  constexpr double kFabricSeconds = 1000 * 1464 * 1.02 * 8 / 100e6;
  const auto measure = [](const Topology& topology, HostIndex sender_count) {
    LoadMeter meter(topology);
    for (HostIndex host = 0; host < sender_count; ++host) {
      meter.AddFlow({.size_bytes = 1'400'000, .source = host, .destination = host + 16});
    }
    return meter.busy_seconds();
  };
  EXPECT_NEAR(measure(topology_, 1), kHostSeconds, 1e-9);
  EXPECT_NEAR(measure(topology_, 4), kFabricSeconds, 1e-9);
  ClosShape oversubscribed = GetPreset("small");
  oversubscribed.spine_link_rate = oversubscribed.link_rate;
  EXPECT_NEAR(measure(BuildClos(oversubscribed), 16), 2 * kFabricSeconds, 1e-9);
}

TEST_F(Generators, EveryWorkloadIsSeededAndSurvivesTheFile) {
  for (size_t index = 0; index < kEnumNames<WorkloadKind>.size(); ++index) {
    const auto generate = [&](uint64_t seed) {
      return FormatFlows(GenerateWorkload(static_cast<WorkloadKind>(index), topology_,
                                          {.duration = seconds(1), .seed = seed}));
    };
    const std::string text = generate(1);
    EXPECT_TRUE(text == generate(1) && text != generate(2)) << index;
    EXPECT_TRUE(text == FormatFlows(ParseFlowFile(text, "flows.csv", &topology_))) << index;
  }
}

TEST_F(Generators, EveryWorkloadSuitsTheSmallestTopologies) {
  for (const uint32_t rack_count : {1, 3}) {
    const Topology topology = BuildClos({.tors_per_pod = rack_count,
                                         .hosts_per_rack = 3 / rack_count,
                                         .link_rate = Rate::FromBitsPerSecond(1e6)});
    for (size_t index = 0; index < kEnumNames<WorkloadKind>.size(); ++index) {
      EXPECT_GT(GenerateWorkload(static_cast<WorkloadKind>(index), topology, {}).size(), 0);
    }
  }
}

TEST_F(Generators, TheBusiestResourceHasTheRequestedLoad) {
  using enum WorkloadKind;
  for (const WorkloadKind kind :
       {kPermutation, kAllReduce, kAllToAll, kIncast, kStorage, kUniform, kBursts}) {
    const FlowTable flows =
        GenerateWorkload(kind, topology_, {.load = 0.7, .duration = seconds(4)});
    // Bursts have a different busiest rack in each period.
    EXPECT_NEAR(MeasureFlows(topology_, flows) / 4, 0.7, 0.005) << GetName(kind);
  }
}

TEST_F(Generators, ShortPeriodsHaveTheRequestedLoad) {
  using std::chrono::microseconds;
  for (const WorkloadKind kind : {WorkloadKind::kUniform, WorkloadKind::kBursts}) {
    const auto generate_flows = [&](Duration period) {
      return GenerateWorkload(
          kind, topology_, {.load = 0.7, .duration = 10 * period + Duration(1), .period = period});
    };
    for (const Duration period : {microseconds(30), microseconds(200)}) {
      EXPECT_NEAR(MeasureFlows(topology_, generate_flows(period)) / ToSeconds(10 * period), 0.7,
                  0.007);
    }
    EXPECT_THAT([&] { generate_flows(microseconds(10)); }, ThrowsInputError("a longer --period"));
  }
}

TEST_F(Generators, AnInterPodPermutationUsesEachHostOnceInEachDirection) {
  const FlowTable flows = GenerateWorkload(WorkloadKind::kPermutation, topology_,
                                           {.is_inter_pod = true, .step_count = 2});
  std::set<std::pair<JobIndex, HostIndex>> sources;
  std::set<std::pair<JobIndex, HostIndex>> destinations;
  std::set<std::pair<HostIndex, HostIndex>> pod_pairs;
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const Flow& flow = flows[index];
    EXPECT_NE(flow.source / 16, flow.destination / 16);
    EXPECT_EQ(flow.rate_bps, 0);
    EXPECT_EQ(flows.GetDependencies(index).size(), flow.job);
    sources.emplace(flow.job, flow.source);
    destinations.emplace(flow.job, flow.destination);
    pod_pairs.emplace(flow.source / 16, flow.destination / 16);
  }
  EXPECT_EQ(flows.size(), 128);
  EXPECT_EQ(sources.size(), 128);
  EXPECT_EQ(destinations.size(), 128);
  EXPECT_EQ(pod_pairs.size(), 12);
}

TEST_F(Generators, CollectivesHaveTheirStepsAndFlows) {
  const FlowTable ring = GenerateWorkload(WorkloadKind::kAllReduce, topology_, {.group_size = 8});
  EXPECT_EQ(ring.job_names().size(), 14);
  EXPECT_EQ(ring.size(), 14 * 64);
  EXPECT_EQ(GenerateWorkload(WorkloadKind::kAllToAll, topology_, {.step_count = 1, .group_size = 9})
                .size(),
            7 * 9 * 8);
}

TEST_F(Generators, StorageWritesGoToThreeOtherRacksWithSkew) {
  const FlowTable flows = GenerateWorkload(WorkloadKind::kStorage, topology_, {.skew = 1});
  std::array<size_t, 16> rack_counts{};
  // Only the last writes can be cut.
  for (FlowIndex first = 0; first < flows.size() / 2; first += 3) {
    std::set<HostIndex> racks = {flows[first].source / 4};
    for (const Flow& flow : flows.flows().subspan(first, 3)) {
      EXPECT_EQ(flow.size_bytes, flows[first].size_bytes);
      racks.insert(flow.destination / 4);
    }
    ASSERT_EQ(racks.size(), 4);
    ++rack_counts[flows[first].source / 4];
  }
  EXPECT_GT(std::ranges::max(rack_counts), 8 * std::ranges::min(rack_counts));
}

TEST_F(Generators, SkewLeavesOnlyTheBusiestRackAtTheLoad) {
  const FlowTable flows =
      GenerateWorkload(WorkloadKind::kUniform, topology_, {.load = 0.8, .skew = 1});
  EXPECT_NEAR(MeasureFlows(topology_, flows) / 5, 0.8, 0.01);
  std::array<uint64_t, 16> sent_bytes{};
  std::array<uint64_t, 16> received_bytes{};
  for (const Flow& flow : flows.flows()) {
    sent_bytes[flow.source / 4] += flow.size_bytes;
    received_bytes[flow.destination / 4] += flow.size_bytes;
  }
  EXPECT_GT(std::ranges::max(sent_bytes), 4 * std::ranges::min(sent_bytes));
  EXPECT_EQ(std::ranges::max(sent_bytes), std::ranges::max(received_bytes));
}

TEST_F(Generators, AHeavyTailStillLoadsManyHosts) {
  const FlowTable flows =
      GenerateWorkload(WorkloadKind::kStorage, topology_,
                       {.load = 0.5, .distribution = SizeDistribution::GetBuiltIn("web-search")});
  EXPECT_NEAR(MeasureFlows(topology_, flows) / 5, 0.5, 0.005);
  std::set<HostIndex> sources;
  for (const Flow& flow : flows.flows()) sources.insert(flow.source);
  EXPECT_GT(sources.size(), 32);
}

TEST_F(Generators, ASwingsOpenFlowsSpanTheMiddleAndCountTowardItsLoad) {
  const FlowTable flows = GenerateWorkload(WorkloadKind::kSwing, topology_,
                                           {.duration = seconds(8),
                                            .period = seconds(3),
                                            .plateau_duration = seconds(2),
                                            .open_flow_count = 64'000,
                                            .burst_packets = 4});
  for (const Flow& flow : flows.flows().first(64'000)) {
    ASSERT_LT(flow.start, seconds(3));
    ASSERT_GT(flow.start + flow.GetSendOffset(flow.GetPacketCount() - 1), seconds(5));
  }
  const double open_load = MeasureFlows(topology_, flows, "open") / 8;
  EXPECT_NEAR(open_load + MeasureFlows(topology_, flows, "phase-0") / 3, 0.2, 0.005);
  EXPECT_NEAR(open_load + MeasureFlows(topology_, flows, "phase-1") / 3, 0.95, 0.005);
  EXPECT_NEAR(open_load + MeasureFlows(topology_, flows, "plateau") / 2, 0.6, 0.005);
}

TEST_F(Generators, MixedAtLoadZeroHasTheSameSmallFlowsAndNoElephants) {
  const FlowTable idle = GenerateWorkload(WorkloadKind::kMixed, topology_, {.load = 0});
  const FlowTable loaded = GenerateWorkload(WorkloadKind::kMixed, topology_, {});
  EXPECT_TRUE(FormatFlows(loaded).starts_with(FormatFlows(idle)));
  EXPECT_EQ(loaded.size(), idle.size() + 60);
  for (const Flow& flow : loaded.flows())
    EXPECT_EQ(flow.source % 16 == 0, flow.size_bytes < 32'000);
}

TEST_F(Generators, MixedWithInterPodKeepsNoFlowInItsPod) {
  const FlowTable flows = GenerateWorkload(WorkloadKind::kMixed, topology_, {.is_inter_pod = true});
  ASSERT_GT(flows.size(), 60);
  for (const Flow& flow : flows.flows()) ASSERT_NE(flow.source / 16, flow.destination / 16);
}

TEST_F(Generators, RpcsLeaveTheirRackIfTheFirstRackHasGainedTheLastHost) {
  Topology topology = ParseTopology(R"(
defaults: {link_rate: 100Mbit, host_link_rate: 100Mbit}
switches: [{name: a, hosts: 2, host_indexes: {1: 2}}, {name: b, hosts: 1}]
links: ["a:b"])",
                                    "graph.yaml");
  topology.settings = topology_.settings;
  const FlowTable flows = GenerateWorkload(WorkloadKind::kRpc, topology, {});
  ASSERT_GT(flows.size(), 20);
  for (const Flow& flow : flows.flows()) ASSERT_NE(flow.source == 1, flow.destination == 1);
}

TEST_F(Generators, AnOversizedWorkloadIsRefusedBeforeItIsBuilt) {
  using enum WorkloadKind;
  for (const WorkloadKind kind : {kStorage, kSwing, kBursts, kMixed}) {
    EXPECT_THAT([&] { GenerateWorkload(kind, topology_, {.duration = seconds(50'000'000)}); },
                ThrowsInputError("the limit is 100000000"));
  }
}

TEST(SizeDistribution, BothDialectsGiveTheSameSizes) {
  for (const char* text : {"100 0\n100 50\n300 100", "size cdf\r\n100   0.5 \r\n\r\n3e2\t1\r\n",
                           "100;0,5\n;\n300;1,0\n", "100,50%\r300,100%\r", "100,0.5,\n300,1,\n",
                           "\"size\",\"p\"\n\"100\",\"0.5\"\n\"300\",\"1\"\n"}) {
    const SizeDistribution sizes = SizeDistribution::Parse(text, "cdf.txt");
    EXPECT_DOUBLE_EQ(sizes.GetMean(), 150) << text;
    Random random(1);
    double sum = 0;
    for (int index = 0; index < 10'000; ++index) sum += static_cast<double>(sizes.DrawSize(random));
    EXPECT_NEAR(sum / 10'000, 150, 2) << text;
  }
}

TEST(SizeDistribution, ErrorsNameTheLine) {
  for (const char* text : {"1 0\n5 0.7\n", "5 0\n1 1\n", "1 0\n5\n", "1 0\n5 1 1\n", "1 0\nx 1\n",
                           "1,0\n\"1,000\",1\n", "1;0\n1,5;\n9;100\n"}) {
    EXPECT_THAT([&] { SizeDistribution::Parse(text, "cdf.txt"); }, ThrowsInputError("cdf.txt:2: "));
  }
}

}  // namespace
}  // namespace suvi
