// An exact copy of a topology as JSON, for run and result directories. It loads much faster than
// YAML. ParseTopologyJson throws InputError.
#pragma once

#include <string>
#include <string_view>

#include "management/topology/topology.h"

namespace suvi {

std::string FormatTopologyJson(const Topology& topology);
Topology ParseTopologyJson(std::string_view text);

}  // namespace suvi
