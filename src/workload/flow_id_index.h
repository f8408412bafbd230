#pragma once

#include <absl/container/flat_hash_set.h>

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
  // Hashes and compares flows by id, so that the table stores 4 bytes for each.
  struct IdTraits {
    using is_transparent = void;

    [[nodiscard]] std::string_view GetId(FlowIndex flow) const { return flows->GetId(flow); }
    static std::string_view GetId(std::string_view id) { return id; }
    size_t operator()(auto key) const { return absl::Hash<std::string_view>()(GetId(key)); }
    bool operator()(auto left, auto right) const { return GetId(left) == GetId(right); }

    const FlowTable* flows;
  };

  // Returns the value of an id that is a number below numbered_flows_.size() without leading zeros.
  [[nodiscard]] std::optional<size_t> ParseSmallNumber(std::string_view id) const;

  // Most files number their rows, and an array is several times faster than a hash table.
  std::vector<FlowIndex> numbered_flows_;
  absl::flat_hash_set<FlowIndex, IdTraits, IdTraits> named_flows_;
  std::optional<FlowIndex> first_duplicate_;
};

}  // namespace suvi
