#include <map>
#include <nlohmann/json.hpp>

#include "base/system_time.h"
#include "management/launch/ping.h"

namespace suvi {
namespace {

// By destination rack.
using PendingPairs = std::multimap<RackId, HostPair>;

// A ToR repeats its unanswered requests at each poll, and a round trip can take two periods.
constexpr int kPollPeriods = 4;

void PollRack(const Fabric& fabric, RackId source, TimePoint start_time, PendingPairs& pairs,
              PingResult& result) {
  std::vector<RackId> racks;
  for (const auto& [rack, pair] : pairs) racks.push_back(rack);
  // The sources begin with different destinations.
  std::rotate(racks.begin(), std::ranges::upper_bound(racks, source), racks.end());
  const nlohmann::json response =
      fabric.SendRequest(source, {{"command", "echo"},
                                  {"racks", racks},
                                  {"start_time_ns", start_time.time_since_epoch().count()}});
  for (const nlohmann::json& reply : response.at("replies")) {
    result.round_trips.insert(result.round_trips.end(), pairs.erase(reply.at("rack").get<RackId>()),
                              FromSeconds(reply.at("round_trip_s")));
  }
}

}  // namespace

void PingRacks(const Fabric& fabric, std::span<const HostPair> pairs, Duration timeout,
               PingResult& result) {
  const Topology& topology = fabric.topology();
  std::map<RackId, PendingPairs> sources;
  for (const HostPair& pair : pairs) {
    sources[GetHostLocation(topology, pair[0]).rack].emplace(
        GetHostLocation(topology, pair[1]).rack, pair);
  }
  const TimePoint start_time = GetMonotonicTime();
  for (TimePoint deadline = start_time + timeout; !sources.empty();) {
    const TimePoint poll_time = GetMonotonicTime();
    const size_t reply_count = result.round_trips.size();
    for (auto& [source, pending] : sources) PollRack(fabric, source, start_time, pending, result);
    std::erase_if(sources, [](const auto& source) { return source.second.empty(); });
    if (result.round_trips.size() > reply_count) deadline = GetMonotonicTime() + timeout;
    if (sources.empty() || poll_time >= deadline) break;
    SleepUntil(std::min(poll_time + kPollPeriods * *topology.settings.probe_period, deadline));
  }
  result.request_count += pairs.size();
  for (const auto& [source, pending] : sources) {
    for (const auto& [rack, pair] : pending) result.failures.push_back(pair);
  }
}

}  // namespace suvi
