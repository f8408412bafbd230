// Faults as `suvi fault` and the fault file write them. All errors are InputErrors.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "emulation/fault.h"
#include "management/topology/topology.h"

namespace suvi {

// `value` is empty for an action that takes none. The result's time is zero.
Fault ParseFault(std::string_view action, std::string_view target, std::string_view value,
                 const Topology& topology);

// Both return the faults by time; rows of equal time keep their order.
std::vector<Fault> LoadFaults(const std::filesystem::path& path, const Topology& topology);
std::vector<Fault> ParseFaults(std::string_view text, std::string_view file_name,
                               const Topology& topology);
// Checks all but the existence of the targets, and returns the number of faults.
size_t ValidateFaultSyntax(std::string_view text, std::string_view file_name);

// Returns the switch's name, or "A:B".
std::string FormatFaultTarget(const Fault& fault, const Topology& topology);
// Returns the value with its unit; empty for an action that takes none.
std::string FormatFaultValue(const Fault& fault);
std::string FormatFaultFile(std::span<const Fault> faults, const Topology& topology);

}  // namespace suvi
