// Each verdict passes on the real switch core, and fails on a fabric that is broken on purpose.
#include "lab/check/evidence_collector.h"
#include "lab/check/fabric_state.h"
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
        ParseFaults("at_s,action,target,value\n" + fault_rows, "faults", promised);
    const std::vector<Fault> unplanned_faults =
        ParseFaults("at_s,action,target\n" + unplanned_rows, "faults", promised);
    auto unplanned = unplanned_faults.begin();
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
      while (unplanned != unplanned_faults.end() && start_time + unplanned->time <= fabric.now()) {
        fabric.ApplyFault(*unplanned++);
      }
      fabric.RunUntil(collector.Poll(fabric.now()));
    }
    const HostRecords records = traffic.session().TakeRecords(fabric.now());
    return EvaluateRun(promised, flows, records, collector.Finish(fabric.now()), {});
  }

  // For a fault at 50 periods.
  void AddHashedFlowsAroundFault() {
    // Static hashing puts some of these on each plane, in the periods after the failover is due.
    actual.settings.policy = PolicyKind::kEcmp;
    for (int index = 0; index < 24; ++index) {
      flows.AddFlow({.start = (45 + index) * kPeriod,
                     .size_bytes = 1000,
                     .source = 2,
                     .destination = 5U + index % 3});
    }
  }

  Topology promised = MakeTestTopology();
  Topology actual;
  FlowTable flows;
  // Faults of which the collector is not told.
  std::string unplanned_rows;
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
  const std::string faults = "0.5,kill,tor-1-0\n2,restart,tor-1-0\n";
  EXPECT_THAT(Run(faults).verdicts[Promise::kAccounting], Passes());
  actual.settings.hold_timeout /= 10;
  EXPECT_THAT(Run(faults).verdicts[Promise::kAccounting], FailsWith("hold_timeout"));
}

TEST_F(BrokenFabricTest, IcmpErrorsAreNoDeliveredPackets) {
  promised.settings.hold_timeout = actual.settings.hold_timeout = 50 * kPeriod;
  const RunResult result = Run("0.5,cut,tor-1-0:agg-1-0\n0.5,cut,tor-1-0:agg-1-1\n");
  EXPECT_GT(result.evidence.fabric.totals.dropped[LossReason::kHoldTimeout].Get(), 0);
  EXPECT_THAT(result.verdicts[Promise::kAccounting], Passes());
}

