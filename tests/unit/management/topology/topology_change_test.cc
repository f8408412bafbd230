#include "management/topology/topology_change.h"

#include <gmock/gmock.h>

#include "core/config/values.h"
#include "management/topology/name_index.h"
#include "management/topology/resolve.h"
#include "management/topology/switch_labels.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Topology ParseClos(int pod_count, std::string_view extra = "", int hosts_per_rack = 2) {
  return ParseTopology(
      fmt::format("clos: {{pods: {}, tors_per_pod: 2, aggs_per_pod: 2, spines_per_plane: 1, "
                  "hosts_per_rack: {}, link_rate: 10Mbit}}\n{}",
                  pod_count, hosts_per_rack, extra),
      "test.yaml");
}

Topology Resolve(Topology topology) {
  topology.settings = ResolveSettings(topology, 4);
  return topology;
}

std::string DescribeRefusal(const Topology& file) {
  const Topology running = Resolve(ParseClos(2));
  try {
    PlanTopologyChange(running, running, file);
  } catch (const OperationError& error) {
    return error.what();
  }
  return "";
}

TEST(TopologyChangeTest, ListsEachDifferenceOnce) {
  const Topology running = Resolve(ParseClos(2, "hosts: [{host: 1, prefixes: [10.1.0.0/16]}]"));
  EXPECT_THAT(PlanTopologyChange(running, running, running).differences, IsEmpty());
  const Topology file = ParseClos(2,
                                  "hosts: [{host: 2, prefixes: [10.2.0.0/16]}]\n"
                                  "links: [{link: 'tor-0-0:agg-0-1', rate: 5Mbit}]\n"
                                  "settings: {hold_timeout: 9s}");
  EXPECT_THAT(PlanTopologyChange(running, running, file).differences,
              ElementsAre("~ link agg-0-1:tor-0-0: 10Mbit, 100us -> 5Mbit, 100us",
                          "+ prefix 10.2.0.0/16: host 2", "- prefix 10.1.0.0/16",
                          "~ hold_timeout: 5s -> 9s"));
}

TEST(TopologyChangeTest, NewPodKeepsEndpointsAndProbePeriod) {
  constexpr std::string_view kMachines = "machines: [127.0.0.2, 127.0.0.3]\n";
  const Topology running = Resolve(ParseClos(2, kMachines));
  const Topology file = ParseClos(3, std::string(kMachines) + "settings: {probe_period: 70ms}");
  const TopologyChange change = PlanTopologyChange(running, running, file);
  const NameIndex names(change.target);
  for (const TopologySwitch& entry : running.switches) {
    EXPECT_EQ(FormatEndpoint(change.target.switches[names.GetSwitch(entry.name)].endpoint),
              FormatEndpoint(entry.endpoint));
  }
  EXPECT_EQ(change.target.settings.probe_period, running.settings.probe_period);
  EXPECT_EQ(change.kept_values.size(), 2);
  EXPECT_THAT(change.differences, Contains(HasSubstr("+ switch agg-2-1")));
  // Reading the target back checks that its endpoints are distinct.
  for (const Topology& next_file :
       {file, ParseTopology(FormatTopology(change.target), "applied.yaml")}) {
    EXPECT_THAT(PlanTopologyChange(change.target, file, next_file).differences, IsEmpty());
  }
}

TEST(TopologyChangeTest, MovesOnlyTheSwitchesThatTheFileGivesAnotherMachine) {
  const Topology running = Resolve(ParseClos(2, "machines: [127.0.0.2, 127.0.0.3]\n"));
  // In the file, the default ports of other switches shift.
  const Topology file = ParseClos(
      2, "machines: [127.0.0.2, 127.0.0.3]\nswitches: [{name: agg-0-0, machine: 127.0.0.4}]");
  const TopologyChange change = PlanTopologyChange(running, running, file);
  EXPECT_THAT(change.differences,
              ElementsAre(HasSubstr("~ switch agg-0-0: 127.0.0.2:11002 -> 127.0.0.4:11000")));
  EXPECT_THAT(PlanTopologyChange(change.target, file, file).differences, IsEmpty());
  EXPECT_EQ(
      ListMovedSwitches(running, PlanTopologyChange(change.target, file, running).target).size(),
      0);
}

TEST(TopologyChangeTest, NoHostChangesItsIndexAsAnyRackGrows) {
  Topology running = Resolve(ParseClos(2));
  Topology previous_file = running;
  for (const Topology& file : {ParseClos(2, "", 3), ParseClos(3, "", 3), ParseClos(3, "", 5)}) {
    const Topology target = PlanTopologyChange(running, previous_file, file).target;
    const Topology applied = ParseTopology(FormatTopology(target), "applied.yaml");
    EXPECT_EQ(ComputeTopologyDigest(applied), ComputeTopologyDigest(target));
    EXPECT_NE(ComputeTopologyDigest(file), ComputeTopologyDigest(target));
    for (HostIndex host = 0; host < target.addresses.host_count(); ++host) {
      const HostLocation location = GetHostLocation(applied, host);
      ASSERT_EQ(target.addresses.GetHostIndex(location), host);
      ASSERT_EQ(ListHostRacks(target)[host], location.rack);
      if (host < running.addresses.host_count()) {
        ASSERT_EQ(GetHostLocation(running, host), location);
      }
    }
    EXPECT_THAT(PlanTopologyChange(target, file, file).differences, IsEmpty());
    running = target;
    previous_file = file;
  }
  for (const char* indexes : {"{2: 0}", "{0: 4}", "{0: 1, 1: 1}", "[1]"}) {
    EXPECT_THROW(ParseTopology(
                     fmt::format("defaults: {{link_rate: 1Mbit}}\nlinks: ['a:b']\nswitches: "
                                 "[{{name: a, hosts: 2, host_indexes: {}}}, {{name: b, hosts: 2}}]",
                                 indexes),
                     "t.yaml"),
                 InputError)
        << indexes;
  }
}

