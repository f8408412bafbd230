#pragma once

#include <cstdint>
#include <string>

namespace suvi {

// Returns this program's release as major * 1,000,000 + minor * 1,000 + patch.
uint64_t GetVersionNumber();
// Returns the form "0.2.0".
std::string FormatVersion(uint64_t version_number);

}  // namespace suvi
