#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/json_table.h"
#include "cli/options.h"
#include "lab/check/summary.h"
#include "lab/report/report.h"
#include "lab/workload/generators.h"
#include "management/topology/clos.h"
#include "management/topology/core_count.h"
#include "management/topology/placement.h"

namespace suvi {
namespace {

// The small preset with a rate in proportion to the cores, and with half its pods on very few.
ClosShape ChooseShape(double core_count) {
  constexpr double kMegabitsPerCore = 5;
  ClosShape shape = GetPreset("small");
  if (core_count < 8) shape.pods = 2;
  const double megabits = std::round(kMegabitsPerCore * core_count * 4 / shape.pods);
  shape.link_rate =
      std::min(shape.link_rate, Rate::FromBitsPerSecond(1e6 * std::max(megabits, 1.0)));
  return shape;
}

OrderedJson MakeRow(const LabeledRun& training, const LabeledRun& storage) {
  const OrderedJson training_summary = BuildSummary(training.result);
  const OrderedJson storage_summary = BuildSummary(storage.result);
  const OrderedJson& step = training_summary["jobs"][0];
  OrderedJson row = {{"policy", training.label},
                     {"training_step_s", step["duration_s"]},
                     {"lower_bound_s", step["lower_bound_s"]},
                     {"storage_p99_s", storage_summary["fct_s"]["p99"]}};
  for (const char* key : {"sent", "reordered", "missing"}) {
    row[key] = training_summary["packets"][key].get<uint64_t>() +
               storage_summary["packets"][key].get<uint64_t>();
  }
  row["cpu_limited"] = training_summary["cpu_limited"] || storage_summary["cpu_limited"];
  return row;
}

// The baselines are not expected to keep the balance promise.
bool CheckPromises(const LabeledRun& run, PolicyKind policy) {
  const Verdicts& verdicts = run.result.verdicts;
  const bool is_broken = std::ranges::any_of(kPromises, [&](Promise promise) {
    return verdicts[promise].outcome == Outcome::kFail &&
           (promise != Promise::kBalance || policy == PolicyKind::kSuvi);
  });
  if (is_broken) fmt::print("\n{} broke a promise:\n{}\n", run.label, FormatRunResult(run.result));
  return !is_broken;
}

class DemoCommand : public Command {
 public:
  explicit DemoCommand(CLI::App& app) {
    app.add_option("--output-dir", output_directory_,
                   "Directory for the results (default: results/demo)");
    AddIntegerOption(app, "--base-port", base_port_, 1, UINT16_MAX,
                     "First UDP port on loopback (default: 10900)");
  }

  ExitStatus Run() override {
    const ClosShape shape = ChooseShape(GetCoreCount());
    Topology topology = BuildClos(shape);
    PlaceSwitches(topology, std::array{kLoopbackAddress}, base_port_);
    fmt::print(
        "{} switch processes, {} hosts, {} links.\n"
        "Training: one step in which every host sends to another pod at line rate.\n"
        "Storage: three-way replication at 80% load, with skewed racks.\n\n",
        topology.switches.size(), topology.addresses.host_count(), FormatRate(shape.link_rate));
    static_cast<void>(std::fflush(stdout));
    const FlowTable training =
        GenerateWorkload(WorkloadKind::kPermutation, topology,
                         {.duration = std::chrono::milliseconds(1500), .is_inter_pod = true});
    const FlowTable storage = GenerateWorkload(WorkloadKind::kStorage, topology,
                                               {.load = 0.8, .duration = std::chrono::seconds(3)});

    StopSignals signals;
    std::vector<LabeledRun> training_runs;
    std::vector<LabeledRun> storage_runs;
    OrderedJson rows = OrderedJson::array();
    bool has_kept_promises = true;
    for (const PolicyKind policy : {PolicyKind::kEcmp, PolicyKind::kHula, PolicyKind::kSuvi}) {
      topology.settings.policy = policy;
      const ScopedFabric fabric(topology, output_directory_ / "run", signals);
      const std::string label(GetName(policy));
      const auto run_workload = [&](const std::string& name, const FlowTable& flows) {
        LabeledRun run{label, RunWithProgress(fmt::format("{} {}", label, name), fabric.get(),
                                              flows, {output_directory_ / name / label}, signals)};
        has_kept_promises &= CheckPromises(run, policy);
        return run;
      };
      training_runs.push_back(run_workload("training", training));
      storage_runs.push_back(run_workload("storage", storage));
      rows.push_back(MakeRow(training_runs.back(), storage_runs.back()));
    }

    PrintTable(rows);
    WriteHtmlReport(training_runs, output_directory_ / "training.html");
    WriteHtmlReport(storage_runs, output_directory_ / "storage.html");
    fmt::print("\nReports: {0}/training.html and {0}/storage.html\n", output_directory_.string());
    return has_kept_promises ? ExitStatus::kSuccess : ExitStatus::kPromiseBroken;
  }

 private:
  std::filesystem::path output_directory_ = "results/demo";
  // Below kDefaultBasePort, so that the demo can run beside another fabric.
  uint16_t base_port_ = 10900;
};

const CommandRegistration<DemoCommand> kRegistration(
    CommandGroup::kExperiments, "demo",
    "Compare three policies on a fabric that suits this machine");

}  // namespace
}  // namespace suvi
