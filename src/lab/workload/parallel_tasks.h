// Spreads the evaluation of a large run over the cores that its traffic has left idle.
#pragma once

#include <cstddef>
#include <functional>
#include <initializer_list>

namespace suvi {

// Calls `task` for each index below `task_count`, and starts the calls in ascending order.
// `element_count` is roughly the number of flows or wires that all calls together visit: small work
// stays on the caller's thread. Rethrows the exception of a task.
void RunInParallel(size_t element_count, size_t task_count,
                   const std::function<void(size_t)>& task);
void RunInParallel(size_t element_count, std::initializer_list<std::function<void()>> tasks);

}  // namespace suvi
