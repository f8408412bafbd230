#include "cli/command.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "lab/campaign/campaign.h"
#include "lab/campaign/scenario_run.h"
#include "management/topology/core_count.h"

namespace suvi {
namespace {

class CampaignCommand : public Command {
 public:
  explicit CampaignCommand(CLI::App& app) {
    constexpr uint64_t kMaxSeed = INT64_MAX;
    options_.job_count = GetWorkerCount();
    AddIntegerOption(app, "--seeds", options_.seed_count, 1, kMaxSeed,
                     "Number of scenarios (default 1000)");
    AddIntegerOption(app, "--first-seed", options_.first_seed, 0, kMaxSeed, "Default 1");
    AddIntegerOption(app, "--jobs", options_.job_count, 1, 1024,
                     "Worker processes (default: one for each core)");
    AddIntegerOption(app, "--max-failures", options_.max_failure_count, 1, kMaxSeed,
                     "Stop after this many failures (default 10)");
    AddParsedOption(
        app, "--variant", options_.variant,
        [](std::string_view text) { return ParseEnum<ScenarioVariant>(text, "variant"); },
        "default, or a harsher one: short-hold, slow-checks, apply, crashes, stale-state, "
        "late-batches, moves, runs, starvation, shallow-queues or overload");
    AddIntegerOption(app, "--replay", replay_seed_, 0, UINT64_MAX,
                     "Run only this seed, and print its scenario and every switch's events");
  }

  ExitStatus Run() override {
    const bool has_failed = replay_seed_ ? ReplaySeed(*replay_seed_) : RunSeeds();
    return has_failed ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] bool ReplaySeed(uint64_t seed) const {
    const Scenario scenario = GenerateScenario(seed, options_.variant);
    fmt::print("{}", FormatScenario(scenario));
    std::fflush(stdout);
    const ScenarioResult result = RunScenario(scenario, /*with_details=*/true);
    fmt::print("{}seed {}: {}\n", result.details, seed, result.violation.value_or("no violation"));
    return result.violation.has_value();
  }

  bool RunSeeds() {
    ProgressReporter progress("seeds");
    options_.report_progress = [&](uint64_t count) { progress.Update(count, options_.seed_count); };
    const CampaignTotals totals = RunCampaign(options_);
    progress.Clear();
    fmt::print("{} simulated seeds from {}, {} faults, {} frames sent, {} received: {} failed\n",
               totals.seed_count, options_.first_seed, totals.fault_count, totals.sent_count,
               totals.received_count, totals.failure_count);
    return totals.failure_count > 0;
  }

  CampaignOptions options_;
  std::optional<uint64_t> replay_seed_;
};

const CommandRegistration<CampaignCommand> kRegistration(
    CommandGroup::kExperiments, "campaign", "Check the invariants on random simulated fabrics");

}  // namespace
}  // namespace suvi
