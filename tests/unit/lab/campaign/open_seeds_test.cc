// The campaign seeds that have missed a deadline. journal/bugs/late-campaign-seeds.md has them.
#include <gtest/gtest-spi.h>

#include "lab/campaign/campaign.h"
#include "lab/campaign/scenario_run.h"

namespace suvi {
namespace {

bool HasViolation(uint64_t seed) {
  return RunScenario(GenerateScenario(seed)).violation.has_value();
}

bool HasSlowChecksViolation(uint64_t seed) {
  return RunScenario(GenerateScenario(seed, ScenarioVariant::kSlowChecks)).violation.has_value();
}

bool HasStaleStateViolation(uint64_t seed) {
  return RunScenario(GenerateScenario(seed, ScenarioVariant::kStaleState)).violation.has_value();
}

// A slow switch's link returns after its turn to send, and is silent again by the next one.
TEST(CampaignSeedTest, DataLeavesInTheBatchInWhichItsLinkReturns) {
  EXPECT_FALSE(HasSlowChecksViolation(6'200'003'269));
}

TEST(CampaignSeedTest, SlowMachinesDrainInTime) {
  for (const uint64_t seed : {5'002'010'397, 5'002'012'710}) {
    EXPECT_FALSE(HasSlowChecksViolation(seed)) << "seed " << seed;
  }
}

// A frame takes longer than a probe period on the host link of a ToR that runs for single batches.
TEST(CampaignSeedTest, JumboFrameLeavesInTheNextRunOfASlowTor) {
  for (const uint64_t seed : {700'791, 701'497}) {
    EXPECT_FALSE(HasSlowChecksViolation(seed)) << "seed " << seed;
  }
}

// The packet follows some that were given up, within a rack whose ToR runs for single batches.
TEST(CampaignSeedTest, PacketWithANewBaseLeavesInTheNextRunOfASlowTor) {
  EXPECT_FALSE(HasViolation(77'004'934));
  EXPECT_FALSE(HasSlowChecksViolation(281));
}

// Each of 12 to 15 links has a size limit that it does not know yet.
TEST(CampaignSeedTest, RetransmissionPassesLinksWithUnknownSizeLimits) {
  EXPECT_FALSE(HasViolation(3'000'512'808));
  EXPECT_FALSE(HasViolation(4'000'393'388));
  EXPECT_FALSE(HasSlowChecksViolation(9'601'009'915));
  EXPECT_FALSE(HasStaleStateViolation(704'330));
}

// A small change of the core can make any one seed pass, so the issue is open until all do.
TEST(KnownIssueTest, ListedCampaignSeedsMeetTheirDeadlines) {
  const std::vector<uint64_t> slow_checks_seeds = {10'893, 1'200'099'173, 2'020'089'313,
                                                   6'300'000'753, 9'501'028'815};
  const bool has_violation = std::ranges::any_of(slow_checks_seeds, HasSlowChecksViolation) ||
                             HasViolation(2'000'067'025) || HasStaleStateViolation(7'000'408);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_violation), "has_violation");
}

// The first five delay an unaffected flow by 11 to 14 P. In the others, a link stays degraded,
// default traffic delays control packets, and a switch has no distance to a reachable rack.
TEST(KnownIssueTest, UntracedCampaignSeedsMeetTheirDeadlines) {
  const auto has_starvation_violation = [](uint64_t seed) {
    return RunScenario(GenerateScenario(seed, ScenarioVariant::kStarvation)).violation.has_value();
  };
  const bool has_violation = HasViolation(8'200'058'560) || HasViolation(8'100'020'865) ||
                             HasViolation(8'100'039'781) || has_starvation_violation(1'001'990) ||
                             has_starvation_violation(1'015'220) || HasViolation(8'200'020'096) ||
                             has_starvation_violation(1'026'328) ||
                             has_starvation_violation(1'031'815);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_violation), "has_violation");
}

TEST(FragmentCampaignTest, IncompleteDatagramDelaysNoFragmentOfAnotherClass) {
  const bool has_violation =
      RunScenario(GenerateScenario(8'802'478, ScenarioVariant::kShortHold)).violation ||
      RunScenario(GenerateScenario(8'802'543, ScenarioVariant::kCrashes)).violation;
  EXPECT_FALSE(has_violation);
}

// See journal/bugs/reports-enter-a-dead-end.md.
TEST(CampaignSeedTest, ReportsPassSlowSwitchesWithFixedPhases) {
  EXPECT_FALSE(HasSlowChecksViolation(7'005'545));
}

TEST(CampaignSeedTest, PacketForAPausedRackIsNotCountedUnderAnEarlierReason) {
  EXPECT_FALSE(HasStaleStateViolation(8'202'014'205));
}

// Host 0 is absent twice, and its connection in between lies within one stall of its ToR.
TEST(CampaignSeedTest, ConnectionWithinAStallOfItsTorRestartsTheHoldTimeout) {
  EXPECT_FALSE(HasSlowChecksViolation(9'100'002'050));
}

TEST(CampaignSeedTest, HandoverLeavesEachClassWithinItsIngressBuffer) {
  EXPECT_FALSE(RunScenario(GenerateScenario(30'242)).violation);
}

TEST(CampaignSeedTest, SlowMachinesAmongLongDelaySpikesMakeProgress) {
  EXPECT_FALSE(RunScenario(GenerateScenario(8'204'004'202, ScenarioVariant::kCrashes)).violation);
}

// A slow switch sends up to 128 missed heartbeats at once, and then its records.
TEST(KnownIssueTest, HeartbeatsOfASlowSwitchLeaveRoomInAShallowQueue) {
  const bool has_violation =
      RunScenario(GenerateScenario(158, ScenarioVariant::kShallowQueues)).violation ||
      RunScenario(GenerateScenario(382, ScenarioVariant::kShallowQueues)).violation;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_violation), "has_violation");
}

}  // namespace
}  // namespace suvi
