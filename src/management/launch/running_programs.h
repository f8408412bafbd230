#pragma once

#include "management/launch/switch_process.h"
#include "management/launch/switch_program.h"

namespace suvi {

// The program that each switch last ran, so that a crash does not upgrade it. The installed program
// may have other formats, or be one that `suvi restart` has rolled back.
class RunningPrograms {
 public:
  explicit RunningPrograms(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Notes the program of a new process. Returns whether the switch is alive.
  bool Update(const std::string& name, const SwitchProcess& process);
  // Starts the dead switch with its last program. If Update has not seen any switch run that, it
  // starts the installed one, with a warning if that is another.
  void Spawn(const std::string& name, const SwitchProcess& process,
             const SpawnOptions& options) const;

 private:
  std::filesystem::path directory_;
  RetainedPrograms programs_;
  // The processes whose programs are in programs_.
  std::map<std::string, pid_t> pids_;
};

}  // namespace suvi