TEST_F(BrokenFabricTest, EarlyRestartExemptsNoLaterLossOfALongFlow) {
  flows = {};
  flows.AddFlow({.size_bytes = 500'000, .rate_bps = 1e6, .source = 0, .destination = 4});
  const std::string faults = "0.3,restart,tor-1-0\n1.5,kill,tor-1-0\n3,restart,tor-1-0\n";
  EXPECT_FALSE(Run(faults).HasBrokenPromise());
  actual.settings.hold_timeout /= 10;
  const Verdicts verdicts = Run(faults).verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("without a crash of its source ToR"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("hold_timeout"));
}

TEST_F(BrokenFabricTest, FailoverFailsOnSwitchesThatDetectSlowly) {
  const std::string faults = "0.5,kill,spine-0-0\n";
  AddHashedFlowsAroundFault();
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

TEST_F(BrokenFabricTest, BurstsWithinAnotherRackDoNotExemptStaticHashing) {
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

TEST_F(BrokenFabricTest, UnannouncedKillIsUnplannedPauseAndExemptsNoLoss) {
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

TEST_F(BrokenFabricTest, FailoverFailsOnSwitchesThatDetectAnUnplannedPauseSlowly) {
  unplanned_rows = "0.5,pause,spine-0-0\n1,resume,spine-0-0\n";
  AddHashedFlowsAroundFault();
  EXPECT_THAT(Run().verdicts[Promise::kFailover], Passes());
  *actual.settings.probe_period *= 8;
  EXPECT_THAT(Run().verdicts[Promise::kFailover], FailsWith("agg-0-0:spine-0-0"));
}

TEST_F(BrokenFabricTest, WiresShowTheRoundTripOfADelayedLink) {
  const FabricEvidence fabric = Run("0.5,set-delay,tor-0-0:agg-0-0,40ms\n").evidence.fabric;
  EXPECT_THAT(fabric.unplanned_pauses, testing::IsEmpty());
  Duration longest{};
  for (const LinkDelay& delay : fabric.link_delays) {
    EXPECT_EQ(FormatWire(promised, delay.wire & ~1U), "tor-0-0:agg-0-0");
    longest = std::max(longest, delay.round_trip);
  }
  // An echo waits for the next probe, for which the checker allows one period.
  EXPECT_NEAR(ToSeconds(longest), 0.08, 1.2 * ToSeconds(kPeriod));
}

TEST_F(BrokenFabricTest, WiresShowNoDelayOrPauseForLostOrUnsentProbes) {
  *actual.settings.probe_period *= 8;
  const FabricEvidence fabric = Run("0.5,set-loss,tor-0-0:agg-0-0,50%\n").evidence.fabric;
  EXPECT_THAT(fabric.unplanned_pauses, testing::IsEmpty());
  // No link has shown a round trip before its first echo of the run.
  EXPECT_THAT(fabric.link_delays,
              testing::Each(testing::Field(&LinkDelay::begin, Duration::zero())));
}

TEST_F(BrokenFabricTest, NoFlowBeatsItsIdealOnUnevenLinks) {
  // The first plane is slow and long, and the second too slow for a host's link.
  for (TopologyLink& link : promised.links) {
    const bool is_first_plane = std::ranges::any_of(link.switches, [&](SwitchId id) {
      return promised.switches[id].name.starts_with("agg") &&
             promised.switches[id].name.ends_with('0');
    });
    link.rate = Rate::FromBitsPerSecond(is_first_plane ? 1e6 : 3e6);
    link.delay = is_first_plane ? kPeriod / 2 : kPeriod / 100;
  }
  promised.switches[0].host_ports[1].rate = Rate::FromBitsPerSecond(1e6);
  actual = promised;
  flows = {};
  Duration start = kPeriod;
  for (const auto& [source, destination] : {std::pair(0U, 4U), {1, 4}, {4, 1}, {0, 1}, {1, 0}}) {
    for (const uint64_t size_bytes : {1, 1400, 1401, 2800, 20'000}) {
      flows.AddFlow(
          {.start = start, .size_bytes = size_bytes, .source = source, .destination = destination});
      start += 25 * kPeriod + kPeriod / 7;
    }
  }
  for (const FlowResult& flow : Run().flows) {
    EXPECT_GE(flow.GetCompletionTime(), flow.ideal_time) << "flow " << flow.index;
  }
}

TEST_F(BrokenFabricTest, CountsTheBytesOfWholeFlowletsAndThePacketsOfEachChoice) {
  actual.settings.elephant_flowlet_packets = 4;
  const SwitchTotals elephant = Run().evidence.fabric.totals;
  EXPECT_GT(elephant.split_flowlet_bytes, 0.99 * elephant.flowlet_bytes);
  EXPECT_NEAR(1.0 * elephant.flowlet_packets / elephant.first_hop_choices, 4, 0.5);
  flows = {};
  flows.AddFlow({.size_bytes = 2000, .source = 0, .destination = 4});
  const SwitchTotals small = Run().evidence.fabric.totals;
  EXPECT_GT(small.flowlet_bytes, 2000);
  EXPECT_EQ(small.split_flowlet_bytes, 0);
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
  // Such a flow uses up the batching budget, so its last packet and the notice each wait an
  // interval.
  const Duration max_wait = 2 * promised.settings.batch_interval.value();
  for (const FlowResult& flow : Run().flows) {
    EXPECT_GE(flow.GetCompletionTime(), flow.ideal_time) << "flow " << flow.index;
    EXPECT_LE(flow.GetCompletionTime(), 1.03 * flow.ideal_time + max_wait) << "flow " << flow.index;
  }
}

}  // namespace
}  // namespace suvi
