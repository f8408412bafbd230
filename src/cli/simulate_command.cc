#include <absl/strings/str_split.h>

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

// Applies one PATTERN=RUN/PERIOD of --slow or --slow-together.
void ApplySlowOption(MachineModel& model, const Topology& topology, const std::string& text,
                     SlicePhases phases) {
  const std::vector<std::string> fields = absl::StrSplit(text, absl::ByAnyChar("=/"));
  if (fields.size() != 3) {
    throw InputError(
        fmt::format("expected PATTERN=RUN/PERIOD, such as 'agg-*=3ms/60ms', got {}", Quote(text)));
  }
  SetDutyCycle(model, topology, fields[0],
               {.period = ParseDuration(fields[2]), .run_time = ParseDuration(fields[1])}, phases);
}

class MachineOptions {
 public:
  explicit MachineOptions(CLI::App& app) {
    app.add_flag("--machine-model", has_machine_model_,
                 "Add the batches, socket buffers and datagram latency of processes to the "
                 "network. Each of the following options implies it");
    AddIntegerOption(app, "--cores", core_count_, 1, 4096,
                     "Charge the switches' CPU time to this many cores of each machine");
    app.add_option("--slow", slow_switches_,
                   "Run the switches that match PATTERN only for RUN in every PERIOD; repeatable")
        ->type_name("PATTERN=RUN/PERIOD")
        ->allow_extra_args(false);
    app.add_option("--slow-together", slow_groups_, "As --slow, but the switches stall together")
        ->type_name("PATTERN=RUN/PERIOD")
        ->allow_extra_args(false);
    CLI::Option* delay_option =
        AddParsedOption(app, "--underlay-delay", median_delay_, ParseDelayQuantiles,
                        "One-way delay into the median machine, from switches of other addresses")
            ->type_name("P50,P99,LONGEST");
    AddParsedOption(app, "--worst-underlay-delay", worst_delay_, ParseDelayQuantiles,
                    "The same for the worst machine (default: as the median machine)")
        ->type_name("P50,P99,LONGEST")
        ->needs(delay_option);
    AddParsedOption(app, "--underlay-limits", limits_, ParseUnderlayLimits,
                    "What a machine can send to all other addresses, and to any one of them")
        ->type_name("MACHINE_RATE,DATAGRAMS_PER_SECOND,PAIR_RATE");
  }

  [[nodiscard]] MachineModel BuildModel(const Topology& topology) const {
    if (!has_machine_model_ && !core_count_ && slow_switches_.empty() && slow_groups_.empty() &&
        !median_delay_ && !limits_) {
      return MakeNetworkModel();
    }
    MachineModel model;
    if (core_count_) model.cpu = {.core_count = *core_count_};
    for (const std::string& text : slow_switches_) {
      ApplySlowOption(model, topology, text, SlicePhases::kUnrelated);
    }
    for (const std::string& text : slow_groups_) {
      ApplySlowOption(model, topology, text, SlicePhases::kEqual);
    }
    if (!median_delay_ && !limits_) return model;
    if (ListMachines(topology).size() < 2) {
      throw InputError(
          fmt::format("{} needs switches on several addresses; see `suvi generate --machines`",
                      median_delay_ ? "--underlay-delay" : "--underlay-limits"));
    }
    model.underlay_limits = limits_;
    if (median_delay_) {
      model.underlay_delay = {*median_delay_, worst_delay_.value_or(*median_delay_)};
    }
    return model;
  }

 private:
  bool has_machine_model_ = false;
  std::optional<uint64_t> core_count_;
  std::vector<std::string> slow_switches_;
  std::vector<std::string> slow_groups_;
  std::optional<DelayQuantiles> median_delay_;
  std::optional<DelayQuantiles> worst_delay_;
  std::optional<UnderlayLimits> limits_;
};

class SimulateCommand : public Command {
 public:
  explicit SimulateCommand(CLI::App& app) : inputs_(app), machines_(app) {
    app.add_option("FILE", topology_path_, "Topology file")->required();
    AddSetOption(app, assignments_);
    AddIntegerOption(app, "--seed", seed_, 0, UINT64_MAX,
                     "One seed gives one byte-identical result (default 1)");
    AddIntegerOption(app, "--jobs", job_count_, 1, 1024,
                     "Threads; they do not change the result (default: the cores, up to 16)");
    app.add_option("--output-dir", output_directory_, "Directory for the result files")->required();
  }

  ExitStatus Run() override {
    Topology topology = LoadTopologyWithSettings(topology_path_, assignments_);
    const MachineModel model = machines_.BuildModel(topology);
    const bool ignores_batches =
        model.is_ideal && topology.settings.batch_interval > Duration::zero();
    topology = ResolveSimulatedTopology(std::move(topology), model);
    const FlowTable flows = inputs_.ReadFlows(topology);
    const std::vector<Fault> faults = inputs_.ReadFaults(topology);
    inputs_.PrepareOutputDirectory(output_directory_, topology_path_);
    if (ignores_batches) {
      fmt::print(stderr, "warning: batch_interval has no effect without --machine-model\n");
    }

    const RunResult result = SimulateFlows(std::move(topology), flows, faults, model);
    const StopSignals signals;
    WriteRunResult(result, flows, output_directory_);
    fmt::print("{}", FormatRunResult(result));
    return result.HasBrokenPromise() ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] RunResult SimulateFlows(Topology topology, const FlowTable& flows,
                                        std::span<const Fault> faults,
                                        const MachineModel& model) const {
    ProgressReporter progress("simulating");
    std::optional<ActivityReporter> start(std::in_place, "simulating the start");
    SimulatedFabric fabric(std::move(topology), model.is_ideal ? model : MachineModel{}, seed_,
                           job_count_);
    // The fabric starts on idle machines, which become slow at time zero.
    fabric.WaitUntilConverged();
    start.reset();
    fabric.model() = model;
    SimulationResult result =
        SimulateRun(fabric, flows, faults, seed_, [&](Duration time, size_t finished_count) {
          progress.Update(fmt::format("{:.3f} s of virtual time, {} of {} flows finished",
                                      ToSeconds(time), finished_count, flows.size()));
        });
    progress.Clear();
    return std::move(result.run);
  }

  std::filesystem::path topology_path_;
  ExperimentInputs inputs_;
  MachineOptions machines_;
  std::vector<std::string> assignments_;
  uint64_t seed_ = 1;
  size_t job_count_ = std::min(GetWorkerCount(), kMaxDefaultJobCount);
  std::filesystem::path output_directory_;
};

const CommandRegistration<SimulateCommand> kRegistration(CommandGroup::kExperiments, "simulate",
                                                         "Run flows and faults in virtual time");

}  // namespace
}  // namespace suvi
