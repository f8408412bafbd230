// A source has 50 probe periods to learn that its destination has died, also on long links.
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

TEST(DelayedAnswerTest, LongRoundTripReleasesNoPacketSentOver50PeriodsAfterTheDeath) {
  Topology topology = BuildTestClos();
  for (TopologyLink& link : topology.links) link.delay = kProbePeriod;
  TestFabric fabric(topology);
  ScriptedHosts hosts(fabric);
  fabric.WaitUntilConverged();
  fabric.RunFor(100ms);
  hosts.Send(0, 4, 1);
  while (hosts.CountMissingPackets() > 0) fabric.RunFor(10us);
  for (const char* name : {"agg-0-0", "agg-0-1"}) fabric.Inject("pause", name);
  fabric.RunFor(3 * kProbePeriod);
  fabric.Inject("kill", "tor-1-0");
  fabric.RunFor(51 * kProbePeriod);
  hosts.Send(0, 5, 3);
  for (const char* name : {"agg-0-0", "agg-0-1"}) fabric.Inject("resume", name);
  fabric.RunFor(20ms);
  fabric.Inject("wipe", "tor-1-0");
  fabric.RunFor(500ms);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
}

}  // namespace
}  // namespace suvi
