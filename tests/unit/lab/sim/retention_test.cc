// Packets for a destination that may only be slow outlast hold_timeout, unless another flow needs
// their space. Those for a destination that is gone do not.
#include <gtest/gtest-spi.h>

#include "core/runtime/switch_limits.h"
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

constexpr Duration kHoldTimeout = 100ms;
// Hosts 0 and 1 are in the rack of tor-0-0.
constexpr HostIndex kSlowHost = 2;
constexpr HostIndex kHealthyHost = 4;
// 500 for each port: 60 ms at the link's rate.
constexpr const char* kSmallHoldBuffer = "hold_buffer=1000";

Topology BuildPod(size_t machine_count, const char* hold_buffer) {
  Topology topology = BuildClos({.pods = 1,
                                 .tors_per_pod = 3,
                                 .aggs_per_pod = 2,
                                 .spines_per_plane = 0,
                                 .hosts_per_rack = 2,
                                 .link_rate = Rate::FromBitsPerSecond(kLinkBps)});
  ApplyTestSettings(topology, {"hold_timeout=100ms", hold_buffer});
  if (machine_count > 1) PlaceOnMachines(topology, machine_count);
  return topology;
}

struct Outage {
  const char* action;
  std::vector<const char*> targets;
  const char* repair;
  const char* value = "";
  const char* repair_value = "";
  size_t machine_count = 1;
};

const std::vector kUplinks = {"agg-0-0:tor-0-1", "agg-0-1:tor-0-1"};
const Outage kPausedTor = {"pause", {"tor-0-1"}, "resume"};
const std::vector<Outage> kSilences = {kPausedTor,
                                       {"pause", {"agg-0-0", "agg-0-1"}, "resume"},
                                       {"set-loss", kUplinks, "set-loss", "99.9%", "0"},
                                       {"set-loss", kUplinks, "set-loss", "100%", "0"},
                                       {"kill", {"tor-0-1"}, "restart", "", "", 5}};

struct TestPod {
  explicit TestPod(size_t machine_count = 1, const char* hold_buffer = "hold_buffer=auto")
      : fabric(BuildPod(machine_count, hold_buffer)) {}

  void Begin(const Outage& outage) {
    for (const char* target : outage.targets) fabric.Inject(outage.action, target, outage.value);
  }
  void Repair(const Outage& outage) {
    for (const char* target : outage.targets)
      fabric.Inject(outage.repair, target, outage.repair_value);
  }
  [[nodiscard]] uint64_t CountGivenUp(HostPortIndex port = 0) const {
    return fabric.GetCounters("tor-0-0").host_ports[port].given_up.Get();
  }
  [[nodiscard]] bool WaitUntilDelivered() {
    return fabric.WaitUntil([&] { return hosts.CountMissingPackets() == 0; }, 2s);
  }

  [[nodiscard]] bool WaitForHealthyHost(Duration timeout) {
    const Counter& count = fabric.GetCounters("tor-0-2").delivered;
    return fabric.WaitUntil([&, old_count = count.Get()] { return count.Get() > old_count; },
                            timeout);
  }

  TestFabric fabric;
  ScriptedHosts hosts{fabric};
};

TEST(RetentionTest, SilentRackGetsItsPacketsAfterTenTimesHoldTimeout) {
  for (const Outage& outage : kSilences) {
    SCOPED_TRACE(testing::Message() << outage.action << " " << outage.targets[0] << outage.value);
    TestPod pod(outage.machine_count);
    pod.Begin(outage);
    for (int index = 0; index < 10; ++index) {
      pod.hosts.Send(0, kSlowHost, 10);
      pod.hosts.Send(kSlowHost, 0, 10);
      pod.hosts.Send(0, 1, 10);
      pod.fabric.RunFor(kHoldTimeout);
    }
    pod.Repair(outage);
    EXPECT_TRUE(pod.WaitUntilDelivered()) << pod.hosts.CountMissingPackets();
  }
}

