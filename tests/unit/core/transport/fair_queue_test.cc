#include "core/transport/fair_queue.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace suvi {
namespace {

TEST(FairQueueTest, SmallFlowPassesElephant) {
  std::vector<Packet> packets(101);
  packets.back().flow_hash = 1;
  FairQueue<8> queue;
  for (Packet& packet : packets) queue.Push(&packet);
  EXPECT_EQ(queue.Pop(), &packets.front());
  EXPECT_EQ(queue.Pop(), &packets.back());
}

TEST(FairQueueTest, KeepsOrderWithinFlowsAndAroundFragments) {
  Random random(1);
  std::vector<Packet> packets(5000);
  FairQueue<8> queue;
  std::set<Packet*> queued;
  for (Packet& packet : packets) {
    packet.flow_hash = random.DrawBelow(12);
    packet.is_fragment = random.DrawBelow(20) == 0;
    queue.Push(&packet);
    queued.insert(&packet);
    while (!queue.empty() && random.DrawBelow(100) < 48) {
      Packet* popped = queue.Pop();
      for (auto older = queued.begin(); *older != popped; ++older) {
        ASSERT_FALSE(popped->is_fragment || (*older)->is_fragment);
        ASSERT_NE(popped->flow_hash, (*older)->flow_hash);
      }
      queued.erase(popped);
    }
    size_t visited_count = 0;
    queue.ForEach([&](const Packet& /*packet*/) { ++visited_count; });
    ASSERT_EQ(visited_count, queued.size());
  }
}

}  // namespace
}  // namespace suvi
