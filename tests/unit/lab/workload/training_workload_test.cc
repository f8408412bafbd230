#include <set>

#include "lab/workload/dependency_graph.h"
#include "lab/workload/generators.h"
#include "lab/workload/load_meter.h"
#include "workload_test_support.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Returns when the last flow ends, if each takes `get_time` and none delays another.
Duration ComputeCriticalPath(const FlowTable& flows,
                             const std::function<Duration(const Flow&)>& get_time) {
  const DependencyGraph graph(flows);
  std::vector<Duration> ends(graph.event_count());
  graph.VisitInOrder([&](EventIndex event) {
    if (event >= flows.size()) return;
    for (const Dependency dependency : flows.GetDependencies(event)) {
      ends[event] = std::max(ends[event], ends[graph.GetEvent(dependency)]);
    }
    ends[event] += flows[event].start + get_time(flows[event]);
    Duration& job_end = ends[graph.GetJobEvent(flows[event].job)];
    job_end = std::max(job_end, ends[event]);
  });
  return std::ranges::max(ends);
}

class TrainingWorkload : public testing::Test {
 protected:
  FlowTable Generate(const TrainingOptions& training, uint32_t step_count = 1) {
    return GenerateWorkload(WorkloadKind::kTraining, topology_,
                            {.size_bytes = 48'000, .step_count = step_count, .training = training});
  }

  Topology topology_ = MakeSmallTopology();
};

TEST_F(TrainingWorkload, EachParallelismSendsItsBytes) {
  const FlowTable flows = Generate({.tensor_count = 4,
                                    .stage_count = 2,
                                    .expert_count = 4,
                                    .microbatch_count = 3,
                                    .layer_count = 2,
                                    .gradient_bytes = 8000},
                                   2);
  double bytes = 0;
  for (const Flow& flow : flows.flows()) bytes += static_cast<double>(flow.size_bytes);
  constexpr double kLayerPassCount = 64 * 2 * 3 * 2;
  const double step_bytes =
      kLayerPassCount * (6 * 12'000 + 2 * 9000) + 32 * 2 * 3 * 12'000 + 64 * 14 * 1000;
  EXPECT_NEAR(bytes, 2 * step_bytes, flows.size());
  EXPECT_EQ(flows.job_names().size(), 2);
}

TEST_F(TrainingWorkload, ARingsExchangesFollowEachOther) {
  const FlowTable flows = Generate({.data_count = 8, .forward_time = Duration::zero()}, 3);
  EXPECT_EQ(flows.size(), 3 * 14 * 8);
  EXPECT_EQ(ComputeCriticalPath(flows, [](const Flow&) { return seconds(1); }), seconds(3 * 14));
  // An exchange waits only for the rank's own last send and receive, and not for all ranks.
  for (FlowIndex flow = 8; flow < 14 * 8; ++flow) {
    const std::span<const Dependency> after = flows.GetDependencies(flow);
    ASSERT_EQ(after.size(), 2);
    for (const Dependency dependency : after) {
      const Flow& earlier = flows[dependency.index];
      EXPECT_THAT(flows[flow].source, testing::AnyOf(earlier.source, earlier.destination));
    }
  }
}

TEST_F(TrainingWorkload, ThePipelineHasTheBubbleOfOneForwardOneBackward) {
  const FlowTable flows = Generate(
      {.stage_count = 4, .data_count = 1, .microbatch_count = 8, .forward_time = milliseconds(1)});
  // The first stage's last backward pass sends nothing.
  EXPECT_EQ(ComputeCriticalPath(flows, [](const Flow&) { return Duration::zero(); }),
            milliseconds((8 + 4 - 1) * 3 - 2));
}

TEST_F(TrainingWorkload, StepsFillTheDuration) {
  const FlowTable flows =
      GenerateWorkload(WorkloadKind::kTraining, topology_,
                       {.duration = seconds(4), .training = {.tensor_count = 4, .stage_count = 4}});
  const Duration time = ComputeCriticalPath(flows, [&](const Flow& flow) {
    return GetHostLinkRate(topology_, 0).GetTransferTime(static_cast<double>(flow.GetFrameBytes()));
  });
  EXPECT_NEAR(ToSeconds(time), 4, 0.4);
}

TEST_F(TrainingWorkload, AServerCarriesItsOwnExchangesAndTheOthersStayOnTheirRail) {
  for (HostIndex server = 0; server < 16; ++server) {
    const HostIndex first = server / 4 * 16 + server % 4;
    topology_.servers.push_back(
        {std::to_string(server), {first, first + 4, first + 8, first + 12}});
  }
  const FlowTable flows = Generate({.stage_count = 2, .forward_time = Duration::zero()});
  EXPECT_EQ(flows.size(), 32 * 2 * 2 + 64 * 14);
  for (const Flow& flow : flows.flows()) EXPECT_EQ(flow.source / 4 % 4, flow.destination / 4 % 4);
  EXPECT_THAT([&] { Generate({.data_count = 1}); }, ThrowsInputError("sends nothing"));

  // A ring through the servers' ports keeps its dependencies, and they stay few.
  const FlowTable ring = Generate({.tensor_count = 1, .forward_time = Duration::zero()});
  EXPECT_EQ(ring.size(), 16 * 126);
  EXPECT_EQ(ComputeCriticalPath(ring, [](const Flow&) { return seconds(1); }), seconds(126));
  EXPECT_EQ(ring.GetDependencies(ring.size() - 1).size(), 2);
}

TEST_F(TrainingWorkload, TrafficBesideTheJobChangesNoOtherFlow) {
  using enum WorkloadKind;
  const auto list_flows = [&](const std::vector<WorkloadKind>& beside, uint8_t dscp) {
    const FlowTable flows = Generate({.data_count = 24, .beside = beside});
    std::vector<std::tuple<HostIndex, HostIndex, uint64_t, Duration>> rows;
    for (const Flow& flow : flows.flows()) {
      if (flow.dscp == dscp)
        rows.emplace_back(flow.source, flow.destination, flow.size_bytes, flow.start);
    }
    EXPECT_FALSE(rows.empty());
    return rows;
  };
  const std::vector all = {kCheckpoint, kRebuild, kRpc};
  EXPECT_EQ(list_flows(all, 34), list_flows({}, 34));
  EXPECT_EQ(list_flows(all, 40), list_flows({kRpc}, 40));
  const auto list_sources = [&](uint8_t dscp) {
    std::set<HostIndex> hosts;
    for (const auto& row : list_flows(all, dscp)) hosts.insert(std::get<0>(row));
    return hosts;
  };
  EXPECT_EQ(list_sources(10), list_sources(34));
}

TEST_F(TrainingWorkload, ACheckpointFillsItsWritersLinksAndARebuildOneRacks) {
  for (const WorkloadKind kind : {WorkloadKind::kCheckpoint, WorkloadKind::kRebuild}) {
    const bool is_rebuild = kind == WorkloadKind::kRebuild;
    const FlowTable flows = GenerateWorkload(kind, topology_, {.duration = seconds(4)});
    std::map<HostIndex, double> bits;
    for (const Flow& flow : flows.flows()) {
      EXPECT_NE(flow.source / 4, flow.destination / 4);
      bits[is_rebuild ? flow.destination : flow.source] +=
          8.0 * static_cast<double>(flow.GetFrameBytes());
    }
    EXPECT_EQ(bits.size(), is_rebuild ? 4 : 64);
    for (const auto& [host, bit_count] : bits) EXPECT_NEAR(bit_count / 100e6, 4, 0.01);
  }
}

TEST_F(TrainingWorkload, LoadOfACheckpointOrRebuildIsThatOfTheBusiestResource) {
  for (const WorkloadKind kind : {WorkloadKind::kCheckpoint, WorkloadKind::kRebuild}) {
    const FlowTable flows =
        GenerateWorkload(kind, topology_, {.load = 0.5, .duration = seconds(5)});
    LoadMeter meter(topology_);
    for (const Flow& flow : flows.flows()) meter.AddFlow(flow);
    EXPECT_NEAR(meter.busy_seconds(), 2.5, 0.01);
  }
}

TEST_F(TrainingWorkload, RefusesShapesThatDoNotFit) {
  EXPECT_THAT([&] { Generate({.tensor_count = 8, .stage_count = 16}); },
              ThrowsInputError("need 128 hosts"));
  EXPECT_THAT([&] { Generate({.data_count = 6, .expert_count = 4}); },
              ThrowsInputError("does not divide"));
  EXPECT_THAT([&] { Generate({}, 1'000'000); }, ThrowsInputError("the limit is"));
}

}  // namespace
}  // namespace suvi
