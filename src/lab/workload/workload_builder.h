// What the workload generators share.
#pragma once

#include "lab/workload/generators.h"
#include "lab/workload/load_meter.h"

namespace suvi {

class WorkloadBuilder {
 public:
  WorkloadBuilder(const Topology& fabric_topology, const WorkloadOptions& workload_options);

  [[nodiscard]] size_t host_count() const { return host_racks_.size(); }
  [[nodiscard]] RackId GetRack(HostIndex host) const { return host_racks_[host]; }
  [[nodiscard]] uint32_t GetPod(HostIndex host) const {
    return topology.switches[GetRack(host)].placement_group;
  }
  [[nodiscard]] Duration GetDuration(Duration default_duration = std::chrono::seconds(5)) const {
    return duration.value_or(default_duration);
  }
  [[nodiscard]] std::vector<HostIndex> ListHosts() const;
  // Returns the payload that the link of `host` carries in a second, in full packets.
  [[nodiscard]] double GetPayloadRate(HostIndex host) const;
  // For later calls of MakeFlow, unless the options have a DSCP.
  void SetDefaultDscp(uint8_t dscp) { default_dscp_ = dscp; }

  // Unlike std::shuffle, this gives the same order with every standard library.
  template <typename Value>
  void Shuffle(std::vector<Value>& values) {
    for (size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[random.DrawBelow(count)]);
    }
  }
  [[nodiscard]] Flow MakeFlow(HostIndex source, HostIndex destination) const;
  // Returns one flow from each of `hosts` to another of them, in another rack if that is possible.
  std::vector<Flow> DrawPermutation(std::vector<HostIndex> hosts);
  // Returns the load of one payload byte in each of `pattern`'s flows.
  [[nodiscard]] LoadMeter MeasurePattern(std::span<const Flow> pattern) const;
  // Returns the size at which `pattern`'s flows, with their last packets and notices, make the load
  // of a fluid of `fluid_bytes` each, to within 1%. Nothing if even one byte makes more.
  [[nodiscard]] std::optional<double> FitFlowSize(std::span<const Flow> pattern,
                                                  double fluid_bytes) const;

  // Rounds `size_bytes` down, but not to zero.
  FlowIndex AddFlow(Flow flow, double size_bytes, std::span<const Dependency> after = {});
  // Throws InputError if `flow_count` exceeds kMaxFlowCount.
  static void CheckFlowCount(double flow_count);

  const Topology& topology;
  const WorkloadOptions& options;
  const LoadMeter idle_meter;
  Random random;
  FlowTable flows;
  // These start as the options and all hosts. A training job sets them for the workloads beside it.
  std::optional<Duration> duration;
  std::optional<double> load;
  std::vector<HostIndex> client_hosts;

 private:
  std::vector<RackId> host_racks_;
  uint16_t packet_bytes_;
  uint8_t default_dscp_ = 0;
};

// In collective_workloads.cc.
void AddPermutation(WorkloadBuilder& builder);
void AddAllReduce(WorkloadBuilder& builder);
void AddAllToAll(WorkloadBuilder& builder);
void AddIncast(WorkloadBuilder& builder);
// In storage_workload.cc.
void AddStorage(WorkloadBuilder& builder);
// In paced_workloads.cc.
void AddUniform(WorkloadBuilder& builder);
void AddStep(WorkloadBuilder& builder);
void AddSwing(WorkloadBuilder& builder);
void AddBursts(WorkloadBuilder& builder);
void AddMixed(WorkloadBuilder& builder);
// In training_workload.cc.
void AddTraining(WorkloadBuilder& builder);
// In service_workloads.cc.
void AddCheckpoint(WorkloadBuilder& builder);
void AddRebuild(WorkloadBuilder& builder);
void AddRpc(WorkloadBuilder& builder);

}  // namespace suvi
