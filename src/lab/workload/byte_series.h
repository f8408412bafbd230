// Bytes over time, at a resolution that follows the length of the run: whenever a sample lies
// beyond the last bin, adjacent bins merge.
#pragma once

#include <vector>

#include "base/units.h"

namespace suvi {

struct ByteSeries {
  static constexpr size_t kMaxBinCount = 256;

  // A negative `time` counts as zero.
  void AddBytes(Duration time, uint64_t byte_count);
  // Adds them evenly from `begin`, which is not negative, to a later `end`.
  void SpreadBytes(Duration begin, Duration end, uint64_t byte_count);
  // Takes the bytes of a bin as evenly spread over it.
  [[nodiscard]] double SumBytes(Duration begin, Duration end) const;

  Duration bin_width = std::chrono::microseconds(125);
  std::vector<uint64_t> bytes;
};

}  // namespace suvi
