#include "core/transport/sender_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/random.h"

namespace suvi {
namespace {

constexpr uint16_t kMtu = 1500;

class SenderQueueTest : public testing::Test {
 protected:
  Packet* Push(HostIndex sender, uint32_t flow_hash, uint16_t size = kMtu,
               bool is_fragment = false) {
    Packet& packet = packets_.emplace_back();
    packet.sequence = packets_.size();
    packet.sender = sender;
    packet.flow_hash = flow_hash;
    packet.ip_size = size;
    packet.is_fragment = is_fragment;
    queue_.Push(&packet);
    return &packet;
  }

  // Keeps each sender backlogged for `packet_count` packets, and returns the bytes of each.
  std::map<HostIndex, size_t> Serve(size_t packet_count) {
    std::map<HostIndex, size_t> byte_counts;
    for (size_t index = 0; index < packet_count; ++index) {
      const Packet* packet = queue_.Pop();
      byte_counts[packet->sender] += packet->ip_size;
      Push(packet->sender, packet->flow_hash, packet->ip_size);
    }
    return byte_counts;
  }

  std::deque<Packet> packets_;
  SenderQueue::SenderPool sender_pool_;
  SenderQueue queue_{kMtu, &sender_pool_};
};

TEST_F(SenderQueueTest, SendersGetEqualBytesWhateverTheirFlowsAndPacketSizes) {
  for (uint32_t index = 0; index < 32; ++index) {
    Push(0, index);
    Push(1, 0);
    Push(2, 0, 100);
  }
  Serve(1000);
  const std::map<HostIndex, size_t> byte_counts = Serve(10'000);
  EXPECT_NEAR(byte_counts.at(1), byte_counts.at(0), 2 * kMtu);
  EXPECT_NEAR(byte_counts.at(2), byte_counts.at(0), 2 * kMtu);
}

TEST_F(SenderQueueTest, ShortFlowPassesAnIncastOnlyWithinItsSendersShare) {
  constexpr HostIndex kSenderCount = 200;
  for (HostIndex index = 0; index < 4 * kSenderCount; ++index) Push(index % kSenderCount, 0);
  const size_t refill_count = size_t{kSenderCount} * (SenderQueue::kBurstQuanta + 2);
  for (int burst = 0; burst < 3; ++burst) {
    Serve(refill_count);
    // The flow's packets arrive one by one.
    for (int index = 0; index < SenderQueue::kBurstQuanta; ++index) {
      const Packet* packet = Push(kSenderCount, 0);
      ASSERT_EQ(queue_.Pop(), packet);
    }
  }
  for (int index = 0; index < 4; ++index) Push(kSenderCount, 0);
  EXPECT_EQ(Serve(size_t{10} * (kSenderCount + 1)).at(kSenderCount), 10 * kMtu);
}

TEST_F(SenderQueueTest, KeepsOrderWithinFlowsAndAroundASendersFragments) {
  Random random(1);
  std::map<HostIndex, std::map<uint64_t, Packet*>> queued;
  for (int index = 0; index < 20'000; ++index) {
    Packet* packet = Push(random.DrawBelow(5), random.DrawBelow(4), 20 + random.DrawBelow(1481),
                          random.DrawBelow(20) == 0);
    queued[packet->sender][packet->sequence] = packet;
    const uint32_t pop_percent = index / 1000 % 2 == 0 ? 45 : 60;
    while (!queue_.empty() && random.DrawBelow(100) < pop_percent) {
      const Packet* popped = queue_.Pop();
      auto& packets = queued[popped->sender];
      for (auto older = packets.begin(); older->second != popped; ++older) {
        ASSERT_FALSE(popped->is_fragment || older->second->is_fragment);
        ASSERT_NE(popped->flow_hash, older->second->flow_hash);
      }
      packets.erase(popped->sequence);
    }
    size_t visited_count = 0;
    queue_.ForEach([&](const Packet& /*packet*/) { ++visited_count; });
    ASSERT_EQ(visited_count, queue_.size());
  }
}

TEST_F(SenderQueueTest, ExtractsExactlyTheOldPacketsInTheOrderOfTheirFlows) {
  Random random(1);
  std::map<uint64_t, const Packet*> queued;
  const auto remove_packet = [&](const Packet* packet) {
    for (auto older = queued.begin(); older->second != packet; ++older) {
      const Packet& other = *older->second;
      ASSERT_TRUE(other.sender != packet->sender || !(other.is_fragment || packet->is_fragment ||
                                                      other.flow_hash == packet->flow_hash));
    }
    queued.erase(packet->sequence);
  };
  for (int index = 0; index < 20'000; ++index) {
    Packet* packet =
        Push(random.DrawBelow(5), random.DrawBelow(4), kMtu, random.DrawBelow(20) == 0);
    packet->queue_time = TimePoint(Duration(index));
    queued[packet->sequence] = packet;
    if (random.DrawBelow(2) == 0) remove_packet(queue_.Pop());
    if (random.DrawBelow(20) != 0) continue;
    const TimePoint time = packet->queue_time - Duration(random.DrawBelow(100));
    const size_t old_count = std::ranges::count_if(
        queued, [&](const auto& entry) { return entry.second->queue_time <= time; });
    ASSERT_EQ(queue_.HasPacketQueuedBy(time), old_count > 0);
    const size_t max_count = random.DrawBelow(60);
    PacketQueue extracted = queue_.ExtractPacketsQueuedBy(time, max_count);
    ASSERT_EQ(extracted.size(), std::min(old_count, max_count));
    extracted.ForEach([&](const Packet& old_packet) { EXPECT_LE(old_packet.queue_time, time); });
    extracted.Drain(remove_packet);
    ASSERT_EQ(queue_.size(), queued.size());
  }
}

}  // namespace
}  // namespace suvi
