// Options that several subcommands share. Each Add function stores into its last reference
// argument, which must outlive the parse.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/config/values.h"
#include "management/topology/topology.h"

namespace suvi {

// Adds an option whose text `parse` converts. An InputError from it gets the option's name.
template <typename Value, typename Parser>
CLI::Option* AddParsedOption(CLI::App& app, const std::string& name, Value& value, Parser parse,
                             const std::string& description) {
  return app.add_option_function<std::string>(
      name,
      [&value, parse, name](const std::string& text) {
        try {
          value = parse(text);
        } catch (const InputError& error) {
          throw CLI::ValidationError(name, error.what());
        }
      },
      description);
}

// In the following, Value is the parsed type or a std::optional of it.
template <typename Value>
CLI::Option* AddRateOption(CLI::App& app, const std::string& name, Value& value,
                           const std::string& description) {
  const auto parse = [](std::string_view text) { return ParseRate(text); };
  return AddParsedOption(app, name, value, parse, description)->type_name("RATE");
}

template <typename Value>
CLI::Option* AddDurationOption(CLI::App& app, const std::string& name, Value& value,
                               const std::string& description) {
  const auto parse = [](std::string_view text) { return ParseDuration(text); };
  return AddParsedOption(app, name, value, parse, description)->type_name("TIME");
}

template <typename Value>
CLI::Option* AddSizeOption(CLI::App& app, const std::string& name, Value& value,
                           const std::string& description) {
  return AddParsedOption(app, name, value, ParseSize, description)->type_name("SIZE");
}

template <typename Value>
CLI::Option* AddFractionOption(CLI::App& app, const std::string& name, Value& value,
                               const std::string& description) {
  return AddParsedOption(app, name, value, ParseFraction, description)->type_name("FRACTION");
}

// Unlike CLI11's own integer options, this one reads "010" as ten and refuses "-1".
template <typename Value>
CLI::Option* AddIntegerOption(CLI::App& app, const std::string& name, Value& value,
                              uint64_t minimum, uint64_t maximum, const std::string& description) {
  const auto parse = [=](std::string_view text) { return ParseInteger(text, minimum, maximum); };
  return AddParsedOption(app, name, value, parse, description)->type_name("N");
}

// Sets `directory` to $SUVI_RUN_DIR, else to /tmp/suvi-<uid>, and
// adds --run-dir to override that. The launcher creates the directory and checks its owner.
void AddRunDirectoryOption(CLI::App& app, std::filesystem::path& directory);
void AddJsonFlag(CLI::App& app, bool& is_json);
void AddMachineOption(CLI::App& app, std::optional<MachineAddress>& machine);
// Adds the repeatable --set KEY=VALUE.
void AddSetOption(CLI::App& app, std::vector<std::string>& assignments);

// Applies --set's `assignments` and validates the result.
void ApplySetOption(Settings& settings, const std::vector<std::string>& assignments);
// Loads the topology file and applies --set's `assignments`, without resolving `auto`.
Topology LoadTopologyWithSettings(const std::filesystem::path& path,
                                  const std::vector<std::string>& assignments);

}  // namespace suvi
