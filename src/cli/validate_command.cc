#include <algorithm>

#include "base/text_file.h"
#include "cli/command.h"
#include "cli/options.h"
#include "lab/workload/flow_file.h"
#include "management/csv/csv.h"
#include "management/topology/fault_file.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

bool HasAnyCsvColumn(std::string_view text, std::initializer_list<std::string_view> names) {
  return std::any_of(names.begin(), names.end(),
                     [&](std::string_view name) { return HasCsvColumn(text, name); });
}

std::string DescribeTopology(const Topology& topology) {
  return fmt::format("topology: switches {}, racks {}, links {}, hosts {}, machines {}",
                     topology.switches.size(), topology.addresses.rack_count(),
                     topology.links.size(), topology.addresses.host_count(),
                     ListMachines(topology).size());
}

std::string DescribeFlows(const FlowTable& flows) {
  double byte_count = 0;
  for (const Flow& flow : flows.flows()) byte_count += static_cast<double>(flow.size_bytes);
  return fmt::format("flow file: flows {}, jobs {}, bytes {:.0f}", flows.size(),
                     flows.job_names().size(), byte_count);
}

class ValidateCommand : public Command {
 public:
  explicit ValidateCommand(CLI::App& app) {
    app.add_option("FILE", path_, "Topology, flow or fault file")->required();
    app.add_option("--topology", topology_path_, "Also check hosts and names against this file")
        ->type_name("FILE");
  }

  ExitStatus Run() override {
    fmt::print("{}: valid {}\n", path_, ValidateFile());
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] std::string ValidateFile() const {
    std::optional<Topology> topology;
    if (!topology_path_.empty()) topology = LoadTopology(topology_path_);
    std::string description;
    VisitTextFile(path_, kMaxTextFileSize,
                  [&](std::string_view text) { description = ValidateText(text, topology); });
    return description;
  }

  [[nodiscard]] std::string ValidateText(std::string_view text,
                                         const std::optional<Topology>& topology) const {
    if (HasAnyCsvColumn(text, {"flow_id", "src_host", "size_bytes"})) {
      return DescribeFlows(ParseFlowFile(text, path_, topology ? &*topology : nullptr));
    }
    if (HasAnyCsvColumn(text, {"at_s", "action"})) {
      return fmt::format("fault file: faults {}", topology
                                                      ? ParseFaults(text, path_, *topology).size()
                                                      : ValidateFaultSyntax(text, path_));
    }
    if (ToLower(path_).ends_with(".csv")) {
      ThrowFileError(path_, 1,
                     "expected the header row of a flow file (flow_id,start_s,src_host,dst_host,"
                     "size_bytes) or of a fault file (at_s,action,target,value)");
    }
    return DescribeTopology(ParseTopology(text, path_));
  }

  std::string path_;
  std::string topology_path_;
};

const CommandRegistration<ValidateCommand> kRegistration(CommandGroup::kFiles, "validate",
                                                         "Check a topology, flow or fault file");

}  // namespace
}  // namespace suvi
