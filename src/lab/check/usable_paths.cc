#include "lab/check/usable_paths.h"

#include <algorithm>

namespace suvi {
namespace {

constexpr double kMaxUsableLossFraction = 0.25;

}  // namespace

UsablePaths::UsablePaths(const Evidence& evidence, Interval interval)
    : intact_(evidence.topology),
      is_usable_(evidence.topology.links.size(), true),
      capacities_(is_usable_.size()),
      distances_(evidence.topology.addresses.rack_count()) {
  FabricState state = intact_;
  Duration time = interval.begin;
  const auto advance_to = [&](Duration end) {
    if (end <= time) return;
    RemoveFailedLinks(state);
    for (size_t link = 0; link < capacities_.size(); ++link) {
      const Rate rate = Rate::FromBitsPerSecond(state.GetLink(2 * link).rate_bps);
      capacities_[link] += rate.GetBytesIn(end - time);
    }
    time = end;
  };
  for (const FaultRecord& record : evidence.fabric.faults) {
    if (record.end >= interval.end) continue;
    advance_to(record.end);
    state.Apply(record.fault);
  }
  advance_to(interval.end);

  std::vector<bool> is_drained(2 * is_usable_.size());
  for (const DrainChange& drain : evidence.fabric.drains) {
    if (drain.time <= interval.begin || (drain.is_drained && drain.time < interval.end)) {
      is_drained[drain.wire] = drain.is_drained;
    }
  }
  for (WireIndex wire = 0; wire < is_drained.size(); ++wire) {
    if (is_drained[wire]) is_usable_[wire / 2] = false;
  }
}

const std::vector<uint8_t>& UsablePaths::GetDistances(RackId source) {
  std::vector<uint8_t>& distances = distances_[source];
  if (distances.empty()) distances = ComputeDistances(source, [](WireIndex) { return true; });
  return distances;
}

void UsablePaths::MarkShortestPaths(RackId source, std::span<const RackId> destinations,
                                    std::vector<bool>& is_marked) {
  if (destinations.empty()) return;
  const Topology& topology = intact_.topology();
  const std::vector<uint8_t>& distances = GetDistances(source);
  std::vector<bool> is_visited(distances.size());
  std::vector<SwitchId> stack(destinations.begin(), destinations.end());
  while (!stack.empty()) {
    const SwitchId id = stack.back();
    stack.pop_back();
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      const WireIndex wire = GetWire(topology, id, port) ^ 1;
      const SwitchId sender = GetSender(topology, wire);
      if (!is_usable_[wire / 2] || distances[sender] + 1 != distances[id]) continue;
      is_marked[wire] = true;
      if (!is_visited[sender]) stack.push_back(sender);
      is_visited[sender] = true;
    }
  }
}

void UsablePaths::RemoveFailedLinks(const FabricState& state) {
  for (size_t link = 0; link < is_usable_.size(); ++link) {
    if (!state.IsAlive(2 * link) ||
        state.GetLink(2 * link).loss_fraction > kMaxUsableLossFraction) {
      is_usable_[link] = false;
    }
  }
}

}  // namespace suvi
