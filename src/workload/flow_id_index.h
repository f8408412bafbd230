#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "workload/flow_table.h"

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
  // Returns the value of an id that is a number below numbered_flows_.size() without leading zeros.
  [[nodiscard]] std::optional<size_t> ParseSmallNumber(std::string_view id) const;

  // Most files number their rows, and an array is several times faster than a hash table.
  std::vector<FlowIndex> numbered_flows_;
  absl::flat_hash_map<std::string_view, FlowIndex> named_flows_;
  std::optional<FlowIndex> first_duplicate_;
};

}  // namespace suvi
