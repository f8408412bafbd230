// The configuration files of this machine's switches. A rollout asks about each several times, and
// on a large fabric their JSON is most of its work.
#pragma once

#include <map>

#include "management/launch/fabric.h"

namespace suvi {

struct ConfigFile {
  std::string text;
  SwitchConfig config;
};

// Formats all of `configs` in parallel.
std::vector<ConfigFile> FormatConfigFiles(std::vector<SwitchConfig> configs);

class ConfigFileReader {
 public:
  // Parses the files of the local switches in parallel.
  explicit ConfigFileReader(const Fabric& fabric);

  // Always reads the file, and parses it only if it has changed. The result is valid until the next
  // call with `name`.
  const ConfigFile& ReadFile(const std::string& name);

 private:
  void UpdateFile(const std::string& name, ConfigFile& file) const;

  std::filesystem::path directory_;
  std::map<std::string, ConfigFile> files_;
};

}  // namespace suvi
