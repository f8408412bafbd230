// A neighbor that runs rarely, or is far away, must not stop a flow or cost its packets.
#include <fmt/format.h>

#include "core/routing/route_table.h"
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

Topology BuildGraph(const std::string& text, const std::vector<std::string>& settings = {}) {
  Topology topology = ParseTopology(
      "defaults: {link_rate: 100Mbit, host_link_rate: 100Mbit}\n" + text, "graph.yaml");
  ApplyTestSettings(topology, settings);
  return topology;
}

// Whether packets from host 0 reach host 1, with a duty cycle for each switch.
bool DeliversPackets(const Topology& topology, const std::vector<DutyCycle>& duty_cycles,
                     const std::vector<std::string>& cut_links = {}) {
  TestFabric fabric(topology);
  ScriptedHosts hosts(fabric);
  fabric.WaitUntilConverged();
  for (const std::string& link : cut_links) fabric.Inject("cut", link);
  fabric.model().duty_cycles = duty_cycles;
  fabric.RunFor(200ms);
  hosts.Send(0, 1, 3);
  return fabric.WaitUntil([&] { return hosts.CountMissingPackets() == 0; }, 1500ms);
}

// The source reads each answer after a gap, when the link is silent again and takes no data.
TEST(SlowNeighborTest, PacketLeavesThoughAnswersAndNextHopsNeverCoincide) {
  const Topology topology = BuildGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}]
links: ["a:b"])");
  for (const Duration period : {30ms, 60ms}) {
    for (Duration phase{}; phase < 3ms; phase += 250us) {
      EXPECT_TRUE(DeliversPackets(topology, {{12ms, 600us}, {period, {}, phase}}))
          << ToSeconds(period) << ", " << ToSeconds(phase);
    }
  }
}

// Each copy reaches m while x is silent. The other shortest hop, y, is a dead end.
TEST(SlowNeighborTest, CopyWaitsForASilentHopInsteadOfEnteringADeadEnd) {
  const Topology topology = BuildGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m}, {name: x}, {name: y}]
links: ["a:m", "m:x", "m:y", "x:b", "y:b"])");
  for (Duration phase{}; phase < 12ms; phase += 1ms) {
    EXPECT_TRUE(
        DeliversPackets(topology, {{12ms}, {}, {12ms, 6ms}, {12ms, {}, phase}, {}}, {"y:b"}))
        << ToSeconds(phase);
  }
}

// Data leaves m only in the one batch that follows each run of b, and that batch takes about ten
// packets. Each of `sender_count` hosts of a sends `packet_count` packets to its own host of b.
void CheckUnroutedBacklog(HostIndex sender_count, size_t packet_count,
                          size_t max_retransmitted_count) {
  const Topology topology = BuildGraph(fmt::format(R"(
switches: [{{name: a, hosts: {0}}}, {{name: b, hosts: {0}}}, {{name: m}}]
links: ["a:m", "m:b"])",
                                                   sender_count));
  for (Duration phase{}; phase < 12ms; phase += 3ms) {
    SCOPED_TRACE(ToSeconds(phase));
    TestFabric fabric(topology);
    ScriptedHosts hosts(fabric);
    fabric.WaitUntilConverged();
    fabric.model().duty_cycles = {{}, {96ms, 5ms}, {12ms, {}, phase}};
    fabric.RunFor(200ms);
    for (HostIndex host = 0; host < sender_count; ++host) {
      hosts.Send(host, sender_count + host, packet_count);
    }
    const size_t total_count = sender_count * packet_count;
    // Allows for five packets in each run of b.
    EXPECT_TRUE(
        fabric.WaitUntil([&] { return hosts.CountMissingPackets() == 0; }, total_count / 5 * 96ms));
    EXPECT_LE(fabric.GetCounters("a").retransmitted.Get(), max_retransmitted_count);
  }
}

// A request that overtook the unrouted copies would cause more retransmissions than m can send.
TEST(SlowNeighborTest, CopiesThatWaitForASilentHopAreNotRetransmitted) {
  CheckUnroutedBacklog(/*sender_count=*/3, /*packet_count=*/100, /*max_retransmitted_count=*/30);
}

// The overloaded m has too many unrouted records to retry all of them in each batch. That reorders
// them, so a packet may be retransmitted once on average.
TEST(SlowNeighborTest, CopiesThatWaitForASilentHopAreRetriedWhenItReturns) {
  CheckUnroutedBacklog(/*sender_count=*/20, /*packet_count=*/20, /*max_retransmitted_count=*/400);
}

