// The topology file. Whatever is accepted must survive being written and read again.
#include "fuzz_support.h"
#include "management/topology/topology_file.h"

namespace suvi {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto topology = ParseOrRefuse([&] { return ParseTopology(AsText(data, size), "/input"); });
  // Writing a large fabric would take most of the time.
  if (!topology || topology->links.size() > 100) return 0;
  const std::string text = FormatTopology(*topology);
  AbortUnless(FormatTopology(ParseTopology(text, "/output")) == text);
  return 0;
}

}  // namespace suvi
