#pragma once

#include "management/launch/switch_process.h"
#include "management/launch/switch_program.h"

namespace suvi {

// The program that each switch last ran, so that a crash does not upgrade it. The installed program
// may have other formats, or be one that `suvi restart` has rolled back.
class RunningPrograms {
 public:
  // Notes the program of a new process. Returns whether the switch is alive.
  bool Update(const std::string& name, const SwitchProcess& process);
  // Starts the dead switch with its last program, or with the installed one if Update has missed
  // its last process.
  void Spawn(const std::string& name, const SwitchProcess& process, const SpawnOptions& options);
  // Lets a `suvi restart` of the dead switch return to the program that Spawn would start.
  void PublishProgram(const std::string& name, const SwitchProcess& process);

 private:
  // Forgets the program if Update has missed the last process. Returns the pid of that process.
  pid_t ForgetOutdatedProgram(const std::string& name, const SwitchProcess& process);

  // The processes that are known to have run the retained program.
  struct Pids {
    pid_t owner = 0;
    pid_t spawned = 0;
  };

  RetainedPrograms programs_;
  std::map<std::string, Pids> pids_;
};

}  // namespace suvi
