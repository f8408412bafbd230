#pragma once

#include <cstddef>
#include <functional>

namespace suvi {

// Calls `run` for each index below `count`, in about ascending order, on up to `thread_count`
// threads including the caller's. Only that one calls `report_progress`, before each of its
// indexes. An exception from either stops all threads after their current call, and is rethrown.
void RunOnThreads(size_t thread_count, size_t count, const std::function<void(size_t index)>& run,
                  const std::function<void(size_t index)>& report_progress = {});

// As RunOnThreads, in two stages. `prepare` runs concurrently, and returns the second stage of its
// index. Those run one at a time in ascending order, so at most `thread_count` wait for their turn.
// None runs after an exception, and the one with the lowest index is rethrown.
void RunInOrder(size_t thread_count, size_t count,
                const std::function<std::function<void()>(size_t index)>& prepare);

}  // namespace suvi
