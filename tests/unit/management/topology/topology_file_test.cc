#include "management/topology/topology_file.h"

#include <fmt/format.h>

#include "core/config/values.h"
#include "input_error_matcher.h"
#include "management/topology/config_json.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// A file of format version 1, which every later release must read.
constexpr std::string_view kListedFile = R"(version: 1
network: 10.0.0.0/8
defaults: {link_rate: 10Mbit}
switches:
  - {name: core, port: 9}
  - {name: left, hosts: 2}
  - {name: right, hosts: 1, host_link_rate: 1Gbit}
links:
  - left:core
  - link: right:core
    rate: 5Mbit
    delay: 1ms
taps:
  - {host: 2, device: tap0}
settings:
  policy: hula
)";

// Line 1 is the whole Clos.
Topology ParseAfterClos(const std::string& text) {
  return ParseTopology(
      "clos: {pods: 2, tors_per_pod: 2, aggs_per_pod: 2, spines_per_plane: 1, hosts_per_rack: 2, "
      "link_rate: 1Mbit}\n" +
          text,
      "/lab/t.yaml");
}

TEST(TopologyFileTest, MachineTakesTheSwitchesThatItLists) {
  const Topology topology = ParseAfterClos(
      "machines:\n  - 127.0.0.1\n  - {address: 127.0.0.2, switches: [tor-0-0, Tor-1-1]}\n");
  const NameIndex names(topology);
  for (const char* name : {"tor-0-0", "tor-1-1"}) {
    EXPECT_EQ(topology.switches[names.GetSwitch(name)].endpoint.address, kLoopbackAddress + 1);
  }
  EXPECT_EQ(topology.switches[names.GetSwitch("tor-0-1")].endpoint.address, kLoopbackAddress);
  EXPECT_THAT(
      [] { ParseAfterClos("machines:\n  - {address: 127.0.0.2, switches: [tor-0-0, tor-0-0]}\n"); },
      ThrowsInputError("tor-0-0 is listed twice"));
}

TEST(TopologyFileTest, ReadsListedSwitchesAndLinks) {
  const Topology topology = ParseTopology(kListedFile, "t.yaml");
  ASSERT_EQ(topology.switches.size(), 3);
  EXPECT_EQ(topology.switches[2].name, "core");
  EXPECT_EQ(topology.switches[2].endpoint.port, 9);
  EXPECT_EQ(topology.switches[0].host_ports[1].rate.bits_per_second(), 10e6);
  EXPECT_TRUE(topology.switches[1].host_ports[0].is_tap);
  EXPECT_EQ(topology.links[0].delay, kDefaultLinkDelay);
  EXPECT_EQ(topology.links[1].rate.bits_per_second(), 5e6);
  EXPECT_EQ(topology.addresses.GetHostAddress({1, 0}), 0x0a000102);
  EXPECT_EQ(topology.settings.policy, PolicyKind::kHula);
}

TEST(TopologyFileTest, WrittenFilesReadBack) {
  for (const Topology& topology :
       {ParseTopology(kListedFile, "t.yaml"), ParseAfterClos("machines: [192.0.2.1, 192.0.2.2]"),
        ParseTopology(FormatClosFile({.shape = GetPreset("medium")}), "t.yaml")}) {
    const std::string json = FormatTopologyJson(topology);
    EXPECT_EQ(FormatTopologyJson(ParseTopology(FormatTopology(topology), "t.yaml")), json);
    Topology stored_part = topology;
    stored_part.file_network.reset();
    EXPECT_EQ(FormatTopology(ParseTopologyJson(json)), FormatTopology(stored_part));
    EXPECT_EQ(FormatTopologyJson(ParseTopology(FormatTopology(stored_part), "t.yaml")), json);
  }
}

TEST(TopologyFileTest, ReadsHostNamesAndRoutesByLongestPrefix) {
  const Topology original = ParseAfterClos(
      "hosts:\n"
      "- {host: 5, name: Store-A, prefixes: [10.1.0.0/16, 0.0.0.0/0]}\n"
      "- {host: 198.18.0.3, prefixes: [10.1.2.0/24, 10.0.0.0/16, 192.0.2.9/32]}\n"
      "- {host: 2, name: 'null'}\n"
      "taps: [{host: store-a, device: tap0}]");
  for (const Topology& topology : {original, ParseTopology(FormatTopology(original), "t.yaml"),
                                   ParseTopologyJson(FormatTopologyJson(original))}) {
    const auto find_owner = [&](std::string_view address) {
      const auto host = topology.addresses.FindOwner(ParseIpv4Address(address));
      return host ? GetHostName(topology, topology.addresses.GetHostIndex(*host)) : "";
    };
    for (const char* address : {"10.1.3.0", "192.0.2.8", "198.18.2.3", "198.18.4.2"}) {
      EXPECT_EQ(find_owner(address), "store-a") << address;
    }
    for (const char* address : {"10.1.2.255", "10.0.0.0", "192.0.2.9"}) {
      EXPECT_EQ(find_owner(address), "host-1") << address;
    }
    for (const char* address : {"198.18.0.1", "198.18.0.9", "127.0.0.1", "224.0.0.1", "0.0.0.0"}) {
      EXPECT_EQ(find_owner(address), "") << address;
    }
    EXPECT_EQ(NameIndex(topology).GetHost("STORE-A"), 5);
    EXPECT_EQ(NameIndex(topology).GetHost("null"), 2);
    EXPECT_EQ(topology.taps.at(0).host, 5);
  }
}

