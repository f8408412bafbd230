#include "base/version.h"

#include <fmt/core.h>

namespace suvi {

uint64_t GetVersionNumber() { return SUVI_VERSION_NUMBER; }

std::string FormatVersion(uint64_t version_number) {
  return fmt::format("{}.{}.{}", version_number / 1'000'000, version_number / 1000 % 1000,
                     version_number % 1000);
}

}  // namespace suvi
