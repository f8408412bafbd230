// The flow file. Whatever is accepted must survive being written and read again.
#include <sstream>

#include "fuzz_support.h"
#include "lab/workload/flow_file.h"

namespace suvi {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Topology* topology = &GetFileTopology();
  const auto flows =
      ParseOrRefuse([&] { return ParseFlowFile(AsText(data, size), "input", topology); });
  if (!flows) return 0;
  std::ostringstream text;
  WriteFlowFile(*flows, text);
  AbortUnless(ParseFlowFile(text.str(), "output", topology).size() == flows->size());
  return 0;
}

}  // namespace suvi
