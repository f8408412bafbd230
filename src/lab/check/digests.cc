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

}  // namespace

uint64_t ComputeWorkloadDigest(const FlowTable& flows) {
  uint64_t sum = 0;
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const Flow& flow = flows[index];
    sum += HashFields(flow.source, flow.destination, flow.size_bytes, flow.start.count(),
                      std::llround(flow.rate_bps), flow.packet_bytes, flow.burst_packets,
                      flows.GetDependencies(index).size());
  }
  return sum | 1;
}

uint64_t ComputeFlowResultDigest(std::span<const FlowResult> flows) {
  uint64_t sum = 0;
  for (const FlowResult& flow : flows) {
    sum += HashFields(flow.source, flow.destination, flow.size_bytes, flow.start.count(),
                      flow.finish.count());
  }
  return sum | 1;
}

}  // namespace suvi
