#include "core/config/settings_table.h"
#include "input_error_matcher.h"
#include "management/topology/clos.h"
#include "management/topology/placement.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

TEST(SettingsTest, FormattedValuesApplyBack) {
  Settings settings;
  for (const char* assignment : {"Policy = ECMP", "probe-period=2.5ms", "elephant_threshold=inf",
                                 "udp_offload=no", "flowlet_gap=auto"}) {
    ApplySetting(settings, assignment);
  }
  EXPECT_EQ(settings.policy, PolicyKind::kEcmp);
  EXPECT_EQ(settings.probe_period, microseconds(2500));
  EXPECT_EQ(settings.elephant_threshold, kInfiniteBytes);
  EXPECT_EQ(FormatChangedSettings(settings).size(), 4);

  Settings copy;
  for (const auto& [key, value] : FormatSettings(settings)) ApplySetting(copy, key, value);
  EXPECT_EQ(FormatSettings(copy), FormatSettings(settings));
}

TEST(SettingsTest, RefusesBadAssignments) {
  Settings settings;
  for (const char* assignment :
       {"policy", "polcy=ecmp", "policy=wcmp", "probe_period=5", "probe_period=0", "share_gain=0",
        "flowlet_table_size=0", "host_mtu=9217", "wire_sample_interval=3", "hold_timeout=auto"}) {
    EXPECT_THROW(ApplySetting(settings, assignment), InputError) << assignment;
  }
}

TEST(SettingsTest, ProbePeriodIsAtLeastTwiceTheBatchInterval) {
  Topology topology = BuildClos(GetPreset("reference"));
  topology.settings.probe_period = milliseconds(2);
  EXPECT_EQ(ResolveSettings(topology, 32).batch_interval, milliseconds(1));
  topology.settings.batch_interval = microseconds(1001);
  EXPECT_THAT([&] { ResolveSettings(topology, 32); }, ThrowsInputError("at least twice"));
  topology.settings = {.batch_interval = milliseconds(100)};
  EXPECT_EQ(ResolveSettings(topology, 32).probe_period, milliseconds(200));
}

TEST(SettingsTest, AutoProbePeriodsOfThePresetsKeepTheirDocumentedBounds) {
  for (const auto& [preset, bound] : {std::pair("small", 5), std::pair("medium", 10),
                                      std::pair("reference", 50), std::pair("large", 400)}) {
    const Topology topology = BuildClos(GetPreset(preset));
    const Settings settings = ResolveSettings(topology, 32);
    EXPECT_LE(settings.probe_period.value(), milliseconds(bound)) << preset;
    EXPECT_GT(ResolveSettings(topology, 2).batch_interval, settings.batch_interval) << preset;
  }
}

TEST(SettingsTest, MachinesWithDifferentCoreCountsResolveAlike) {
  Topology topology = BuildClos(GetPreset("medium"));
  PlaceSwitches(topology, std::array<Ipv4Address, 2>{0xc0000201, 0xc0000202});
  EXPECT_EQ(FormatSettings(ResolveSettings(topology, 1)),
            FormatSettings(ResolveSettings(topology, 64)));
}

TEST(SettingsTest, LoopbackMachinesWithDifferentCoreCountsResolveAlike) {
  Topology topology = BuildClos(GetPreset("small"));
  PlaceSwitches(topology, std::array<Ipv4Address, 2>{0x7f000001, 0x7f000002});
  EXPECT_EQ(FormatSettings(ResolveSettings(topology, 1)),
            FormatSettings(ResolveSettings(topology, 2)));
}

}  // namespace
}  // namespace suvi
