#include "management/topology/classes_section.h"

#include <fmt/format.h>
#include <netinet/in.h>

#include "core/config/values.h"
#include "daemon/control/switch_config_json.h"
#include "input_error_matcher.h"
#include "management/topology/config_json.h"
#include "management/topology/topology_change.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

constexpr std::string_view kClasses = R"(
hosts: [{host: 7, name: store-a}]
classes:
  Control: {dscp: []}
  training:
    dscp: [af41, CS1, 5]
    min_share: 50%
    match: {protocol: UDP, ports: 4791}
  bulk:
    min_share: 0.07
    match:
      - {hosts: [store-a, 1-2], protocol: tcp, ports: [6800-7300, 3300]}
      - {prefixes: [10.1.0.0/16, 10.2.0.0/15]}
)";

// Four racks of two hosts, from 198.18.0.2 on.
Topology ParseAfterClos(std::string_view text) {
  return ParseTopology(fmt::format("clos: {{pods: 2, tors_per_pod: 2, aggs_per_pod: 2, "
                                   "spines_per_plane: 1, hosts_per_rack: 2, link_rate: 1Mbit}}\n{}",
                                   text),
                       "t.yaml");
}

TrafficClass ClassifyFlow(const ClassPlan& plan, const char* source, uint16_t source_port,
                          const char* destination, uint16_t destination_port,
                          uint8_t protocol = IPPROTO_TCP) {
  return plan.Classify(0, {ParseIpv4Address(source), ParseIpv4Address(destination), source_port,
                           destination_port, protocol});
}

TEST(ClassesSectionTest, DscpListReplacesTheDefaultValuesOfItsClass) {
  const ClassPlan plan = ParseAfterClos(kClasses).classes;
  for (const auto& [dscp, expected] : std::map<std::string, TrafficClass>{{"EF", kDefaultClass},
                                                                          {"CS3", kDefaultClass},
                                                                          {"34", kTrainingClass},
                                                                          {"8", kTrainingClass},
                                                                          {"5", kTrainingClass},
                                                                          {"LE", kBulkClass}}) {
    EXPECT_EQ(plan.Classify(ParseDscp(dscp), {}), expected) << dscp;
  }
  EXPECT_EQ(plan.minimum_shares, (MinimumShares{0, 50, 3, 7}));
}

TEST(ClassesSectionTest, RuleMatchesAnAddressAndAPortAtTheSameEnd) {
  const ClassPlan plan = ParseAfterClos(kClasses).classes;
  EXPECT_EQ(ClassifyFlow(plan, "198.18.0.2", 40000, "198.18.3.3", 7300), kBulkClass);
  EXPECT_EQ(ClassifyFlow(plan, "198.18.1.2", 3300, "198.18.0.2", 40000), kBulkClass);
  EXPECT_EQ(ClassifyFlow(plan, "198.18.0.2", 40000, "198.18.3.3", 7301), kDefaultClass);
  EXPECT_EQ(ClassifyFlow(plan, "198.18.0.2", 6800, "198.18.3.3", 40000), kDefaultClass);
  EXPECT_EQ(ClassifyFlow(plan, "198.18.0.2", 1, "198.18.3.3", 6800, IPPROTO_UDP), kDefaultClass);
  EXPECT_EQ(ClassifyFlow(plan, "198.18.0.2", 1, "10.3.255.255", 1), kBulkClass);
  // The higher class has precedence.
  EXPECT_EQ(ClassifyFlow(plan, "10.1.0.1", 1, "198.18.0.2", 4791, IPPROTO_UDP), kTrainingClass);
}

TEST(ClassesSectionTest, FirstFragmentHasTheClassOfTheOthers) {
  const ClassPlan plan = ParseAfterClos(kClasses).classes;
  const auto classify_udp = [&](uint16_t fragment_field) {
    std::array<uint8_t, 28> bytes{0x45};
    StoreInteger<uint16_t>(&bytes[6], fragment_field);
    bytes[9] = IPPROTO_UDP;
    StoreInteger<uint16_t>(&bytes[22], 4791);
    SetIpSize(bytes.data(), bytes.size());
    return plan.Classify(IpPacket::Parse(bytes).value());
  };
  EXPECT_EQ(classify_udp(0), kTrainingClass);
  EXPECT_EQ(classify_udp(0x2000), kDefaultClass);
  EXPECT_EQ(classify_udp(0x0001), kDefaultClass);
}

TEST(ClassesSectionTest, PlanSurvivesEveryStoredForm) {
  Topology topology = ParseAfterClos(kClasses);
  EXPECT_EQ(ParseTopology(FormatTopology(topology), "t.yaml").classes, topology.classes);
  EXPECT_EQ(ParseTopologyJson(FormatTopologyJson(topology)).classes, topology.classes);
  topology.settings = ResolveSettings(topology, 4);
  const SwitchConfig config = MakeSwitchConfigs(topology, {}).back();
  EXPECT_EQ(ParseSwitchConfigJson(FormatSwitchConfigJson(config)).classes, topology.classes);
}

TEST(ClassesSectionTest, ChangeIsListedAsADifference) {
  Topology running = ParseAfterClos("");
  running.settings = ResolveSettings(running, 4);
  const Topology file = ParseAfterClos("classes: {default: {min_share: 10%}}");
  EXPECT_THAT(PlanTopologyChange(running, ParseAfterClos(""), file).differences,
              testing::ElementsAre("~ class default: {min_share: 3%} -> {min_share: 10%}"));
}

TEST(ClassesSectionTest, InvalidEntryIsRefusedWithItsCause) {
  std::string ports;
  for (size_t index = 0; index <= ClassPlan::kMaxRangeCount; ++index) {
    ports += fmt::format("{}, ", 1 + 2 * index);
  }
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"storage: {}", "unknown key"},
           {"bulk: {dscp: [64]}", "63"},
           {"bulk: {dscp: [AF44]}", "expected a DSCP value"},
           {"training: {dscp: [8]}, bulk: {dscp: [CS1]}", "CS1 is listed twice"},
           {"bulk: {min_share: 0}", "at least 1%"},
           {"bulk: {min_share: 2.5%}", "whole percentage"},
           {"bulk: {min_share: 73%}", "more than 100%"},
           {"bulk: {match: [{}]}", "expected hosts, prefixes"},
           {"bulk: {match: {hosts: [], ports: 1}}", "the list is empty"},
           {"bulk: {match: {hosts: 3-8}}", "no host 8"},
           {"bulk: {match: {ports: 0}}", "65535"},
           {"bulk: {match: {ports: 9-8}}", "65535"},
           {"bulk: {match: {protocol: icmp, ports: 1}}", "icmp has no ports"},
           {"bulk: {match: {ports: [" + ports + "]}}", "at most 512 ranges"}}) {
    const std::string section = "classes: {" + text + "}";
    EXPECT_THAT([&] { ParseAfterClos(section); }, ThrowsInputError(cause)) << text;
  }
}

}  // namespace
}  // namespace suvi
