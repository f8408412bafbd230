// Runs every policy with every setting, mainly for the sanitizers' sake.
#include <set>

#include "core/config/settings_table.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

constexpr auto kAssignments = std::to_array<std::string_view>({
    "probe_period=5ms",
    "max_probe_period=0",
    "max_probe_period=60s",
    "batch_interval=0",
    "batch_interval=500us",
    "send_groups=2",
    "hold_timeout=24h",
    "watch_neighbors=false",
    "flowlet_gap=0",
    "flowlet_gap=60s",
    "flowlet_table_size=1",
    "elephant_threshold=0",
    "elephant_threshold=inf",
    "elephant_flowlet_packets=255",
    "max_run_packets=63",
    "share_gain=1",
    "host_mtu=9216",
    "underlay_mtu=576",
    "udp_offload=false",
    "ingress_buffer=1",
    "egress_buffer=1",
    "hold_buffer=1",
    "transit_buffer=1",
    "queue_target=0",
    "reorder_window=0",
    "reorder_window=50ms",
    "wire_sample_interval=1024",
    "congestion_control=dctcp",
});

TEST(SettingsTest, EverySettingIsCovered) {
  std::set<std::string_view> keys = {"policy", "unsafe_disable_ordering"};
  for (const std::string_view text : kAssignments) keys.insert(text.substr(0, text.find('=')));
  for (const auto& [key, value] : FormatSettings(Settings())) {
    EXPECT_TRUE(keys.contains(key)) << "add a value of " << key << " to kAssignments";
  }
}

class PolicyTest : public testing::TestWithParam<std::string_view> {};

TEST_P(PolicyTest, LosesNothingToACutUnderAnySetting) {
  for (const std::string_view assignment : kAssignments) {
    SCOPED_TRACE(assignment);
    TestFabric fabric(
        BuildTestClos({"policy=" + std::string(GetParam()), std::string(assignment)}));
    FlowTable flows = MakeRackMesh(fabric.topology(), 4e6, 10ms);
    flows.AddFlow(MakeFlow(1, 8, 1e9, 10ms));
    EXPECT_TRUE(IsLossless(fabric.Simulate(flows, "0.004,cut,agg-0-0:spine-0-0,")));
  }
}

INSTANTIATE_TEST_SUITE_P(Policies, PolicyTest, testing::ValuesIn(kEnumNames<PolicyKind>),
                         [](const auto& instance) { return std::string(instance.param); });

}  // namespace
}  // namespace suvi
