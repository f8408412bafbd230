// CLI11 has syntax that cannot be turned off: it splits "[a,b]" into a list, takes "++", "%%" and
// "{}" for markers, and gives "--name=" the next argument as its value. A suffix hides these forms
// from it, and every option removes the suffix before it validates its value.
#include "cli/arguments.h"

namespace suvi {
namespace {

// No argument of a process can contain it.
constexpr char kEscapeSuffix = '\0';

std::string EscapeArgument(std::string argument) {
  const bool is_parser_syntax = (argument.starts_with('[') && argument.ends_with(']')) ||
                                (argument.starts_with("--") && argument.ends_with('=')) ||
                                argument == "++" || argument == "%%" || argument == "{}";
  if (is_parser_syntax) argument += kEscapeSuffix;
  return argument;
}

void AddUnescapeTransforms(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    option->transform([allows_empty = option->get_positional()](std::string value) {
      if (value.ends_with(kEscapeSuffix)) value.pop_back();
      // An unset shell variable must not select the option's default.
      if (value.empty() && !allows_empty) throw CLI::ValidationError("the value is empty");
      return value;
    });
  }
  for (CLI::App* subcommand : app.get_subcommands({})) AddUnescapeTransforms(*subcommand);
}

}  // namespace

void ParseArguments(CLI::App& app, std::span<const char* const> arguments) {
  AddUnescapeTransforms(app);
  // App::parse consumes its vector from the back.
  std::vector<std::string> reversed;
  for (size_t index = arguments.size(); index > 0; --index) {
    reversed.push_back(EscapeArgument(arguments[index - 1]));
  }
  app.parse(std::move(reversed));
}

}  // namespace suvi
