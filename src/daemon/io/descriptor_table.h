#pragma once

#include <unistd.h>

#include <span>

#include "base/errors.h"

namespace suvi {

// Gives the calling thread a descriptor table of its own, with only the standard streams and
// `kept_descriptors`, which are in ascending order. RLIMIT_NOFILE applies to each table apart.
// Unlike unshare(2), the usual seccomp filters of containers allow it.
inline void CreateDescriptorTable(std::span<const int> kept_descriptors = {}) {
  int first = STDERR_FILENO + 1;
  const int end = kept_descriptors.empty() ? first : kept_descriptors.back() + 1;
  CheckSystemCall(close_range(end, ~0U, CLOSE_RANGE_UNSHARE), "close_range");
  for (const int descriptor : kept_descriptors) {
    if (first < descriptor) close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
}

}  // namespace suvi
