// Each verdict passes on the real switch core, and fails on a fabric that is broken on purpose.
#include "lab/check/evidence_collector.h"
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"
#include "lab/sim/simulation.h"
#include "lab/sim/traffic_driver.h"

namespace suvi {
namespace {

class BrokenFabricTest : public testing::Test {
 protected:
  BrokenFabricTest() {
    promised.settings.wire_sample_interval = 1;
    actual = promised;
    // At line rate for about 300 periods.
    flows.AddFlow({.size_bytes = 3'000'000, .source = 0, .destination = 4});
  }

  // Runs switches with the settings of `actual`, and judges them by those of `promised`.
  RunResult Run(const std::string& fault_rows = "") {
    const std::vector<Fault> faults =
        ParseFaults("at_s,action,target\n" + fault_rows, "faults", promised);
    SimulatedFabric fabric(actual, {}, 1);
    fabric.WaitUntilConverged();
    std::vector<std::optional<SharedState>> states;
    for (const SimulatedSwitch& process : fabric.switches()) {
      states.emplace_back(process.shared_state());
    }
    const TimePoint start_time = fabric.now();
    EvidenceCollector collector(promised, states, {start_time});
    TrafficDriver traffic(fabric, flows, 1);
    auto fault = faults.begin();
    while (!traffic.session().IsFinished() || !fabric.IsIdle()) {
      for (; fault != faults.end() && start_time + fault->time <= fabric.now(); ++fault) {
        collector.BeginFault(*fault, fabric.now());
        fabric.ApplyFault(*fault);
        collector.EndFault(*fault, fabric.now());
      }
      fabric.RunUntil(collector.Poll(fabric.now()));
    }
    const HostRecords records = traffic.session().TakeRecords(fabric.now());
    return EvaluateRun(promised, flows, records, collector.Finish(fabric.now()), {});
  }

  Topology promised = MakeTestTopology();
  Topology actual;
  FlowTable flows;
};

TEST_F(BrokenFabricTest, OrderFailsOnPlainFlowletsUnderPause) {
  const std::string faults =
      "0.5,pause,spine-0-0\n0.7,resume,spine-0-0\n1.5,pause,spine-1-0\n1.7,resume,spine-1-0\n";
  actual.settings.policy = PolicyKind::kHula;
  EXPECT_THAT(Run(faults).verdicts[Promise::kOrder], Passes());
  actual.settings.unsafe_disable_ordering = true;
  EXPECT_THAT(Run(faults).verdicts[Promise::kOrder], FailsWith("reordered"));
}

TEST_F(BrokenFabricTest, AccountingFailsOnSwitchesThatGiveUpEarly) {
  const std::string faults = "0.5,pause,tor-1-0\n2,resume,tor-1-0\n";
  EXPECT_THAT(Run(faults).verdicts[Promise::kAccounting], Passes());
  actual.settings.hold_timeout /= 10;
  EXPECT_THAT(Run(faults).verdicts[Promise::kAccounting], FailsWith("hold_timeout"));
}

TEST_F(BrokenFabricTest, FailoverFailsOnSwitchesThatDetectSlowly) {
  const std::string faults = "0.5,kill,spine-0-0\n";
  // The first flow's window fills with lost packets, and its retries take a hop by chance. These
  // start with empty windows just after the failover is due.
  for (const HostIndex destination : {5, 6, 7}) {
    flows.AddFlow(
        {.start = 60 * kPeriod, .size_bytes = 5000, .source = 1, .destination = destination});
  }
  EXPECT_THAT(Run(faults).verdicts[Promise::kFailover], Passes());
  *actual.settings.probe_period *= 8;
  EXPECT_THAT(Run(faults).verdicts[Promise::kFailover], FailsWith("agg-0-0:spine-0-0"));
}

TEST_F(BrokenFabricTest, FallbackFailsOnSwitchThatResumesBalancingLate) {
  flows.AddFlow({.start = 51 * kPeriod, .size_bytes = 2'000'000, .source = 1, .destination = 5});
  const std::string faults = "0.5,wipe,tor-0-0\n";
  EXPECT_THAT(Run(faults).verdicts[Promise::kFallback], Passes());
  *actual.settings.probe_period *= 8;
  EXPECT_THAT(Run(faults).verdicts[Promise::kFallback], FailsWith("tor-0-0 still hashed"));
}

TEST_F(BrokenFabricTest, BalanceFailsOnStaticHashing) {
  EXPECT_THAT(Run().verdicts[Promise::kBalance], Passes());
  actual.settings.policy = PolicyKind::kEcmp;
  EXPECT_THAT(Run().verdicts[Promise::kBalance], FailsWith("equally short path"));
}

TEST_F(BrokenFabricTest, BurstsWithinAnotherRackDoNotExcuseStaticHashing) {
  flows = {};
  // The flow ends before 200 periods, so only the scope of the steps decides.
  flows.AddFlow({.size_bytes = 1'700'000, .source = 0, .destination = 2});
  for (const int period : {30, 90, 150}) {
    flows.AddFlow(
        {.start = period * kPeriod, .size_bytes = 200'000, .source = 4, .destination = 5});
  }
  actual.settings.policy = PolicyKind::kEcmp;
  EXPECT_THAT(Run().verdicts[Promise::kBalance], FailsWith("equally short path"));
}

TEST_F(BrokenFabricTest, UnannouncedKillIsUnplannedPauseAndExcusesNoLoss) {
  for (const std::string_view target : {"spine-0-0", "tor-1-0"}) {
    SimulatedFabric fabric(promised, {}, 1);
    const RunResult result = SimulateRun(fabric, flows, {}, 1, [&](Duration time, size_t) {
                               if (time != 50 * kPeriod) return;
                               fabric.ApplyFault(ParseFault("kill", target, "", promised));
                             }).run;
    EXPECT_EQ(result.evidence.fabric.unplanned_pauses.size(), 1);
    EXPECT_EQ(result.HasBrokenPromise(), target == "tor-1-0") << FormatRunResult(result);
  }
}

TEST_F(BrokenFabricTest, LoneFlowsHaveSlowdownNearOne) {
  flows = {};
  Duration start = kPeriod;
  for (const HostIndex destination : {1, 2, 4}) {
    for (const uint64_t size_bytes : {100, 1400, 10'000, 300'000}) {
      flows.AddFlow({.start = start, .size_bytes = size_bytes, .destination = destination});
      start += 50 * kPeriod + kPeriod / 7;
    }
  }
  // The ideal has no batching, and leaves out record headers, which are 3% of a long flow.
  const Duration max_wait = 12 * promised.settings.batch_interval.value();
  for (const FlowResult& flow : Run().flows) {
    EXPECT_GE(flow.GetCompletionTime(), flow.ideal_time) << "flow " << flow.index;
    EXPECT_LE(flow.GetCompletionTime(), 1.03 * flow.ideal_time + max_wait) << "flow " << flow.index;
  }
}

}  // namespace
}  // namespace suvi
