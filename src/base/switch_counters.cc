#include "base/switch_counters.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace suvi {

Duration DurationHistogram::GetUpperBound(size_t bucket) {
  return FromSeconds(1e-6 * std::exp2(static_cast<double>(bucket) / 2));
}

void DurationHistogram::Record(Duration duration) {
  const auto microseconds =
      static_cast<uint64_t>(std::clamp<int64_t>(duration.count() / 1000, 0, INT32_MAX));
  const size_t bucket = std::bit_width(microseconds * microseconds);
  buckets[std::min(bucket, kBucketCount - 1)].Add();
}

Duration DurationHistogram::GetQuantile(double fraction) const {
  double total = 0;
  for (const Counter& count : buckets) total += static_cast<double>(count.Get());
  double cumulative = 0;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    cumulative += static_cast<double>(buckets[bucket].Get());
    if (cumulative > 0 && cumulative >= fraction * total) return GetUpperBound(bucket);
  }
  return Duration::zero();
}

}  // namespace suvi
