#include "base/slot_memory.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

TEST(SlotMemoryTest, SlotsAreDisjointAndSurviveTheReleaseOfHigherOnes) {
  constexpr size_t kSlotCount = 1000;
  for (const size_t slot_size : {24, 1536, 9088}) {
    for (const size_t kept_count : {10, 700}) {
      SlotMemory memory(kSlotCount, slot_size);
      for (size_t index = 0; index < kSlotCount; ++index) {
        uint8_t* slot = memory.GetAddress(index * slot_size);
        ASSERT_EQ(memory.GetOffset(slot), index * slot_size);
        std::fill_n(slot, slot_size, index % 255 + 1);
      }
      memory.ReleaseFrom(kept_count * slot_size);
      EXPECT_EQ(*memory.GetAddress((kSlotCount - 1) * slot_size), 0);
      for (size_t index = 0; index < kept_count; ++index) {
        const uint8_t* slot = memory.GetAddress(index * slot_size);
        ASSERT_EQ(std::count(slot, slot + slot_size, index % 255 + 1), slot_size);
      }
    }
  }
}

}  // namespace
}  // namespace suvi