TEST(RetentionTest, SilentRackIsGivenUpAfterTheRetentionTimeout) {
  TestPod pod;
  pod.Begin(kPausedTor);
  pod.hosts.Send(0, kSlowHost, 10);
  pod.fabric.RunFor(kRetentionHoldTimeouts * kHoldTimeout);
  EXPECT_EQ(pod.CountGivenUp(), 0);
  pod.fabric.RunFor(3 * kHoldTimeout / 2);
  EXPECT_EQ(pod.CountGivenUp(), 10);
  // Another channel does not wait that long again.
  pod.hosts.Send(0, kSlowHost + 1, 10);
  pod.fabric.RunFor(3 * kHoldTimeout / 2);
  EXPECT_EQ(pod.CountGivenUp(), 20);
}

TEST(RetentionTest, RackThatIsGoneIsGivenUpAfterHoldTimeout) {
  for (const Outage& outage : std::vector<Outage>{{"kill", {"tor-0-1"}, "restart"},
                                                  {"kill", {"agg-0-0", "agg-0-1"}, "restart"},
                                                  {"cut", kUplinks, "heal"},
                                                  {"cut-one-way", kUplinks, "heal"}}) {
    SCOPED_TRACE(testing::Message() << outage.action << " " << outage.targets[0]);
    TestPod pod;
    pod.Begin(outage);
    pod.hosts.Send(0, kSlowHost, 10);
    pod.fabric.RunFor(kHoldTimeout);
    EXPECT_EQ(pod.CountGivenUp(), 0);
    pod.fabric.RunFor(kHoldTimeout / 4);
    EXPECT_EQ(pod.CountGivenUp(), 10);
  }
}

// tor-0-1 has one drained path, and another that is cut. The drain is at either end of its uplink,
// or of the whole switch above.
class DrainedPathTest : public testing::TestWithParam<int> {
 protected:
  DrainedPathTest() {
    SetDrained(true);
    pod_.fabric.Inject("cut", "agg-0-1:tor-0-1");
    pod_.fabric.RunFor(kHoldTimeout / 2);
    pod_.hosts.Send(0, kSlowHost, 10);
  }
  void SetDrained(bool is_drained) {
    const SharedState& aggregation = pod_.fabric.GetSwitch("agg-0-0").shared_state();
    const SharedState& tor = pod_.fabric.GetSwitch("tor-0-1").shared_state();
    const std::array drains = {&tor.GetWireControl(0).is_drained,
                               &aggregation.GetWireControl(1).is_drained,
                               &aggregation.is_drained()};
    drains[GetParam()]->Set(is_drained);
  }

  TestPod pod_;
};
INSTANTIATE_TEST_SUITE_P(RetentionTest, DrainedPathTest, testing::Range(0, 3));

TEST_P(DrainedPathTest, PacketsWaitForTheEndOfTheDrain) {
  pod_.fabric.RunFor(10 * kHoldTimeout);
  EXPECT_EQ(pod_.hosts.CountMissingPackets(), 10);
  SetDrained(false);
  EXPECT_TRUE(pod_.WaitUntilDelivered());
}

TEST_P(DrainedPathTest, DeadRackIsGivenUpAfterHoldTimeout) {
  pod_.fabric.Inject("kill", "tor-0-1");
  pod_.fabric.RunFor(2 * kHoldTimeout);
  EXPECT_EQ(pod_.CountGivenUp(), 10);
}

TEST(RetentionTest, DeadSwitchBesideAStarvedOneLosesNothing) {
  TestPod pod;
  pod.fabric.Inject("kill", "agg-0-0");
  pod.fabric.Inject("pause", "agg-0-1");
  pod.hosts.Send(0, kSlowHost, 10);
  pod.fabric.RunFor(5 * kHoldTimeout);
  pod.fabric.Inject("resume", "agg-0-1");
  EXPECT_TRUE(pod.WaitUntilDelivered());
}

TEST(RetentionTest, TorDeliversWhatItHeldHoweverLongItWasAway) {
  for (const Outage& outage :
       std::vector<Outage>{{"kill", {"tor-0-0"}, "restart"}, {"pause", {"tor-0-0"}, "resume"}}) {
    SCOPED_TRACE(outage.action);
    TestPod pod;
    pod.hosts.SetReading(kSlowHost, false);
    pod.hosts.Send(0, kSlowHost, 500);
    pod.fabric.RunFor(70ms);
    ASSERT_GT(pod.fabric.GetCounters("tor-0-0").GetInCustody(), 100);
    pod.Begin(outage);
    pod.fabric.RunFor(3 * kRetentionHoldTimeouts * kHoldTimeout);
    pod.Repair(outage);
    pod.fabric.RunFor(kHoldTimeout);
    pod.hosts.SetReading(kSlowHost, true);
    EXPECT_TRUE(pod.WaitUntilDelivered());
  }
}

