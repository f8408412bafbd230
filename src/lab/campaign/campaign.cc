#include "lab/campaign/campaign.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <map>
#include <thread>

#include "base/errors.h"
#include "base/memory_map.h"
#include "lab/campaign/scenario_run.h"

namespace suvi {
namespace {

// A seed takes milliseconds, or a few seconds under sanitizers.
constexpr itimerval kSeedCpuTimeout = {.it_interval = {}, .it_value = {.tv_sec = 60}};

// Shared by all processes of a campaign.
struct SharedTotals {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> seed_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> fault_count;
  std::atomic<uint64_t> sent_count;
  std::atomic<uint64_t> received_count;
};

void ReportFailure(SharedTotals& totals, uint64_t seed, ScenarioVariant variant,
                   std::string_view problem) {
  ++totals.failure_count;
  fmt::print("seed {0}: {1}; replay with: suvi campaign --variant {2} --replay {0}\n", seed,
             problem, GetName(variant));
  std::fflush(stdout);
}

// Any other exception ends the worker with a signal, which the parent reports.
// NOLINTNEXTLINE(bugprone-exception-escape)
[[noreturn]] void RunWorker(const CampaignOptions& options, SharedTotals& totals,
                            uint64_t& current_seed) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (totals.failure_count < options.max_failure_count) {
    const uint64_t index = totals.started_count++;
    if (index >= options.seed_count) break;
    current_seed = options.first_seed + index;
    setitimer(ITIMER_PROF, &kSeedCpuTimeout, nullptr);
    const Scenario scenario = GenerateScenario(current_seed, options.variant);
    const ScenarioResult result = RunScenario(scenario);
    if (result.violation) ReportFailure(totals, current_seed, options.variant, *result.violation);
    totals.fault_count += scenario.faults.size() / 2;
    totals.sent_count += result.sent_count;
    totals.received_count += result.received_count;
    ++totals.seed_count;
  }
  _exit(0);
}

std::string DescribeExit(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("exit status {}", WEXITSTATUS(status));
  return WTERMSIG(status) == SIGPROF ? "CPU timeout" : strsignal(WTERMSIG(status));
}

}  // namespace

CampaignTotals RunCampaign(const CampaignOptions& options) {
  const MemoryMap memory =
      MemoryMap::CreateShared(sizeof(SharedTotals) + options.job_count * sizeof(uint64_t));
  auto& totals = *new (memory.bytes().data()) SharedTotals{};
  const std::span current_seeds(reinterpret_cast<uint64_t*>(&totals + 1), options.job_count);

  std::map<pid_t, uint64_t*> workers;
  const auto start_worker = [&](uint64_t& current_seed) {
    std::fflush(stdout);
    const pid_t pid = CheckSystemCall(fork(), "fork");
    if (pid == 0) RunWorker(options, totals, current_seed);
    workers[pid] = &current_seed;
  };
  for (uint64_t& current_seed : current_seeds) start_worker(current_seed);

  while (!workers.empty()) {
    int status = 0;
    const auto worker = workers.extract(CheckSystemCall(waitpid(-1, &status, WNOHANG), "waitpid"));
    if (worker.empty()) {
      options.report_progress(totals.seed_count);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    } else if (status != 0) {
      ReportFailure(totals, *worker.mapped(), options.variant, DescribeExit(status));
      ++totals.seed_count;
      start_worker(*worker.mapped());
    }
  }
  return {totals.seed_count, totals.failure_count, totals.fault_count, totals.sent_count,
          totals.received_count};
}

}  // namespace suvi
