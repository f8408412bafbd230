#include "core/runtime/switch_limits.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

SwitchConfig MakeTorConfig(std::initializer_list<double> link_rates_bps) {
  SwitchConfig config;
  config.settings.probe_period = std::chrono::milliseconds(5);
  config.settings.batch_interval = std::chrono::microseconds(500);
  config.addresses.first_hosts = {0, 1};
  config.host_ports.emplace_back().rate = Rate::FromBitsPerSecond(10e9);
  for (const double rate_bps : link_rates_bps) {
    config.ports.emplace_back().rate = Rate::FromBitsPerSecond(rate_bps);
  }
  return config;
}

TEST(SwitchLimitsTest, ElephantFlowletGrowsWithTheSlowestLink) {
  EXPECT_EQ(SwitchLimits(MakeTorConfig({10e9, 100e6})).elephant_flowlet_packets, 1U);
  EXPECT_EQ(SwitchLimits(MakeTorConfig({1e9, 10e9})).elephant_flowlet_packets, 4U);
  EXPECT_EQ(SwitchLimits(MakeTorConfig({100e9})).elephant_flowlet_packets, 16U);
}

TEST(SwitchLimitsTest, SettingOverridesTheElephantFlowlet) {
  SwitchConfig config = MakeTorConfig({10e9});
  config.settings.elephant_flowlet_packets = 2;
  EXPECT_EQ(SwitchLimits(config).elephant_flowlet_packets, 2U);
}

}  // namespace
}  // namespace suvi
