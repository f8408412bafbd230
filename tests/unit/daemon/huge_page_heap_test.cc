#include "daemon/huge_page_heap.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

constexpr size_t kGibibyte = 1 << 30;

TEST(HugePageHeapTest, LargeFabricOnSmallMachineGetsNoHugePages) {
  for (const bool is_tor : {false, true}) {
    EXPECT_EQ(ChooseHugePageHeapSize(is_tor, 512, 320, 8 * kGibibyte), 0);
    EXPECT_GT(ChooseHugePageHeapSize(is_tor, 512, 320, 16 * kGibibyte), 0);
    EXPECT_GT(ChooseHugePageHeapSize(is_tor, 16, 24, kGibibyte), 0);
  }
}

TEST(HugePageHeapTest, TransitSwitchesCountAgainstTheMemoryLimit) {
  constexpr size_t kMemorySize = 160 << 20;
  EXPECT_GT(ChooseHugePageHeapSize(/*is_tor=*/false, 4, 4, kMemorySize), 0);
  EXPECT_EQ(ChooseHugePageHeapSize(/*is_tor=*/false, 4, 24, kMemorySize), 0);
}

[[noreturn]] void ExitWithOffsetOfFirstAllocation() {
  constexpr size_t kUnitSize = 64 << 10;
  ReserveHugePageHeap(kHugePageSize);
  const std::vector<uint8_t> block(kUnitSize);
  _exit(static_cast<int>(reinterpret_cast<uintptr_t>(block.data()) % kHugePageSize / kUnitSize));
}

TEST(HugePageHeapTest, AllocationsBeginAtTheStartOfTheHugePage) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "AddressSanitizer replaces malloc";
#endif
  // This style starts a new process, whose heap no other test has used.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitWithOffsetOfFirstAllocation(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace suvi
