// The campaign kills ToRs at random steps among other faults. These tests try every step, and cover
// what the campaign has no verdict for.
#include <gmock/gmock.h>

#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// Hosts 0 and 1 are in the rack that crashes, and hosts 2 and 3 in the other.
struct TwoRacks {
  static Topology BuildTopology() {
    Topology topology = BuildClos({1, 2, 1, 1, 2, Rate::FromBitsPerSecond(kLinkBps)});
    ApplyTestSettings(topology, {"hold_timeout=100ms"});
    return topology;
  }

  // Leaves 5 packets in each direction in custody, and the first ToR dead.
  void KillWithPackets() {
    fabric.Inject("pause", "agg-0-0");
    hosts.Send(0, 2, 5);
    hosts.Send(2, 0, 5);
    fabric.RunFor(2ms);
    fabric.Inject("kill", "tor-0-0");
    fabric.Inject("restart", "agg-0-0");
  }
  void RestartAndDrain() {
    fabric.Inject("restart", "tor-0-0");
    fabric.RunFor(1ms);
    EXPECT_TRUE(fabric.WaitUntil([&] { return fabric.IsIdle(); }, 90ms));
  }

  TestFabric fabric{BuildTopology()};
  ScriptedHosts hosts{fabric};
  SimulatedSwitch& process = fabric.GetProcess(0);
  const SwitchCounters& counters = fabric.GetCounters("tor-0-0");
  const SwitchCounters& peer_counters = fabric.GetCounters("tor-0-1");
};

uint64_t CountLosses(const SwitchCounters& counters, LossReason reason) {
  return counters.dropped[reason].Get() + counters.unconfirmed[reason].Get();
}

TEST(CrashRecoveryTest, KillAtEveryStepLosesNothingAndKeepsTheCountersExact) {
  for (size_t step = 1; !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    TwoRacks racks;
    racks.hosts.Send(0, 2, 2);
    racks.hosts.Send(2, 1, 2);
    racks.hosts.Send(1, 0, 2);
    racks.process.ScheduleKill(step);
    racks.fabric.RunFor(5ms);
    if (racks.process.state() != ProcessState::kDead) {
      EXPECT_GT(step, 100);
      break;
    }
    racks.RestartAndDrain();
    EXPECT_EQ(racks.hosts.CountMissingPackets(), 0);
    EXPECT_EQ(racks.counters.confirmed.Get(), racks.counters.accepted.Get());
    EXPECT_EQ(racks.peer_counters.confirmed.Get(), racks.peer_counters.accepted.Get());
    EXPECT_EQ(racks.counters.delivered.Get() + racks.peer_counters.delivered.Get(),
              racks.counters.accepted.Get() + racks.peer_counters.accepted.Get());
  }
}

TEST(CrashRecoveryTest, OnlyThePeerGivesUpAfterADowntimeOverHoldTimeout) {
  TwoRacks racks;
  racks.KillWithPackets();
  racks.fabric.RunFor(200ms);
  racks.RestartAndDrain();
  EXPECT_EQ(CountLosses(racks.counters, LossReason::kHoldTimeout), 0);
  EXPECT_EQ(CountLosses(racks.peer_counters, LossReason::kHoldTimeout), 5);
  racks.fabric.WaitUntilConverged();
  racks.hosts.Send(0, 2, 5);
  racks.hosts.Send(2, 0, 5);
  racks.fabric.RunFor(20ms);
  EXPECT_EQ(racks.hosts.CountMissingPackets(), 5);
}

TEST(CrashRecoveryTest, OlderCopyIsRefusedAndLaterPacketsArrive) {
  TwoRacks racks;
  const Bytes memory = racks.process.GetCustodyBytes();
  const std::vector<uint8_t> copy(memory.begin(), memory.end());
  racks.KillWithPackets();
  std::ranges::copy(copy, racks.process.GetCustodyBytes().begin());
  racks.RestartAndDrain();
  EXPECT_THAT(racks.process.core().discard_reason(), testing::HasSubstr("commit count"));
  EXPECT_EQ(CountLosses(racks.counters, LossReason::kIngressCrash), 5);
  const size_t missing_count = racks.hosts.CountMissingPackets();
  EXPECT_EQ(missing_count, 5 + CountLosses(racks.peer_counters, LossReason::kEgressRestart));
  racks.hosts.Send(0, 2, 5);
  racks.hosts.Send(2, 0, 5);
  racks.fabric.RunFor(50ms);
  EXPECT_EQ(racks.hosts.CountMissingPackets(), missing_count);
}

}  // namespace
}  // namespace suvi
