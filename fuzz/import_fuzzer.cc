// The importers of other tools' traffic files.
#include "fuzz_support.h"
#include "lab/workload/import.h"

namespace suvi {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text = AsText(data, size);
  const ImportOptions options{.topology = &GetFileTopology(), .unlimited_size_bytes = 1000};
  ParseOrRefuse([&] { return ImportHtsim(text, "input", options); });
  for (const ImportFormat format : {ImportFormat::kHpcc, ImportFormat::kConweave}) {
    ParseOrRefuse([&] { return ImportNs3(text, "input", format, options); });
  }
  return 0;
}

}  // namespace suvi
