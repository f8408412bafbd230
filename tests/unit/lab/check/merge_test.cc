// What one machine's result can decide, and what only the merge can.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "lab/check/scripted_run.h"
#include "lab/check/summary.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

// Machine 2 has tor-0-1, and machine 3 has `name` and leaves no result.
std::vector<RunResult> RunWithoutResultOf(std::string_view name,
                                          const std::function<void(ScriptedRun&)>& script) {
  std::vector<RunResult> parts =
      RunOnMachines(MakeTestTopology({{"tor-0-1"}, {name}}), [&](ScriptedRun& run) {
        run.AddCompletedFlow(kInterPodFlow);
        script(run);
      });
  parts.pop_back();
  return parts;
}

// tor-1-1 falls silent at 50 periods, with no entry in the fault file, and a packet for it is lost.
void SilenceRack(ScriptedRun& run, int period_count) {
  run.Advance(50);
  run.LosePacket(run.AddCompletedFlow({.size_bytes = 1, .source = 0, .destination = 6}),
                 LossReason::kHoldTimeout);
  run.Stall("tor-1-1", period_count);
  run.Advance(600);
}

TEST(MergeTest, AccountingNeedsEveryMachineExceptKilledOnes) {
  for (const std::string_view name : {"spine-0-0", "tor-1-1"}) {
    for (const std::string_view action : {"kill", "pause"}) {
      const auto parts =
          RunWithoutResultOf(name, [&](ScriptedRun& run) { run.Inject(action, name); });
      EXPECT_EQ(MergeRunResults(parts).verdicts[Promise::kAccounting].outcome,
                action == "kill" ? Outcome::kPass : Outcome::kNotExercised);
    }
  }
}

TEST(MergeTest, OneMachineDoesNotTakeTheMachineOfKilledSwitchesForDestroyed) {
  const auto parts = RunOnMachines(MakeTestTopology({{"spine-0-0"}}), [](ScriptedRun& run) {
    run.AddCompletedFlow(kInterPodFlow);
    run.Inject("kill", "spine-0-0");
  });
  EXPECT_THAT(parts[0].verdicts[Promise::kAccounting], IsNotExercised());
}

TEST(MergeTest, OnlyTheMergeFindsAMachineDestroyed) {
  const auto parts =
      RunWithoutResultOf("tor-1-1", [](ScriptedRun& run) { SilenceRack(run, 1000); });
  EXPECT_THAT(parts[0].evidence.fabric.faults, IsEmpty());
  EXPECT_THAT(parts[0].verdicts.verdicts, Each(IsNotExercised()));

  const RunResult merged = MergeRunResults(parts);
  ASSERT_EQ(merged.evidence.fabric.faults.size(), 1);
  EXPECT_EQ(merged.evidence.fabric.faults[0].end, 51 * kPeriod);
  EXPECT_THAT(merged.verdicts[Promise::kOrder], Passes());
  EXPECT_THAT(merged.verdicts[Promise::kAccounting], Passes());
}

