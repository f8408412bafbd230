// Answers which fault was in force at a given switch or link at a given time. It never decides
// where a packet was: the callers take that from the wait samples.
#pragma once

#include <map>

#include "lab/check/fabric_state.h"
#include "lab/report/incidents.h"

namespace suvi {

struct RackPair {
  auto operator<=>(const RackPair&) const = default;

  RackId source = 0;
  RackId destination = 0;
};

struct CapacityLoss {
  // The one with the largest part in `share`.
  const Incident* fault = nullptr;
  double share = 0;
};

// Each function returns null if there is no such incident. A fault lasts from its begin until
// `margin` after its end.
class FaultTimeline {
 public:
  // Both arguments must outlive the timeline.
  FaultTimeline(const Topology& topology, std::span<const Incident> incidents);

  // The kill, pause, restart or unplanned pause of a switch.
  [[nodiscard]] const Incident* FindStop(SwitchId id, Duration time, Duration margin = {}) const;
  // The cut of a link, its loss of every datagram, or the stop of one of its switches.
  [[nodiscard]] const Incident* FindLinkFailure(WireIndex wire, Duration time,
                                                Duration margin = {}) const;
  // `action` is one of the three that set a property of a link.
  [[nodiscard]] const Incident* FindImpairment(WireIndex wire, FaultAction action,
                                               Duration time) const;
  // The stop of one of the two ToRs, or the failure that left no path between them.
  const Incident* FindOutage(RackPair racks, Duration time);
  // A loss of 95% or more on the last link between the racks, at `begin` or later, or null.
  [[nodiscard]] const Incident* FindLossyLastLink(RackPair racks, Duration begin) const;
  // What faults have taken from the hop at which `wire` carries traffic of `racks`: from all wires
  // at the same distance on their shortest paths. A wire beside those paths has replaced them all.
  CapacityLoss MeasureHopLoss(WireIndex wire, RackPair racks, Duration time);
  // The latest fault of a hop on the shortest paths from `id` to `rack`, if each wire of that hop
  // has one. Even a delay or a loss can then take the only routes down, or close the window.
  const Incident* FindUnavoidableFault(SwitchId id, RackId rack, Duration time);
  // Returns the wires of the intact fabric's shortest paths, by the distance of their sender.
  const std::vector<std::vector<WireIndex>>& GetHops(RackPair racks);
  [[nodiscard]] CapacityLoss SumLosses(std::span<const WireIndex> wires, Duration time) const;

 private:
  // The switch twice, or the link's two switches in ascending order.
  using Target = std::pair<SwitchId, SwitchId>;

  template <typename Predicate>
  const Incident* FindLatest(Target target, Duration time, Duration margin,
                             Predicate predicate) const;
  // The link's failure, or else its latest logged impairment.
  [[nodiscard]] const Incident* FindLinkFault(WireIndex wire, Duration time) const;
  [[nodiscard]] Target GetTarget(WireIndex wire) const;
  // Counts the instants up to `time` at which a failure began or ended.
  [[nodiscard]] size_t GetEpoch(Duration time) const;
  [[nodiscard]] const Incident* FindSeparation(std::span<const Incident* const> failures,
                                               RackPair racks, Duration time) const;

  const Topology& topology_;
  // In order of begin, as are the values of `incidents_`.
  std::vector<const Incident*> failures_;
  std::vector<const Incident*> heavy_losses_;
  std::map<Target, std::vector<const Incident*>> incidents_;
  std::vector<Duration> change_times_;
  // Caches.
  std::map<RackPair, std::vector<std::vector<WireIndex>>> hops_;
  std::map<std::pair<RackPair, size_t>, const Incident*> separations_;
};

}  // namespace suvi
