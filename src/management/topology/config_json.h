// Exact copies of configuration as JSON, for the files of a run directory. They load much faster
// than YAML, and a program that uses only these does not depend on yaml-cpp.
#pragma once

#include <string>
#include <string_view>

#include "management/topology/topology.h"

namespace suvi {

// The text contains the fabric key. The Parse functions throw InputError.
std::string FormatSwitchConfigJson(const SwitchConfig& config);
SwitchConfig ParseSwitchConfigJson(std::string_view text);

std::string FormatTopologyJson(const Topology& topology);
Topology ParseTopologyJson(std::string_view text);

}  // namespace suvi
