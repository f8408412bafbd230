// Compares the packets that the ToRs confirmed with those that arrived, by flow bucket. In the
// totals, a packet that arrived unconfirmed offsets one that was confirmed and never arrived.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

struct BucketFindings {
  // A lower bound on the packets that were confirmed and never arrived.
  uint64_t missing_count = 0;
  // The buckets in which a loss of state leaves room for more.
  size_t ambiguous_count = 0;
};

// `evidence` must cover every rack.
BucketFindings CompareBuckets(const Evidence& evidence);

}  // namespace suvi
