#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/options.h"
#include "config/fault_file.h"
#include "workload/flow_file.h"

namespace suvi {
namespace {

Duration ParseUnixTime(std::string_view text) {
  constexpr double kMaxUnixSeconds = 9e9;  // Fits Duration.
  const double seconds = ParseNumber(text);
  if (seconds > kMaxUnixSeconds) {
    throw InputError(fmt::format("expected seconds since 1970, found {}", Quote(text)));
  }
  return FromSeconds(seconds);
}

class RunCommand : public Command {
 public:
  explicit RunCommand(CLI::App& app) {
    app.add_option("--flows", flow_path_, "Flow file")->required();
    app.add_option("--faults", fault_path_, "Fault file");
    app.add_option("--output-dir", options_.output_directory, "Directory for the result files")
        ->required();
    AddRunDirectoryOption(app, run_directory_);
    AddMachineOption(app, machine_);
    AddParsedOption(app, "--start-at", options_.start_unix_time, ParseUnixTime,
                    "Time zero, the same on every machine")
        ->type_name("UNIX_TIME");
  }

  ExitStatus Run() override {
    const Fabric fabric = Fabric::Open(run_directory_);
    const Topology& topology = fabric.topology();
    const Ipv4Address address = topology.switches[fabric.local_switches().front()].endpoint.address;
    if (machine_.value_or(address) != address) {
      throw InputError(fmt::format("--machine is {}, but the switches in {} are those of {}",
                                   FormatIpv4Address(*machine_), run_directory_.string(),
                                   FormatIpv4Address(address)));
    }
    const FlowTable flows = ReadFlowFile(flow_path_, &topology);
    if (!fault_path_.empty()) options_.faults = LoadFaults(fault_path_, topology);
    PrepareOutputDirectory(options_.output_directory, flow_path_);

    StopSignals signals;
    const RunResult result = RunWithProgress("run", fabric, flows, options_, signals);
    fmt::print("{}", FormatRunResult(result));
    return result.HasBrokenPromise() ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  std::filesystem::path flow_path_;
  std::filesystem::path fault_path_;
  std::filesystem::path run_directory_;
  std::optional<Ipv4Address> machine_;
  RunOptions options_;
};

const CommandRegistration<RunCommand> kRegistration(
    CommandGroup::kExperiments, "run",
    "Send flows through the running fabric and check its promises");

}  // namespace
}  // namespace suvi
