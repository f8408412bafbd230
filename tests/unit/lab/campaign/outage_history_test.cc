#include "lab/campaign/outage_history.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "lab/campaign/loss_log.h"
#include "lab/campaign/violation.h"
#include "management/topology/clos.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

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
    fabric.SetBatchObserver(
        [this](const SimulatedSwitch& process) { history.RecordBatch(process); });
    fabric.WaitUntilConverged();
    history.SetTimeZero(fabric.now());
    for (const Fault& fault : scenario.faults) {
      fabric.RunUntil(history.time_zero() + fault.time);
      fabric.ApplyFault(fault);
    }
    fabric.RunUntil(history.time_zero() + scenario.duration);
  }

  [[nodiscard]] bool HasExemption(RackId source, HostIndex destination) const {
    return !history.ListExemptions(source, destination, {}).empty();
  }

  // For a packet from rack 0 to host 1.
  [[nodiscard]] bool IsExempt(LossReason reason, Duration send_time, Duration loss_time,
                              bool is_buffer_full = true) const {
    return std::ranges::any_of(
        history.ListExemptions(0, 1, receipt_times), [&](const Exemption& exemption) {
          return exemption.CoversLoss(reason, send_time, loss_time, is_buffer_full);
        });
  }

  Scenario scenario;
  std::vector<TimePoint> receipt_times;
  SimulatedFabric fabric{scenario.topology, MachineModel{}, /*seed=*/1};
  OutageHistory history{fabric, scenario};
};

TEST(OutageHistoryTest, ShortPausesLossAndFaultsBesideAPathExemptNoTimeout) {
  for (const char* rows :
       {"0,pause,tor-0-1,\n0.035,resume,tor-0-1,",
        "0,set-loss,tor-0-1:agg-0-0,0.5\n0,set-loss,tor-0-1:agg-0-1,0.5",
        "0,kill,agg-0-0,\n0.1,restart,agg-0-0,", "0,pause,tor-0-2,\n0.1,resume,tor-0-2,"}) {
    EXPECT_FALSE(RecordedRun(rows).HasExemption(0, 1)) << rows;
  }
}

TEST(OutageHistoryTest, LongPartitionExemptsOnlyPacketsSentUntilItsEndIsKnown) {
  const RecordedRun run(
      "0,cut,tor-0-1:agg-0-0,\n0.01,pause,agg-0-1,\n0.06,resume,agg-0-1,\n"
      "0.06,heal,tor-0-1:agg-0-0,");
  EXPECT_TRUE(run.IsExempt(LossReason::kHoldTimeout, 61ms, 61ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kHoldTimeout, 139ms, 139ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kHoldTimeout, 20ms, 139ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kHoldTimeout, 20ms, 45ms)) << "before hold_timeout";
  EXPECT_FALSE(run.HasExemption(0, 2));
}

TEST(OutageHistoryTest, OnlyADestinationThatIsGoneExemptsALossFromABufferWithRoom) {
  const auto is_exempt = [](const RecordedRun& run, LossReason reason = LossReason::kHoldTimeout) {
    return run.IsExempt(reason, 20ms, 100ms, /*is_buffer_full=*/false);
  };
  EXPECT_TRUE(is_exempt(RecordedRun("0,kill,tor-0-1,\n0.15,restart,tor-0-1,")));
  EXPECT_FALSE(is_exempt(RecordedRun("0,pause,tor-0-1,\n0.15,resume,tor-0-1,")));
  EXPECT_FALSE(is_exempt(RecordedRun(
      "0,kill,agg-0-0,\n0,pause,agg-0-1,\n0.15,restart,agg-0-0,\n0.15,resume,agg-0-1,")));
  RecordedRun run("");
  run.scenario.outages = {{1, 10ms, 150ms, /*is_disconnected=*/false}};
  EXPECT_FALSE(is_exempt(run));
  run.scenario.outages[0].is_disconnected = true;
  EXPECT_TRUE(is_exempt(run, LossReason::kHostDisconnected));
}

TEST(OutageHistoryTest, CrashThatKeepsTheStateExemptsNothing) {
  const RecordedRun run("0,set-loss,tor-0-2:agg-0-0,0.1\n0.01,restart,tor-0-1,");
  EXPECT_FALSE(run.HasExemption(0, 1));
  EXPECT_FALSE(run.HasExemption(1, 0));
}

