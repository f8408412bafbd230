#include "core/link/neighbor_scales.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

constexpr int kMaxScale = 16;

// Ports 0 and 1 are uplinks, and ports 2 to 5 are not.
class NeighborScalesTest : public testing::Test {
 public:
  static SwitchConfig MakeConfig() {
    SwitchConfig result = MakeTestConfig();
    result.ports.assign(6, {});
    result.ports[0].is_uplink = result.ports[1].is_uplink = true;
    return result;
  }

  void RunPeriod(const std::vector<uint64_t>& port_scales) {
    for (size_t port = 0; port < port_scales.size(); ++port) {
      scales.RecordScale(port, port_scales[port]);
    }
    scales.EndPeriod();
  }

  SwitchConfig config = MakeConfig();
  NeighborScales scales{config, kMaxScale};
};

TEST_F(NeighborScalesTest, InheritsOnlyFromAMajorityOfOneDirection) {
  RunPeriod({16, 1, 16, 16, 1, 1});
  EXPECT_EQ(scales.inherited_scale(), 1);
  RunPeriod({16, 16, 1, 1, 1, 1});
  EXPECT_EQ(scales.inherited_scale(), 15);
  EXPECT_EQ(scales.lowest_scale(), 1);
  RunPeriod({2, 3, 16, 16, 9, 4});
  EXPECT_EQ(scales.inherited_scale(), 8);
  EXPECT_EQ(scales.lowest_scale(), 2);
}

TEST_F(NeighborScalesTest, ClampsReportedScalesAndForgetsSilentNeighbors) {
  RunPeriod({UINT64_MAX, UINT64_MAX, 0});
  EXPECT_EQ(scales.inherited_scale(), kMaxScale - 1);
  EXPECT_EQ(scales.lowest_scale(), 1);
  for (int period = 0; period < kMaxScale + kDeadIntervalPeriods; ++period) RunPeriod({});
  EXPECT_EQ(scales.inherited_scale(), 1);
}

}  // namespace
}  // namespace suvi
