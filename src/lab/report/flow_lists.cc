#include "lab/report/flow_lists.h"

#include <algorithm>
#include <map>

namespace suvi {
namespace {

// Of a longer chain of flows in one job, the most delayed ones are examined.
constexpr size_t kMaxChainLength = 64;

// Returns the indexes of the `count` elements with the lowest keys. One without a key is left out.
template <typename Element, typename Getter>
std::vector<size_t> SelectLowest(const std::vector<Element>& elements, size_t count,
                                 Getter find_key) {
  // A heap, with the highest key first.
  std::vector<std::pair<double, size_t>> entries;
  for (size_t index = 0; index < elements.size(); ++index) {
    const std::optional<double> key = find_key(elements[index]);
    if (!key || (entries.size() == count && *key >= entries.front().first)) continue;
    entries.emplace_back(*key, index);
    std::ranges::push_heap(entries);
    if (entries.size() <= count) continue;
    std::ranges::pop_heap(entries);
    entries.pop_back();
  }
  std::ranges::sort_heap(entries);
  std::vector<size_t> indexes;
  indexes.reserve(entries.size());
  for (const auto& [key, index] : entries) indexes.push_back(index);
  return indexes;
}

// Finds the ids in one pass over RunResult::flow_ids.
std::map<size_t, std::string_view> FindIds(std::string_view flow_ids,
                                           std::span<const size_t> indexes) {
  std::map<size_t, std::string_view> ids;
  for (const size_t index : indexes) ids.try_emplace(index);
  size_t position = 0;
  for (auto& [index, id] : ids) {
    for (; position < index; ++position) flow_ids.remove_prefix(flow_ids.find('\0') + 1);
    id = flow_ids.substr(0, flow_ids.find('\0'));
  }
  return ids;
}

// Takes the indexes of a job's flows. Keeps the one that ended last and, if `has_stages`, the one
// that ended last before its start, and so on.
void ReduceToChain(std::span<const FlowResult> flows, bool has_stages,
                   std::vector<size_t>& indexes) {
  const auto get_finish = [&](size_t index) { return flows[index].finish; };
  if (!has_stages && !indexes.empty()) indexes = {std::ranges::max(indexes, {}, get_finish)};
  std::ranges::stable_sort(indexes, std::greater(), get_finish);
  std::vector<size_t> chain;
  for (const size_t index : indexes) {
    if (chain.empty() || flows[index].finish <= flows[chain.back()].start) chain.push_back(index);
  }
  std::ranges::stable_sort(chain, std::greater(), [&](size_t index) {
    return flows[index].GetCompletionTime() - flows[index].ideal_time;
  });
  chain.resize(std::min(chain.size(), kMaxChainLength));
  indexes = std::move(chain);
}

std::map<JobIndex, FlowCause> ExplainJobs(const RunResult& result, CauseFinder& finder) {
  std::map<JobIndex, std::vector<size_t>> chains;
  for (const bool is_by_ratio : {false, true}) {
    const auto find_key = [&](const JobResult& job) -> std::optional<double> {
      const std::optional<Duration> time = job.GetDuration();
      if (!time || (is_by_ratio && job.lower_bound <= Duration::zero())) return std::nullopt;
      return -ToSeconds(*time) / (is_by_ratio ? ToSeconds(job.lower_bound) : 1);
    };
    for (const size_t job : SelectLowest(result.jobs, FlowLists::kMaxSlowCount, find_key)) {
      chains.try_emplace(job);
    }
  }
  for (size_t index = 0; index < result.flows.size() && !chains.empty(); ++index) {
    const auto chain = chains.find(result.flows[index].job);
    if (chain != chains.end() && result.flows[index].is_completed()) chain->second.push_back(index);
  }
  std::vector<size_t> all_indexes;
  for (auto& [job, indexes] : chains) {
    ReduceToChain(result.flows, result.jobs[job].has_stages, indexes);
    all_indexes.insert(all_indexes.end(), indexes.begin(), indexes.end());
  }
  const std::map<size_t, std::string_view> ids = FindIds(result.flow_ids, all_indexes);
  std::map<JobIndex, FlowCause> causes;
  for (const auto& [job, indexes] : chains) {
    std::vector<IdentifiedFlow> flows;
    flows.reserve(indexes.size());
    for (const size_t index : indexes) flows.push_back({&result.flows[index], ids.at(index)});
    causes[job] = finder.ExplainJob(result.jobs[job], flows);
  }
  return causes;
}

}  // namespace

FlowLists ListNotableFlows(const RunResult& result, std::span<const Incident> incidents) {
  CauseFinder finder(result, incidents);
  const auto list_flows = [&](bool is_completed, size_t count, auto get_key) {
    const std::vector<size_t> indexes =
        SelectLowest(result.flows, count, [&](const FlowResult& flow) {
          return flow.is_completed() == is_completed ? std::optional(get_key(flow)) : std::nullopt;
        });
    const std::map<size_t, std::string_view> ids = FindIds(result.flow_ids, indexes);
    std::vector<ListedFlow> list;
    list.reserve(indexes.size());
    for (const size_t index : indexes) {
      const FlowResult& flow = result.flows[index];
      const std::string_view id = ids.at(index);
      list.push_back({std::string(id), flow, finder.ExplainFlow({&flow, id})});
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
          list_flows(false, FlowLists::kMaxIncompleteCount,
                     [](const FlowResult& flow) {
                       return ToSeconds(flow.start == kNoTime ? Duration::max() : flow.start);
                     }),
          ExplainJobs(result, finder)};
}

}  // namespace suvi
