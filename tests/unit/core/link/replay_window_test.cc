#include "core/link/replay_window.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace suvi {
namespace {

TEST(ReplayWindowTest, AcceptsTheBacklogThatProbesHaveOvertaken) {
  // Ethernet datagrams of half a second at 1 Gbit/s.
  constexpr uint64_t kBacklogCount = 42'000;
  constexpr uint64_t kProbeInterval = 800;
  ReplayWindow window;
  for (uint64_t sequence = 0; sequence <= kBacklogCount; sequence += kProbeInterval) {
    ASSERT_TRUE(window.RegisterSequence(sequence));
  }
  for (uint64_t sequence = 0; sequence <= kBacklogCount; ++sequence) {
    ASSERT_EQ(window.RegisterSequence(sequence), sequence % kProbeInterval != 0) << sequence;
  }
  EXPECT_EQ(window.missing_count(), 0);
}

TEST(ReplayWindowTest, AcceptsNoSequenceTwiceAndEveryRecentOneOnce) {
  Random random(1);
  ReplayWindow window;
  std::set<uint64_t> accepted;
  for (uint64_t newest = 5000; newest < 200'000; newest += random.DrawBelow(6)) {
    const uint64_t age = random.DrawBelow(random.DrawBelow(2) == 0 ? 20 : 5000);
    const bool is_new = !accepted.contains(newest - age);
    if (window.RegisterSequence(newest - age)) {
      ASSERT_TRUE(is_new);
      accepted.insert(newest - age);
    } else {
      // A gap and the sequence that ends it take at least two.
      ASSERT_TRUE(!is_new || age >= 2 * ReplayWindow::kMaxGapCount);
    }
  }
  EXPECT_EQ(window.missing_count(), *accepted.rbegin() + 1 - *accepted.begin() - accepted.size());
}

}  // namespace
}  // namespace suvi
