#include "lab/check/process_faults.h"

#include <gtest/gtest.h>

#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

FaultRecord MakeRecord(FaultAction action, int begin_ms, int end_ms) {
  const Duration end = std::chrono::milliseconds(end_ms);
  return {{end, action, /*target=*/0}, std::chrono::milliseconds(begin_ms), end};
}

TEST(ProcessFaultsTest, WipeThatOverlapsAKillIsNoRestart) {
  const Topology topology = ParseTopology(
      "{defaults: {link_rate: 1Mbit}, switches: [{name: a, hosts: 1}, {name: b, hosts: 1}], "
      "links: ['a:b']}",
      "topology.yaml");
  std::vector faults = {MakeRecord(FaultAction::kKill, 100, 104),
                        MakeRecord(FaultAction::kRestart, 110, 120)};
  AddProcessFault(topology, MakeRecord(FaultAction::kWipe, 102, 102), faults);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].fault.action, FaultAction::kKill);
  EXPECT_EQ(faults[1].fault.action, FaultAction::kWipe);
}

// The wipe is logged at 90 ms, and `action` hits the new process at 100 ms, before it has started.
Verdict JudgePortFailureBesideWipe(std::string_view action, int failure_time_ms) {
  ScriptedRun run;
  run.Start();
  run.AddCompletedFlow(kInterPodFlow);
  run.Advance(10);
  run.Inject(action, "tor-0-0");
  run.Advance(30);
  run.Inject("restart", "tor-0-0");
  run.Advance(10);
  run.records.port_failures.push_back({std::chrono::milliseconds(failure_time_ms), /*host=*/0});
  return run.Finish({MakeRecord(FaultAction::kWipe, 90, 90)}).verdicts[Promise::kAccounting];
}

TEST(ProcessFaultsTest, WipeJustBeforeAKillOrPauseExplainsOnlyLaterPortFailures) {
  for (const char* action : {"kill", "pause"}) {
    EXPECT_THAT(JudgePortFailureBesideWipe(action, 91), Passes()) << action;
    EXPECT_THAT(JudgePortFailureBesideWipe(action, 89), FailsWith("the port of host 0")) << action;
  }
}

}  // namespace
}  // namespace suvi
