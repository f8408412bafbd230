#include "lab/workload/parallel_tasks.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/parallel.h"
#include "management/topology/core_count.h"

namespace suvi {
namespace {

// About a millisecond of work, which repays the start of a thread.
constexpr size_t kMinElementsPerThread = 50'000;
// Each thread adds its temporary data to the peak memory, so further ones need more work.
constexpr size_t kMaxCheapThreadCount = 12;
constexpr size_t kElementsPerFurtherThread = 1'000'000;
// The text of a range's rows fits in a core's cache.
constexpr size_t kRangeSize = 4096;

size_t CountRanges(size_t element_count) { return (element_count + kRangeSize - 1) / kRangeSize; }

}  // namespace

size_t CountThreads(size_t element_count) {
  const size_t thread_count =
      std::max(std::min(element_count / kMinElementsPerThread, kMaxCheapThreadCount),
               element_count / kElementsPerFurtherThread);
  return thread_count > 1 ? std::min(thread_count, GetWorkerCount()) : 1;
}

void RunInParallel(size_t element_count, size_t task_count,
                   const std::function<void(size_t)>& task) {
  RunOnThreads(std::min(CountThreads(element_count), task_count), task_count, task);
}

void RunInParallel(size_t element_count, std::initializer_list<std::function<void()>> tasks) {
  RunInParallel(element_count, tasks.size(), [&](size_t index) { tasks.begin()[index](); });
}

void RunOnRanges(size_t element_count, const std::function<void(size_t, size_t)>& task) {
  RunInParallel(element_count, CountRanges(element_count), [&](size_t range) {
    task(range * kRangeSize, std::min((range + 1) * kRangeSize, element_count));
  });
}

void PopulatePages(std::span<std::byte> memory) {
  constexpr size_t kPieceSize = 1 << 20;
  constexpr size_t kBytesPerElement = 64;
  // Touching an object that has not been constructed would be undefined, so the kernel does it.
  memory = memory.subspan(
      std::min(-reinterpret_cast<uintptr_t>(memory.data()) % getpagesize(), memory.size()));
  RunInParallel(memory.size() / kBytesPerElement, memory.size() / kPieceSize, [&](size_t piece) {
    madvise(&memory[piece * kPieceSize], kPieceSize, MADV_POPULATE_WRITE);
  });
}

void WriteRows(size_t row_count, const std::function<void(size_t, std::string&)>& append_row,
               std::ostream& output) {
  std::atomic<bool> has_failed = false;
  RunInOrder(CountThreads(row_count), CountRanges(row_count), [&](size_t range) {
    std::string text;
    const size_t end = has_failed ? 0 : std::min((range + 1) * kRangeSize, row_count);
    for (size_t row = range * kRangeSize; row < end; ++row) append_row(row, text);
    return [&, text = std::move(text)] { has_failed = !(output << text); };
  });
}

}  // namespace suvi
