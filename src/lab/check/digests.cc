#include "lab/check/digests.h"

#include <xxhash.h>

#include <cmath>

namespace suvi {
namespace {

template <typename... Fields>
uint64_t HashFields(Fields... fields) {
  const std::array<int64_t, sizeof...(Fields)> values = {static_cast<int64_t>(fields)...};
  return XXH3_64bits(values.data(), sizeof(values));
}

uint64_t HashFlow(const FlowTable& flows, FlowIndex index) {
  const Flow& flow = flows[index];
  // An unmarked flow hashes as it does in results before 0.5.0.
  return HashFields(flow.source, flow.destination, flow.size_bytes, flow.start.count(),
                    std::llround(flow.rate_bps), flow.packet_bytes,
                    flow.dscp << 16 | flow.burst_packets, flows.GetDependencies(index).size());
}

uint64_t HashOutcome(const FlowResult& flow) {
  return HashFields(flow.source, flow.destination, flow.size_bytes, flow.start.count(),
                    flow.finish.count());
}

}  // namespace

uint64_t ComputeWorkloadDigest(const FlowTable& flows) {
  uint64_t sum = 0;
  for (FlowIndex index = 0; index < flows.size(); ++index) sum += HashFlow(flows, index);
  return sum | 1;
}

uint64_t ComputeDependencyDigest(const FlowTable& flows) {
  std::vector<uint64_t> job_hashes(flows.job_names().size());
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    if (flows[index].job != kNoJob) job_hashes[flows[index].job] += HashFlow(flows, index);
  }
  uint64_t sum = 0;
  for (const uint64_t hash : job_hashes) sum += HashFields(hash);
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    for (const Dependency dependency : flows.GetDependencies(index)) {
      sum +=
          HashFields(HashFlow(flows, index), dependency.is_job ? job_hashes[dependency.index]
                                                               : HashFlow(flows, dependency.index));
    }
  }
  return sum | 1;
}

uint64_t ComputeFlowResultDigest(std::span<const FlowResult> flows) {
  uint64_t sum = 0;
  for (const FlowResult& flow : flows) sum += HashOutcome(flow);
  return sum | 1;
}

uint64_t ComputeRowDigest(std::span<const FlowResult> flows, std::string_view flow_ids) {
  uint64_t sum = 0;
  for (const FlowResult& flow : flows) {
    const size_t id_size = flow_ids.find('\0');
    sum += HashFields(HashOutcome(flow), XXH3_64bits(flow_ids.data(), id_size), flow.sent_packets,
                      flow.ideal_time.count(), flow.first_send.count(), flow.last_send.count());
    // Results before 0.5.0 lack these columns.
    if (flow.delivery != kNoTime || flow.dscp != 0 || flow.traffic_class != kDefaultClass) {
      sum += HashFields(HashOutcome(flow), flow.delivery.count(), flow.dscp, flow.traffic_class);
    }
    flow_ids.remove_prefix(id_size + 1);
  }
  return sum | 1;
}

}  // namespace suvi
