#include "lab/report/flow_lists.h"

#include <algorithm>
#include <map>

namespace suvi {
namespace {

// Returns the indexes of the `count` flows with the lowest keys, among those of one outcome.
template <typename Getter>
std::vector<size_t> SelectFlows(std::span<const FlowResult> flows, bool is_completed, size_t count,
                                Getter get_key) {
  std::vector<std::pair<double, size_t>> entries;
  for (size_t index = 0; index < flows.size(); ++index) {
    if (flows[index].is_completed() == is_completed) {
      entries.emplace_back(get_key(flows[index]), index);
    }
  }
  std::vector<size_t> indexes(std::min(count, entries.size()));
  std::ranges::partial_sort(entries, entries.begin() + std::ssize(indexes));
  for (size_t rank = 0; rank < indexes.size(); ++rank) indexes[rank] = entries[rank].second;
  return indexes;
}

// Finds the ids in one pass over RunResult::flow_ids.
std::map<size_t, std::string> FindIds(std::string_view flow_ids, std::span<const size_t> indexes) {
  std::map<size_t, std::string> ids;
  for (const size_t index : indexes) ids.try_emplace(index);
  size_t position = 0;
  for (auto& [index, id] : ids) {
    for (; position < index; ++position) flow_ids.remove_prefix(flow_ids.find('\0') + 1);
    id = flow_ids.substr(0, flow_ids.find('\0'));
  }
  return ids;
}

}  // namespace

FlowLists ListNotableFlows(const RunResult& result, std::span<const Incident> incidents,
                           bool is_underlay_limited) {
  const auto list_flows = [&](bool is_completed, size_t count, auto get_key) {
    const std::vector<size_t> indexes = SelectFlows(result.flows, is_completed, count, get_key);
    const std::map<size_t, std::string> ids = FindIds(result.flow_ids, indexes);
    std::vector<ListedFlow> list;
    list.reserve(indexes.size());
    for (const size_t index : indexes) {
      const FlowResult& flow = result.flows[index];
      list.push_back(
          {ids.at(index), flow, FindLikelyCause(result, incidents, is_underlay_limited, flow)});
    }
    return list;
  };
  return {list_flows(true, FlowLists::kMaxSlowCount,
                     [](const FlowResult& flow) { return -ToSeconds(flow.GetCompletionTime()); }),
          list_flows(true, FlowLists::kMaxSlowCount,
                     [](const FlowResult& flow) {
                       return -ToSeconds(flow.GetCompletionTime()) /
                              ToSeconds(std::max(flow.ideal_time, Duration(1)));
                     }),
          list_flows(false, FlowLists::kMaxIncompleteCount, [](const FlowResult& flow) {
            return ToSeconds(flow.start == kNoTime ? Duration::max() : flow.start);
          })};
}

}  // namespace suvi
