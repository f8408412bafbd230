// A change of the topology that the collector notices late, or not at all, is no violation.
#include <gtest/gtest.h>

#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

// Sends a copy from tor-0-0 through an unknown switch and agg-0-0 to `next_hop`.
void SendThroughUnknownSwitch(ScriptedRun& run, std::string_view next_hop = "spine-0-0") {
  run.Send({"tor-0-0", "agg-0-1", "agg-0-0"}, next_hop, "tor-1-0", 100,
           [](HeaderSample& sample) { sample.visited[1] ^= 1; });
}

TEST(TopologyChangeTest, HeadersAreJudgedOnlyUntilTheChange) {
  for (const bool is_sent_before_change : {false, true}) {
    bool has_changed = false;
    ScriptedRun run;
    run.has_topology_changed = [&] { return has_changed; };
    run.Start();
    run.AddCompletedFlow(kInterPodFlow);
    if (is_sent_before_change) SendThroughUnknownSwitch(run);
    run.Advance(15);
    has_changed = true;
    SendThroughUnknownSwitch(run);
    run.Advance(15);
    const Verdict verdict = run.Finish().verdicts[Promise::kAccounting];
    EXPECT_EQ(verdict.outcome, is_sent_before_change ? Outcome::kFail : Outcome::kPass);
    EXPECT_EQ(verdict.violations.count, is_sent_before_change ? 1 : 0);
  }
}

TEST(TopologyChangeTest, ChangeWithinAPollIsNoticed) {
  bool has_changed = false;
  ScriptedRun run;
  run.has_topology_changed = [&] {
    if (std::exchange(has_changed, true)) return true;
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", 100, [](HeaderSample& sample) {
      sample.time += kPeriod;
      sample.port = 2;
    });
    return false;
  };
  run.Start();
  run.AddCompletedFlow(kInterPodFlow);
  run.Advance(1);
  EXPECT_THAT(run.Finish().verdicts[Promise::kAccounting], Passes());
}

TEST(TopologyChangeTest, LossAfterTheChangeFails) {
  ScriptedRun run;
  run.has_topology_changed = [] { return true; };
  run.Start();
  run.Advance(15);
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  run.RecordSwitches(run.topology.settings.hold_timeout);
  run.Advance(15);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("lost 1 packets"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("no fault explains"));
}

TEST(TopologyChangeTest, PortsThatChangedTheirLinksAreNotRead) {
  for (const int late_periods : {0, 20}) {
    bool has_changed = false;
    ScriptedRun run;
    run.GetLinkCounters("tor-0-0", "agg-0-0").tx_probe_bytes.Set(1000);
    run.has_topology_changed = [&] { return has_changed; };
    run.Start();
    const auto send_packet = [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); };
    run.Advance(5, send_packet);
    run.Inject("cut", "tor-0-0:agg-0-0");
    run.Advance(late_periods, send_packet);
    run.Advance(30);
    // The port now has a new link, which is intact and in use.
    has_changed = true;
    run.Reconfigure("tor-0-0", [](SwitchConfig& config) { config.ports[0].neighbor_label = 99; });
    ASSERT_FALSE(run.GetControl("tor-0-0", "agg-0-0").is_outgoing_cut.Get());
    ASSERT_EQ(run.GetLinkCounters("tor-0-0", "agg-0-0").tx_probe_bytes.Get(), 0);
    run.Advance(15, send_packet);
    const RunResult result = run.Finish();
    EXPECT_EQ(result.verdicts[Promise::kFailover].outcome,
              late_periods == 0 ? Outcome::kPass : Outcome::kFail);
    EXPECT_EQ(result.evidence.fabric.faults.size(), 1);
    EXPECT_EQ(result.evidence.fabric.totals.probe_bytes, 0);
  }
}

// tor-0-0 has one intact uplink. The collector is stopped for `stop_periods`, in which `link` is
// cut, tor-0-0 gives up a packet, and a new topology renumbers its ports and restores its path.
// The first snapshot is dated `snapshot_lead` before the collector's next poll.
RunResult RunStoppedAcrossCut(std::string_view link, int stop_periods,
                              Duration snapshot_lead = {}) {
  bool has_changed = false;
  ScriptedRun run;
  run.topology.settings.hold_timeout = 100 * kPeriod;
  run.has_topology_changed = [&] { return has_changed; };
  run.Start();
  run.Inject("cut", "tor-0-0:agg-0-1");
  run.Advance(30);
  run.InjectByCommand("cut", link);
  run.DropDatagrams(link.substr(0, link.find(':')), link.substr(link.find(':') + 1),
                    stop_periods + 2);
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  run.SkipPolls(stop_periods);
  has_changed = true;
  run.Reconfigure("tor-0-0", [](SwitchConfig& config) {
    std::swap(config.ports[0], config.ports[1]);
    config.ports[1].rate = Rate::FromBitsPerSecond(1e6);
    config.ports[1].delay += kPeriod;
  });
  run.Advance(1);
  for (const char* name : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) run.InjectByCommand("heal", name);
  run.RecordSwitches(run.topology.settings.hold_timeout, {}, snapshot_lead);
  run.Advance(15);
  return run.Finish();
}

