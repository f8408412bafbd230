#include <map>
#include <numeric>
#include <set>

#include "base/text_file.h"
#include "daemon/control/switch_config_json.h"
#include "input_error_matcher.h"
#include "management/topology/clos.h"
#include "management/topology/fabric_key.h"
#include "management/topology/name_index.h"
#include "management/topology/placement.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

using std::chrono::microseconds;

Topology PlaceReferenceFabric(size_t machine_count) {
  Topology topology = BuildClos(GetPreset("reference"));
  std::vector<MachineAddress> machines(machine_count);
  std::iota(machines.begin(), machines.end(), 0x0a000001);
  PlaceSwitches(topology, machines);
  return topology;
}

TEST(ClosTest, ReferencePresetHasItsDocumentedShape) {
  const Topology topology = BuildClos(GetPreset("reference"));
  EXPECT_EQ(topology.switches.size(), 832);
  EXPECT_EQ(topology.links.size(), 6144);
  EXPECT_EQ(topology.addresses.host_count(), 4096);

  const NameIndex names(topology);
  EXPECT_EQ(GetHostLocation(topology, (3 * 16 + 5) * 8 + 7).rack, names.GetSwitch("TOR-3-5"));
  EXPECT_EQ(names.GetHost("198.18.1.3"), 9);
  const LinkReference link = names.GetLink("spine-2-7:agg-31-2");
  EXPECT_EQ(topology.links[link.index].rate.bits_per_second(), 10e6);
  EXPECT_THAT([&] { return names.GetLink("spine-2-7:agg-31-3"); }, ThrowsInputError("no link"));
}

TEST(ClosTest, EveryHostOf2048RacksHasItsOwnAddress) {
  const Topology topology = BuildClos({64, 32, 4, 4, 8, Rate::FromBitsPerSecond(1e6)});
  const AddressPlan& plan = topology.addresses;
  for (HostIndex host = 0; host < plan.host_count(); ++host) {
    const MachineAddress address = plan.GetHostAddress(GetHostLocation(topology, host));
    ASSERT_EQ(address >> 17, Ipv4Network().address >> 17);
    ASSERT_EQ(plan.GetHostIndex(plan.FindHost(address).value()), host);
  }
}

TEST(ClosTest, RefusesShapesPastALimit) {
  const Rate rate = Rate::FromBitsPerSecond(1e6);
  EXPECT_THAT([&] { BuildClos({2, 250, 1, 5, 1, rate}); }, ThrowsInputError("is 255"));
  EXPECT_THAT([&] { BuildClos({2, 1, 1, 0, 1, rate}); }, ThrowsInputError("spines_per_plane"));
  EXPECT_THAT([&] { BuildClos({64, 32, 1, 1, 62, rate}); }, ThrowsInputError("too small"));
}

