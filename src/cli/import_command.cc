#include <iostream>

#include "base/text_file.h"
#include "cli/command.h"
#include "cli/options.h"
#include "lab/workload/flow_file.h"
#include "lab/workload/import.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

class ImportCommand : public Command {
 public:
  explicit ImportCommand(CLI::App& app) {
    app.add_option("FILE", path_, "Traffic file of another tool")->required();
    const auto parse = [](std::string_view text) {
      return ParseEnum<ImportFormat>(text, "format");
    };
    AddParsedOption(app, "--format", format_, parse, "htsim, hpcc or conweave")->required();
    CLI::Option* topology =
        app.add_option("--topology", topology_path_, "Topology file to check the hosts against");
    CLI::Option* size = AddSizeOption(app, "--unlimited-size", options_.unlimited_size_bytes,
                                      "Size of each htsim flow with size 0");
    AddDurationOption(app, "--unlimited-duration", options_.unlimited_duration,
                      "Instead, the time for which such a flow fills its host link")
        ->needs(topology)
        ->excludes(size);
    const auto parse_unit = [](std::string_view text) { return ParseEnum<TimeUnit>(text, "unit"); };
    AddParsedOption(app, "--time-unit", options_.time_unit, parse_unit,
                    "Of htsim's start times (default: ps; its Ultra Ethernet fork reads us)")
        ->type_name("ps|ns|us|ms|s");
  }

  ExitStatus Run() override {
    if (options_.time_unit && format_ != ImportFormat::kHtsim) {
      throw InputError("--time-unit applies only to --format htsim; other formats use seconds");
    }
    if (!topology_path_.empty())
      options_.topology = &topology_.emplace(LoadTopology(topology_path_));
    const std::string text = ReadTextFile(path_);
    const ImportResult result = format_ == ImportFormat::kHtsim
                                    ? ImportHtsim(text, path_.string(), options_)
                                    : ImportNs3(text, path_.string(), format_, options_);
    for (const std::string& warning : result.warnings) PrintWarning(warning);
    WriteFlowFile(result.flows, std::cout);
    return ExitStatus::kSuccess;
  }

 private:
  std::filesystem::path path_;
  std::filesystem::path topology_path_;
  std::optional<Topology> topology_;
  ImportFormat format_ = ImportFormat::kHtsim;
  ImportOptions options_;
};

const CommandRegistration<ImportCommand> kRegistration(
    CommandGroup::kFiles, "import", "Print another tool's traffic file as a flow file");

}  // namespace
}  // namespace suvi