// Each restart begins a new handshake, and no answer can come before a round trip.
TEST(SlowNeighborTest, RestartsOnALinkWithALongRoundTripDoNotRemoveIt) {
  const Topology topology = BuildGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m}]
links: ["a:m", "m:b"])",
                                       {"hold_timeout=100ms"});
  for (const char* second_name : {"b", "m"}) {
    TestFabric fabric(topology);
    const auto is_cut_off = [&] {
      return fabric.GetSwitch("a").core().routes().GetStatus(1) <= RouteStatus::kSilent;
    };
    fabric.WaitUntilConverged();
    fabric.Inject("set-delay", "m:b", "40ms");
    fabric.RunFor(300ms);
    fabric.Inject("restart", "b");
    EXPECT_FALSE(fabric.WaitUntil(is_cut_off, 100ms)) << second_name;
    fabric.Inject("restart", second_name);
    EXPECT_FALSE(fabric.WaitUntil(is_cut_off, 500ms)) << second_name;
  }
}

// The ToR b has 64 links, of which only one leads to a. Returns whether a takes b for cut off.
bool IsStarvedTorRemoved(std::string_view loss, bool is_loss_first) {
  std::string switches = "{name: a, hosts: 1}, {name: b, hosts: 1}";
  std::string links = "'a:b'";
  for (size_t index = 1; index < 64; ++index) {
    switches += fmt::format(", {{name: s{}}}", index);
    links += fmt::format(", 'b:s{}'", index);
  }
  TestFabric fabric(BuildGraph(fmt::format("switches: [{}]\nlinks: [{}]", switches, links),
                               {"hold_timeout=100ms"}));
  fabric.WaitUntilConverged();
  fabric.Inject("set-loss", "a:b", loss);
  if (is_loss_first) fabric.RunFor(100ms);
  fabric.SetSlow("b", 90ms);
  return fabric.WaitUntil(
      [&] { return fabric.GetSwitch("a").core().routes().GetStatus(1) <= RouteStatus::kSilent; },
      3s);
}

TEST(SlowNeighborTest, StarvedSwitchWithManyLinksIsHeardOnItsLossyOne) {
  EXPECT_FALSE(IsStarvedTorRemoved("80%", /*is_loss_first=*/true));
}

TEST(SlowNeighborTest, StarvedSwitchIsHeardOnALinkThatHasJustBecomeLossy) {
  EXPECT_FALSE(IsStarvedTorRemoved("90%", /*is_loss_first=*/false));
}

// The switch s on the path a:s:b waits for a core and runs no batch, but its heartbeats continue.
// Returns whether packets arrive over `other_path` within 30 probe periods.
bool AvoidsSwitchWithoutACore(std::string_view other_switches, std::string_view other_path) {
  TestFabric fabric(BuildGraph(
      fmt::format("switches: [{{name: a, hosts: 1}}, {{name: b, hosts: 1}}, {{name: s}}, {}]\n"
                  "links: ['a:s', 's:b', {}]",
                  other_switches, other_path)));
  ScriptedHosts hosts(fabric);
  fabric.WaitUntilConverged();
  fabric.model().heartbeats_preempt = true;
  fabric.SetSlow("s", 100s);
  fabric.RunFor(1s);
  hosts.Send(0, 1, 10);
  return fabric.WaitUntil([&] { return hosts.CountMissingPackets() == 0; }, 30 * kProbePeriod);
}

TEST(SlowNeighborTest, FailoverFromASwitchWithoutACoreIsJudged) {
  TestFabric fabric(BuildGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: s}, {name: x}, {name: y}]
links: ['a:s', 's:b', 'a:x', 'x:y', 'y:b'])"));
  fabric.WaitUntilConverged();
  fabric.model().heartbeats_preempt = true;
  fabric.SetSlow("s", 400ms, 200ms);
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 1, 0.1 * kLinkBps, 800ms));
  EXPECT_EQ(fabric.Simulate(flows).run.verdicts[Promise::kFailover].outcome, Outcome::kPass);
}

TEST(SlowNeighborTest, SwitchWithoutACoreIsLeftForAnEquallyShortPath) {
  EXPECT_TRUE(AvoidsSwitchWithoutACore("{name: x}", "'a:x', 'x:b'"));
}

TEST(SlowNeighborTest, SwitchWithoutACoreIsLeftForALongerPath) {
  EXPECT_TRUE(AvoidsSwitchWithoutACore("{name: x}, {name: y}", "'a:x', 'x:y', 'y:b'"));
}

}  // namespace
}  // namespace suvi
