#include "lab/workload/flow_id_index.h"

#include <absl/hash/hash.h>

#include <bit>
#include <charconv>

#include "base/prefetch.h"

namespace suvi {
namespace {

uint32_t HashId(std::string_view id) {
  return absl::Hash<absl::string_view>()({id.data(), id.size()});
}

}  // namespace

FlowIdIndex::FlowIdIndex(const FlowTable& flows)
    : flows_(flows), numbered_flows_(flows.size() + 1, kNoFlow) {
  std::vector<Slot> named_flows;
  named_flows.reserve(flows.size());
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    const std::string_view id = flows.GetId(flow);
    if (const std::optional<size_t> number = ParseSmallNumber(id)) {
      FlowIndex& entry = numbered_flows_[*number];
      entry = std::min(entry, flow);
      if (entry != flow) RecordDuplicate(flow);
    } else {
      named_flows.push_back({flow, HashId(id)});
    }
  }
  AddNamedFlows(named_flows);
}

void FlowIdIndex::AddNamedFlows(std::span<const Slot> entries) {
  constexpr size_t kPrefetchDistance = 32;
  slots_.resize(std::bit_ceil(entries.size() * 4 / 3 + 1));
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + kPrefetchDistance < entries.size()) {
      PrefetchLine(&slots_[entries[index + kPrefetchDistance].hash & (slots_.size() - 1)]);
    }
    const Slot& entry = entries[index];
    Slot& slot = slots_[FindSlot(flows_.GetId(entry.flow), entry.hash)];
    if (slot.flow == kNoFlow) {
      slot = entry;
    } else {
      RecordDuplicate(entry.flow);
    }
  }
}

void FlowIdIndex::RecordDuplicate(FlowIndex flow) {
  first_duplicate_ = std::min(first_duplicate_.value_or(flow), flow);
}

size_t FlowIdIndex::FindSlot(std::string_view id, uint32_t hash) const {
  for (size_t index = hash;; ++index) {
    index &= slots_.size() - 1;
    const Slot& slot = slots_[index];
    if (slot.flow == kNoFlow || (slot.hash == hash && flows_.GetId(slot.flow) == id)) return index;
  }
}

std::optional<FlowIndex> FlowIdIndex::FindFlow(std::string_view id) const {
  const std::optional<size_t> number = ParseSmallNumber(id);
  const FlowIndex flow = number ? numbered_flows_[*number] : slots_[FindSlot(id, HashId(id))].flow;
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
