#include "management/launch/apply/stopped_switches.h"

#include <csignal>

#include "daemon/daemon_interface.h"
#include "daemon/holder/holder_requests.h"
#include "management/launch/switch_process.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// That of a stopped switch's state file.
constexpr const char* kStoppedExtension = ".stopped";

void DeleteSwitchFiles(const fs::path& directory, const std::string& name) {
  SwitchProcess(directory, name).RemoveFiles();
  RemoveCustodyFile(directory, name);
  fs::remove(directory / GetConfigFileName(name));
  fs::remove(directory / (name + kStoppedExtension));
}

}  // namespace

void StopRemovedSwitch(const fs::path& directory, const std::string& name, bool is_restorable) {
  const SwitchProcess process(directory, name);
  const bool is_kept_dead = process.IsKeptDead();
  WaitForExit(process.SendSignal(SIGKILL));
  ReleaseHeldPorts(directory, name);
  process.RemoveFiles();
  process.SetKeptDead(is_kept_dead);
  fs::rename(directory / GetStateFileName(name), directory / (name + kStoppedExtension));
  if (!is_restorable) DeleteSwitchFiles(directory, name);
}

bool RestoreStoppedSwitch(const fs::path& directory, const std::string& name) {
  const fs::path path = directory / (name + kStoppedExtension);
  if (!fs::exists(path)) return false;
  if (const SwitchProcess process(directory, name); process.IsKeptDead()) process.MarkSpawned();
  fs::rename(path, directory / GetStateFileName(name));
  return true;
}

void DeleteStoppedSwitches(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().native().ends_with(kStoppedExtension)) names.push_back(entry.path().stem());
  }
  for (const std::string& name : names) DeleteSwitchFiles(directory, name);
}

}  // namespace suvi