// The packets take four times the automatic hold buffer.
TEST(RetentionTest, PortWithOnlyOneStalledHostGetsBackpressure) {
  for (const char* hold_buffer : {"hold_buffer=auto", kSmallHoldBuffer}) {
    SCOPED_TRACE(hold_buffer);
    TestPod pod(1, hold_buffer);
    pod.fabric.RunFor(2 * kHoldTimeout);
    pod.hosts.SetReading(kSlowHost, false);
    pod.hosts.Send(0, kSlowHost, 6000);
    pod.fabric.RunFor(10 * kHoldTimeout);
    EXPECT_LT(pod.fabric.GetCounters("tor-0-0").accepted.Get(), 5000);
    pod.hosts.SetReading(kSlowHost, true);
    EXPECT_TRUE(pod.WaitUntilDelivered());
  }
}

TEST(RetentionTest, FlowThatEndedAtTheStallCostsAStalledHostNoPacket) {
  TestPod pod;
  pod.hosts.Send(0, kHealthyHost, 1);
  pod.hosts.SetReading(kSlowHost, false);
  pod.hosts.Send(0, kSlowHost, 6000);
  pod.fabric.RunFor(10 * kHoldTimeout);
  pod.hosts.SetReading(kSlowHost, true);
  EXPECT_TRUE(pod.WaitUntilDelivered());
}

TEST(RetentionTest, SilentRackLosesNothingUntilItWouldPauseThePort) {
  TestPod pod;
  pod.Begin(kPausedTor);
  // More than the link carries in hold_timeout.
  pod.hosts.Send(0, kSlowHost, 1800);
  pod.fabric.RunFor(10 * kHoldTimeout);
  pod.Repair(kPausedTor);
  EXPECT_TRUE(pod.WaitUntilDelivered());
}

// The link carries the 6000 packets in 7.3 times hold_timeout.
TEST(RetentionTest, NewFlowDoesNotWaitForASilentRack) {
  TestPod pod;
  pod.fabric.RunFor(2 * kHoldTimeout);
  pod.Begin(kPausedTor);
  pod.hosts.Send(0, kSlowHost, 6000);
  pod.hosts.Send(0, kHealthyHost, 1);
  EXPECT_TRUE(pod.WaitForHealthyHost(8 * kHoldTimeout));
}

// A stream cannot show it; see journal/space-behind-a-paused-port.md.
TEST(KnownIssueTest, NewFlowDoesNotWaitForAStalledHost) {
  TestPod pod;
  pod.fabric.RunFor(2 * kHoldTimeout);
  pod.hosts.SetReading(kSlowHost, false);
  pod.hosts.Send(0, kSlowHost, 3500);
  pod.hosts.Send(0, kHealthyHost, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pod.WaitForHealthyHost(6 * kHoldTimeout)), "Healthy");
  EXPECT_TRUE(pod.WaitForHealthyHost((kRetentionHoldTimeouts - 3) * kHoldTimeout));
}

TEST(RetentionTest, SparseFlowGoesOnBesideSeveralStalledHosts) {
  for (const bool is_tor_paused : {false, true}) {
    SCOPED_TRACE(is_tor_paused);
    TestPod pod(1, "hold_buffer=100");
    const auto send_to_slow_hosts = [&](int round_count) {
      for (int index = 0; index < 2 * round_count; ++index)
        pod.hosts.Send(0, kSlowHost + index % 2, 1);
    };
    pod.hosts.Send(0, kHealthyHost, 1);
    send_to_slow_hosts(10);
    ASSERT_TRUE(pod.WaitUntilDelivered());
    if (is_tor_paused) pod.Begin(kPausedTor);
    for (const HostIndex host : {kSlowHost, kSlowHost + 1}) pod.hosts.SetReading(host, false);
    send_to_slow_hosts(380);
    pod.hosts.Send(0, kHealthyHost, 1);
    EXPECT_TRUE(pod.WaitForHealthyHost(3 * kHoldTimeout));
  }
}