TEST(MergeTest, MachineThatReturnsWasDestroyedOnlyIfItLostItsSessionsInALongSilence) {
  for (const int period_count : {50, 130}) {
    for (const int reset_count : {0, 1}) {
      const RunResult merged = MergeRunResults(RunWithoutResultOf("tor-1-1", [&](ScriptedRun& run) {
        SilenceRack(run, period_count);
        for (const std::string_view name : {"agg-1-0", "agg-1-1"}) {
          run.GetLinkCounters(name, "tor-1-1").session_reset_count.Add(reset_count);
        }
        const FlowIndex flow = run.AddCompletedFlow({.size_bytes = 14'000, .source = 6});
        run.LosePacket(flow, LossReason::kIngressCrash);
        run.records.gaps.push_back({flow, 5, 1, 49 * kPeriod, 190 * kPeriod});
      }));
      // After a short silence, only the missing result can count the frames that were unread.
      const Outcome after_reset = period_count == 130 ? Outcome::kPass : Outcome::kNotExercised;
      EXPECT_EQ(merged.verdicts[Promise::kOrder].outcome,
                reset_count == 1 ? after_reset : Outcome::kFail);
    }
  }
}

TEST(MergeTest, DestroyedMachineExemptsNoLossBetweenTheSurvivors) {
  const Verdicts verdicts = MergeRunResults(RunWithoutResultOf("tor-1-1", [](ScriptedRun& run) {
                              run.LosePacket(0, LossReason::kHoldTimeout);
                              SilenceRack(run, 1000);
                            })).verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("from host 0 to host 4 lost 1"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("1 data packets between the surviving"));
}

TEST(MergeTest, StallOfAnotherMachineHidesNoLaterLoss) {
  const auto parts = RunOnMachines(MakeTestTopology({{"tor-1-1"}}), [](ScriptedRun& run) {
    run.Stall("tor-1-1", 130);
    run.Advance(400);
    run.LosePacket(run.AddCompletedFlow({.size_bytes = 14'000, .source = 6}),
                   LossReason::kHoldTimeout);
    run.records.gaps.push_back({0, 5, 1, 400 * kPeriod, 401 * kPeriod});
  });
  for (const RunResult& result :
       {parts[0], MergeRunResults(parts), MergeRunResults({parts[1], parts[0]})}) {
    EXPECT_THAT(result.verdicts[Promise::kOrder], FailsWith("from host 6 to host 0 lost 1"));
  }
}

TEST(MergeTest, ReceiverAloneDoesNotJudgeAGapThatAnUnannouncedRemoteCrashCanExplain) {
  for (const uint32_t first_sequence : {0, 5}) {
    const auto parts = RunOnMachines(MakeTestTopology({{"tor-1-1"}}), [&](ScriptedRun& run) {
      run.LosePacket(run.AddCompletedFlow({.size_bytes = 14'000, .source = 6}),
                     LossReason::kIngressCrash);
      run.Advance(1);
      run.MarkLossUnread("tor-1-1");
      run.records.port_failures.push_back({kPeriod, /*host=*/6});
      run.GetCounters("tor-1-1").events.Append({run.now(), {}, 0, EventKind::kStarted});
      if (first_sequence > 0) run.GetLinkCounters("agg-1-0", "tor-1-1").session_reset_count.Add();
      run.records.gaps.push_back({0, first_sequence, 1, {}, 2 * kPeriod});
    });
    EXPECT_THAT(parts[0].verdicts[Promise::kOrder], IsNotExercised());
    EXPECT_THAT(MergeRunResults(parts).verdicts[Promise::kOrder], Passes());
  }
}

TEST(MergeTest, LossToARemoteCrashNeedsThatMachinesCount) {
  const auto parts = RunOnMachines(MakeTestTopology({{"tor-1-1"}}), [](ScriptedRun& run) {
    run.LosePacket(run.AddCompletedFlow({.size_bytes = 14'000, .source = 6}),
                   LossReason::kIngressCrash);
    run.records.gaps.push_back({0, 5, 1, {}, kPeriod});
    run.Inject("wipe", "tor-1-1");
  });
  EXPECT_THAT(parts[0].verdicts[Promise::kOrder], IsNotExercised());
  EXPECT_THAT(MergeRunResults(parts).verdicts[Promise::kOrder], Passes());
}

TEST(MergeTest, OtherPathThroughAnotherMachineNeedsItsResult) {
  for (const int outage_periods : {0, 40}) {
    const auto parts =
        RunOnMachines(MakeTestTopology({{"spine-1-0", "agg-1-1"}}), [&](ScriptedRun& run) {
          run.Inject("kill", "agg-0-0");
          run.DropDatagrams("spine-1-0", "agg-1-1", outage_periods);
          run.Advance(30, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
        });
    EXPECT_THAT(parts[0].verdicts[Promise::kFailover], IsNotExercised());
    EXPECT_EQ(MergeRunResults(parts).verdicts[Promise::kFailover].outcome,
              outage_periods == 0 ? Outcome::kFail : Outcome::kNotExercised);
  }
}

TEST(MergeTest, OneMachineDoesNotPassAFailoverWhoseOtherPathItCannotSee) {
  const auto parts = RunOnMachines(MakeTestTopology({{"spine-1-0"}}), [](ScriptedRun& run) {
    run.Inject("kill", "agg-0-0");
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
    run.Advance(30);
  });
  EXPECT_THAT(parts[0].verdicts[Promise::kFailover], IsNotExercised());
  EXPECT_THAT(MergeRunResults(parts).verdicts[Promise::kFailover], Passes());
}

TEST(MergeTest, PartitionExemptsDiscardedCopiesButNoLoss) {
  const auto run_partition = [](bool has_loss) {
    return MergeRunResults(
               RunOnMachines(
                   MakeTestTopology({{"spine-0-0"}}),
                   [&](ScriptedRun& run) {
                     run.AddCompletedFlow(kInterPodFlow);
                     if (has_loss) run.LosePacket(0, LossReason::kHoldTimeout);
                     run.DropDatagrams("spine-0-0", "agg-1-0", 600);
                     run.GetCounters("spine-0-0").discarded[DiscardReason::kNoNextHop].Add();
                     run.Advance(700);
                   }))
        .verdicts;
  };
  EXPECT_THAT(run_partition(false)[Promise::kAccounting], Passes());
  EXPECT_THAT(run_partition(true)[Promise::kOrder], FailsWith("lost 1"));
}

// The underlay drops the datagrams between tor-1-0 and `neighbors` for `period_count` periods.
// tor-0-0 gives up a packet to it, which it sends `send_period` periods after that begins.
Verdicts JudgePartition(const std::vector<std::string>& neighbors, int period_count,
                        int send_period = 0) {
  Topology topology = MakeTestTopology({{"tor-1-0"}});
  topology.settings.hold_timeout = 100 * kPeriod;
  auto parts = RunOnMachines(topology, [&](ScriptedRun& run) {
    run.Advance(30);
    for (const std::string& name : neighbors) run.DropDatagrams("tor-1-0", name, period_count);
    run.Advance(send_period);
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
    run.Advance(150);
  });
  // The script offers the load on both machines, and the merge would add it up.
  parts.at(1).evidence.hosts.offered_bytes[0].clear();
  return MergeRunResults(std::move(parts)).verdicts;
}

TEST(MergeTest, LossInAPartitionFailsAndNamesItOnlyIfItCutAllPathsForTheHoldTimeout) {
  const std::vector<std::string> neighbors = {"agg-1-0", "agg-1-1"};
  const Verdicts explained = JudgePartition(neighbors, 100);
  const auto names_partition = FailsWith("likely cause: the links between their machines");
  EXPECT_THAT(explained[Promise::kOrder], names_partition);
  EXPECT_THAT(explained[Promise::kAccounting], names_partition);
  for (const Verdicts& verdicts : {JudgePartition({"agg-1-0"}, 100), JudgePartition(neighbors, 80),
                                   JudgePartition(neighbors, 100, 2000)}) {
    EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("without a crash"));
    EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("no fault explains"));
    EXPECT_THAT(verdicts[Promise::kOrder], testing::Not(names_partition));
    EXPECT_THAT(verdicts[Promise::kAccounting], testing::Not(names_partition));
  }
}

TEST(MergeTest, NamesTheStarvedMachineAndTheLossyPair) {
  const auto parts = RunOnMachines(MakeTestTopology({{"spine-0-0"}, {"spine-1-0"}}), [](ScriptedRun&
                                                                                            run) {
    for (int bin = 0; bin < 10; ++bin) {
      run.GetLinkCounters("agg-0-1", "spine-1-0").lost_datagrams.Add(2);
      run.Advance(kBinPeriods);
      run.GetCounters("spine-0-0").events.Append({run.now(), 2 * kPeriod, 0, EventKind::kStall});
    }
  });
  const nlohmann::ordered_json summary = BuildSummary(MergeRunResults(parts));
  EXPECT_EQ(summary["cpu_limited"], true);
  for (const auto& machine : summary["machines"]) {
    EXPECT_EQ(machine["cpu_limited"], machine["address"] == "0.0.0.2");
  }
  EXPECT_EQ(summary["machines"].at(0)["worst_peer"]["loss_share"], 0.1);
  EXPECT_THAT(FormatSummaryNotes(summary),
              testing::ElementsAre(HasSubstr("CPU-limited: machine 0.0.0.2"),
                                   HasSubstr("from machine 0.0.0.1 to 0.0.0.3")));
}

void ApplyRandomEvent(ScriptedRun& run, std::mt19937& random) {
  const Topology& topology = run.topology;
  const WireIndex wire = random() % (2 * topology.links.size());
  const std::string& sender = topology.switches[GetSender(topology, wire)].name;
  const std::string& receiver = topology.switches[GetReceiver(topology, wire)].name;
  const auto period_count = static_cast<int>(random() % 200);
  const Flow flow{.size_bytes = 14'000,
                  .source = static_cast<HostIndex>(random() % 4),
                  .destination = static_cast<HostIndex>(4 + random() % 4)};
  const std::vector<std::function<void()>> events = {
      [&] {
        run.Inject(std::array{"kill", "restart", "pause", "resume"}[random() % 4], sender);
      },
      [&] { run.InjectByCommand(random() % 2 == 0 ? "cut" : "heal", FormatWire(topology, wire)); },
      [&] { run.SetDrain(random() % 2 == 0, sender, receiver); },
      [&] { run.Stall(sender, period_count); },
      [&] { run.DropDatagrams(sender, receiver, period_count); },
      [&] { run.LosePacket(run.AddCompletedFlow(flow), LossReason::kEgressRestart); },
      [&] {
        run.Advance(period_count, [&] {
          run.Offer("tor-0-0", "tor-1-0", 10'000);
          run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", 10'000);
        });
      }};
  events[random() % events.size()]();
}

RC_GTEST_PROP(MergeTest, GivesTheSameSummaryInAnyOrder, (uint32_t seed, bool lacks_machine)) {
  const Topology topology =
      MakeTestTopology({{"tor-1-0", "agg-1-0"}, {"agg-0-0", "spine-0-0"}, {"tor-1-1"}});
  std::vector<RunResult> parts = RunOnMachines(topology, [&](ScriptedRun& run) {
    std::mt19937 random(seed);
    for (int event = 0; event < 16; ++event) ApplyRandomEvent(run, random);
  });
  std::mt19937 random(seed);
  std::ranges::shuffle(parts, random);
  if (lacks_machine) parts.pop_back();
  const nlohmann::ordered_json expected = BuildSummary(MergeRunResults(parts));
  std::ranges::shuffle(parts, random);
  RC_ASSERT(BuildSummary(MergeRunResults(parts)).dump() == expected.dump());
}

}  // namespace
}  // namespace suvi