TEST(OutageHistoryTest, WipeOfTheSourceExemptsOnlyWhatItsStartCounts) {
  const RecordedRun run("0.01,wipe,tor-0-0,");
  EXPECT_TRUE(run.IsExempt(LossReason::kIngressCrash, 5ms, 10ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kIngressCrash, 5ms, 9ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kIngressCrash, 5ms, 11ms));
  EXPECT_EQ(run.history.ListExemptions(0, 1, {}).size(), 1);
  EXPECT_EQ(run.history.ListExemptions(1, 0, {}).size(), 1);
  EXPECT_FALSE(run.HasExemption(1, 2));
}

TEST(OutageHistoryTest, WipeOfTheDestinationExemptsOnlyPacketsSentUntilItsDeathIsKnown) {
  const RecordedRun run("0.01,kill,tor-0-1,\n0.1,wipe,tor-0-1,");
  EXPECT_TRUE(run.IsExempt(LossReason::kEgressRestart, 12ms, 105ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kEgressRestart, 12ms, 95ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kEgressRestart, 61ms, 105ms));
  EXPECT_FALSE(RecordedRun("0.01,wipe,tor-0-1,").IsExempt(LossReason::kEgressRestart, 50ms, 50ms));
}

TEST(OutageHistoryTest, HostOutageExemptsNoPacketSentAfterItsEnd) {
  RecordedRun run("0.061,pause,tor-0-0,\n0.09,resume,tor-0-0,");
  run.scenario.outages = {{1, 10ms, 60ms, /*is_disconnected=*/true}};
  EXPECT_TRUE(run.IsExempt(LossReason::kHostDisconnected, 59ms, 90ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kHostDisconnected, 61ms, 90ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kHostDisconnected, 5ms, 49ms));
}

TEST(OutageHistoryTest, ShortDisconnectionsExemptOnlyOldPacketsOfAHostThatReceivesNone) {
  RecordedRun run("");
  run.scenario.outages = {{1, 0ms, 30ms, /*is_disconnected=*/true},
                          {1, 32ms, 60ms, /*is_disconnected=*/true}};
  EXPECT_TRUE(run.IsExempt(LossReason::kHostDisconnected, 19ms, 60ms));
  EXPECT_FALSE(run.IsExempt(LossReason::kHostDisconnected, 21ms, 70ms));
  run.receipt_times = {run.history.time_zero() + 31ms};
  EXPECT_FALSE(run.IsExempt(LossReason::kHostDisconnected, 19ms, 60ms));
}

// Host 1 is disconnected from 100 ms to 150 ms, and none of the packets from host 0 arrives.
void CheckDrops(std::initializer_list<Duration> send_times,
                std::initializer_list<Duration> drop_times) {
  RecordedRun run("");
  run.scenario.outages = {{1, 100ms, 150ms, /*is_disconnected=*/true}};
  const TimePoint time_zero = run.history.time_zero();
  PacketLedger ledger;
  const uint32_t flow = ledger.AddFlow({.source = 0, .destination = 1});
  for (const Duration time : send_times) ledger.RecordSend(flow, {}, time_zero + time);
  LossLog log(run.scenario.topology.addresses.rack_count());
  const SimulatedSwitch& tor = run.fabric.switches()[0];
  for (const Duration time : drop_times) {
    tor.shared_state().counters().dropped[LossReason::kHostDisconnected].Add();
    log.RecordLosses(tor, time_zero + time);
  }
  log.CheckLosses(run.scenario.topology, run.history, ledger);
}

TEST(LossLogTest, EachMissingPacketNeedsItsOwnCountWithinAnExemption) {
  EXPECT_NO_THROW(CheckDrops({110ms, 145ms}, {142ms, 148ms}));
  EXPECT_THROW(CheckDrops({10ms}, {20ms}), Violation) << "before the outage";
  EXPECT_THROW(CheckDrops({144ms, 145ms}, {142ms, 148ms}), Violation) << "before both packets";
  EXPECT_THROW(CheckDrops({110ms, 111ms}, {148ms}), Violation) << "an uncounted packet";
  EXPECT_THROW(CheckDrops({110ms}, {142ms, 148ms}), Violation) << "a drop without a packet";
}

TEST(OutageHistoryTest, DetectsASessionResetOnALinkWithoutACause) {
  const RecordedRun run("0.01,restart,tor-0-1,");
  EXPECT_NO_THROW(run.history.CheckSessions());
  run.fabric.switches()[0].shared_state().counters().links[0].session_reset_count.Add();
  EXPECT_THROW(run.history.CheckSessions(), Violation);
}

}  // namespace
}  // namespace suvi
