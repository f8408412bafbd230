#include "lab/workload/flow_table.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {

void FlowTable::Reserve(size_t flow_count) {
  constexpr size_t kTypicalIdSize = 16;
  flow_count += flow_count / 4;
  flows_.reserve(flow_count);
  ids_.reserve(flow_count * kTypicalIdSize);
  id_offsets_.reserve(flow_count + 1);
}

JobIndex FlowTable::AddJob(std::string name) {
  job_names_.push_back(std::move(name));
  return job_names_.size() - 1;
}

FlowIndex FlowTable::AddFlow(const Flow& flow, std::span<const Dependency> after,
                             std::string_view id) {
  const FlowIndex index = flows_.size();
  const fmt::format_int decimal_index(index);
  if (id.empty()) id = {decimal_index.data(), decimal_index.size()};
  if (index == kMaxFlowCount) {
    throw InputError(fmt::format("the flow count exceeds the limit of {}", kMaxFlowCount));
  }
  if (ids_.size() + id.size() > UINT32_MAX || dependencies_.size() + after.size() > UINT32_MAX) {
    throw InputError("the flow ids or the dependencies exceed the limit of 2^32 bytes or entries");
  }
  flows_.push_back(flow);
  constexpr size_t kPopulatedCount = 1 << 20;
  if (index % kPopulatedCount == 0 && index > 0) {
    PopulatePages(std::as_writable_bytes(
        std::span(&flows_.back(), std::min(kPopulatedCount, flows_.capacity() - index))));
  }
  ids_.append(id);
  id_offsets_.push_back(ids_.size());
  if (after.empty()) return index;
  dependency_offsets_.resize(index + 1, dependencies_.size());
  dependencies_.insert(dependencies_.end(), after.begin(), after.end());
  dependency_offsets_.push_back(dependencies_.size());
  return index;
}

}  // namespace suvi