TEST(TopologyChangeTest, ClassRulesFollowTheHostsIndexes) {
  const std::string rule = "classes: {bulk: {match: [{hosts: [1-2]}]}}\n";
  EXPECT_THAT(DescribeRefusal(ParseClos(2, rule, 3)), HasSubstr("refers to host 2"));
  const Topology running = Resolve(ParseClos(2));
  const Topology grown = PlanTopologyChange(running, running, ParseClos(2, "", 3)).target;
  EXPECT_EQ(ParseTopology(FormatTopology(grown) + rule, "applied.yaml").classes,
            ParseClos(2, rule).classes);
}

TEST(TopologyChangeTest, DigestCoversSettingsAndClasses) {
  const uint32_t digest = ComputeTopologyDigest(Resolve(ParseClos(2)));
  for (const char* extra : {"settings: {policy: ecmp}", "classes: {bulk: {dscp: [5]}}"})
    EXPECT_NE(ComputeTopologyDigest(Resolve(ParseClos(2, extra))), digest) << extra;
}

TEST(TopologyChangeTest, AutomaticSettingsFollowTheFile) {
  const Topology first_file = ParseClos(2, "settings: {probe_period: 50ms}");
  const Topology file = ParseClos(40, "settings: {probe_period: 50ms}");
  const Topology running = Resolve(first_file);
  Topology target = PlanTopologyChange(running, first_file, file).target;
  EXPECT_NE(target.settings.batch_interval, running.settings.batch_interval);
  const uint32_t digest = ComputeTopologyDigest(target);
  target.settings = Resolve(file).settings;
  EXPECT_EQ(ComputeTopologyDigest(target), digest);
  // Another core count alone changes nothing.
  EXPECT_THAT(PlanTopologyChange(running, first_file, first_file, 0.1).differences, IsEmpty());
  EXPECT_THAT(DescribeRefusal(ParseClos(2, "links: [{link: 'tor-0-0:agg-0-1', rate: 50kbit}]")),
              HasSubstr("which auto gives for this file"));
}

TEST(TopologyChangeTest, WrittenRuleExtendsToALaterNetwork6) {
  const std::string rule = "classes: {bulk: {match: [{hosts: [1-2]}]}}\n";
  const std::string network6 = "network6: fd00:5::/48\n";
  EXPECT_EQ(ParseTopology(FormatTopology(ParseClos(2, rule)) + network6, "applied.yaml").classes,
            ParseClos(2, rule + network6).classes);
}

TEST(TopologyChangeTest, NewMachineMustHaveTheRunningProbePeriod) {
  EXPECT_THAT(DescribeRefusal(ParseClos(2,
                                        "machines: [127.0.0.1, 127.0.0.2]\n"
                                        "settings: {batch_interval: 6ms}")),
              HasSubstr("state the running"));
}

TEST(TopologyChangeTest, RuleWithAKeyWithoutAValueIsInvalid) {
  for (const char* rule : {"{protocol: tcp, hosts: }", "{protocol: , hosts: [1]}"})
    EXPECT_THROW(ParseClos(2, fmt::format("classes: {{bulk: {{match: [{}]}}}}", rule)), InputError);
}

TEST(TopologyChangeTest, RefusesWithTheReason) {
  EXPECT_THAT(
      DescribeRefusal(ParseClos(2, "", 1)),
      HasSubstr("host 1 is 198.18.0.3/24 at tor-0-0, and would be 198.18.1.2/24 at tor-0-1"));
  EXPECT_THAT(DescribeRefusal(ParseClos(2, "hosts: [{host: 3, name: storage}]", 3)),
              HasSubstr("refers to host 3, which would be host 2"));
  EXPECT_THAT(DescribeRefusal(ParseClos(3, "network: 10.0.0.0/8")), HasSubstr("renumber"));
  EXPECT_THAT(DescribeRefusal(ParseClos(3, "settings: {host_mtu: 9000}")),
              HasSubstr("host_mtu from 1500 to 9000 needs `suvi down`"));
  EXPECT_THAT(DescribeRefusal(ParseClos(2, "settings: {probe_period: 70ms}")),
              HasSubstr("probe_period"));
  EXPECT_THAT(DescribeRefusal(ParseClos(2, "base_port: 12000")),
              HasSubstr("the endpoint of tor-0-0"));
  EXPECT_THAT(DescribeRefusal(ParseClos(2, "taps: [{host: 3, device: tap0}]")),
              HasSubstr("TAP device of host 3"));
  EXPECT_THAT(DescribeRefusal(ParseClos(3, "machines: [192.0.2.1]")), HasSubstr("machine"));
}

TEST(SwitchLabelsTest, AreDistinctAndSurviveEachNewPod) {
  std::map<std::string, SwitchLabel> labels_by_name;
  for (uint32_t pod_count = 1; pod_count <= 64; ++pod_count) {
    const Topology topology = BuildClos({pod_count, 2, 16, 8, 1, Rate::FromBitsPerSecond(1e6)});
    const SwitchLabels labels(topology);
    for (size_t id = 0; id < topology.switches.size(); ++id) {
      const SwitchLabel label = labels.GetLabel(id);
      ASSERT_EQ(labels.FindSwitch(label), id);
      ASSERT_EQ(labels_by_name.emplace(topology.switches[id].name, label).first->second, label);
    }
  }
}

}  // namespace
}  // namespace suvi
