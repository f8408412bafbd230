#include "management/topology/servers.h"

#include <gmock/gmock.h>

#include "input_error_matcher.h"
#include "management/topology/config_json.h"
#include "management/topology/placement.h"
#include "management/topology/placement_search.h"
#include "management/topology/topology_change.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

using testing::ElementsAre;

// Two pods of four racks, with two hosts each.
Topology ParseClos(const std::string& clos_keys, const std::string& other_keys = "") {
  return ParseTopology(
      "clos: {pods: 2, tors_per_pod: 4, aggs_per_pod: 2, spines_per_plane: 1, hosts_per_rack: 2, "
      "link_rate: 1Gbit" +
          clos_keys + "}\n" + other_keys,
      "fabric.yaml");
}

TEST(ServersTest, RailsGiveEachServerOnePortOnConsecutiveTors) {
  const Topology topology = ParseClos(", rails: 2");
  ASSERT_EQ(topology.servers.size(), 8);
  EXPECT_THAT(FindServer(topology, " Server-3")->hosts, ElementsAre(5, 7));
  EXPECT_EQ(FindHostServer(topology, 10)->name, "server-4");
  EXPECT_THAT(ListHostsByServer(topology),
              ElementsAre(0, 2, 1, 3, 4, 6, 5, 7, 8, 10, 9, 11, 12, 14, 13, 15));
  EXPECT_TRUE(ParseClos(", rails: 1").servers.empty());
}

TEST(ServersTest, ListedServersPrecedeTheOtherHosts) {
  const Topology topology =
      ParseClos("",
                "hosts: [{host: 9, name: nic}]\n"
                "servers: [{name: GPU, hosts: [nic, 198.18.0.3]}, {hosts: [4]}]");
  EXPECT_THAT(FindServer(topology, "gpu")->hosts, ElementsAre(9, 1));
  EXPECT_THAT(FindServer(topology, "server-1")->hosts, ElementsAre(4));
  EXPECT_EQ(FindHostServer(topology, 0), nullptr);
  EXPECT_THAT(ListHostsByServer(topology),
              ElementsAre(9, 1, 4, 0, 2, 3, 5, 6, 7, 8, 10, 11, 12, 13, 14, 15));
  const std::vector<uint32_t> servers = ListHostServers(topology);
  EXPECT_EQ(servers[9], servers[1]);
  EXPECT_EQ(std::set(servers.begin(), servers.end()).size(), 15);
}

TEST(ServersTest, StoredFormsKeepTheServers) {
  const Topology topology = ParseClos(", rails: 4");
  const uint32_t digest = ComputeTopologyDigest(topology);
  EXPECT_NE(ComputeTopologyDigest(ParseClos("")), digest);
  EXPECT_EQ(ComputeTopologyDigest(ParseTopology(FormatTopology(topology), "explicit.yaml")),
            digest);
  EXPECT_EQ(ComputeTopologyDigest(ParseTopologyJson(FormatTopologyJson(topology))), digest);
}

TEST(ServersTest, RefusesInvalidServers) {
  for (const auto& entry : std::to_array<std::array<std::string, 3>>({
           {", rails: 3", "", "tors_per_pod is 4, but must be a multiple of rails, which is 3"},
           {", rails: 2", "servers: [{hosts: [0]}]", "not allowed with rails"},
           {", rails: 2", "hosts: [{host: 0, name: server-1}]", "a server has the name server-1"},
           {"", "servers: [{hosts: [0, 2]}, {hosts: [2]}]", "host 2 is listed twice"},
           {"", "servers: [{name: a, hosts: [0]}, {name: A, hosts: [1]}]", "a is listed twice"},
           {"", "servers: [{name: host-3, hosts: [0]}]", "host 3 has the name host-3"},
           {"", "servers: [{name: a}]", "a server needs 1 to 32 hosts, but a has 0"},
           {"", "servers: [{hosts: [16]}]", "there is no host 16"},
       })) {
    EXPECT_THAT([&] { ParseClos(entry[0], entry[1]); }, ThrowsInputError(entry[2]));
  }
}

TEST(ServersTest, PlacementKeepsEachServerOnOneMachine) {
  std::vector<MachineAddress> machines;
  Topology topology = ParseClos(", rails: 4");
  const auto expect_whole_servers = [&] {
    for (const Server& server : topology.servers) {
      std::set<MachineAddress> addresses;
      for (const HostIndex host : server.hosts) {
        addresses.insert(topology.switches[GetHostLocation(topology, host).rack].endpoint.address);
      }
      EXPECT_EQ(addresses.size(), 1) << server.name << " on " << machines.size() << " machines";
    }
  };
  while (machines.size() < topology.switches.size()) {
    machines.push_back(kLoopbackAddress + machines.size());
    PlaceSwitches(topology, machines);
    expect_whole_servers();
    BalancePlacement(topology, /*cores_per_machine=*/4);
    expect_whole_servers();
  }
}

}  // namespace
}  // namespace suvi
