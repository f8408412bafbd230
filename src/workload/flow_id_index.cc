#include "workload/flow_id_index.h"

#include <charconv>

namespace suvi {
namespace {

constexpr FlowIndex kNoFlow = std::numeric_limits<FlowIndex>::max();

}  // namespace

FlowIdIndex::FlowIdIndex(const FlowTable& flows) : numbered_flows_(flows.size() + 1, kNoFlow) {
  for (FlowIndex flow = 0; flow < flows.size() && !first_duplicate_; ++flow) {
    const std::string_view id = flows.GetId(flow);
    const std::optional<size_t> number = ParseSmallNumber(id);
    if (!number && named_flows_.empty()) named_flows_.reserve(flows.size() - flow);
    FlowIndex& entry =
        number ? numbered_flows_[*number] : named_flows_.try_emplace(id, kNoFlow).first->second;
    if (entry == kNoFlow) {
      entry = flow;
    } else {
      first_duplicate_ = flow;
    }
  }
}

std::optional<FlowIndex> FlowIdIndex::FindFlow(std::string_view id) const {
  FlowIndex flow = kNoFlow;
  if (const std::optional<size_t> number = ParseSmallNumber(id)) {
    flow = numbered_flows_[*number];
  } else if (const auto entry = named_flows_.find(id); entry != named_flows_.end()) {
    flow = entry->second;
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
