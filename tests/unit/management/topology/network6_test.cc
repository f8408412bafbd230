#include <fmt/format.h>
#include <netinet/in.h>

#include "core/config/values.h"
#include "input_error_matcher.h"
#include "management/topology/config_json.h"
#include "management/topology/name_index.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

using testing::HasSubstr, testing::ThrowsMessage;

// Four racks of three hosts.
Topology ParseAfterClos(std::string_view text) {
  return ParseTopology(fmt::format("clos: {{pods: 2, tors_per_pod: 2, aggs_per_pod: 2, "
                                   "spines_per_plane: 1, hosts_per_rack: 3, link_rate: 1Mbit}}\n{}",
                                   text),
                       "t.yaml");
}

// Returns -1 for none.
int FindOwnerIndex(const Topology& topology, const char* address) {
  const std::optional<HostLocation> host = topology.addresses.FindOwner(ParseIpAddress(address));
  return host ? static_cast<int>(topology.addresses.GetHostIndex(*host)) : -1;
}

TEST(Network6Test, EachPortHasAPrefixInTheLargestRackSubnetThatFits) {
  for (const auto& [network, prefix] : {std::pair("fd00:5::/48", "fd00:5:0:302::/64"),
                                        std::pair("2001:DB8:0::/32", "2001:db8:0:302::/64"),
                                        std::pair("fd00:5:0:100::/56", "fd00:5:0:1c2::/64"),
                                        std::pair("fd00:5:0:10::/60", "fd00:5:0:1e::/64")}) {
    const Topology topology = ParseAfterClos(fmt::format("network6: {}", network));
    EXPECT_EQ(FormatIpPrefix(topology.addresses.GetPortPrefix({3, 2})), prefix);
    for (HostIndex host = 0; host < topology.addresses.host_count(); ++host) {
      const IpAddress address =
          topology.addresses.GetIpv6HostAddress(GetHostLocation(topology, host));
      EXPECT_EQ(NameIndex(topology).GetHost(FormatIpAddress(address)), host);
    }
  }
}

TEST(Network6Test, AddressBelongsToItsPortOrToTheLongestPrefixOfItsFamily) {
  const Topology topology = ParseAfterClos(R"(network6: fd00:5::/48
hosts:
  - {host: 1, prefixes: ["::/0", "2001:db8::/64", "fd00::/16"]}
  - {host: 2, prefixes: [10.0.0.0/8, "2001:db8::/33", "2001:db8::80/121"]})");
  for (const auto& [address, owner] :
       std::vector<std::pair<const char*, int>>{{"fd00:5:0:101::", 4},
                                                {"fd00:5:0:101:ffff::1", 4},
                                                {"fd00:5:0:101::1", -1},
                                                {"fd00:5:0:103::2", -1},
                                                {"fd00:5:0:400::2", 1},
                                                {"fd00:4::2", 1},
                                                {"2001:db8::7f", 1},
                                                {"2001:db8::80", 2},
                                                {"2001:db8:0:1::", 2},
                                                {"2001:db8:8000::", 1},
                                                {"10.0.0.1", 2},
                                                {"11.0.0.1", -1},
                                                {"a00::1", 1},
                                                {"::", -1},
                                                {"::1", -1},
                                                {"fe80::2", -1},
                                                {"ff02::1", -1}}) {
    EXPECT_EQ(FindOwnerIndex(topology, address), owner) << address;
  }
  EXPECT_EQ(FindOwnerIndex(ParseAfterClos("hosts: [{host: 1, prefixes: [0.0.0.0/0]}]"), "fd00::2"),
            -1);
}

TEST(Network6Test, ClassRulesCoverBothFamiliesAndOutlastWritingTheFile) {
  const Topology original = ParseAfterClos(R"(network6: fd00:5::/48
hosts: [{host: 1, prefixes: ["2001:db8::/64"], sources: ["::/0"]}]
classes:
  control: {match: {protocol: icmp}}
  training: {match: [{hosts: [1-4]}, {prefixes: ["2001:db8::80/121"]}]}
  bulk: {match: {prefixes: ["::/0"], ports: 9}})");
  for (const Topology& topology : {original, ParseTopology(FormatTopology(original), "t.yaml"),
                                   ParseTopologyJson(FormatTopologyJson(original))}) {
    EXPECT_EQ(topology.classes, original.classes);
    EXPECT_EQ(topology.addresses.network6, original.addresses.network6);
    EXPECT_EQ(topology.addresses.prefixes, original.addresses.prefixes);
    EXPECT_EQ(topology.addresses.sources, original.addresses.sources);
  }
  const auto classify = [&](const char* address, uint16_t port = 1,
                            uint8_t protocol = IPPROTO_UDP) {
    return original.classes.Classify(
        0, {ParseIpAddress(address), ParseIpAddress(address), port, port, protocol});
  };
  for (const char* address :
       {"198.18.1.3", "fd00:5:0:1::2", "fd00:5:0:101:ffff::", "2001:db8::ff"}) {
    EXPECT_EQ(classify(address), kTrainingClass) << address;
  }
  for (const char* address : {"198.18.1.4", "fd00:5::2", "fd00:5:0:102::", "2001:db8::100"}) {
    EXPECT_EQ(classify(address), kDefaultClass) << address;
  }
  EXPECT_EQ(classify("fd00:5::2", 9), kBulkClass);
  EXPECT_EQ(classify("198.18.0.2", 9), kDefaultClass);
  EXPECT_EQ(classify("fd00:5::2", 0, IPPROTO_ICMPV6), kControlClass);
}

TEST(Network6Test, ErrorsNameTheirCause) {
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {"network6: fd00:5::/64", "choose a /60 or larger"},
           {"network6: fd00:5::1/48", "bits set beyond"},
           {"network6: 'fd00:5::'", "such as fd00::/48"},
           {"network6: fd00:::/48", "an IPv6 address"},
           {"network6: fe80::/48", "can route to"},
           {"network6: 10.0.0.0/8", "an IPv6 network"},
           {"network: fd00:5::/48", "an IPv4 network"},
           {"network6: fd00:5::/48\nsettings: {host_mtu: 1279}", "at least 1280"},
           {"hosts: [{host: 1, prefixes: ['fd00:1::/64']}]", "has no network6"},
           {"network6: fd00:5::/48\nhosts: [{host: 1, prefixes: ['fd00:5::/64']}]", "own subnets"},
           {"network6: fd00:5::/48\nhosts: [{host: 1, prefixes: ['ff00::/8']}]",
            "holds no address"},
           {"network6: fd00:5::/48\nhosts: [{host: 1, prefixes: ['::ffff:10.0.0.0/104']}]",
            "an IPv6 address"}}) {
    const std::string& file_text = text;
    EXPECT_THAT([&] { ParseAfterClos(file_text); }, ThrowsMessage<InputError>(HasSubstr(words)))
        << text;
  }
}

}  // namespace
}  // namespace suvi
