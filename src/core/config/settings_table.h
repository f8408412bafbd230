// Settings by name, as the topology file and --set write them. All errors are InputErrors.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/config/settings.h"

namespace suvi {

// Sets one value, after checking its range.
void ApplySetting(Settings& settings, std::string_view key, std::string_view value);
// The same for "key=value".
void ApplySetting(Settings& settings, std::string_view assignment);

// Checks the rules that involve several settings.
void ValidateSettings(const Settings& settings);

// Returns every key with its value, in the form that ApplySetting accepts.
std::vector<std::pair<std::string, std::string>> FormatSettings(const Settings& settings);
// The same for only the values that differ from the defaults.
std::vector<std::pair<std::string, std::string>> FormatChangedSettings(const Settings& settings);

}  // namespace suvi
