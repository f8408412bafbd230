#include "core/transport/resequencer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace suvi {
namespace {

TEST(ResequencerTest, ReleasesEachFlowInOrderForAnyArrivalOrder) {
  Random random(1);
  Resequencer window(1, std::pmr::new_delete_resource());
  std::map<uint32_t, uint64_t> tails;
  std::map<uint32_t, uint64_t> released_tails;
  uint64_t next_sequence = 1;
  const auto deliver = [&](const Packet* packet) {
    EXPECT_EQ(std::exchange(released_tails[packet->flow_hash], packet->sequence),
              packet->predecessor);
    window.MarkResolved(packet->sequence);
  };
  for (const uint64_t count : {uint64_t{3}, kSequenceWindow, uint64_t{500}, kSequenceWindow}) {
    std::vector<Packet> packets(count);
    for (Packet& packet : packets) {
      packet.sequence = next_sequence++;
      packet.flow_hash = random.DrawBelow(10);
      packet.predecessor = std::exchange(tails[packet.flow_hash], packet.sequence);
    }
    std::shuffle(packets.begin(), packets.end(), random);
    for (Packet& packet : packets) {
      ASSERT_FALSE(window.IsDuplicate(packet.sequence));
      if (window.IsReady(packet.sequence, packet.predecessor, false)) {
        window.MarkReleased(packet.sequence);
        deliver(&packet);
      } else {
        window.Hold(&packet);
      }
      ASSERT_TRUE(window.IsDuplicate(packet.sequence));
      if (random.DrawBelow(50) == 0) window.TakeReadyPackets().Drain(deliver);
    }
    window.TakeReadyPackets().Drain(deliver);
    EXPECT_EQ(window.cumulative(), next_sequence);
    EXPECT_TRUE(window.empty());
  }
}

TEST(ResequencerTest, BaseResolvesWhatIngressGaveUp) {
  Resequencer window(1, std::pmr::new_delete_resource());
  Packet abandoned{.sequence = 2, .predecessor = 1};
  Packet waiting{.sequence = 4, .predecessor = 3};
  window.Hold(&waiting);
  window.Hold(&abandoned);

  EXPECT_EQ(window.AdvanceBase(4).front(), &abandoned);
  EXPECT_TRUE(window.IsDuplicate(3));
  EXPECT_EQ(window.TakeReadyPackets().front(), &waiting);
}

TEST(ResequencerTest, TakeoverReleasesPacketsThatArriveOutOfOrderInItsBatch) {
  Resequencer window(5, std::pmr::new_delete_resource());
  window.AdvanceBase(UINT64_MAX);
  window.Restart(1);
  Packet second{.sequence = 2, .predecessor = 1};
  window.Hold(&second);
  window.MarkReleased(1);
  EXPECT_EQ(window.TakeReadyPackets().front(), &second);
}

// A faulty neighbor can take a channel back with a lower base while its packets await the host.
TEST(ResequencerTest, PacketFromBeforeARestartResolvesNothing) {
  constexpr uint64_t kFarSequence = uint64_t{1} << 62;
  Resequencer window(kFarSequence, std::pmr::new_delete_resource());
  window.MarkReleased(kFarSequence);
  window.Restart(1);
  window.MarkResolved(kFarSequence);
  EXPECT_TRUE(window.empty());
  EXPECT_EQ(window.cumulative(), 1);
}

}  // namespace
}  // namespace suvi
