// The file that switch processes execute.
#pragma once

#include <filesystem>
#include <string>

#include "base/units.h"

namespace suvi {

// Returns the switch program that is installed beside this one.
std::filesystem::path GetSwitchProgramPath();

// Has the installed program load the files of `switch_name` in `directory`, without touching a
// running switch. Throws OperationError, with the program's own message, unless it succeeds within
// `timeout`.
void CheckSwitchProgram(const std::filesystem::path& directory, const std::string& switch_name,
                        Duration timeout);

}  // namespace suvi
