// The local switches' counters, for `suvi stats` and for Prometheus. One table defines both.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "management/launch/fabric.h"

namespace suvi {

// Returns the document of `suvi stats --json`.
nlohmann::ordered_json CollectStats(const Fabric& fabric);
// Returns the same values in the Prometheus text format, version 0.0.4.
std::string FormatPrometheusMetrics(const Fabric& fabric);

}  // namespace suvi
