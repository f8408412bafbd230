#include "daemon/huge_page_heap.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

constexpr size_t kGibibyte = 1 << 30;

TEST(HugePageHeapTest, LargeFabricOnSmallMachineGetsNoHugePages) {
  for (const bool is_tor : {false, true}) {
    EXPECT_EQ(ChooseHugePageHeapSize(is_tor, 512, 16 * kGibibyte), 0);
    EXPECT_GT(ChooseHugePageHeapSize(is_tor, 512, 32 * kGibibyte), 0);
    EXPECT_GT(ChooseHugePageHeapSize(is_tor, 16, kGibibyte), 0);
  }
}

}  // namespace
}  // namespace suvi
