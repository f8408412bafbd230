#include "management/launch/readiness.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "core/config/values.h"
#include "management/launch/wait_until.h"

namespace suvi {
namespace {

// Switches whose problems an error message lists.
constexpr size_t kMaxListedSwitchCount = 8;
constexpr std::chrono::seconds kSocketTimeout{60};

// Returns what keeps the switch from being ready, or nothing.
using ProblemFinder = std::string (*)(const Fabric&, SwitchId);

std::string FindStartProblem(const Fabric& fabric, SwitchId id) {
  return fabric.GetSharedState(id).counters().start_count.Get() == 0 ? "has not started" : "";
}

std::string FindRoutingProblem(const Fabric& fabric, SwitchId id) {
  const Topology& topology = fabric.topology();
  const SwitchCounters& counters = fabric.GetSharedState(id).counters();
  std::vector<std::string> neighbors;
  for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
    if (counters.links[port].is_up.Get() != 0) continue;
    const TopologySwitch& neighbor = topology.switches[GetNeighbor(topology, id, port)];
    neighbors.push_back(fmt::format("{} ({})", neighbor.name, FormatEndpoint(neighbor.endpoint)));
  }
  if (!neighbors.empty()) {
    const bool has_other_key = counters.ignored_datagrams[IgnoreReason::kAuthentication].Get() > 0;
    return fmt::format("has no link to {}{}", fmt::join(neighbors, ", "),
                       has_other_key ? "; a neighbor has another key file or topology" : "");
  }
  const uint64_t rack_count = counters.reachable_rack_count.Get();
  if (rack_count < topology.addresses.rack_count()) {
    return fmt::format("has routes to {} of {} racks", rack_count, topology.addresses.rack_count());
  }
  return counters.is_in_restart_fallback.Get() != 0 ? "is still in restart fallback" : "";
}

// Waits until each local switch has been seen without a problem. They need not be so at one
// instant: on a busy machine, one of thousands of links may always be falsely down.
void WaitForSwitches(const Fabric& fabric, const StartOptions& options, std::string_view phase,
                     Duration timeout, ProblemFinder find_problem) {
  std::vector<SwitchId> pending = fabric.local_switches();
  const size_t total_count = pending.size();
  std::vector<std::string> problems;
  const bool is_done = WaitUntil(timeout, [&] {
    problems.clear();
    std::erase_if(pending, [&](SwitchId id) {
      const std::string problem = find_problem(fabric, id);
      if (problem.empty()) return true;
      fabric.RequireAlive(id);
      problems.push_back(fabric.topology().switches[id].name + ' ' + problem);
      return false;
    });
    if (options.on_progress) options.on_progress(phase, total_count - pending.size(), total_count);
    return pending.empty();
  });
  if (is_done) return;
  if (problems.size() > kMaxListedSwitchCount) {
    problems.resize(kMaxListedSwitchCount);
    problems.emplace_back("...");
  }
  throw OperationError(fmt::format("{} of {} switches are not ready after {}:\n  {}",
                                   pending.size(), total_count, FormatDuration(timeout),
                                   fmt::join(problems, "\n  ")));
}

}  // namespace

void WaitUntilReady(const Fabric& fabric, const StartOptions& options) {
  WaitForSwitches(fabric, options, "opening sockets", kSocketTimeout, FindStartProblem);
  if (options.ready_timeout) {
    WaitForSwitches(fabric, options, "learning routes", *options.ready_timeout, FindRoutingProblem);
  }
}

}  // namespace suvi
