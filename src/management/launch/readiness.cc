#include "management/launch/readiness.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "core/config/values.h"
#include "core/link/link_terms.h"
#include "daemon/daemon_interface.h"
#include "management/launch/generation.h"
#include "management/launch/wait_until.h"

namespace suvi {
namespace {

// Switches whose problems an error message lists.
constexpr size_t kMaxListedSwitchCount = 8;
constexpr std::chrono::seconds kSocketTimeout{60};
// A switch needs milliseconds.
constexpr std::chrono::milliseconds kSingleSocketTimeout{500};
// A neighbor that is being restarted with the same new files has this long to agree.
constexpr std::chrono::seconds kMismatchTimeout{5};

// Returns what keeps the switch from being ready, or nothing.
using ProblemFinder = std::string (*)(const Fabric&, SwitchId);

std::string FindSocketProblem(const Fabric& fabric, SwitchId id) {
  const auto path = fabric.directory() / GetControlSocketName(fabric.labels().GetLabel(id));
  return std::filesystem::exists(path) ? "" : "has not started";
}

std::string FindStartProblem(const Fabric& fabric, SwitchId id) {
  return fabric.GetSharedState(id).counters().start_count.Get() == 0 ? "has not started" : "";
}

bool HasMismatch(const Fabric& fabric, SwitchId id) {
  return std::ranges::any_of(
      fabric.GetSharedState(id).counters().links,
      [](const LinkCounters& link) { return link.mismatch_number.Get() != 0; });
}

// Waits until each local switch has been seen without a problem. They need not be so at one
// instant: on a busy machine, one of thousands of links may always be falsely down.
void WaitForSwitches(const Fabric& fabric, const StartOptions& options, std::string_view phase,
                     Duration timeout, ProblemFinder find_problem) {
  std::vector<SwitchId> pending = fabric.local_switches();
  const size_t total_count = pending.size();
  std::vector<std::string> problems;
  const TimePoint start_time = GetMonotonicTime();
  TimePoint last_time_without_mismatch = start_time;
  WaitUntil(timeout, [&] {
    problems.clear();
    ptrdiff_t mismatch_count = 0;
    std::erase_if(pending, [&](SwitchId id) {
      const std::string problem = find_problem(fabric, id);
      if (problem.empty()) return true;
      fabric.RequireAlive(id);
      // A mismatch explains the other problems, so it must not be cut from the list.
      const bool is_mismatched = HasMismatch(fabric, id);
      problems.insert(is_mismatched ? problems.begin() + mismatch_count++ : problems.end(),
                      fabric.topology().switches[id].name + ' ' + problem);
      return false;
    });
    if (options.on_progress) options.on_progress(phase, total_count - pending.size(), total_count);
    const TimePoint now = GetMonotonicTime();
    if (mismatch_count == 0) last_time_without_mismatch = now;
    return pending.empty() || now - last_time_without_mismatch >= kMismatchTimeout;
  });
  if (pending.empty()) return;
  const Duration elapsed =
      std::chrono::floor<std::chrono::seconds>(GetMonotonicTime() - start_time);
  const bool has_timed_out = GetMonotonicTime() - start_time >= timeout;
  if (problems.size() > kMaxListedSwitchCount) {
    problems.resize(kMaxListedSwitchCount);
    problems.emplace_back("...");
  }
  throw OperationError(
      fmt::format("{} of {} switches are not ready after {}:\n  {}", pending.size(), total_count,
                  FormatDuration(has_timed_out ? timeout : elapsed), fmt::join(problems, "\n  ")));
}

}  // namespace

std::string FindReadinessProblem(const Fabric& fabric, SwitchId id) {
  const Topology& topology = fabric.topology();
  const SwitchCounters& counters = fabric.GetSharedState(id).counters();
  std::string cause = DescribeFence(fabric, id);
  if (!cause.empty()) return cause;
  std::vector<std::string> neighbors;
  for (size_t index = 0; index < topology.switches[id].links.size(); ++index) {
    const SwitchId neighbor_id = GetNeighbor(topology, id, index);
    const std::optional<PortIndex> port = fabric.FindPort(id, neighbor_id);
    if (port && counters.links[*port].is_up.Get() != 0) continue;
    const TopologySwitch& neighbor = topology.switches[neighbor_id];
    neighbors.push_back(fmt::format("{} ({})", neighbor.name, FormatEndpoint(neighbor.endpoint)));
    if (port && cause.empty()) cause = DescribeLinkRefusal(counters, *port, neighbor.name);
  }
  if (!neighbors.empty()) {
    return fmt::format("has no link to {}{}{}", fmt::join(neighbors, ", "),
                       cause.empty() ? "" : "; ", cause);
  }
  const uint64_t rack_count = counters.reachable_rack_count.Get();
  if (rack_count < topology.addresses.rack_count()) {
    return fmt::format("has routes to {} of {} racks", rack_count, topology.addresses.rack_count());
  }
  return counters.is_in_restart_fallback.Get() != 0 ? "is still in restart fallback" : "";
}

void WaitForSocket(const Fabric& fabric, SwitchId id) {
  const SwitchProcess process = fabric.GetProcess(id);
  WaitUntil(kSingleSocketTimeout, [&] {
    // The lookup of a missing socket delays the other switches, so it comes last.
    if (fabric.GetSharedState(id).counters().version_number.Get() == 0) return false;
    return FindSocketProblem(fabric, id).empty() || !process.IsAlive();
  });
}

void WaitForSockets(const Fabric& fabric, const StartOptions& options) {
  WaitForSwitches(fabric, options, "opening sockets", kSocketTimeout, FindSocketProblem);
}

void WaitUntilReady(const Fabric& fabric, const StartOptions& options) {
  WaitForSwitches(fabric, options, "starting switches", kSocketTimeout, FindStartProblem);
  if (options.ready_timeout) {
    WaitForSwitches(fabric, options, "learning routes", *options.ready_timeout,
                    FindReadinessProblem);
  }
}

}  // namespace suvi
