// The file of a flow size distribution.
#include <cmath>

#include "fuzz_support.h"
#include "lab/workload/size_distribution.h"

namespace suvi {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto sizes =
      ParseOrRefuse([&] { return SizeDistribution::Parse(AsText(data, size), "input"); });
  Random random(size);
  AbortUnless(!sizes || (sizes->DrawSize(random) >= 1 && std::isfinite(sizes->GetMean())));
  return 0;
}

}  // namespace suvi
