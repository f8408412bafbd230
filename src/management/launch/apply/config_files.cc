#include "management/launch/apply/config_files.h"

#include "base/parallel.h"
#include "base/text_file.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
#include "management/launch/cpu_assignment.h"

namespace suvi {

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
               [&](size_t index) { UpdateFile(entries[index]->first, entries[index]->second); });
}

const ConfigFile& ConfigFileReader::ReadFile(const std::string& name) {
  ConfigFile& file = files_[name];
  UpdateFile(name, file);
  return file;
}

void ConfigFileReader::UpdateFile(const std::string& name, ConfigFile& file) const {
  std::string text = ReadTextFile(directory_ / GetConfigFileName(name));
  if (!text.empty() && text == file.text) return;
  file.config = ParseSwitchConfigJson(text);
  file.text = std::move(text);
}

}  // namespace suvi
