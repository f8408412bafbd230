// The three-tier Clos generator.
#pragma once

#include <optional>
#include <string_view>

#include "management/topology/topology.h"

namespace suvi {

struct ClosShape {
  uint32_t pods = 1;
  uint32_t tors_per_pod = 1;
  // Also the number of planes.
  uint32_t aggs_per_pod = 1;
  // May be zero if there is one pod.
  uint32_t spines_per_plane = 1;
  uint32_t hosts_per_rack = 1;
  // Between a ToR and an aggregation switch.
  Rate link_rate;
  // Defaults to the rate at which an aggregation switch has as much capacity up as down.
  std::optional<Rate> spine_link_rate;
  // Defaults to link_rate.
  std::optional<Rate> host_link_rate;
  Duration link_delay = kDefaultLinkDelay;
  // With more than one, each run of this many ToRs shares hosts_per_rack servers, which have one
  // port on each of them. It divides tors_per_pod.
  uint32_t rails = 1;
};

// Returns the shape named small, medium, reference or large. Throws InputError for another name.
ClosShape GetPreset(std::string_view name);

Rate GetSpineLinkRate(const ClosShape& shape);

// Returns the switches, links and host addresses of `shape`, placed on loopback from
// kDefaultBasePort. Throws InputError, before building anything, if the shape exceeds a limit.
Topology BuildClos(const ClosShape& shape, Ipv4Network network = {});

}  // namespace suvi
