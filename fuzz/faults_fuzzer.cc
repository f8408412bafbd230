// The fault file. Whatever is accepted must survive being written and read again.
#include "fuzz_support.h"
#include "management/topology/fault_file.h"

namespace suvi {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Topology& topology = GetFileTopology();
  const auto faults =
      ParseOrRefuse([&] { return ParseFaults(AsText(data, size), "input", topology); });
  if (!faults) return 0;
  const std::string text = FormatFaultFile(*faults, topology);
  AbortUnless(ParseFaults(text, "output", topology).size() == faults->size());
  return 0;
}

}  // namespace suvi
