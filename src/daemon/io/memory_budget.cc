#include "daemon/io/memory_budget.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/errors.h"

namespace suvi {
namespace {

// For the command that restarts a switch.
constexpr size_t kCommandSize = 4 << 20;
// Recoveries take up to a seventh more than the running ToRs did.
constexpr size_t kSharedReserveDivisor = 4;
constexpr size_t kLimitDivisor = 8;
// A byte of a file takes up to 1.6 bytes of RAM, and raises the reserve too.
constexpr size_t kCreditDivisor = 4;
constexpr Duration kCreditLifetime = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

}  // namespace

MemoryBudget::Measurement MemoryBudget::MeasureProcess() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return {GetMemoryStatus(), resident_page_count * sysconf(_SC_PAGESIZE)};
}

bool MemoryBudget::Reserve(size_t size, TimePoint now) {
  if (now < retry_time_) return false;
  if (size > credit_ || now >= credit_end_time_) {
    const auto [status, resident_size] = measure_();
    const size_t reserved_size =
        kCommandSize + resident_size +
        std::min(resident_size * tor_count_ / kSharedReserveDivisor, status.limit / kLimitDivisor);
    if (status.available_size < reserved_size + size) {
      credit_ = 0;
      retry_time_ = now + kRetryInterval;
      if (!std::exchange(has_warned_, true)) {
        PrintWarning(fmt::format(
            "no memory for more packets: {} of {} MB are available, and restarts need {} MB; hosts "
            "get backpressure",
            status.available_size >> 20, status.limit >> 20, reserved_size >> 20));
      }
      return false;
    }
    credit_ = std::max(size, (status.available_size - reserved_size) / kCreditDivisor / tor_count_);
    credit_end_time_ = now + kCreditLifetime;
  }
  credit_ -= size;
  return true;
}

MemoryBudget& GetProcessMemoryBudget() {
  static MemoryBudget budget;
  return budget;
}

}  // namespace suvi
