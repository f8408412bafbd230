#include "core/routing/outage_filter.h"

#include <bit>

#include "base/random.h"

namespace suvi {
namespace {

// Neighbors detect a failure up to a period apart, and a report may wait for a routine probe.
constexpr int kRoundPeriods = 2;

}  // namespace

// The neighbor's links report in rounds that double in size, so a round soon has a live switch even
// if most have failed together.
int OutageFilter::GetReportDelayPeriods(PortIndex port) const {
  const FabricMap::Node& neighbor = map_.nodes()[GetOwnEdges()[port].node];
  Random random(uint32_t{map_.nodes()[map_.own_index()].label} << 16 | neighbor.label);
  return kRoundPeriods * static_cast<int>(std::bit_width(random.DrawBelow(neighbor.edges.size())));
}

void OutageFilter::Update(std::span<const LinkState> links, PortSet outage_ports,
                          bool has_live_hop_to_all) {
  has_live_hop_to_all_ = has_live_hop_to_all;
  if (has_live_hop_to_all) lack_periods_ = 0;
  covered_ports_ = has_live_hop_to_all ? outage_ports : covered_ports_ & outage_ports;
  if (lack_periods_ >= max_lack_periods_) covered_ports_ = {};
  withheld_ports_ = {};
  for (const PortIndex port : covered_ports_) {
    const MapEdge& edge = GetOwnEdges()[port];
    if (links[port].grade <= edge.own_grade || edge.far_grade >= LinkGrade::kDown) continue;
    const bool may_wait =
        has_live_hop_to_all && waited_periods_[port] < GetReportDelayPeriods(port);
    withheld_ports_.Assign(port, may_wait || IsNeighborDistrusted(port));
  }
}

void OutageFilter::EndPeriod(int max_lack_periods) {
  max_lack_periods_ = max_lack_periods;
  lack_periods_ = has_live_hop_to_all_ || !has_covered_outage() ? 0 : lack_periods_ + 1;
  for (size_t port = 0; port < waited_periods_.size(); ++port) {
    const bool is_waiting = withheld_ports_.contains(port) && !IsNeighborDistrusted(port);
    waited_periods_[port] = is_waiting ? waited_periods_[port] + 1 : 0;
  }
}

}  // namespace suvi
