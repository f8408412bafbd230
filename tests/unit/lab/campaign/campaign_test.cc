#include "lab/campaign/campaign.h"

#include <gmock/gmock.h>

#include "lab/campaign/scenario_run.h"

namespace suvi {
namespace {

constexpr uint64_t kSeedsPerTest = 100;

class CampaignTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CampaignTest, FindsNoViolation) {
  const CampaignTotals totals =
      RunCampaign({.first_seed = GetParam(), .seed_count = kSeedsPerTest, .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_EQ(totals.seed_count, kSeedsPerTest);
  EXPECT_GT(totals.received_count, totals.sent_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CampaignTest,
                         testing::Range<uint64_t>(1, 6 * kSeedsPerTest, kSeedsPerTest));

TEST(Ipv6CampaignTest, FindsNoViolation) {
  const CampaignTotals totals = RunCampaign(
      {.seed_count = kSeedsPerTest, .variant = ScenarioVariant::kIpv6, .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_GT(totals.received_count, totals.sent_count / 2);
}

TEST(StaleStateCampaignTest, FindsNoViolation) {
  const CampaignTotals totals = RunCampaign({.seed_count = 2 * kSeedsPerTest,
                                             .variant = ScenarioVariant::kStaleState,
                                             .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_GT(totals.received_count, totals.sent_count / 2);
}

// The wait for a host's MAC address began only after that for a lone fragment.
TEST(FragmentCampaignTest, ReconnectedHostIsResolvedWhileItsPacketsAreHeld) {
  EXPECT_EQ(RunScenario(GenerateScenario(100'959, ScenarioVariant::kLateBatches)).violation,
            std::nullopt);
}

// The same two waits in the other order, after a restart.
TEST(FragmentCampaignTest, WaitForTheHostsAddressCountsTowardThatForAFragment) {
  EXPECT_EQ(RunScenario(GenerateScenario(6'600'934, ScenarioVariant::kCrashes)).violation,
            std::nullopt);
}

TEST(FragmentCampaignTest, TwoHostsOfARestartedTorDoNotWaitForEachOtherForGood) {
  EXPECT_EQ(RunScenario(GenerateScenario(8'800'837, ScenarioVariant::kApply)).violation,
            std::nullopt);
}

TEST(RunsCampaignTest, FindsNoViolation) {
  const CampaignTotals totals = RunCampaign(
      {.seed_count = 2 * kSeedsPerTest, .variant = ScenarioVariant::kRuns, .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_GT(totals.received_count, totals.sent_count / 2);
}

TEST(ShallowQueuesCampaignTest, FindsNoViolation) {
  const CampaignTotals totals = RunCampaign(
      {.seed_count = 32, .variant = ScenarioVariant::kShallowQueues, .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_GT(totals.received_count, totals.sent_count / 2);
}

TEST(MovesCampaignTest, FindsNoViolation) {
  const CampaignTotals totals = RunCampaign(
      {.seed_count = kSeedsPerTest, .variant = ScenarioVariant::kMoves, .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_GT(totals.received_count, totals.sent_count / 4);
}

// A move, its rollback and the move again leave the ends of a link in different sessions.
TEST(MovesCampaignTest, LinkRecoversFromARepeatedMove) {
  for (const uint64_t seed :
       {7'002'282, 7'003'771, 7'004'381, 7'004'500, 7'004'721, 7'004'767, 7'006'185, 7'006'625}) {
    const CampaignTotals totals =
        RunCampaign({.first_seed = seed, .seed_count = 1, .variant = ScenarioVariant::kMoves});
    EXPECT_EQ(totals.failure_count, 0) << "seed " << seed;
  }
}

// A second instance of a ToR takes an egress channel, the egress ToR gets a new process, and the
// first instance takes the channel back.
TEST(MovesCampaignTest, RolledBackMoveRepeatsNoPacket) {
  for (const uint64_t seed : {8'015'969, 8'019'501}) {
    EXPECT_EQ(RunScenario(GenerateScenario(seed, ScenarioVariant::kMoves)).violation, std::nullopt)
        << "seed " << seed;
  }
}

TEST(LateBatchesCampaignTest, FindsNoViolation) {
  const CampaignTotals totals = RunCampaign({.seed_count = kSeedsPerTest,
                                             .variant = ScenarioVariant::kLateBatches,
                                             .max_failure_count = 1});
  EXPECT_EQ(totals.failure_count, 0);
  EXPECT_GT(totals.received_count, totals.sent_count / 2);
}

// A full queue that discards every retransmission of the oldest packet; a pacing pause that
// outlasts its queue; a batch that overruns the ring of header samples; more gaps than a report has
// runs.
TEST(ScenarioTest, RareScenariosHaveNoViolation) {
  for (const uint64_t seed : {9'077'018, 9'075'180, 9'043'392, 12'011'998}) {
    EXPECT_EQ(RunScenario(GenerateBaseScenario(seed)).violation, std::nullopt) << "seed " << seed;
  }
}

// Slow switches whose stale route counts to infinity; a dead link beside a longer slow path.
TEST(ScenarioTest, SlowSwitchesDoNotCaptureTraffic) {
  for (const uint64_t seed : {53'336, 55'196}) {
    EXPECT_EQ(RunScenario(GenerateScenario(seed)).violation, std::nullopt) << "seed " << seed;
  }
}

// A slow switch with a transit_buffer of 1, where a new packet preceded each retry of the oldest.
TEST(ScenarioTest, NewPacketsDoNotDisplaceEveryRetry) {
  const Scenario scenario = GenerateScenario(2'020'050'178, ScenarioVariant::kSlowChecks);
  EXPECT_EQ(RunScenario(scenario).violation, std::nullopt);
}

TEST(ScenarioTest, LateBatchesBreakNoInvariant) {
  // In the last one, a heartbeat is due just before each time slice of a ToR.
  for (const uint64_t seed : {1, 2, 3, 4, 5, 6, 7, 8, 747}) {
    const Scenario scenario = GenerateScenario(seed, ScenarioVariant::kLateBatches);
    EXPECT_EQ(RunScenario(scenario).violation, std::nullopt) << "seed " << seed;
  }
}

TEST(ScenarioTest, NewPacketsDoNotDisplaceEveryRetryBesideTimelyHeartbeats) {
  Scenario scenario = GenerateScenario(2'020'050'178, ScenarioVariant::kSlowChecks);
  scenario.model.heartbeats_preempt = true;
  EXPECT_EQ(RunScenario(scenario).violation, std::nullopt);
}

TEST(ScenarioTest, ReplayGivesTheSameEvents) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(RunScenario(GenerateScenario(seed), /*with_details=*/true).details,
              RunScenario(GenerateScenario(seed), /*with_details=*/true).details);
  }
}

TEST(ScenarioTest, DetectsAFabricWithoutOrdering) {
  std::vector<std::string> violations;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario scenario = GenerateScenario(seed);
    scenario.topology.settings.unsafe_disable_ordering = true;
    violations.push_back(RunScenario(scenario).violation.value_or(""));
  }
  EXPECT_THAT(violations, testing::Contains(testing::StartsWith("reordered")));
}

TEST(ScenarioTest, DetectsAFabricThatIsNeverHealed) {
  Scenario scenario = GenerateScenario(1);
  scenario.faults = {{.action = FaultAction::kPause, .target = 0}};
  EXPECT_THAT(RunScenario(scenario).violation,
              testing::Optional(testing::StartsWith("no progress")));
}

}  // namespace
}  // namespace suvi
