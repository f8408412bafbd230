#include "management/launch/apply/config_files.h"

#include <sys/stat.h>

#include "base/parallel.h"
#include "base/text_file.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
#include "management/launch/cpu_assignment.h"

namespace suvi {

SwitchConfig ReadRunningConfig(const Fabric& fabric, SwitchId id) {
  const std::string& name = fabric.topology().switches[id].name;
  return ParseSwitchConfigJson(ReadTextFile(fabric.directory() / GetConfigFileName(name)));
}

std::vector<ConfigFile> FormatConfigFiles(std::vector<SwitchConfig> configs) {
  std::vector<ConfigFile> files(configs.size());
  RunOnThreads(CountStartThreads(files.size()), files.size(), [&](size_t index) {
    files[index] = {FormatSwitchConfigJson(configs[index]), std::move(configs[index])};
  });
  return files;
}

ConfigFileReader::ConfigFileReader(const Fabric& fabric) : directory_(fabric.directory()) {
  std::vector<decltype(files_)::iterator> entries;
  for (const SwitchId id : fabric.local_switches())
    entries.push_back(files_.try_emplace(fabric.topology().switches[id].name).first);
  RunOnThreads(CountStartThreads(entries.size()), entries.size(),
               [&](size_t index) { UpdateEntry(entries[index]->first, entries[index]->second); });
}

const ConfigFile& ConfigFileReader::ReadFile(const std::string& name) {
  Entry& entry = files_[name];
  UpdateEntry(name, entry);
  return entry.file;
}

void ConfigFileReader::UpdateEntry(const std::string& name, Entry& entry) const {
  const std::string path = directory_.native() + '/' + GetConfigFileName(name);
  struct stat status = {};
  const bool exists = stat(path.c_str(), &status) == 0;
  const decltype(entry.version) version(status.st_ino, status.st_ctim.tv_sec,
                                        status.st_ctim.tv_nsec);
  if (exists && version == entry.version) return;
  std::string text = ReadTextFile(path);
  entry.file.config = ParseSwitchConfigJson(text);
  entry.file.text = std::move(text);
  entry.version = version;
}

}  // namespace suvi
