// Spreads the work on a large workload or run over the cores.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <functional>
#include <initializer_list>
#include <ostream>
#include <span>
#include <string>
#include <vector>

namespace suvi {

// `element_count` is roughly the number of flows or wires that all threads together visit: small
// work stays on the caller's thread.
size_t CountThreads(size_t element_count);

// Calls `task` for each index below `task_count`, and starts the calls in ascending order. Rethrows
// the exception of a task.
void RunInParallel(size_t element_count, size_t task_count,
                   const std::function<void(size_t)>& task);
void RunInParallel(size_t element_count, std::initializer_list<std::function<void()>> tasks);
// Calls `task` with consecutive ranges of the indexes below `element_count`.
void RunOnRanges(size_t element_count, const std::function<void(size_t begin, size_t end)>& task);

// Takes the page faults of `memory` on several threads. They cost more than filling it does.
void PopulatePages(std::span<std::byte> memory);

template <typename Value>
void ReserveInParallel(std::vector<Value>& values, size_t size) {
  values.reserve(size);
  PopulatePages(std::as_writable_bytes(std::span(values.data(), size)));
}

// Partitions at medians until each thread has a part.
template <typename Value>
void SortInParallel(std::vector<Value>& values) {
  const size_t max_part_count = std::bit_floor(CountThreads(values.size()));
  for (size_t part_count = 1; part_count <= max_part_count; part_count *= 2) {
    RunInParallel(values.size(), part_count, [&](size_t part) {
      const auto get_bound = [&](size_t half) {
        return values.data() + values.size() * half / (2 * part_count);
      };
      if (part_count == max_part_count)
        return std::sort(get_bound(2 * part), get_bound(2 * part + 2));
      std::nth_element(get_bound(2 * part), get_bound(2 * part + 1), get_bound(2 * part + 2));
    });
  }
}

// Writes what `append_row` appends for each index below `row_count`, in ascending order, until
// `output` fails.
void WriteRows(size_t row_count, const std::function<void(size_t, std::string&)>& append_row,
               std::ostream& output);

}  // namespace suvi
