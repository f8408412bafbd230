#include "management/launch/ping.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/system_time.h"
#include "core/switch/echo_target.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

// The pairs that the reply of each target answers.
using PendingPairs = std::map<EchoTarget, std::vector<HostPair>>;

// A ToR repeats its unanswered requests at each poll, and a round trip can take two periods.
constexpr int kPollPeriods = 4;
// A target takes up to 15 of the 4,096 bytes of a control request.
constexpr size_t kMaxTargetsPerRequest = 256;

void PollRack(const Fabric& fabric, RackId source, TimePoint start_time, PendingPairs& pairs,
              PingResult& result) {
  std::vector<EchoTarget> targets;
  for (const auto& entry : pairs) targets.push_back(entry.first);
  // The sources begin with different destinations.
  std::rotate(targets.begin(), std::ranges::upper_bound(targets, source, {}, &EchoTarget::rack),
              targets.end());
  for (std::span rest(targets); !rest.empty();) {
    const std::span chunk = rest.first(std::min(rest.size(), kMaxTargetsPerRequest));
    rest = rest.subspan(chunk.size());
    nlohmann::json request = {{"command", "echo"},
                              {"start_time_ns", start_time.time_since_epoch().count()}};
    for (const EchoTarget& target : chunk) {
      request["targets"].push_back({target.rack, target.port, target.source_port});
    }
    const nlohmann::json round_trips = fabric.SendRequest(source, request).at("round_trips_s");
    for (size_t index = 0; index < chunk.size(); ++index) {
      if (round_trips.at(index).is_null()) continue;
      result.round_trips.insert(result.round_trips.end(),
                                pairs.extract(chunk[index]).mapped().size(),
                                FromSeconds(round_trips[index]));
    }
  }
}

}  // namespace

std::vector<HostIndex> ListFreeHosts(const Fabric& fabric) {
  std::vector<HostIndex> hosts = fabric.ListLocalHosts();
  std::erase_if(hosts, [&](HostIndex host) {
    const auto [rack, port] = GetHostLocation(fabric.topology(), host);
    return fabric.IsHostConnected(host) ||
           fabric.GetSharedState(rack).counters().is_host_port_failed[port].Get() ||
           fabric.GetProcessStatus(rack).state != SwitchState::kRunning ||
           ReadTapRecord(fabric.directory(), host);
  });
  return hosts;
}

std::vector<RackId> PollUsedRacks(const Fabric& fabric, RackId source,
                                  std::span<const RackId> racks, const AddressPlan& next,
                                  TimePoint start_time) {
  PendingPairs pending;
  for (const RackId rack : racks) {
    const HostPortIndex kept_port_count = rack < next.rack_count() ? next.GetHostCount(rack) : 0;
    pending.try_emplace({rack, EchoTarget::kUnusedRack, kept_port_count});
  }
  PingResult result;
  PollRack(fabric, source, start_time, pending, result);
  std::vector<RackId> used_racks;
  for (const auto& [target, pairs] : pending) used_racks.push_back(target.rack);
  return used_racks;
}

PingResult PingHosts(const Fabric& fabric, std::span<const PingRequest> requests, Duration timeout,
                     const std::function<void(size_t)>& on_progress) {
  const Topology& topology = fabric.topology();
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
  const TimePoint start_time = GetMonotonicTime();
  for (TimePoint deadline = start_time + timeout; !sources.empty();) {
    const TimePoint poll_time = GetMonotonicTime();
    const size_t reply_count = result.round_trips.size();
    for (auto& [source, pending] : sources) PollRack(fabric, source, start_time, pending, result);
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
