#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace suvi {

// Parses `arguments`, which exclude the program's name, so that each value reaches its option
// unchanged. Throws CLI::ParseError, also if a named option has an empty value.
void ParseArguments(CLI::App& app, std::span<const char* const> arguments);

}  // namespace suvi
