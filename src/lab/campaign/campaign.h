// Runs many scenarios in parallel.
#pragma once

#include <cstdint>
#include <functional>

#include "lab/campaign/scenario.h"

namespace suvi {

struct CampaignOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  ScenarioVariant variant = ScenarioVariant::kDefault;
  size_t job_count = 1;
  // The campaign stops early after this many failures.
  uint64_t max_failure_count = 10;
  // Called in the calling process, about ten times a second, with the number of finished seeds.
  std::function<void(uint64_t)> report_progress = [](uint64_t) {};
};

struct CampaignTotals {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  uint64_t fault_count = 0;
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
};

// Runs the seeds in worker processes, so that a crash or an endless loop is also attributed to its
// seed. Prints each failure to stdout.
CampaignTotals RunCampaign(const CampaignOptions& options);

}  // namespace suvi
