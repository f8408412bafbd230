#pragma once

#include "core/routing/path_search.h"

namespace suvi {

// Ranks all paths of the map by the flooded grades: first by their worst link, and then by length.
// It searches only when it is asked after a change, which a healthy fabric never does.
class DetourPlanner {
 public:
  // The best paths to a rack.
  struct Detour {
    bool operator==(const Detour&) const = default;

    // That of their worst link: kHealthy for kDegraded too, and kDown for any silence or no path.
    LinkGrade grade;
    uint16_t hop_count;
    CompactPortSet first_hops;
  };

  explicit DetourPlanner(const FabricMap& map);

  [[nodiscard]] Detour FindDetour(RackId rack) const;
  // The best paths to all switches, among those that can forward to `rack`.
  [[nodiscard]] const PathSearch& GetSearch(RackId rack) const;
  // See PathSearch::DrawPath.
  bool DrawPath(RoutedRecord record, PortIndex port, uint64_t seed,
                std::span<SwitchLabel> labels) const {
    return GetSearch(record.destination_rack()).DrawPath(record, port, seed, labels);
  }
  // Whether each link from this switch, by the planned ones, to the record's rack is trusted.
  [[nodiscard]] bool IsSourceRouteTrusted(RoutedRecord record) const;

 private:
  const FabricMap& map_;
  // By FabricMap::GetMinRackCount.
  mutable std::map<size_t, PathSearch> searches_;
};

}  // namespace suvi
