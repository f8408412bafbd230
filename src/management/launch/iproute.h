// Runs the programs of iproute2.
#pragma once

#include <string>
#include <vector>

namespace suvi {

// Throws OperationError unless the program succeeds. `input` is its standard input.
void RunIprouteCommand(const std::vector<std::string>& command, const std::string& input = "");

// Replaces this process with the program.
void ExecuteIprouteCommand(const std::vector<std::string>& command);

}  // namespace suvi
