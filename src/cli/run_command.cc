#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/options.h"

namespace suvi {
namespace {

class RunCommand : public Command {
 public:
  explicit RunCommand(CLI::App& app) : inputs_(app) {
    AddRunOptions(app, options_);
    AddRunDirectoryOption(app, run_directory_);
    AddMachineOption(app, machine_);
  }

  ExitStatus Run() override {
    const Fabric fabric = Fabric::Open(run_directory_);
    const Topology& topology = fabric.topology();
    const MachineAddress address =
        topology.switches[fabric.local_switches().front()].endpoint.address;
    if (machine_.value_or(address) != address) {
      throw InputError(fmt::format("--machine is {}, but the switches in {} are those of {}",
                                   FormatIpv4Address(*machine_), run_directory_.string(),
                                   FormatIpv4Address(address)));
    }
    const FlowTable flows = inputs_.ReadFlows(topology);
    options_.faults = inputs_.ReadFaults(topology);
    inputs_.PrepareOutputDirectory(options_.output_directory);

    StopSignals signals;
    const RunResult result = RunWithProgress("run", fabric, flows, options_, signals);
    fmt::print("{}", FormatRunResult(result));
    return result.HasBrokenPromise() ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  ExperimentInputs inputs_;
  std::filesystem::path run_directory_;
  std::optional<MachineAddress> machine_;
  RunOptions options_;
};

const CommandRegistration<RunCommand> kRegistration(
    CommandGroup::kExperiments, "run",
    "Send flows through the running fabric and check its promises");

}  // namespace
}  // namespace suvi
