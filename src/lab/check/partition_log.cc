#include "lab/check/partition_log.h"

#include <algorithm>

#include "lab/check/host_evidence.h"
#include "lab/check/link_outages.h"

namespace suvi {

PartitionLog::PartitionLog(const Evidence& evidence) {
  // A silence begins when a datagram is due, and an outage with the last one that arrived.
  const Duration margin = kFailoverPeriods * evidence.probe_period();
  const auto get_timeout_time = [&](Interval interval) {
    return interval.begin + evidence.GetHoldTimeout(0, interval) - margin;
  };
  const std::vector<bool> is_covered = ListCoveredSwitches(evidence.topology, evidence.fabric);
  std::vector<WireInterval> silences = ListUnplannedOutages(evidence, /*includes_late=*/false);
  // A machine without a result has inferred faults instead.
  std::erase_if(silences, [&](const WireInterval& silence) {
    return !IsBetweenMachines(evidence.topology, silence.wire) ||
           !is_covered[GetReceiver(evidence.topology, silence.wire)] ||
           silence.end < get_timeout_time({silence.begin, silence.end});
  });
  std::ranges::sort(silences, {}, &WireInterval::begin);
  for (const auto& [wire, begin, end] : silences) {
    if (partitions_.empty() || begin > partitions_.back().interval.end) {
      RackPaths paths(evidence);
      for (const PathChange& change : ListPathChanges(evidence)) {
        if (change.interval.begin <= get_timeout_time({begin, end})) paths.Apply(change);
      }
      partitions_.push_back({{begin, end}, paths, paths});
    }
    Partition& partition = partitions_.back();
    partition.interval.end = std::max(partition.interval.end, end);
    partition.paths.AddUnplannedCut(wire);
  }
}

std::vector<Interval> PartitionLog::ListPartitions(RackId source, RackId destination) {
  std::vector<Interval> intervals;
  for (Partition& partition : partitions_) {
    if (partition.searches.ListUnreachableRacks(partition.paths, source)[destination] &&
        !partition.logged_searches.ListUnreachableRacks(partition.logged_paths,
                                                        source)[destination]) {
      intervals.push_back(partition.interval);
    }
  }
  return intervals;
}

}  // namespace suvi
