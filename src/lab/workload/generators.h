// Synthetic workloads. docs/workloads.md describes each with its options.
#pragma once

#include <optional>

#include "base/counter.h"
#include "lab/workload/flow_table.h"
#include "lab/workload/size_distribution.h"
#include "management/topology/topology.h"

namespace suvi {

enum class WorkloadKind : uint8_t {
  kPermutation,
  kAllReduce,
  kAllToAll,
  kIncast,
  kStorage,
  kUniform,
  kStep,
  kSwing,
  kBursts,
  kMixed,
  kTraining,
  kCheckpoint,
  kRebuild,
  kRpc,
};
template <>
inline constexpr auto kEnumNames<WorkloadKind> = std::to_array<std::string_view>(
    {"permutation", "all-reduce", "all-to-all", "incast", "storage", "uniform", "step", "swing",
     "bursts", "mixed", "training", "checkpoint", "rebuild", "rpc"});

inline constexpr uint32_t kMaxGroupSize = 128;

struct TrainingOptions {
  // The degrees of tensor, pipeline, data and expert parallelism. The first defaults to the ports
  // of a server, and the third to what fills the hosts.
  std::optional<uint32_t> tensor_count;
  uint32_t stage_count = 1;
  std::optional<uint32_t> data_count;
  uint32_t expert_count = 1;
  // Defaults to `stage_count`.
  std::optional<uint32_t> microbatch_count;
  // Of each stage.
  uint32_t layer_count = 1;
  // Of each rank.
  std::optional<uint64_t> gradient_bytes;
  // Of one microbatch on one stage.
  std::optional<Duration> forward_time;
  // Workloads that run beside the job, on its hosts: kCheckpoint, kRebuild or kRpc.
  std::vector<WorkloadKind> beside;
};

// An empty optional selects the workload's own default.
struct WorkloadOptions {
  // The utilization of the busiest host link or fabric tier under perfect balance; see LoadMeter.
  // Without it, the flows of a collective or an incast have no rate limit.
  std::optional<double> load;
  std::optional<Duration> duration;
  uint64_t seed = 1;
  std::optional<uint16_t> packet_bytes;
  std::optional<uint8_t> dscp;
  // Every flow of a permutation leaves its pod, and not only its rack.
  bool is_inter_pod = false;

  // Collectives and incast. The size of each flow, or of a training job's activations, defaults to
  // what fills `duration`.
  std::optional<uint64_t> size_bytes;
  std::optional<uint32_t> step_count;
  uint32_t group_size = kMaxGroupSize;
  std::optional<uint32_t> sender_count;

  TrainingOptions training;

  // Storage, and `skew` also for the kinds from kTraining on and those with phases. Rack or expert
  // N in a random order has the weight N^-skew.
  std::optional<SizeDistribution> distribution;
  std::optional<double> skew;

  // Uniform, step, swing, bursts and mixed.
  std::optional<Duration> period;
  uint32_t flows_per_host = 1;
  double low_load = 0.2;
  Duration plateau_duration{};
  double plateau_load = 0.6;
  // Slow flows that are all open at half the duration. They carry half of the lowest load.
  uint32_t open_flow_count = 0;
  uint16_t burst_packets = 1;
};

// The same arguments give the same table. Throws InputError if the options do not suit the
// topology, or if the table would exceed kMaxFlowCount.
FlowTable GenerateWorkload(WorkloadKind kind, const Topology& topology,
                           const WorkloadOptions& options);

}  // namespace suvi
