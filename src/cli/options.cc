#include "cli/options.h"

#include "core/config/settings_table.h"
#include "management/launch/run_directory.h"
#include "management/topology/topology_file.h"

namespace suvi {

void AddRunDirectoryOption(CLI::App& app, std::filesystem::path& directory) {
  directory = GetDefaultRunDirectory();
  app.add_option("--run-dir", directory,
                 "State of the running fabric (default: $SUVI_RUN_DIR, else /tmp/suvi-<uid>)")
      ->type_name("DIR");
}

void AddJsonFlag(CLI::App& app, bool& is_json) { app.add_flag("--json", is_json, "Print JSON"); }

void AddMachineOption(CLI::App& app, std::optional<MachineAddress>& machine) {
  AddParsedOption(app, "--machine", machine, ParseIpv4Address,
                  "This machine's address in the topology file")
      ->type_name("ADDRESS");
}

void AddSetOption(CLI::App& app, std::vector<std::string>& assignments) {
  app.add_option("--set", assignments, "Override a setting, such as policy=ecmp; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void ApplySetOption(Settings& settings, const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) ApplySetting(settings, assignment);
  ValidateSettings(settings);
}

Topology LoadTopologyWithSettings(const std::filesystem::path& path,
                                  const std::vector<std::string>& assignments) {
  Topology topology = LoadTopology(path);
  ApplySetOption(topology.settings, assignments);
  return topology;
}

}  // namespace suvi
