#include "lab/campaign/outage_history.h"

#include <gtest/gtest.h>

#include "lab/campaign/violation.h"
#include "management/topology/clos.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kNeverOccurred = Duration::min();

// Three racks of one host under two aggregation switches, with a hold_timeout of 40 periods.
Scenario MakeScenario(std::string_view fault_rows) {
  Scenario scenario;
  scenario.topology = BuildClos({.tors_per_pod = 3,
                                 .aggs_per_pod = 2,
                                 .spines_per_plane = 0,
                                 .link_rate = Rate::FromBitsPerSecond(1e8)});
  scenario.topology.settings.probe_period = 1ms;
  scenario.topology.settings.batch_interval = std::chrono::microseconds(250);
  scenario.topology.settings.hold_timeout = 40ms;
  scenario.duration = 200ms;
  scenario.faults = ParseFaults("at_s,action,target,value\n" + std::string(fault_rows), "faults",
                                scenario.topology);
  return scenario;
}

struct RecordedRun {
  explicit RecordedRun(std::string_view fault_rows) : scenario(MakeScenario(fault_rows)) {
    fabric.WaitUntilConverged();
    history.SetTimeZero(fabric.now());
    for (const Fault& fault : scenario.faults) {
      fabric.RunUntil(history.time_zero() + fault.time);
      fabric.ApplyFault(fault);
    }
    fabric.RunUntil(history.time_zero() + scenario.duration);
  }

  Scenario scenario;
  SimulatedFabric fabric{scenario.topology, MachineModel{}, /*seed=*/1};
  OutageHistory history{fabric, scenario};
};

TEST(OutageHistoryTest, ShortPausesLossAndFaultsBesideAPathExcuseNoTimeout) {
  for (const char* rows :
       {"0,pause,tor-0-1,\n0.035,resume,tor-0-1,",
        "0,set-loss,tor-0-1:agg-0-0,0.5\n0,set-loss,tor-0-1:agg-0-1,0.5",
        "0,kill,agg-0-0,\n0.1,restart,agg-0-0,", "0,pause,tor-0-2,\n0.1,resume,tor-0-2,"}) {
    EXPECT_EQ(RecordedRun(rows).history.GetLastTimeoutTime(0, 1), kNeverOccurred) << rows;
  }
}

TEST(OutageHistoryTest, LongPartitionExcusesOnlyPacketsSentUntilItsEndIsKnown) {
  const RecordedRun run(
      "0,cut,tor-0-1:agg-0-0,\n0.01,pause,agg-0-1,\n0.06,resume,agg-0-1,\n"
      "0.06,heal,tor-0-1:agg-0-0,");
  EXPECT_GT(run.history.GetLastTimeoutTime(0, 1), 60ms);
  EXPECT_LT(run.history.GetLastTimeoutTime(0, 1), 140ms);
  EXPECT_EQ(run.history.GetLastTimeoutTime(0, 2), kNeverOccurred);
}

TEST(OutageHistoryTest, CrashThatKeepsTheStateExcusesNothing) {
  const RecordedRun run("0.01,restart,tor-0-1,");
  EXPECT_EQ(run.history.GetLastWipeTime(1), kNeverOccurred);
  EXPECT_EQ(run.history.GetLastEgressRestartTime(1), kNeverOccurred);
  EXPECT_EQ(run.history.GetLastDisconnectionTime(0, 1), kNeverOccurred);
  EXPECT_EQ(run.history.GetLastTimeoutTime(0, 1), kNeverOccurred);
}

TEST(OutageHistoryTest, WipeExcusesOnlyItsOwnRack) {
  const RecordedRun run("0.01,wipe,tor-0-1,");
  EXPECT_EQ(run.history.GetLastWipeTime(1), 10ms);
  EXPECT_LT(run.history.GetLastEgressRestartTime(1), 60ms);
  EXPECT_EQ(run.history.GetLastWipeTime(0), kNeverOccurred);
  EXPECT_EQ(run.history.GetLastEgressRestartTime(0), kNeverOccurred);
  EXPECT_EQ(run.history.GetLastDisconnectionTime(1, 0), kNeverOccurred);
}

TEST(OutageHistoryTest, DetectsASessionResetOnALinkWithoutACause) {
  const RecordedRun run("0.01,restart,tor-0-1,");
  EXPECT_NO_THROW(run.history.CheckSessions());
  run.fabric.switches()[0].shared_state().counters().links[0].session_reset_count.Add();
  EXPECT_THROW(run.history.CheckSessions(), Violation);
}

}  // namespace
}  // namespace suvi
