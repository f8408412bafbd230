#include "lab/check/flow_sampler.h"

namespace suvi {
namespace {

// A full table keeps its larger half.
constexpr size_t kMaxTableSize = 65536;

}  // namespace

void KeepLargestFlows(std::vector<SampledFlow>& flows, size_t max_count) {
  std::ranges::sort(flows, std::greater(), [](const SampledFlow& flow) {
    return std::tuple(flow.estimated_bytes, flow.end, flow.key.source, flow.key.source_port);
  });
  flows.resize(std::min(flows.size(), max_count));
}

void FlowSampler::HandleSample(const HeaderSample& sample) {
  const Duration time = sample.time - fabric_.start_time;
  if (sample.visited_count != 1 || time < Duration::zero()) return;
  const FlowKey key = sample.GetFlow();
  SampledFlow& flow = flows_.try_emplace(key, SampledFlow{.key = key, .begin = time}).first->second;
  flow.traffic_class = sample.traffic_class;
  ++flow.sample_count;
  flow.estimated_bytes +=
      uint64_t{sample.byte_count} * fabric_.topology.settings.wire_sample_interval;
  flow.end = time;
  if (flows_.size() < kMaxTableSize) return;
  const std::vector<SampledFlow> largest = ListLargestFlows(kMaxTableSize / 2);
  flows_.clear();
  for (const SampledFlow& kept : largest) flows_.emplace(kept.key, kept);
}

std::vector<SampledFlow> FlowSampler::ListLargestFlows(size_t max_count) const {
  std::vector<SampledFlow> flows;
  flows.reserve(flows_.size());
  for (const auto& [key, flow] : flows_) flows.push_back(flow);
  KeepLargestFlows(flows, max_count);
  return flows;
}

}  // namespace suvi
