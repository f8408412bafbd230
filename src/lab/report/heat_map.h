// Link utilization over time, reduced to a size that does not depend on the fabric or the run.
#pragma once

#include <string>
#include <vector>

#include "lab/check/evidence.h"

namespace suvi {

struct HeatMapRow {
  // The link, or the first and last of the links whose maximum the row shows.
  std::string label;
  // Such as "ToR to aggregation"; the rows of a tier are adjacent.
  std::string tier;
  // Percent of the link's rate at that time, for each column.
  std::vector<uint8_t> percentages;
};

struct HeatMap {
  Duration column_width{};
  std::vector<HeatMapRow> rows;
};

HeatMap BuildHeatMap(const Evidence& evidence);

}  // namespace suvi
