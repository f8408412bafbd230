#include "lab/check/usable_paths.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <utility>

#include "lab/check/link_outages.h"

namespace suvi {
namespace {

// Returns the fewest and the most datagrams that arrived in `interval`, over the clock offsets up
// to `clock_error`.
std::pair<uint64_t, uint64_t> CountArrivals(std::span<const Duration> times,
                                            std::span<const uint32_t> counts, Interval interval,
                                            Duration clock_error) {
  times = times.first(std::min(times.size(), counts.size()));
  std::vector<uint64_t> sums(times.size());
  std::inclusive_scan(counts.begin(), counts.begin() + std::ssize(times), sums.begin(), std::plus(),
                      uint64_t{0});
  const auto count_from = [&](Duration begin) -> uint64_t {
    const auto first = std::ranges::lower_bound(times, begin) - times.begin();
    const auto end =
        std::ranges::upper_bound(times, begin + interval.end - interval.begin) - times.begin();
    return first < end ? sums[end - 1] - sums[first] : 0;
  };
  uint64_t min_count = count_from(interval.begin - clock_error);
  uint64_t max_count = std::max(min_count, count_from(interval.begin + clock_error));
  // The count falls only when the beginning passes a poll.
  for (const Duration time : times) {
    if (time >= interval.begin - clock_error && time < interval.begin + clock_error) {
      min_count = std::min(min_count, count_from(time + Duration(1)));
      max_count = std::max(max_count, count_from(time));
    }
  }
  return {min_count, max_count};
}

// Whether more datagrams arrived at the far end's wire than the switch there has admitted.
bool IsRefuted(const Evidence& evidence, const LossyInterval& interval, Refutation refutation) {
  // Reports lag, so some are of datagrams that were sent before the interval.
  constexpr double kMinTimelyShare = 0.75;
  const Duration clock_error = evidence.info.is_simulated ? Duration::zero() : kClockSkewBound;
  for (const ArrivalLog& log : evidence.fabric.arrival_logs) {
    const size_t index = std::ranges::find(log.wires, interval.wire) - log.wires.begin();
    if (index >= std::min(log.wires.size(), log.datagram_counts.size())) continue;
    const auto [min_count, max_count] = CountArrivals(log.times, log.datagram_counts[index],
                                                      {interval.begin, interval.end}, clock_error);
    const double max_lost_count =
        static_cast<double>(interval.sent_datagrams) -
        static_cast<double>(refutation == Refutation::kAtEveryOffset ? min_count : max_count);
    return interval.sent_datagrams > 0 &&
           max_lost_count <
               std::min(kMinTimelyShare * static_cast<double>(interval.lost_datagrams),
                        kMaxUsableLossFraction * static_cast<double>(interval.sent_datagrams));
  }
  return false;
}

}  // namespace

std::vector<WireInterval> ListUnusableIntervals(const Evidence& evidence, Refutation refutation) {
  std::vector<WireInterval> intervals = ListUnplannedOutages(evidence);
  for (WireInterval& outage : intervals) outage.begin += kFailoverPeriods * evidence.probe_period();
  std::ranges::copy(ListDrains(evidence), std::back_inserter(intervals));
  for (const LossyInterval& lossy : evidence.fabric.lossy_intervals) {
    if (!IsRefuted(evidence, lossy, refutation))
      intervals.push_back({lossy.wire, lossy.begin, lossy.end});
  }

  FabricState state(evidence.topology);
  std::vector<std::optional<size_t>> open_indexes(evidence.topology.links.size());
  for (const FaultRecord& record : evidence.fabric.faults) {
    state.Apply(record.fault);
    for (const uint32_t link : evidence.topology.switches[record.fault.target].links) {
      if (const auto index = std::exchange(open_indexes[link], {})) {
        intervals[*index].end = record.end;
      }
      if (!state.IsAlive(2 * link) ||
          state.GetLink(2 * link).loss_fraction > kMaxUsableLossFraction) {
        open_indexes[link] = intervals.size();
        intervals.push_back({2 * link, record.end, kOpenEnd});
      }
    }
  }
  std::ranges::sort(intervals, {}, &WireInterval::begin);
  return intervals;
}

UsablePaths::UsablePaths(const Evidence& evidence, std::span<const WireInterval> unusable,
                         Interval interval)
    : intact_(evidence.topology),
      is_usable_(evidence.topology.links.size(), true),
      capacities_(is_usable_.size()),
      min_capacities_(is_usable_.size(), std::numeric_limits<double>::infinity()),
      edges_(evidence.topology.switches.size()),
      distances_(evidence.topology.addresses.rack_count()) {
  FabricState state = intact_;
  Duration time = interval.begin;
  const auto advance_to = [&](Duration end) {
    if (end <= time) return;
    for (size_t link = 0; link < capacities_.size(); ++link) {
      const Rate rate = Rate::FromBitsPerSecond(state.GetLink(2 * link).rate_bps);
      capacities_[link] += rate.GetBytesIn(end - time);
      min_capacities_[link] =
          std::min(min_capacities_[link], rate.GetBytesIn(interval.end - interval.begin));
    }
    time = end;
  };
  for (const FaultRecord& record : evidence.fabric.faults) {
    if (record.end >= interval.end) continue;
    advance_to(record.end);
    state.Apply(record.fault);
  }
  advance_to(interval.end);

  // For each link: the length of the union of its intervals so far, and where that union ends.
  std::vector<Duration> lengths(is_usable_.size());
  std::vector<Duration> ends(is_usable_.size(), interval.begin);
  for (const WireInterval& part : unusable) {
    const size_t link = part.wire / 2;
    const Duration begin = std::max(part.begin, ends[link]);
    const Duration end = std::min(part.end, interval.end);
    if (end <= begin) continue;
    ends[link] = end;
    lengths[link] += end - begin;
    is_usable_[link] = 4 * lengths[link] <= interval.end - interval.begin;
  }
  for (WireIndex wire = 0; wire < 2 * is_usable_.size(); ++wire) {
    if (!IsUsable(wire)) continue;
    edges_[GetSender(evidence.topology, wire)].push_back(
        {wire, GetReceiver(evidence.topology, wire)});
  }
}

std::vector<UsablePaths::Level> UsablePaths::SearchGroup(size_t first_source) const {
  std::vector<SourceMask> reached(edges_.size());
  std::vector<SourceMask> added(edges_.size());
  Level level;
  for (size_t id = first_source; id < std::min(first_source + kGroupSize, distances_.size());
       ++id) {
    level.emplace_back(id, reached[id] = SourceMask{1} << (id - first_source));
  }
  std::vector<Level> levels;
  while (!level.empty()) {
    for (const auto& [id, sources] : levels.emplace_back(std::exchange(level, {}))) {
      for (const Edge& edge : edges_[id]) {
        const SourceMask new_sources = sources & ~reached[edge.receiver];
        if (new_sources == 0) continue;
        if (added[edge.receiver] == 0) level.emplace_back(edge.receiver, 0);
        added[edge.receiver] |= new_sources;
        reached[edge.receiver] |= new_sources;
      }
    }
    for (auto& [id, sources] : level) sources = std::exchange(added[id], 0);
  }
  return levels;
}

const std::vector<uint16_t>& UsablePaths::GetDistances(RackId source) {
  if (!distances_[source].empty()) return distances_[source];
  const size_t first_source = source / kGroupSize * kGroupSize;
  for (size_t id = first_source; id < std::min(first_source + kGroupSize, distances_.size());
       ++id) {
    distances_[id].assign(edges_.size(), FabricState::kUnreachable);
  }
  const std::vector<Level> levels = SearchGroup(first_source);
  for (size_t distance = 0; distance < levels.size(); ++distance) {
    for (auto [id, sources] : levels[distance]) {
      for (; sources != 0; sources &= sources - 1) {
        distances_[first_source + std::countr_zero(sources)][id] = distance;
      }
    }
  }
  return distances_[source];
}

void UsablePaths::MarkShortestPaths(std::span<const std::vector<RackId>> destinations,
                                    std::vector<bool>& is_marked) const {
  for (size_t first_source = 0; first_source < destinations.size(); first_source += kGroupSize) {
    // By switch: the sources with a path that ends at it or passes it.
    std::vector<SourceMask> path_sources(edges_.size());
    for (size_t id = first_source; id < std::min(first_source + kGroupSize, destinations.size());
         ++id) {
      for (const RackId rack : destinations[id]) {
        path_sources[rack] |= SourceMask{1} << (id - first_source);
      }
    }
    if (std::ranges::none_of(path_sources, std::identity())) continue;
    const std::vector<Level> levels = SearchGroup(first_source);
    // The part of `path_sources` from which a switch has the next greater distance.
    std::vector<SourceMask> next_sources(edges_.size());
    for (size_t distance = levels.size() - 1; distance > 0; --distance) {
      for (const auto& [id, sources] : levels[distance])
        next_sources[id] = path_sources[id] & sources;
      for (const auto& [id, sources] : levels[distance - 1]) {
        for (const Edge& edge : edges_[id]) {
          const SourceMask crossing_sources = sources & next_sources[edge.receiver];
          if (crossing_sources == 0) continue;
          is_marked[edge.wire] = true;
          path_sources[id] |= crossing_sources;
        }
      }
      for (const auto& [id, sources] : levels[distance]) next_sources[id] = 0;
    }
  }
}

}  // namespace suvi
