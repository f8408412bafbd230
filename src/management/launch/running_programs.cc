#include "management/launch/running_programs.h"

namespace suvi {

bool RunningPrograms::Update(const std::string& name, const SwitchProcess& process) {
  const pid_t pid = process.GetPid();
  if (pid != 0 && pid != pids_[name].owner && pid == process.ReadOwnerPid()) {
    FileDescriptor program = process.OpenProgram();
    if (program.is_open() && process.GetPid() == pid) {
      programs_.Record(name, std::move(program));
      pids_[name] = {.owner = pid};
    }
  }
  return pid != 0;
}

pid_t RunningPrograms::ForgetOutdatedProgram(const std::string& name,
                                             const SwitchProcess& process) {
  const Pids& pids = pids_[name];
  const pid_t owner = process.ReadOwnerPid();
  if (owner != pids.owner && owner != pids.spawned) programs_.Record(name, {});
  return owner;
}

void RunningPrograms::Spawn(const std::string& name, const SwitchProcess& process,
                            const SpawnOptions& options) {
  const pid_t owner = ForgetOutdatedProgram(name, process);
  process.Spawn(options, programs_.FindPath(name));
  pids_[name] = {.owner = owner, .spawned = process.GetPid()};
}

void RunningPrograms::PublishProgram(const std::string& name, const SwitchProcess& process) {
  ForgetOutdatedProgram(name, process);
  process.PublishLastProgram(programs_.FindPath(name));
}

}  // namespace suvi
