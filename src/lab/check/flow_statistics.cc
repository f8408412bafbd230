#include "lab/check/flow_statistics.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

// Summarizes `get_value` of the completed flows in `classes`.
template <typename Getter>
DistributionStatistics SummarizeFlows(std::span<const FlowResult> flows, Getter get_value,
                                      ClassSet classes = kAllClasses) {
  std::vector<double> values;
  values.reserve(flows.size());
  for (const FlowResult& flow : flows) {
    if (flow.is_completed() && (classes & GetClassBit(flow.traffic_class)) != 0) {
      values.push_back(get_value(flow));
    }
  }
  if (values.empty()) return {};
  return {.mean = std::accumulate(values.begin(), values.end(), 0.0) /
                  static_cast<double>(values.size()),
          .p50 = ComputeQuantile(values, 0.5),
          .p99 = ComputeQuantile(values, 0.99),
          .p999 = ComputeQuantile(values, 0.999),
          .max = ComputeQuantile(values, 1)};
}

// Returns the most flows whose intervals, from `get_interval`, share an instant.
template <typename Getter>
size_t CountPeakOverlap(std::span<const FlowResult> flows, Getter get_interval) {
  std::vector<Duration> begins;
  std::vector<Duration> ends;
  begins.reserve(flows.size());
  ends.reserve(flows.size());
  for (const FlowResult& flow : flows) {
    const auto [begin, end] = get_interval(flow);
    if (begin == kNoTime || end <= begin) continue;
    begins.push_back(begin);
    ends.push_back(end);
  }
  RunInParallel(flows.size(), {[&] { SortInParallel(begins); }, [&] { SortInParallel(ends); }});
  size_t peak = 0;
  for (size_t begun = 0, ended = 0; begun < begins.size(); ++begun) {
    while (ends[ended] <= begins[begun]) ++ended;
    peak = std::max(peak, begun + 1 - ended);
  }
  return peak;
}

}  // namespace

FlowStatistics ComputeFlowStatistics(std::span<const FlowResult> flows) {
  FlowStatistics statistics;
  const auto get_lifetime = [](const FlowResult& flow) {
    return std::pair(flow.start, std::max(flow.finish, flow.last_send));
  };
  const auto get_send_interval = [](const FlowResult& flow) {
    return std::pair(flow.first_send, flow.last_send);
  };
  const auto get_seconds = [](const FlowResult& flow) {
    return ToSeconds(flow.GetCompletionTime());
  };
  const auto get_slowdown = [&](const FlowResult& flow) {
    return flow.ideal_time == Duration::zero() ? 0 : get_seconds(flow) / ToSeconds(flow.ideal_time);
  };
  statistics.completed_count = std::ranges::count_if(flows, &FlowResult::is_completed);
  // Two tasks, because each of the four steps copies a column or two of `flows`.
  const auto summarize_times = [&] {
    statistics.peak_concurrent_count = CountPeakOverlap(flows, get_lifetime);
    statistics.completion_seconds = SummarizeFlows(flows, get_seconds);
  };
  const auto summarize_slowdowns = [&] {
    statistics.peak_sending_count = CountPeakOverlap(flows, get_send_interval);
    statistics.slowdown = SummarizeFlows(flows, get_slowdown);
  };
  RunInParallel(flows.size(), {summarize_times, summarize_slowdowns});

  for (const FlowResult& flow : flows) {
    ClassStatistics& entry = statistics.classes[flow.traffic_class];
    ++entry.flow_count;
    if (!flow.is_completed()) continue;
    ++entry.completed_count;
    entry.completed_bytes += flow.size_bytes;
    entry.last_finish = std::max(entry.last_finish, flow.finish);
  }
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    ClassStatistics& entry = statistics.classes[index];
    if (entry.flow_count == flows.size()) {
      entry.completion_seconds = statistics.completion_seconds;
      entry.slowdown = statistics.slowdown;
    } else if (entry.completed_count > 0) {
      entry.completion_seconds = SummarizeFlows(flows, get_seconds, GetClassBit(index));
      entry.slowdown = SummarizeFlows(flows, get_slowdown, GetClassBit(index));
    }
  }
  return statistics;
}

double ComputeQuantile(std::vector<double>& values, double fraction) {
  if (values.empty()) return 0;
  // The subtraction keeps a product such as 0.99 * 100 from rounding up to the next rank.
  const double rank = std::ceil(fraction * static_cast<double>(values.size()) - 1e-9);
  const auto element = values.begin() + std::max<ptrdiff_t>(static_cast<ptrdiff_t>(rank) - 1, 0);
  std::nth_element(values.begin(), element, values.end());
  return *element;
}

}  // namespace suvi
