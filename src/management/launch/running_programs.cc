#include "management/launch/running_programs.h"

#include "management/launch/supervisor_warning.h"

namespace suvi {

bool RunningPrograms::Update(const std::string& name, const SwitchProcess& process) {
  const pid_t pid = process.GetPid();
  if (pid != 0 && pid != pids_[name] && pid == process.ReadOwnerPid()) {
    FileDescriptor program = process.OpenProgram();
    if (program.is_open() && process.GetPid() == pid) {
      programs_.Record(name, std::move(program));
      pids_[name] = pid;
    }
  }
  return pid != 0;
}

void RunningPrograms::Spawn(const std::string& name, const SwitchProcess& process,
                            const SpawnOptions& options) const {
  const ProgramId id = process.ReadOwnerProgramId();
  const std::filesystem::path path = programs_.FindPath(id);
  process.Spawn(options, path);
  if (path.empty() && id != ProgramId() && id != ReadProgramId(GetSwitchProgramPath(directory_))) {
    PrintWarningUnlessBlocked(name + " now runs the installed program, because its last is gone");
  }
}

}  // namespace suvi
