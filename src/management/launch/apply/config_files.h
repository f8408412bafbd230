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

// Returns the configuration that the local switch `id` runs, or would start with.
SwitchConfig ReadRunningConfig(const Fabric& fabric, SwitchId id);

// Formats all of `configs` in parallel.
std::vector<ConfigFile> FormatConfigFiles(std::vector<SwitchConfig> configs);

class ConfigFileReader {
 public:
  // Parses the files of the local switches in parallel.
  explicit ConfigFileReader(const Fabric& fabric);

  // Reads the file only if it has been replaced. The result is valid until the next
  // call with `name`.
  const ConfigFile& ReadFile(const std::string& name);

 private:
  struct Entry {
    ConfigFile file;
    // The inode, and the seconds and nanoseconds of its last change.
    std::tuple<ino_t, int64_t, int64_t> version;
  };

  void UpdateEntry(const std::string& name, Entry& entry) const;

  std::filesystem::path directory_;
  std::map<std::string, Entry> files_;
};

}  // namespace suvi