TEST(TopologyChangeTest, CutThatIsFirstReadAfterTheChangeExplainsALoss) {
  for (const Duration snapshot_lead : {Duration(0), Duration(1000)}) {
    const RunResult result = RunStoppedAcrossCut("tor-0-0:agg-0-0", 200, snapshot_lead);
    EXPECT_FALSE(result.HasBrokenPromise());
    EXPECT_THAT(result.verdicts[Promise::kAccounting], Passes());
    // Two cuts and their repairs.
    ASSERT_EQ(result.evidence.fabric.faults.size(), 4);
    EXPECT_EQ(result.evidence.fabric.faults[1].fault.action, FaultAction::kCut);
  }
}

TEST(TopologyChangeTest, LossBesideAShortOrUnrelatedCutAcrossTheChangeFails) {
  for (const RunResult& result :
       {RunStoppedAcrossCut("tor-0-0:agg-0-0", 50), RunStoppedAcrossCut("tor-0-1:agg-0-0", 200)}) {
    EXPECT_EQ(result.evidence.fabric.faults.size(), 4);
    EXPECT_THAT(result.verdicts[Promise::kOrder], FailsWith("lost 1 packets"));
    EXPECT_THAT(result.verdicts[Promise::kAccounting], FailsWith("no fault explains"));
  }
}

TEST(ActionLogTest, CutThatBeginsAndEndsWhileTheRunIsStoppedExplainsALoss) {
  const auto has_broken_promise = [](bool is_healed_before_poll) {
    ScriptedRun run;
    run.topology.settings.hold_timeout = 100 * kPeriod;
    run.Start();
    run.Inject("cut", "tor-0-0:agg-0-1");
    run.Advance(30);
    run.InjectByCommand("cut", "tor-0-0:agg-0-0");
    run.DropDatagrams("tor-0-0", "agg-0-0", 202);
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
    run.SkipPolls(200);
    if (!is_healed_before_poll) run.Advance(1);
    run.InjectByCommand("heal", "tor-0-0:agg-0-0");
    run.Advance(15);
    return run.Finish().HasBrokenPromise();
  };
  EXPECT_FALSE(has_broken_promise(false));
  EXPECT_FALSE(has_broken_promise(true));
}

TEST(TopologyChangeTest, CutAtTheEndOfAStopExplainsNoEarlierLoss) {
  const auto has_broken_promise = [](bool is_stopped) {
    ScriptedRun run;
    run.topology.settings.hold_timeout = 100 * kPeriod;
    run.Start();
    run.Inject("cut", "tor-0-0:agg-0-1");
    run.Advance(30);
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
    if (is_stopped) {
      run.SkipPolls(200);
    } else {
      run.Advance(200);
    }
    run.InjectByCommand("cut", "tor-0-0:agg-0-0");
    run.Advance(1);
    run.InjectByCommand("heal", "tor-0-0:agg-0-0");
    run.Advance(15);
    return run.Finish().HasBrokenPromise();
  };
  EXPECT_TRUE(has_broken_promise(false));
  EXPECT_TRUE(has_broken_promise(true));
}

TEST(ActionLogTest, TotalLossAtTheEndOfAStopExplainsNoEarlierLoss) {
  ScriptedRun run;
  run.topology.settings.hold_timeout = 100 * kPeriod;
  run.Start();
  run.Inject("cut", "tor-0-0:agg-0-1");
  run.Advance(30);
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  run.SkipPolls(200);
  run.InjectByCommand("set-loss", "tor-0-0:agg-0-0", "1");
  run.Advance(1);
  run.InjectByCommand("set-loss", "tor-0-0:agg-0-0", "0");
  run.Advance(15);
  EXPECT_TRUE(run.Finish().HasBrokenPromise());
}

TEST(TopologyChangeTest, OutageWithinAStopBeginsAtTheLaterCut) {
  for (const auto& [early, late] :
       {std::pair("agg-0-0", "agg-0-1"), std::pair("agg-0-1", "agg-0-0")}) {
    ScriptedRun run;
    run.topology.settings.hold_timeout = 100 * kPeriod;
    run.Start();
    run.Advance(30);
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
    run.InjectByCommand("cut", std::string("tor-0-0:") + early);
    run.DropDatagrams("tor-0-0", early, 202);
    run.SkipPolls(200);
    run.InjectByCommand("cut", std::string("tor-0-0:") + late);
    run.Advance(1);
    run.InjectByCommand("heal", std::string("tor-0-0:") + late);
    run.Advance(15);
    EXPECT_THAT(run.Finish().verdicts[Promise::kAccounting], FailsWith("no fault explains"));
  }
}

