#include "management/launch/ping.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/system_time.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

// The pairs that the reply of each target answers.
using PendingPairs = std::map<EchoTarget, std::vector<HostPair>>;

// A ToR repeats its unanswered requests at each poll, and a round trip can take two periods.
constexpr int kPollPeriods = 4;
// An entry takes up to 20 of the 4,096 bytes of a control request.
constexpr size_t kMaxEntriesPerRequest = 192;

// The echo requests of one poll.
struct EchoRequests {
  // `start_time` is on the clock of the source's machine.
  void AddRack(RackId source, TimePoint start_time, const PendingPairs& pairs) {
    std::vector<EchoTarget> rack_targets;
    for (const auto& entry : pairs) rack_targets.push_back(entry.first);
    // The sources begin with different destinations.
    std::rotate(rack_targets.begin(),
                std::ranges::upper_bound(rack_targets, source, {}, &EchoTarget::rack),
                rack_targets.end());
    for (const EchoTarget& target : rack_targets) {
      if (requests.empty() || requests.back().first != source ||
          requests.back().second["targets"].size() == kMaxEntriesPerRequest ||
          targets.back().size() == kMaxEchoTargetCount) {
        requests.emplace_back(
            source, nlohmann::json{{"command", "echo"},
                                   {"start_time_ns", start_time.time_since_epoch().count()}});
        targets.emplace_back();
      }
      AddTarget(target);
    }
  }

  void AddTarget(EchoTarget target) {
    nlohmann::json& entries = requests.back().second["targets"];
    const EchoTarget predecessor{static_cast<RackId>(target.rack - 1), target.port,
                                 target.source_port};
    if (!targets.back().empty() && targets.back().back() == predecessor) {
      entries.back()[3] = entries.back()[3].get<size_t>() + 1;
    } else {
      entries.push_back({target.rack, target.port, target.source_port, 1});
    }
    targets.back().push_back(target);
  }

  // Moves the targets that have replied from `pairs` to `result`.
  void HandleResponse(size_t request_index, const nlohmann::json& response, PendingPairs& pairs,
                      PingResult& result) const {
    const nlohmann::json& round_trips = response.at("round_trips_ns");
    for (size_t index = 0; index < targets[request_index].size(); ++index) {
      if (round_trips.at(index).is_null()) continue;
      result.round_trips.insert(result.round_trips.end(),
                                pairs.extract(targets[request_index][index]).mapped().size(),
                                Duration(round_trips[index].get<int64_t>()));
    }
  }

  std::vector<Inspector::Request> requests;
  // By request.
  std::vector<std::vector<EchoTarget>> targets;
};

}  // namespace

std::vector<HostIndex> ListFreeHosts(const Fabric& fabric) {
  std::vector<HostIndex> hosts = fabric.ListHosts(fabric.ListVisibleSwitches());
  std::erase_if(hosts, [&](HostIndex host) {
    const auto [rack, port] = GetHostLocation(fabric.topology(), host);
    return fabric.IsHostConnected(host) ||
           fabric.GetSharedState(rack).counters().is_host_port_failed[port].Get() ||
           fabric.GetProcessStatus(rack).state != SwitchState::kRunning ||
           (fabric.IsLocal(rack) && ReadTapRecord(fabric.directory(), host));
  });
  return hosts;
}

std::vector<EchoTarget> PollEchoTargets(Inspector& inspector, RackId source,
                                        std::span<const EchoTarget> targets, TimePoint start_time) {
  PendingPairs pending;
  for (const EchoTarget target : targets) pending.try_emplace(target);
  PingResult result;
  EchoRequests poll;
  poll.AddRack(source, start_time, pending);
  const std::vector<nlohmann::json> responses = inspector.SendRequests(poll.requests);
  for (size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index].is_null()) poll.HandleResponse(index, responses[index], pending, result);
  }
  std::vector<EchoTarget> silent_targets;
  for (const auto& [target, pairs] : pending) silent_targets.push_back(target);
  return silent_targets;
}

PingResult PingHosts(Inspector& inspector, std::span<const PingRequest> requests, Duration timeout,
                     const std::function<void(size_t)>& on_progress) {
  const Topology& topology = inspector.fabric().topology();
  std::map<RackId, PendingPairs> sources;
  for (const auto& [pair, is_host_reply_required] : requests) {
    const HostLocation source = GetHostLocation(topology, pair[0]);
    const HostLocation destination = GetHostLocation(topology, pair[1]);
    const EchoTarget target = is_host_reply_required
                                  ? EchoTarget{destination.rack, destination.port, source.port}
                                  : EchoTarget{destination.rack};
    sources[source.rack][target].push_back(pair);
  }
  PingResult result{.request_count = requests.size()};
  std::map<RackId, TimePoint> start_times;
  for (const auto& [source, pending] : sources)
    start_times[source] = inspector.fabric().GetMachineTime(source).monotonic_time;
  for (TimePoint deadline = GetMonotonicTime() + timeout; !sources.empty();) {
    const TimePoint poll_time = GetMonotonicTime();
    const size_t reply_count = result.round_trips.size();
    EchoRequests poll;
    for (const auto& [source, pending] : sources)
      poll.AddRack(source, start_times[source], pending);
    const std::vector<nlohmann::json> responses = inspector.SendRequests(poll.requests);
    for (size_t index = 0; index < responses.size(); ++index) {
      if (!responses[index].is_null())
        poll.HandleResponse(index, responses[index], sources[poll.requests[index].first], result);
    }
    std::erase_if(sources, [](const auto& source) { return source.second.empty(); });
    if (result.round_trips.size() > reply_count) deadline = GetMonotonicTime() + timeout;
    if (sources.empty() || poll_time >= deadline) break;
    on_progress(result.round_trips.size());
    SleepUntil(std::min(poll_time + kPollPeriods * *topology.settings.probe_period, deadline));
  }
  for (const auto& [source, pending] : sources) {
    for (const auto& [target, pairs] : pending) {
      result.failures.insert(result.failures.end(), pairs.begin(), pairs.end());
    }
  }
  std::ranges::sort(result.failures);
  return result;
}

}  // namespace suvi
