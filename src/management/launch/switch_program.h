// The file that switch processes execute.
#pragma once

#include <filesystem>
#include <string>

#include "management/launch/wait_until.h"

namespace suvi {

// Makes the path by which this program was started that of the fabric's installation. Its symbolic
// links are resolved at each use, so an upgrade may replace one.
void RecordInstallation(const std::filesystem::path& directory);

// Returns the switch program that is now installed for the fabric in `directory`.
std::filesystem::path GetSwitchProgramPath(const std::filesystem::path& directory);

// Has the installed program load the files of `switch_name` in `directory`, without touching a
// running switch. Throws OperationError, with the program's own message, unless it succeeds in
// time.
void CheckSwitchProgram(const std::filesystem::path& directory, const std::string& switch_name,
                        const WaitFunction& wait_until);

}  // namespace suvi
