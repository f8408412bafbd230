#pragma once

#include "cli/json_table.h"
#include "management/launch/fabric.h"

namespace suvi {

// Converts the next hops of `route`, a RouteView from switch `id`, to rows that name the neighbors.
inline OrderedJson ListNextHops(const Fabric& fabric, SwitchId id, const nlohmann::json& route) {
  OrderedJson rows = OrderedJson::array();
  for (const nlohmann::json& hop : route.at("next_hops")) {
    rows.push_back({{"next_hop", fabric.GetNeighborName(id, hop.at("port"))},
                    {"load_fraction", hop.at("load")},
                    {"capacity_bps", hop.at("capacity_bps")},
                    {"share_fraction", hop.at("share")}});
  }
  return rows;
}

}  // namespace suvi
