// Workloads of steps. Each step is one job, and starts when the step before it has ended.
#include <fmt/format.h>

#include <functional>

#include "base/errors.h"
#include "lab/workload/workload_builder.h"

namespace suvi {
namespace {

void AddSteps(WorkloadBuilder& builder, size_t default_step_count,
              const std::function<std::vector<Flow>()>& get_pattern) {
  const WorkloadOptions& options = builder.options;
  const size_t step_count = options.step_count.value_or(default_step_count);
  const double step_seconds = ToSeconds(builder.GetDuration()) / static_cast<double>(step_count);
  std::vector<Dependency> after;
  for (size_t step = 0; step < step_count; ++step) {
    const std::vector<Flow> pattern = get_pattern();
    WorkloadBuilder::CheckFlowCount(static_cast<double>(pattern.size() * step_count));
    const double bytes_per_second =
        options.load.value_or(1) / builder.MeasurePattern(pattern).busy_seconds();
    const double size_bytes = options.size_bytes ? static_cast<double>(*options.size_bytes)
                                                 : bytes_per_second * step_seconds;
    const JobIndex job = builder.flows.AddJob(fmt::format("step-{}", step));
    for (Flow flow : pattern) {
      flow.job = job;
      if (options.load) flow.rate_bps = 8 * bytes_per_second;
      builder.AddFlow(flow, size_bytes, after);
    }
    after = {{job, true}};
  }
}

// Divides the hosts at random into groups of group_size and one smaller group. A single host that
// is left over stays idle.
std::vector<std::vector<HostIndex>> DrawGroups(WorkloadBuilder& builder) {
  std::vector<HostIndex> hosts = builder.ListHosts();
  builder.Shuffle(hosts);
  std::vector<std::vector<HostIndex>> groups;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (index % builder.options.group_size == 0) groups.emplace_back();
    groups.back().push_back(hosts[index]);
  }
  if (groups.back().size() == 1) groups.pop_back();
  return groups;
}

}  // namespace

void AddPermutation(WorkloadBuilder& builder) {
  AddSteps(builder, 1, [&] { return builder.DrawPermutation(builder.ListHosts()); });
}

void AddAllReduce(WorkloadBuilder& builder) {
  const std::vector<std::vector<HostIndex>> groups = DrawGroups(builder);
  std::vector<Flow> pattern;
  for (const std::vector<HostIndex>& ring : groups) {
    for (size_t index = 0; index < ring.size(); ++index) {
      pattern.push_back(builder.MakeFlow(ring[index], ring[(index + 1) % ring.size()]));
    }
  }
  // Reduce-scatter, then all-gather.
  AddSteps(builder, 2 * (groups.front().size() - 1), [&] { return pattern; });
}

void AddAllToAll(WorkloadBuilder& builder) {
  std::vector<Flow> pattern;
  for (const std::vector<HostIndex>& group : DrawGroups(builder)) {
    // Hosts serve their flows in row order, so at each turn they all have different destinations.
    for (size_t index = 0; index < group.size(); ++index) {
      for (size_t shift = 1; shift < group.size(); ++shift) {
        pattern.push_back(builder.MakeFlow(group[index], group[(index + shift) % group.size()]));
      }
    }
  }
  AddSteps(builder, 2, [&] { return pattern; });
}

void AddIncast(WorkloadBuilder& builder) {
  std::vector<HostIndex> hosts = builder.ListHosts();
  const size_t sender_count = builder.options.sender_count.value_or(hosts.size() - 1);
  if (sender_count >= hosts.size()) {
    throw InputError(fmt::format("--senders is {}, but the topology has only {} hosts",
                                 sender_count, hosts.size()));
  }
  builder.Shuffle(hosts);
  std::vector<Flow> pattern;
  for (size_t index = 1; index <= sender_count; ++index) {
    pattern.push_back(builder.MakeFlow(hosts[index], hosts[0]));
  }
  AddSteps(builder, 1, [&] { return pattern; });
}

}  // namespace suvi
