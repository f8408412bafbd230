// The file that switch processes execute.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "daemon/io/process_lock.h"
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

// Returns a closed descriptor if `path` cannot be opened.
FileDescriptor OpenProgramFile(const std::filesystem::path& path);

// Keeps a program of each switch executable, even after an installation has replaced its file.
// Switches with the same program share a descriptor.
class RetainedPrograms {
 public:
  // Forgets the program of `switch_name` if `program` is not open.
  void Record(const std::string& switch_name, FileDescriptor program);
  // Returns a path that this process and its children can execute; empty if there is none.
  [[nodiscard]] std::filesystem::path FindPath(ProgramId id) const;

 private:
  std::map<std::string, std::shared_ptr<FileDescriptor>> programs_;
};

}  // namespace suvi
