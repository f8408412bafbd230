#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "lab/check/result_files.h"
#include "lab/sim/simulation.h"
#include "management/topology/core_count.h"

namespace suvi {
namespace {

// Delivering the datagrams between rounds is serial, so more threads gain little.
constexpr size_t kMaxDefaultJobCount = 16;

class SimulateCommand : public Command {
 public:
  explicit SimulateCommand(CLI::App& app) : inputs_(app) {
    app.add_option("FILE", topology_path_, "Topology file")->required();
    AddSetOption(app, assignments_);
    AddIntegerOption(app, "--seed", seed_, 0, UINT64_MAX,
                     "One seed gives one byte-identical result (default 1)");
    AddIntegerOption(app, "--jobs", job_count_, 1, 1024,
                     "Threads; they do not change the result (default: the cores, up to 16)");
    app.add_option("--output-dir", output_directory_, "Directory for the result files")->required();
  }

  ExitStatus Run() override {
    Topology topology =
        ResolveSimulatedTopology(LoadTopologyWithSettings(topology_path_, assignments_));
    const FlowTable flows = inputs_.ReadFlows(topology);
    const std::vector<Fault> faults = inputs_.ReadFaults(topology);
    inputs_.PrepareOutputDirectory(output_directory_);

    ProgressReporter progress("simulating");
    SimulatedFabric fabric(std::move(topology), MachineModel{}, seed_, job_count_);
    const SimulationResult result =
        SimulateRun(fabric, flows, faults, seed_, [&](Duration time, size_t finished_count) {
          progress.Update(fmt::format("{:.3f} s of virtual time, {} of {} flows finished",
                                      ToSeconds(time), finished_count, flows.size()));
        });
    progress.Clear();

    WriteRunResult(result.run, flows, result.records, output_directory_);
    fmt::print("{}", FormatRunResult(result.run));
    return result.run.HasBrokenPromise() ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  std::filesystem::path topology_path_;
  ExperimentInputs inputs_;
  std::vector<std::string> assignments_;
  uint64_t seed_ = 1;
  size_t job_count_ = std::min(GetWorkerCount(), kMaxDefaultJobCount);
  std::filesystem::path output_directory_;
};

const CommandRegistration<SimulateCommand> kRegistration(CommandGroup::kExperiments, "simulate",
                                                         "Run flows and faults in virtual time");

}  // namespace
}  // namespace suvi
