// The map and delayed reports can both show a ToR's incarnation long after its death. A packet that
// is sent to it is lost.
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

class StaleIncarnationTest : public testing::Test {
 protected:
  void InjectInPod(std::string_view action) {
    for (const char* name : {"tor-1-0", "tor-1-1", "agg-1-0", "agg-1-1"}) {
      fabric_.Inject(action, name);
    }
  }
  void SendPackets(HostIndex source, HostIndex destination, Duration duration) {
    for (Duration time{}; time < duration; time += 2 * kBatchInterval) {
      hosts_.Send(source, destination, 1);
      fabric_.RunFor(2 * kBatchInterval);
    }
  }
  void ExpectNoLoss() {
    fabric_.RunFor(500ms);
    EXPECT_EQ(hosts_.CountMissingPackets(), 0);
  }

  TestFabric fabric_{BuildTestClos()};
  ScriptedHosts hosts_{fabric_};
};

TEST_F(StaleIncarnationTest, PodThatStartsEmptyGetsEveryPacketSentAfterItsStart) {
  for (Duration delay{}; delay < 5 * kProbePeriod && !HasFailure(); delay += 3 * kBatchInterval) {
    fabric_.WaitUntilConverged();
    InjectInPod("kill");
    fabric_.RunFor(100ms);
    InjectInPod("wipe");
    fabric_.RunFor(delay);
    SendPackets(0, 4, 10ms);
    ExpectNoLoss();
  }
}

// The links that are cut first.
class LaggingMapTest : public StaleIncarnationTest,
                       public testing::WithParamInterface<std::vector<std::string>> {
 protected:
  // Floods more changes than the slow uplinks of tor-0-0 may carry.
  void ExhaustFloodBudget() {
    for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) {
      fabric_.Inject("set-rate", link, "1Mbit");
    }
    for (int round = 0; round < 20; ++round) {
      for (const char* action : {"pause", "resume"}) {
        for (const char* name : {"spine-0-0", "spine-1-0", "agg-2-0", "agg-2-1"}) {
          fabric_.Inject(action, name);
        }
        fabric_.RunFor(45 * kProbePeriod);
      }
    }
  }
};

TEST_P(LaggingMapTest, ReleasesNoPacketForADeadRack) {
  fabric_.WaitUntilConverged();
  for (const std::string& link : GetParam()) fabric_.Inject("cut", link);
  ExhaustFloodBudget();
  InjectInPod("kill");
  fabric_.RunFor(51 * kProbePeriod);
  hosts_.Send(0, 4, 3);
  fabric_.RunFor(100 * kProbePeriod);
  InjectInPod("wipe");
  ExpectNoLoss();
}

INSTANTIATE_TEST_SUITE_P(Cuts, LaggingMapTest,
                         testing::Values(std::vector<std::string>{},
                                         std::vector<std::string>{"tor-0-0:agg-0-0",
                                                                  "tor-1-0:agg-1-1"}));

// The switches that are paused while a report for tor-0-0 is on its way.
class DelayedReportTest : public StaleIncarnationTest,
                          public testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(DelayedReportTest, ReleasesNoPacketForARackThatHasDiedSince) {
  fabric_.WaitUntilConverged();
  SendPackets(0, 4, 10ms);
  fabric_.RunFor(10ms);
  hosts_.Send(0, 4, 1);
  while (hosts_.CountMissingPackets() > 0) fabric_.RunFor(10us);
  for (const std::string& name : GetParam()) fabric_.Inject("pause", name);
  fabric_.RunFor(100ms);
  fabric_.Inject("kill", "tor-1-0");
  fabric_.RunFor(100ms);
  for (const std::string& name : GetParam()) fabric_.Inject("resume", name);
  fabric_.RunFor(10ms);
  SendPackets(0, 5, 20ms);
  fabric_.Inject("wipe", "tor-1-0");
  ExpectNoLoss();
}

INSTANTIATE_TEST_SUITE_P(Switches, DelayedReportTest,
                         testing::Values(std::vector<std::string>{"tor-0-0"},
                                         std::vector<std::string>{"agg-0-0", "agg-0-1"}));

}  // namespace
}  // namespace suvi
