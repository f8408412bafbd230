#include "workload/flow_id_index.h"

#include <charconv>

namespace suvi {
namespace {

constexpr FlowIndex kNoFlow = std::numeric_limits<FlowIndex>::max();

}  // namespace

FlowIdIndex::FlowIdIndex(const FlowTable& flows)
    : numbered_flows_(flows.size() + 1, kNoFlow), named_flows_(0, {&flows}, {&flows}) {
  constexpr FlowIndex kPrefetchDistance = 16;
  for (FlowIndex flow = 0; flow < flows.size() && !first_duplicate_; ++flow) {
    if (const std::optional<size_t> number = ParseSmallNumber(flows.GetId(flow))) {
      FlowIndex& entry = numbered_flows_[*number];
      entry = std::min(entry, flow);
      if (entry != flow) first_duplicate_ = flow;
      continue;
    }
    if (named_flows_.empty()) named_flows_.reserve(flows.size() - flow);
    if (flow + kPrefetchDistance < flows.size()) named_flows_.prefetch(flow + kPrefetchDistance);
    if (!named_flows_.insert(flow).second) first_duplicate_ = flow;
  }
}

std::optional<FlowIndex> FlowIdIndex::FindFlow(std::string_view id) const {
  FlowIndex flow = kNoFlow;
  if (const std::optional<size_t> number = ParseSmallNumber(id)) {
    flow = numbered_flows_[*number];
  } else if (const auto entry = named_flows_.find(id); entry != named_flows_.end()) {
    flow = *entry;
  }
  return flow == kNoFlow ? std::nullopt : std::optional(flow);
}

std::optional<size_t> FlowIdIndex::ParseSmallNumber(std::string_view id) const {
  size_t number = 0;
  const auto [end, error] = std::from_chars(id.begin(), id.end(), number);
  if (error != std::errc() || end != id.end() || number >= numbered_flows_.size() ||
      (id.size() > 1 && id.front() == '0')) {
    return std::nullopt;
  }
  return number;
}

}  // namespace suvi
