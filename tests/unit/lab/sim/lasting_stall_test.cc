// Delays that outlast their cause, or that reach traffic which it should not affect.
#include <gtest/gtest-spi.h>

#include "lab/sim/scripted_hosts.h"
#include "lab/sim/steady_fabric.h"

namespace suvi {
namespace {

TEST(LastingStallTest, IncastBacklogReturnsToItsSizeAfterAStall) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}, {name: d, hosts: 1},
           {name: m}]
links: ["a:m", "b:m", "c:m", "d:m"])"),
                      {{0, 3, 0.95}, {1, 3, 0.95}, {2, 3, 0.95}});
  fabric.RunFor(500ms);
  const uint64_t initial_count = fabric.GetCounters("a").GetInCustody();
  fabric.Inject("pause", "m");
  fabric.RunFor(200ms);
  fabric.Inject("resume", "m");
  fabric.RunFor(3s);
  EXPECT_LE(fabric.GetCounters("a").GetInCustody(), 2 * initial_count);
}

TEST(LastingStallTest, BacklogForSeveralDestinationsBehindAFullUplinkReturnsToItsSize) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}, {name: d, hosts: 1},
           {name: m}]
links: [{link: "a:m", rate: 40Mbit}, "b:m", "c:m", "d:m"])"),
                      {{0, 1, 0.3}, {0, 2, 0.3}, {0, 3, 0.3}});
  fabric.RunFor(500ms);
  const uint64_t initial_count = fabric.GetCounters("a").GetInCustody();
  fabric.Inject("pause", "m");
  fabric.RunFor(200ms);
  fabric.Inject("resume", "m");
  fabric.RunFor(3s);
  EXPECT_LE(fabric.GetCounters("a").GetInCustody(), 2 * initial_count);
}

TEST(LastingStallTest, BacklogOfAnEndedCongestionDoesNotThrottleOtherRacks) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}, {name: d, hosts: 1},
           {name: m}]
links: ["a:m", "b:m", "c:m", "d:m"])"),
                      {{0, 1, 0.35}, {0, 2, 0.42}, {3, 1, 0.35}});
  const uint64_t offered_count = fabric.CountPackets("m:c", 500ms);
  fabric.Inject("set-rate", "b:m", "20Mbit");
  fabric.RunFor(1s);
  fabric.Inject("pause", "b");
  fabric.Inject("set-rate", "b:m", "100Mbit");
  fabric.RunFor(1s);
  fabric.Inject("resume", "b");
  fabric.RunFor(500ms);
  EXPECT_GT(fabric.CountPackets("m:c", 500ms), offered_count * 95 / 100);
}

TEST(KnownIssueTest, IncastBacklogReturnsToItsSizeBesideAnUncongestedFlow) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}, {name: d, hosts: 1},
           {name: m}]
links: ["a:m", "b:m", "c:m", "d:m"])"),
                      {{0, 3, 0.85}, {0, 1, 0.1}, {1, 3, 0.95}, {2, 3, 0.95}});
  fabric.RunFor(500ms);
  const uint64_t initial_count = fabric.GetCounters("a").GetInCustody();
  fabric.Inject("pause", "d");
  fabric.RunFor(200ms);
  fabric.Inject("resume", "d");
  fabric.RunFor(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fabric.GetCounters("a").GetInCustody(), 2 * initial_count),
                          "initial_count");
}

TEST(KnownIssueTest, SlowDestinationDoesNotStopItsSendersOtherFlows) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}, {name: m}]
links: ["a:m", "b:m", "c:m"])",
                                     {"hold_timeout=500ms"}),
                      {{0, 1, 0.7}, {0, 2, 0.1}});
  const uint64_t offered_count = fabric.CountPackets("m:c", 500ms);
  fabric.Inject("set-rate", "b:m", "2Mbit");
  fabric.RunFor(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(fabric.CountPackets("m:c", 500ms), offered_count / 2),
                          "offered_count");
}

// Of a packet that is sent 30 periods after a pause of its destination beyond hold_timeout.
int64_t MeasureDelayPeriodsAfterLongPause(const std::string& setting) {
  TestFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m}]
links: [{link: "a:m", rate: 10Mbit}, {link: "b:m", rate: 10Mbit}])",
                                   {setting, "hold_timeout=1s"}));
  ScriptedHosts hosts(fabric);
  hosts.Send(0, 1, 1);
  fabric.RunFor(100ms);
  fabric.Inject("pause", "b");
  fabric.RunFor(1200ms);
  fabric.Inject("resume", "b");
  fabric.RunFor(30 * kProbePeriod);
  hosts.Send(0, 1, 1);
  const TimePoint send_time = fabric.now();
  EXPECT_TRUE(fabric.WaitUntil([&] { return hosts.CountMissingPackets() == 0; }, 1s));
  return (fabric.now() - send_time) / kProbePeriod;
}

TEST(LastingStallTest, TorWithJumboFramesDeliversSoonAfterALongPause) {
  EXPECT_LE(MeasureDelayPeriodsAfterLongPause("host_mtu=9000"), 30);
}

TEST(LastingStallTest, TorWithLongBatchesDeliversSoonAfterALongPause) {
  // The packet itself takes 2.4 periods on the links, and waits for five batches.
  EXPECT_LE(MeasureDelayPeriodsAfterLongPause("batch_interval=500us"), 8);
}

}  // namespace
}  // namespace suvi
