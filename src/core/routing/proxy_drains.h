#pragma once

#include <map>

#include "base/ids.h"

namespace suvi {

// The drains of a switch that is dead or separated, as its own machine knows them.
struct ProxyDrains {
  SwitchLabel label = 0;
  bool is_transit_drained = false;
  // The neighbors on its links without a drain, and whether each link has yet to work since one.
  std::map<SwitchLabel, bool> links_in_service;
};

}  // namespace suvi