TEST(TopologyFileTest, OverridesOneLinkOfAClos) {
  const Topology topology = ParseAfterClos("Links:\r\n- {link: 'spine-1-0:agg-0-1', Rate: 1kbit}");
  const NameIndex names(topology);
  EXPECT_EQ(topology.links[names.GetLink("agg-0-1:spine-1-0").index].rate.bits_per_second(), 1e3);
  EXPECT_EQ(topology.links[names.GetLink("agg-1-1:spine-1-0").index].rate.bits_per_second(), 2e6);
}

TEST(TopologyFileTest, FabricOffLoopbackHasAKeyFileUnlessItOptsOut) {
  using Paths = std::vector<std::filesystem::path>;
  EXPECT_EQ(ParseAfterClos("").key_files, Paths());
  EXPECT_EQ(ParseAfterClos("machines: 192.0.2.1").key_files, Paths{"/lab/suvi.key"});
  EXPECT_EQ(ParseAfterClos("machines: 192.0.2.1\nkey_file: none").key_files, Paths());
  const Topology rotating = ParseAfterClos("key_file: ['a, b', /c]");
  EXPECT_EQ(ParseTopology(FormatTopology(rotating), "/lab/next.yaml").key_files,
            Paths({"/lab/a, b", "/c"}));
  for (const char* text : {"key_file: [a, b, c]", "key_file: [a, none]", "key_file: []"})
    EXPECT_THROW(ParseAfterClos(text), InputError) << text;
}

TEST(TopologyFileTest, ErrorsNameFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"version: 2\nnew_key: 1", "t.yaml:2: version: this release reads format version 1"},
      {"\nsetings: {}", "t.yaml:3: unknown key \"setings\""},
      {"base_port: 1\nBase_Port: 2", "t.yaml:3: duplicate key"},
      {"base_port: 65530", "t.yaml:2: base_port 65530 leaves no UDP port"},
      {"settings:\n  policy: ecmp\n  probe_period: 5", "t.yaml:4: probe_period: expected a time"},
      {"links:\n- {link: 'tor-0-0:tor-0-1'}", "t.yaml:3: link: no link joins"},
      {"machines: [127.0.0.1, 192.0.2.1]", "t.yaml:2: machines: tor-0-0 is at 127.0.0.1"},
      {"machines: [0.0.0.0]", "t.yaml:2: machines: expected a machine's own unicast address"},
      {"switches:\n- {name: tor-0-1, port: 11000}", "are both at 127.0.0.1:11000"},
      {"switches:\n- {name: ../x}", "t.yaml:3: name: expected 1 to 32 letters"},
      {"taps:\n- {host: 8, device: t}", "t.yaml:3: host: there is no host 8"},
      {"hosts:\n- {host: 1}\n- {host: 1}", "t.yaml:4: hosts: host 1 is listed twice"},
      {"hosts:\n- {host: 1, name: a_b}", "t.yaml:3: name: expected a letter"},
      {"hosts:\n- {host: 1, name: host-2}", "t.yaml:3: name: host 2 has the name host-2"},
      {"hosts:\n- {host: 1, name: localhost}", "t.yaml:3: name: localhost is reserved"},
      {"hosts:\n- {host: 1, prefixes: 198.18.1.0/25}", "t.yaml:3: prefixes: 198.18.1.0/25 lies"},
      {"hosts:\n- {host: 1, prefixes: 127.0.0.0/8}", "t.yaml:3: prefixes: 127.0.0.0/8 holds no"},
      {"hosts:\n- {host: 1, prefixes: [0.0.0.0/0, 0.0.0.0/0]}", "0.0.0.0/0 is listed twice"},
      {"network: 10.0.0.1/8", "t.yaml:2: network: \"10.0.0.1/8\" has bits set"},
      {"---\nsettings: {}", "t.yaml:2: expected one YAML document"},
      {"settings:\r\tpolicy: ecmp", "t.yaml:3: YAML is indented with spaces, not tabs"},
      {"links: [", "t.yaml:2: invalid YAML"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { ParseAfterClos(entry.first); }, ThrowsInputError(entry.second));
  }
}

TEST(TopologyFileTest, RefusesRacksThatAreTooManyHopsApart) {
  const auto parse_chain = [](size_t link_count) {
    std::string switches = "defaults: {link_rate: 1Mbit}\nswitches:\n- {name: s0, hosts: 1}\n";
    std::string links = "links:\n";
    for (size_t index = 1; index <= link_count; ++index) {
      switches += fmt::format("- {{name: s{}, hosts: 1}}\n", index);
      links += fmt::format("- s{}:s{}\n", index - 1, index);
    }
    return ParseTopology(switches + links, "t.yaml");
  };
  EXPECT_EQ(parse_chain(kMaxTopologyHopCount).links.size(), kMaxTopologyHopCount);
  EXPECT_THAT([&] { parse_chain(kMaxTopologyHopCount + 1); }, ThrowsInputError("joins s0 and s16"));
}

}  // namespace
}  // namespace suvi
