#pragma once

#include <bit>

#include "lab/workload/flow_table.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {

// A value for each FlowIndex, which takes memory only for the flows of one machine. The other flows
// share one default value, which must not be changed. Iteration visits only the stored values.
template <typename Value>
class FlowArray {
 public:
  FlowArray() = default;
  // Stores the values of the flows for which `is_stored` returns true.
  template <typename Predicate>
  FlowArray(size_t flow_count, Predicate is_stored) : flow_count_(flow_count) {
    uint32_t stored_count = 0;
    for (FlowIndex flow = 0; flow < flow_count; ++flow) {
      if (flow % kGroupSize == 0) groups_.push_back({.first_index = stored_count});
      if (!is_stored(flow)) continue;
      groups_.back().stored_flows |= uint32_t{1} << flow % kGroupSize;
      ++stored_count;
    }
    if (stored_count == flow_count) groups_ = std::vector<Group>();
    ReserveInParallel(values_, stored_count);
    values_.resize(stored_count);
  }
  // Stores `field` of the same flows.
  template <typename Other>
  FlowArray(const FlowArray<Other>& other, Value Other::*field) : flow_count_(other.flow_count_) {
    for (const auto& group : other.groups_)
      groups_.push_back({group.first_index, group.stored_flows});
    ReserveInParallel(values_, other.values_.size());
    for (const Other& value : other) values_.push_back(value.*field);
  }

  // Only if every flow is stored.
  void AddFlow(const Value& value) {
    values_.push_back(value);
    ++flow_count_;
  }

  [[nodiscard]] size_t size() const { return flow_count_; }
  [[nodiscard]] const Value& operator[](FlowIndex flow) const { return GetValue(*this, flow); }
  [[nodiscard]] Value& operator[](FlowIndex flow) { return GetValue(*this, flow); }
  [[nodiscard]] auto begin() const { return values_.begin(); }
  [[nodiscard]] auto end() const { return values_.end(); }

 private:
  template <typename Other>
  friend class FlowArray;

  static constexpr size_t kGroupSize = 32;
  struct Group {
    // Into `values_`.
    uint32_t first_index = 0;
    // A bit for each flow.
    uint32_t stored_flows = 0;
  };

  static auto& GetValue(auto& array, FlowIndex flow) {
    if (array.groups_.empty()) return array.values_[flow];
    const Group& group = array.groups_[flow / kGroupSize];
    const uint32_t bit = uint32_t{1} << flow % kGroupSize;
    if ((group.stored_flows & bit) == 0) return array.default_value_;
    return array.values_[group.first_index + std::popcount(group.stored_flows & (bit - 1))];
  }

  size_t flow_count_ = 0;
  // Empty if every flow is stored.
  std::vector<Group> groups_;
  std::vector<Value> values_;
  Value default_value_{};
};

}  // namespace suvi