TEST(RetentionTest, OtherFlowGoesOnAfterARestartWithAFullPort) {
  for (const bool is_tor_paused : {false, true}) {
    SCOPED_TRACE(is_tor_paused);
    TestPod pod(1, "hold_buffer=100");
    is_tor_paused ? pod.Begin(kPausedTor) : pod.hosts.SetReading(kSlowHost, false);
    pod.hosts.Send(0, kHealthyHost, 1);
    pod.hosts.Send(0, kSlowHost, 750);
    pod.hosts.Send(0, kHealthyHost, 1);
    pod.fabric.RunFor(9 * kHoldTimeout / 10);
    pod.fabric.Inject("restart", "tor-0-0");
    EXPECT_TRUE(pod.WaitForHealthyHost(3 * kHoldTimeout));
  }
}

TEST(RetentionTest, RestartOfItsNeighborsDoesNotProlongABriefDeathOfASilentTor) {
  TestPod pod;
  pod.Begin(kPausedTor);
  pod.hosts.Send(0, kSlowHost, 10);
  pod.fabric.RunFor(2 * kHoldTimeout);
  pod.fabric.Inject("kill", "tor-0-1");
  for (const char* name : {"agg-0-0", "agg-0-1"}) pod.fabric.Inject("restart", name);
  pod.fabric.RunFor(kHoldTimeout / 2);
  pod.fabric.Inject("restart", "tor-0-1");
  EXPECT_TRUE(pod.WaitUntilDelivered());
}

TEST(RetentionTest, PortWhoseDestinationsAreAllSilentGetsBackpressure) {
  TestPod pod;
  pod.fabric.RunFor(2 * kHoldTimeout);
  for (int index = 0; index < 3000; ++index) {
    pod.hosts.Send(0, kSlowHost, 1);
    pod.hosts.Send(0, kHealthyHost, 1);
  }
  pod.fabric.RunFor(20ms);
  pod.Begin(kSilences[1]);
  pod.fabric.RunFor(10 * kHoldTimeout);
  pod.Repair(kSilences[1]);
  EXPECT_TRUE(pod.WaitUntilDelivered());
}

TEST(RetentionTest, OnlyAFullPortWithAnotherFlowLosesPacketsAndThatFlowGoesOn) {
  for (const bool is_tor_paused : {false, true}) {
    SCOPED_TRACE(is_tor_paused);
    TestPod pod;
    is_tor_paused ? pod.Begin(kPausedTor) : pod.hosts.SetReading(kSlowHost, false);
    const Counter& healthy_count = pod.fabric.GetCounters("tor-0-2").delivered;
    for (int step = 0; step < 100; ++step) {
      const uint64_t expected_count = healthy_count.Get() + 2;
      pod.hosts.Send(1, kSlowHost, 1);
      pod.hosts.Send(1, kHealthyHost, 1);
      // 85% of the link's rate.
      pod.hosts.Send(0, kSlowHost, 70);
      pod.hosts.Send(0, kHealthyHost, 1);
      pod.fabric.RunFor(10 * kProbePeriod);
      ASSERT_GE(healthy_count.Get(), expected_count) << step;
    }
    EXPECT_GT(pod.CountGivenUp(0), 0);
    EXPECT_EQ(pod.CountGivenUp(1), 0);
  }
}

TEST(RetentionTest, HostThatDoesNotReadIsGivenUpOnlyAfterTheRetentionTimeout) {
  TestPod pod;
  pod.hosts.SetReading(kSlowHost, false);
  pod.hosts.Send(0, kSlowHost, 500);
  pod.fabric.RunFor(kRetentionHoldTimeouts * kHoldTimeout);
  EXPECT_EQ(pod.CountGivenUp(), 0);
  pod.fabric.RunFor(3 * kHoldTimeout);
  EXPECT_GT(pod.CountGivenUp(), 0);
  EXPECT_EQ(pod.fabric.GetCounters("tor-0-0").GetInCustody(), 0);
}

}  // namespace
}  // namespace suvi
