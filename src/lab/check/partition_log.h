// The partitions of the network between machines, which no fault log holds.
#pragma once

#include "lab/check/rack_paths.h"

namespace suvi {

// A partition shows only as silent wires, and so would a switch that fails to read them. It is
// thus only the likely cause of a loss, and no exception.
class PartitionLog {
 public:
  // `evidence` must outlive the log.
  explicit PartitionLog(const Evidence& evidence);

  // Returns when the two racks had no path without a link that was silent for hold_timeout.
  std::vector<Interval> ListPartitions(RackId source, RackId destination);

 private:
  // Silences that overlap in time count as one partition.
  struct Partition {
    Interval interval;
    // What the logs leave of the fabric once hold_timeout has passed; the same without the silent
    // links.
    RackPaths logged_paths;
    RackPaths paths;
    SharedSearches logged_searches;
    SharedSearches searches;
  };

  std::vector<Partition> partitions_;
};

}  // namespace suvi
