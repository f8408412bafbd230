// Other programs' frames fail no run, and hide only the differences that they can have made.
#include <gtest/gtest-spi.h>

#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

// The run uses port 0 of tor-0-0 and of tor-1-0. Another program sends 5 frames on port 1 of
// tor-0-0, and `count_packets` counts them.
Verdict JudgeWithOtherTraffic(const std::function<void(ScriptedRun&)>& count_packets) {
  ScriptedRun run;
  run.Start({.attached_hosts = {{kInterPodFlow.source, kInterPodFlow.destination}}});
  run.AddCompletedFlow(kInterPodFlow);
  run.GetCounters("tor-0-0").host_ports[0].rx_frames.Add(100);
  run.GetCounters("tor-0-0").host_ports[1].rx_frames.Add(5);
  count_packets(run);
  run.Advance(10);
  return run.Finish().verdicts[Promise::kAccounting];
}

void DeliverOtherPackets(ScriptedRun& run) {
  run.GetCounters("tor-0-0").accepted.Add(5);
  run.GetCounters("tor-0-0").confirmed.Add(5);
  run.GetCounters("tor-0-1").delivered.Add(5);
  run.GetCounters("tor-0-1").host_ports[0].tx_frames.Add(5);
}

TEST(OtherTrafficTest, FramesThatChangeNoTotalPass) {
  EXPECT_THAT(JudgeWithOtherTraffic([](ScriptedRun&) {}), Passes());
}

TEST(OtherTrafficTest, DeliveriesAreUndecidedOnlyInRacksThatHadOtherTraffic) {
  EXPECT_THAT(JudgeWithOtherTraffic(DeliverOtherPackets), IsNotExercised());
  EXPECT_THAT(JudgeWithOtherTraffic([](ScriptedRun& run) {
                DeliverOtherPackets(run);
                run.GetCounters("tor-1-0").delivered.Add();
              }),
              FailsWith("the ToRs delivered"));
}

TEST(OtherTrafficTest, CountsAreUndecidedOnlyUpToTheOtherFrames) {
  using AddCount = void (*)(SwitchCounters&, int);
  for (const AddCount add_count : std::initializer_list<AddCount>{
           [](SwitchCounters&counters, int count) { counters.accepted.Add(count); },
           [](SwitchCounters&counters, int count) {
             counters.refused[RefusalReason::kUnsupportedType].Add(count);
           },
           [](SwitchCounters&counters, int count) {
             counters.accepted.Add(count);
             counters.dropped[LossReason::kNoSuchHost].Add(count);
           }}) {
    for (const int count : {5, 7}) {
      const Verdict verdict = JudgeWithOtherTraffic(
          [&](ScriptedRun& run) { add_count(run.GetCounters("tor-0-0"), count); });
      EXPECT_EQ(verdict.outcome, count == 5 ? Outcome::kNotExercised : Outcome::kFail);
    }
  }
}

TEST(OtherTrafficTest, LossOfARackWithoutOtherInputFails) {
  EXPECT_THAT(JudgeWithOtherTraffic([](ScriptedRun& run) {
                DeliverOtherPackets(run);
                run.LosePacket(run.AddCompletedFlow({.size_bytes = 1, .source = 4}),
                               LossReason::kHoldTimeout);
              }),
              FailsWith("tor-1-0 gave up"));
}

TEST(OtherTrafficTest, LossesAreUndecidedOnlyUpToThePacketsHeldAtTheStart) {
  for (const int loss_count : {5, 6}) {
    ScriptedRun run;
    SwitchCounters& counters = run.GetCounters("tor-0-0");
    counters.accepted.Add(5);
    run.Start({.attached_hosts = {{kInterPodFlow.source, kInterPodFlow.destination}}});
    const FlowIndex flow = run.AddCompletedFlow(kInterPodFlow);
    counters.dropped[LossReason::kHostDisconnected].Add(5);
    if (loss_count == 6) run.LosePacket(flow, LossReason::kHostDisconnected);
    run.Advance(10);
    EXPECT_EQ(run.Finish().verdicts[Promise::kAccounting].outcome,
              loss_count == 5 ? Outcome::kNotExercised : Outcome::kFail);
  }
}

// A ToR counts the outcomes of its packets for all ports together.
TEST(KnownIssueTest, AccountingPassesBesideOtherTraffic) {
  const bool has_passed = JudgeWithOtherTraffic(DeliverOtherPackets).outcome == Outcome::kPass;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_passed), "has_passed");
}

}  // namespace
}  // namespace suvi
