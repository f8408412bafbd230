// Software pipelining for work that follows pointers through cold memory; see
// journal/edge-pipeline.md.
#pragma once

#include <cstddef>

namespace suvi {

// Calls each of `stages` for each of `items`, in order, with each stage kDistance items behind the
// previous one. A stage can therefore read what the previous one has prefetched. The last stage
// does the work, and may invalidate what an earlier stage has seen of a later item. No stage may
// resize `items`.
template <typename Range, typename... Stages>
void RunPipeline(Range& items, Stages... stages) {
  // The work for this many items outlasts a load from DRAM.
  constexpr size_t kDistance = 3;
  const size_t count = items.size();
  if (count == 0) return;
  for (size_t step = 0; step < count + (sizeof...(Stages) - 1) * kDistance; ++step) {
    // It wraps around while a stage has not begun.
    size_t index = step + kDistance;
    const auto run_stage = [&](auto& stage) {
      index -= kDistance;
      if (index < count) stage(items[index]);
    };
    (run_stage(stages), ...);
  }
}

}  // namespace suvi
