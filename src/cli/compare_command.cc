#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/options.h"
#include "cli/output_guard.h"
#include "lab/check/result_files.h"
#include "lab/report/report.h"

namespace suvi {
namespace {

class CompareCommand : public Command {
 public:
  explicit CompareCommand(CLI::App& app) : inputs_(app) {
    app.add_option("FILE", topology_path_, "Topology file")->required();
    app.add_option("--policies", policy_names_,
                   fmt::format("Some of {}", fmt::join(kEnumNames<PolicyKind>, ",")))
        ->required()
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("NAME,...");
    app.add_option("--output-dir", output_directory_,
                   "Directory for report.html and each policy's result files")
        ->required();
    AddSetOption(app, assignments_);
    AddRunDirectoryOption(app, run_directory_);
  }

  ExitStatus Run() override {
    const std::vector<PolicyKind> policies = ParsePolicies();
    Topology topology = LoadTopologyWithSettings(topology_path_, assignments_);
    if (ListMachines(topology).size() > 1) {
      throw InputError(
          "compare needs a topology for one machine; on several, use up, run and report");
    }
    const FlowTable flows = inputs_.ReadFlows(topology);
    RunOptions options;
    options.faults = inputs_.ReadFaults(topology);
    for (const PolicyKind policy : policies) {
      inputs_.PrepareOutputDirectory(output_directory_ / GetName(policy), topology_path_);
    }
    const std::filesystem::path page_path = output_directory_ / kPageFileName;
    RefuseToReplace("--output-dir", page_path, inputs_.ListPaths(topology_path_));

    StopSignals signals;
    std::vector<LabeledRun> runs;
    std::vector<std::filesystem::path> result_directories;
    bool has_broken_promise = false;
    for (const PolicyKind policy : policies) {
      const std::string label(GetName(policy));
      topology.settings.policy = policy;
      options.output_directory = output_directory_ / label;
      result_directories.push_back(options.output_directory);
      const ScopedFabric fabric(topology, run_directory_, signals);
      runs.push_back({label, RunWithProgress(label, fabric.get(), flows, options, signals)});
      // The page must not outlive a result that it shows, even if a later run fails.
      RemoveReportPage(output_directory_);
      has_broken_promise |= runs.back().result.HasBrokenPromise();
    }
    WriteHtmlReport(runs, page_path, result_directories);
    fmt::print("{}", FormatComparison(runs));
    return has_broken_promise ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] std::vector<PolicyKind> ParsePolicies() const {
    std::vector<PolicyKind> policies;
    for (const std::string& name : policy_names_) {
      const auto policy = ParseEnum<PolicyKind>(name, "policy");
      if (std::ranges::count(policies, policy) > 0) {
        throw InputError(fmt::format("--policies names {} twice", GetName(policy)));
      }
      policies.push_back(policy);
    }
    return policies;
  }

  std::filesystem::path topology_path_;
  ExperimentInputs inputs_;
  std::filesystem::path output_directory_;
  std::filesystem::path run_directory_;
  std::vector<std::string> policy_names_;
  std::vector<std::string> assignments_;
};

const CommandRegistration<CompareCommand> kRegistration(
    CommandGroup::kExperiments, "compare", "Run the same flows under several policies");

}  // namespace
}  // namespace suvi