// tor-0-0 gives up a packet to tor-1-0 for `reason` after 1000 periods. tor-1-0 is on machine 2,
// and the hosts of machine `address` do not run during `stall`.
Verdicts JudgeHostStall(Ipv4Address address, Interval stall,
                        LossReason reason = LossReason::kHoldTimeout) {
  Topology topology = MakeTestTopology({{"tor-1-0"}});
  topology.settings.hold_timeout = 100 * kPeriod;
  auto parts = RunOnMachines(topology, [&](ScriptedRun& run) {
    run.Advance(1000);
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), reason);
    run.Advance(150);
  });
  // The script offers the load on both machines, and the merge would add it up.
  parts.at(1).evidence.hosts.offered_bytes[0].clear();
  parts.at(address - 1).evidence.fabric.machines.at(0).host_stalls = {stall};
  return MergeRunResults(std::move(parts)).verdicts;
}

TEST(HostStallTest, LossInAStallFailsAndNamesOnlyALongStallOfTheDestination) {
  const Interval stall{1000 * kPeriod, 1100 * kPeriod};
  const Verdicts explained = JudgeHostStall(2, stall);
  const auto names_stall = FailsWith("likely cause: the destination's traffic hosts");
  EXPECT_THAT(explained[Promise::kOrder], names_stall);
  EXPECT_THAT(explained[Promise::kAccounting], names_stall);
  EXPECT_THAT(JudgeHostStall(1, stall)[Promise::kOrder], testing::Not(names_stall));
  EXPECT_THAT(JudgeHostStall(2, {stall.begin, stall.end - kPeriod})[Promise::kAccounting],
              testing::Not(names_stall));
  for (const Verdicts& verdicts :
       {JudgeHostStall(1, stall), JudgeHostStall(2, {stall.begin, stall.end - kPeriod}),
        JudgeHostStall(2, {Duration::zero(), 100 * kPeriod}),
        JudgeHostStall(2, stall, LossReason::kHostDisconnected)}) {
    EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("without a crash"));
    EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("no fault explains"));
  }
}

TEST(HostStallTest, HostStallExplainsNoTimeoutLongAfterItsEnd) {
  const Verdicts verdicts = JudgeHostStall(2, {700 * kPeriod, 800 * kPeriod});
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("no fault"));
}

TEST(ActionLogTest, OutageWithinAStopBeginsAtTheFirstFaultOfARemoteLink) {
  const auto has_broken_promise = [](bool is_cut_later) {
    Topology topology = MakeTestTopology({{"tor-0-0"}});
    topology.settings.hold_timeout = 100 * kPeriod;
    const auto script = [&](ScriptedRun& run) {
      run.Inject("cut", "tor-0-0:agg-0-1");
      run.Advance(1000);
      run.InjectByCommand("set-loss", "tor-0-0:agg-0-0", "1");
      run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
      run.SkipPolls(1000);
      if (is_cut_later) run.InjectByCommand("cut", "tor-0-0:agg-0-0");
      run.Advance(1);
      run.InjectByCommand("heal", "tor-0-0:agg-0-0");
      run.InjectByCommand("set-loss", "tor-0-0:agg-0-0", "0");
      run.Advance(15);
    };
    return MergeRunResults(RunOnMachines(topology, script)).HasBrokenPromise();
  };
  EXPECT_FALSE(has_broken_promise(false));
  EXPECT_FALSE(has_broken_promise(true));
}

// agg-0-0 forwards that copy after 50 periods. The other machine changes its topology at
// `change_time`.
Verdict JudgeUnknownSwitch(Duration change_time, std::string_view next_hop = "spine-0-0") {
  auto parts = RunOnMachines(MakeTestTopology({{"agg-0-0"}}), [&](ScriptedRun& run) {
    run.AddCompletedFlow(kInterPodFlow);
    run.Advance(50);
    SendThroughUnknownSwitch(run, next_hop);
    run.Advance(100);
  });
  parts.front().evidence.fabric.topology_change_time = change_time;
  return MergeRunResults(std::move(parts)).verdicts[Promise::kAccounting];
}

TEST(TopologyChangeTest, OnlyAnEarlierChangeOnAnotherMachineExplainsAnUnknownSwitch) {
  EXPECT_THAT(JudgeUnknownSwitch(40 * kPeriod), Passes());
  EXPECT_THAT(JudgeUnknownSwitch(40 * kPeriod, "tor-0-0"), FailsWith("that it has visited"));
  EXPECT_THAT(JudgeUnknownSwitch(100 * kPeriod), FailsWith("unknown switch"));
  EXPECT_THAT(JudgeUnknownSwitch(kOpenEnd), FailsWith("unknown switch"));
}

}  // namespace
}  // namespace suvi
