// The utilization of each direction of each link over time. Every direction has a row of its own,
// so a larger fabric gets fewer columns.
#pragma once

#include <string>
#include <vector>

#include "lab/check/evidence.h"

namespace suvi {

struct HeatMapRow {
  // In some part of the column, the link is cut, or one of its switches is dead or paused.
  static constexpr uint8_t kDown = 255;

  std::string label;
  // For each column, the percentage of the link's rate at that time, or kDown.
  std::vector<uint8_t> cells;
  // Over the whole run, and not rounded. It counts the time in which the link was down.
  double mean_utilization = 0;
};

struct HeatMapTier {
  // Such as "ToR to aggregation".
  std::string name;
  Duration column_width{};
  std::vector<HeatMapRow> rows;
};

// Covers the run up to `end`. The tiers are in the order in which a packet crosses them.
std::vector<HeatMapTier> BuildHeatMap(const Evidence& evidence, Duration end);

// Returns the indexes of the rows that a collapsed tier shows: a few that were down, and then the
// busiest, each in descending order of load.
std::vector<size_t> SelectNotableRows(const HeatMapTier& tier);

}  // namespace suvi
