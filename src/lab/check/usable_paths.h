// The paths that traffic could use during an interval.
#pragma once

#include <span>
#include <vector>

#include "lab/check/fabric_state.h"

namespace suvi {

// At which offsets between two machines' clocks the arrivals must refute a report of loss.
enum class Refutation : uint8_t { kAtEveryOffset, kAtAnyOffset };

// Returns, in order of `begin`, when links were dead, drained, lost over kMaxUsableLossFraction of
// their datagrams, or had been silent for so long that `failover` forbade them.
std::vector<WireInterval> ListUnusableIntervals(const Evidence& evidence,
                                                Refutation refutation = Refutation::kAtEveryOffset);

// A link is usable unless ListUnusableIntervals covers over a quarter of the interval.
class UsablePaths {
 public:
  // `evidence` must outlive the object.
  UsablePaths(const Evidence& evidence, std::span<const WireInterval> unusable, Interval interval);

  [[nodiscard]] bool IsUsable(WireIndex wire) const { return is_usable_[wire / 2]; }
  [[nodiscard]] bool has_unusable_link() const { return std::ranges::count(is_usable_, false) > 0; }
  // Returns the bytes that `wire` could carry in the interval, at the rates that it had.
  [[nodiscard]] double GetCapacity(WireIndex wire) const { return capacities_[wire / 2]; }
  // The same at its lowest rate in the interval.
  [[nodiscard]] double GetMinCapacity(WireIndex wire) const { return min_capacities_[wire / 2]; }
  // Returns each switch's hop count from `source` over usable wires.
  const std::vector<uint16_t>& GetDistances(RackId source);
  // The same over the usable wires that `is_allowed` accepts.
  template <typename Predicate>
  [[nodiscard]] std::vector<uint16_t> ComputeDistances(RackId source, Predicate is_allowed) const {
    return intact_.ComputeDistances(
        source, [&](WireIndex wire) { return is_usable_[wire / 2] && is_allowed(wire); });
  }
  // Sets `is_marked` for each wire on a shortest path from a rack to one of its `destinations`.
  void MarkShortestPaths(std::span<const std::vector<RackId>> destinations,
                         std::vector<bool>& is_marked) const;

 private:
  // One search serves a group of consecutive racks, each of which is a bit of a mask.
  using SourceMask = uint64_t;
  static constexpr size_t kGroupSize = 64;
  // The switches at one distance, with the sources from which they have it.
  using Level = std::vector<std::pair<SwitchId, SourceMask>>;
  struct Edge {
    WireIndex wire;
    SwitchId receiver;
  };

  // Returns the levels by distance, for the group that begins at `first_source`.
  [[nodiscard]] std::vector<Level> SearchGroup(size_t first_source) const;

  FabricState intact_;
  // Indexed like Topology::links.
  std::vector<bool> is_usable_;
  std::vector<double> capacities_;
  std::vector<double> min_capacities_;
  // The usable wires, by their sender.
  std::vector<std::vector<Edge>> edges_;
  // Indexed by the source; empty until needed.
  std::vector<std::vector<uint16_t>> distances_;
};

}  // namespace suvi
