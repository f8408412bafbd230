#pragma once

#include <optional>

#include "lab/workload/flow_table.h"

namespace suvi {

// Finds flows by id. `flows` must outlive the index and gain no rows.
class FlowIdIndex {
 public:
  explicit FlowIdIndex(const FlowTable& flows);

  // Returns the first flow that has `id`.
  [[nodiscard]] std::optional<FlowIndex> FindFlow(std::string_view id) const;
  // The first flow whose id an earlier flow has.
  [[nodiscard]] std::optional<FlowIndex> first_duplicate() const { return first_duplicate_; }

 private:
  static constexpr FlowIndex kNoFlow = std::numeric_limits<FlowIndex>::max();

  struct Slot {
    FlowIndex flow = kNoFlow;
    uint32_t hash = 0;
  };

  // Returns the value of an id that is a number below numbered_flows_.size() without leading zeros.
  [[nodiscard]] std::optional<size_t> ParseSmallNumber(std::string_view id) const;
  // Returns the index of the slot that holds `id`, or else of the free slot where it belongs.
  [[nodiscard]] size_t FindSlot(std::string_view id, uint32_t hash) const;
  void AddNamedFlows(std::span<const Slot> entries);
  void RecordDuplicate(FlowIndex flow);

  const FlowTable& flows_;
  // Most files number their rows, and an array is several times faster than a hash table.
  std::vector<FlowIndex> numbered_flows_;
  // The other ids, with linear probing. An insertion touches one cache line, which is known far
  // enough ahead to prefetch it. The size is a power of two.
  std::vector<Slot> slots_;
  std::optional<FlowIndex> first_duplicate_;
};

}  // namespace suvi