TEST(PlacementTest, KeepsPodsWholeAndSpreadsSpines) {
  const Topology topology = PlaceReferenceFabric(8);
  std::map<uint32_t, std::set<MachineAddress>> machines_by_group;
  std::map<MachineAddress, int> spine_counts;
  for (const TopologySwitch& entry : topology.switches) {
    machines_by_group[entry.placement_group].insert(entry.endpoint.address);
    if (entry.name.starts_with("spine")) ++spine_counts[entry.endpoint.address];
  }
  EXPECT_THAT(machines_by_group, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
  EXPECT_THAT(spine_counts, testing::Each(testing::Pair(testing::_, 8)));
}

TEST(PlacementTest, UsesEveryMachineAndBalancesPorts) {
  for (const size_t machine_count : {1, 3, 31, 33, 50, 60, 100, 500, 831, 832, 1000}) {
    const Topology topology = PlaceReferenceFabric(machine_count);
    std::map<MachineAddress, double> port_counts;
    for (const TopologySwitch& entry : topology.switches) {
      port_counts[entry.endpoint.address] += static_cast<double>(entry.port_count());
    }
    EXPECT_EQ(port_counts.size(), std::min<size_t>(machine_count, 832));
    // Twice the even share, or a single spine.
    const double bound = std::max(2 * 16384.0 / static_cast<double>(machine_count), 32.0);
    EXPECT_THAT(port_counts, testing::Each(testing::Pair(testing::_, testing::Le(bound))))
        << machine_count;
  }
}

TEST(SwitchConfigTest, NeighborsAgreeAndJsonIsExact) {
  Topology topology = BuildClos(GetPreset("small"));
  topology.settings.batch_interval = microseconds(200);
  topology.settings = ResolveSettings(topology, 32);
  const std::vector<SwitchConfig> configs = MakeSwitchConfigs(topology, {});
  // Each way: four links of 100 us delay and 100 us batching, two at 120 us and two at 60 us for
  // 1,500 bytes.
  EXPECT_EQ(configs[0].round_trip, microseconds(2 * (4 * 200 + 2 * 120 + 2 * 60)));
  EXPECT_EQ(configs[0].probe_round_trip, microseconds(2 * 4 * 200));
  for (const SwitchConfig& config : configs) {
    for (const PortConfig& port : config.ports) {
      EXPECT_EQ(configs[port.neighbor].ports[port.neighbor_port].neighbor, config.id);
    }
    const std::string json = FormatSwitchConfigJson(config);
    EXPECT_EQ(FormatSwitchConfigJson(ParseSwitchConfigJson(json)), json);
  }
  EXPECT_THROW(ParseSwitchConfigJson("{}"), InputError);
}

TEST(FabricKeyTest, DependsOnlyOnAPrivateKeyFile) {
  Topology topology = BuildClos(GetPreset("small"));
  EXPECT_EQ(ComputeFabricKeys(topology).front(), FabricKey{});

  const std::filesystem::path path = testing::TempDir() + "suvi-key-" + std::to_string(getpid());
  topology.key_files = {path};
  EXPECT_THAT([&] { ComputeFabricKeys(topology); }, ThrowsInputError("cannot read key_file"));
  WriteTextFile(path, "short\n");
  EXPECT_THAT([&] { ComputeFabricKeys(topology); }, ThrowsInputError("must hold 16"));
  WriteTextFile(path, "0123456789abcdef\n");
  for (const int mode : {0644, 0640, 0602}) {
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode));
    EXPECT_THAT([&] { ComputeFabricKeys(topology); }, ThrowsInputError("chmod 600"));
  }
  const auto compute_key = [&](const std::string& content) {
    WriteTextFile(path, content);
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(0600));
    return ComputeFabricKeys(topology).front();
  };
  const FabricKey key = compute_key("0123456789abcdef\n");
  EXPECT_NE(key, FabricKey{});
  EXPECT_NE(compute_key("0123456789abcdeF\n"), key);
  EXPECT_EQ(compute_key("0123456789abcdef\r\n"), key);
  Topology larger_topology = BuildClos(GetPreset("medium"));
  larger_topology.key_files = {path};
  EXPECT_EQ(ComputeFabricKeys(larger_topology).front(), key);
  std::filesystem::remove(path);
}

TEST(FabricKeyTest, ChangesOnlyInStepsThatKeepBothEndsCompatible) {
  const FabricKey old_key{1};
  const FabricKey new_key{2};
  const std::vector<FabricKeys> steps = {
      {old_key}, {old_key, new_key}, {new_key, old_key}, {new_key}};
  for (size_t from = 0; from < steps.size(); ++from) {
    for (size_t to = from; to < steps.size(); ++to) {
      if (to - from <= 1) {
        RequireCompatibleKeys(steps[from], steps[to]);
        RequireCompatibleKeys(steps[to], steps[from]);
      } else {
        EXPECT_THROW(RequireCompatibleKeys(steps[from], steps[to]), OperationError);
        EXPECT_THROW(RequireCompatibleKeys(steps[to], steps[from]), OperationError);
      }
    }
  }
  EXPECT_THROW(RequireCompatibleKeys({}, {old_key}), OperationError);
  EXPECT_THROW(RequireCompatibleKeys({old_key}, {}), OperationError);
}

}  // namespace
}  // namespace suvi
