// Counts the work of a switch that no input or output accounts for. The simulator's machine model
// charges CPU time for it, so that a loop whose length follows a backlog fails the overload tests.
#pragma once

#include <cstdint>

namespace suvi {

struct WorkCount {
  // Entries of queues, windows and pools that loops have visited.
  uint64_t scanned_entries = 0;
  // Channels whose timers have run.
  uint64_t timers = 0;
  // Hops chosen again for a record that waits, and source routes drawn.
  uint64_t route_computations = 0;
  // Links of the map that searches have examined.
  uint64_t scanned_map_edges = 0;
};

// It only grows. A reader takes the difference over one batch.
inline constinit thread_local WorkCount thread_work_count;

}  // namespace suvi
