#include "daemon/io/tap_input_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "daemon/io/frame_buffer.h"
#include "daemon/socket_test_support.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;
using testing::ElementsAre;

class TapInputQueueTest : public testing::Test {
 protected:
  static constexpr TapInputQueue::Limits kLimits{
      .capacity = 200'000, .quantum = 1066, .max_frame_size = 1514, .target = 5ms};

  void Push(const TestSegment& segment, const VirtioHeader& header = {}) {
    Frame buffer = BuildFrame(segment);
    queue_.Push(header, buffer, now_);
  }

  // Returns the IP identifications of up to `count` frames.
  std::vector<uint16_t> PopIds(size_t count = SIZE_MAX) {
    std::vector<uint16_t> ids;
    while (ids.size() < count) {
      const std::optional<Bytes> frame = queue_.Pop(now_, link_time_);
      if (!frame) break;
      storage_.CountFrame();
      ids.push_back(LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
      if ((ParseIpFrame(*frame).value().bytes()[1] & 3) == 3) ++marked_count_;
    }
    return ids;
  }

  // Queues 100 frames at once, and takes one each millisecond. If `is_rejected`, the filter rejects
  // the flow between the frames.
  void ServeSlowly(const TestSegment& segment, bool is_rejected = true) {
    for (int index = 0; index < 100; ++index) Push(segment);
    for (; !PopIds(1).empty(); now_ += 1ms) {
      if (!is_rejected) continue;
      rejected_hash_ = HashFlow(GetFlowKey(ParseIpFrame(BuildFrame(segment)).value()));
      EXPECT_THAT(PopIds(), testing::IsEmpty());
      rejected_hash_.reset();
    }
  }

  TimePoint now_;
  TimePoint link_time_ = kNever;
  std::optional<uint32_t> rejected_hash_;
  size_t marked_count_ = 0;
  TestStorage storage_;
  Counter& drop_count_ = storage_.Get().counters.refused[RefusalReason::kTapOverflow];
  TapInputQueue queue_{
      kLimits,
      [this](const FlowKey& flow, TrafficClass) { return HashFlow(flow) != rejected_hash_; },
      storage_.Get()};
};

TEST_F(TapInputQueueTest, SmallFlowPassesTheRestOfALargeSegment) {
  Push({.payload_size = 60'000}, MakeGsoHeader(1000));
  EXPECT_THAT(PopIds(2), ElementsAre(0, 1));
  Push({.port = 2, .id = 500, .payload_size = 1});
  EXPECT_THAT(PopIds(2), ElementsAre(500, 2));
  EXPECT_EQ(PopIds().size(), 57);
  EXPECT_TRUE(queue_.empty());
}

TEST_F(TapInputQueueTest, HigherClassGoesFirstAndALowerOneKeepsItsShare) {
  for (uint16_t port = 1; port <= 20; ++port) {
    Push({.port = port, .id = 60'000, .type_of_service = 8 << 2});
  }
  for (int count = 0; count < 1000; ++count) {
    queue_.Push({}, BuildFrame({.port = 99, .id = 1, .type_of_service = 34 << 2}), now_, kTcpQueue);
  }
  EXPECT_THAT(PopIds(100), testing::Each(1));
  EXPECT_NEAR(std::ranges::count(PopIds(900), 60'000), 20, 4);
}

TEST_F(TapInputQueueTest, FragmentsPassThoseOfALowerClass) {
  for (const uint8_t dscp : {8, 34}) {
    for (const uint16_t fragment_field : {0x2000, 130}) {
      Push({.port = dscp,
            .id = dscp,
            .type_of_service = static_cast<uint8_t>(dscp << 2),
            .protocol = IPPROTO_UDP,
            .fragment_field = fragment_field});
    }
  }
  EXPECT_THAT(PopIds(), ElementsAre(34, 34, 8, 8));
}

TEST_F(TapInputQueueTest, DatagramsOfClassesThatNewRulesHaveMergedDoNotInterleave) {
  ClassPlan classes;
  TestStorage storage;
  TapInputQueue queue(
      kLimits, [](const FlowKey&, TrafficClass) { return true; }, storage.Get(),
      [](const FlowKey&) { return 0; }, classes);
  std::vector<int> dscp_values;
  for (const uint8_t dscp : {8, 34}) {
    for (const uint16_t fragment_field : {0x2000, 130}) {
      queue.Push({},
                 BuildFrame({.port = dscp,
                             .id = dscp,
                             .type_of_service = static_cast<uint8_t>(dscp << 2),
                             .protocol = IPPROTO_UDP,
                             .fragment_field = fragment_field}),
                 now_);
    }
    if (dscp == 8 && queue.Pop(now_)) storage.CountFrame();
  }
  classes.dscp_classes[8] = classes.dscp_classes[34];
  for (; const std::optional<Bytes> frame = queue.Pop(now_); storage.CountFrame()) {
    dscp_values.push_back(ParseIpFrame(*frame).value().dscp());
  }
  EXPECT_THAT(dscp_values, ElementsAre(8, 34, 34));
}

// Three queues are read in turns, and the first one's datagram is the first to be complete.
TEST_F(TapInputQueueTest, RecoveryPutsNoDatagramWithinOneThatHasBegunToLeave) {
  constexpr uint16_t kFragmentCount = 40;
  const auto create_queue = [&](TestStorage& storage) {
    return std::make_unique<TapInputQueue>(
        kLimits, [](const FlowKey&, TrafficClass) { return true; }, storage.Get(),
        [](const FlowKey&) { return 0; });
  };
  TestStorage storage;
  auto queue = create_queue(storage);
  for (uint16_t index = 0; index < kFragmentCount; ++index) {
    for (const uint16_t id : {1, 2, 3}) {
      const auto field = static_cast<uint16_t>((index + 1 < kFragmentCount ? 0x2000 : 0) | index);
      queue->Push({},
                  BuildFrame({.port = id,
                              .id = id,
                              .payload_size = 8,
                              .protocol = IPPROTO_UDP,
                              .fragment_field = field}),
                  now_, kFirstHashedQueue + id);
    }
  }
  for (int count = 0; count < kFragmentCount; ++count, storage.CountFrame()) {
    if (count + 1 == kFragmentCount) {
      queue.reset();
      queue = create_queue(storage);
    }
    EXPECT_EQ(ParseIpFrame(queue->Pop(now_).value()).value().datagram_id(), 1) << count;
  }
}

// The host wrote the other queue's datagrams first, and they block it within the last one.
TEST_F(TapInputQueueTest, DatagramOfAHostThatOtherQueuesBlockLeavesWhole) {
  const auto push_fragment = [&](uint16_t id, bool is_last, size_t queue_index) {
    queue_.Push({},
                BuildFrame({.port = static_cast<uint16_t>(queue_index),
                            .id = id,
                            .payload_size = 8,
                            .protocol = IPPROTO_UDP,
                            .fragment_field = static_cast<uint16_t>(is_last ? 2 : 0x2000)}),
                now_, queue_index);
  };
  push_fragment(1000, /*is_last=*/false, kFirstHashedQueue);
  for (uint16_t id = 1; id <= 100; ++id, now_ += 10ms) {
    for (const bool is_last : {false, true}) push_fragment(id, is_last, kFirstSharedQueue);
    queue_.ExpireDatagrams(kFirstHashedQueue, now_);
    ASSERT_THAT(PopIds(), ElementsAre(id, id));
  }
  push_fragment(1000, /*is_last=*/true, kFirstHashedQueue);
  EXPECT_THAT(PopIds(), ElementsAre(1000, 1000));
}

// The datagrams are incomplete, so the queue holds none back.
TEST_F(TapInputQueueTest, Ipv4FragmentsForOneHostKeepTheirOrderAndTheirClassesPauses) {
  ClassSet readable_classes = kAllClasses & ~GetClassBit(kBulkClass);
  TestStorage storage;
  TapInputQueue queue(
      kLimits,
      [&](const FlowKey&, TrafficClass value) {
        return (readable_classes & GetClassBit(value)) != 0;
      },
      storage.Get(), [](const FlowKey&) { return 0; });
  for (const auto& [dscp, fragment_field] :
       {std::pair<uint8_t, uint16_t>(8, 0x2000), {34, 0x2000}, {46, 0}}) {
    queue.Push({},
               BuildFrame({.port = dscp,
                           .id = dscp,
                           .type_of_service = static_cast<uint8_t>(dscp << 2),
                           .protocol = IPPROTO_UDP,
                           .fragment_field = fragment_field}),
               now_);
  }
  const auto pop_dscp_values = [&] {
    std::vector<int> values;
    for (; const std::optional<Bytes> frame = queue.Pop(now_); storage.CountFrame())
      values.push_back(ParseIpFrame(*frame).value().dscp());
    return values;
  };
  EXPECT_THAT(pop_dscp_values(), ElementsAre(46));
  EXPECT_FALSE(queue.HasAcceptedFlow());
  readable_classes = kAllClasses;
  EXPECT_THAT(pop_dscp_values(), ElementsAre(8, 34));
}

TEST_F(TapInputQueueTest, FlowsThatChangeTheirClassesStayInOrderWhileClassesPause) {
  std::mt19937 random(1);
  ClassSet readable_classes = 0;
  TestStorage storage;
  TapInputQueue queue(
      kLimits,
      [&](const FlowKey&, TrafficClass value) {
        return (readable_classes & GetClassBit(value)) != 0;
      },
      storage.Get(), [](const FlowKey& flow) -> size_t { return flow.source_port % 2; });
  std::array<uint16_t, 8> sent_counts{};
  std::array<uint16_t, 8> taken_counts{};
  for (int step = 0; step < 5000 || !queue.empty(); ++step, now_ += std::chrono::microseconds(1)) {
    ASSERT_LT(step, 10'000);
    const uint16_t port = random() % sent_counts.size();
    const uint8_t service = std::array{46, 34, 0, 8}[random() % 4] << 2;
    if (step < 5000) {
      queue.Push({},
                 BuildFrame({.port = port, .id = sent_counts[port]++, .type_of_service = service}),
                 now_, kTcpQueue);
    }
    readable_classes = random() % (kAllClasses + 1);
    for (int count = random() % 4; count > 0; --count, storage.CountFrame()) {
      const bool has_accepted_flow = queue.HasAcceptedFlow();
      const std::optional<Bytes> frame = queue.Pop(now_);
      if (!frame) break;
      ASSERT_TRUE(has_accepted_flow);
      ASSERT_NE(readable_classes & GetClassBit(kDefaultClassPlan.ClassifyFrame(*frame)), 0);
      ASSERT_EQ(LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]),
                taken_counts[LoadInteger<uint16_t>(&(*frame)[kTestTcpOffset])]++);
    }
  }
  EXPECT_EQ(taken_counts, sent_counts);
}

TEST_F(TapInputQueueTest, OverflowDropsFromTheLowestClassAndLeavesItABacklog) {
  for (int count = 0; count < 150; ++count) Push({.id = 1, .type_of_service = 34 << 2});
  for (uint16_t port = 2; port < 500; ++port) {
    Push({.port = port, .id = 2, .type_of_service = 8 << 2});
  }
  EXPECT_EQ(std::ranges::count(PopIds(), 1), 150);
  for (int count = 0; count < 5; ++count) Push({.port = 2, .id = 2, .type_of_service = 8 << 2});
  for (int count = 0; count < 500; ++count) Push({.id = 1, .type_of_service = 34 << 2});
  EXPECT_EQ(std::ranges::count(PopIds(), 2), 5);
}

TEST_F(TapInputQueueTest, SmallBulkFramesLeaveSlotsToHigherClasses) {
  const size_t bulk_queue = kTcpQueue + GetQueueOffset(kBulkClass);
  const Frame frame = BuildFrame({.payload_size = 0, .type_of_service = 8 << 2});
  while (!queue_.MustYieldSpace(bulk_queue)) queue_.Push({}, frame, now_, bulk_queue);
  for (int count = 0; count < 50; ++count) {
    ASSERT_FALSE(queue_.MustYieldSpace(kTcpQueue));
    queue_.Push({}, BuildFrame({.port = 2}), now_, kTcpQueue);
  }
  EXPECT_EQ(drop_count_.Get(), 0);
}

TEST_F(TapInputQueueTest, BacklogUsesTheLinkTimeBeforeANewFlowArrived) {
  Push({.payload_size = 60'000}, MakeGsoHeader(1000));
  EXPECT_THAT(PopIds(2), ElementsAre(0, 1));
  link_time_ = now_;
  now_ += 1ms;
  Push({.port = 2, .id = 500, .payload_size = 1});
  EXPECT_THAT(PopIds(3), ElementsAre(2, 3, 4));
  link_time_ = now_;
  EXPECT_THAT(PopIds(2), ElementsAre(500, 5));
}

TEST_F(TapInputQueueTest, SmallFlowKeepsItsPriorityForOneQuantumInEachRound) {
  for (uint16_t port = 10; port < 50; ++port) {
    Push({.port = port, .payload_size = 4000}, MakeGsoHeader(1000));
  }
  PopIds(41);
  for (const uint16_t id : {500, 501, 502}) {
    Push({.port = 2, .id = id, .payload_size = 500});
    EXPECT_EQ(PopIds(2).front() == id, id < 502) << id;
  }
}

TEST_F(TapInputQueueTest, NextQueueHasTheFramesThatTheCoreDidNotTake) {
  Push({.payload_size = 5000}, MakeGsoHeader(1000));
  EXPECT_THAT(PopIds(2), ElementsAre(0, 1));
  ASSERT_TRUE(queue_.Pop(now_));
  TapInputQueue next_queue(
      kLimits, [](const FlowKey&, TrafficClass) { return true; }, storage_.Get());
  for (const uint16_t id : {2, 3, 4}) {
    EXPECT_TRUE(std::ranges::equal(next_queue.Pop(now_).value(),
                                   BuildFrame({.sequence = 1000U * id, .id = id})));
  }
  EXPECT_TRUE(next_queue.empty());
}

TEST_F(TapInputQueueTest, RejectedFlowWaitsWithoutLossWhileOthersPass) {
  rejected_hash_ = HashFlow(GetFlowKey(ParseIpFrame(BuildFrame({})).value()));
  for (const uint16_t id : {1, 2}) Push({.id = id});
  for (const uint16_t id : {3, 4, 5}) Push({.port = 2, .id = id});
  EXPECT_THAT(PopIds(), ElementsAre(3, 4, 5));
  EXPECT_FALSE(queue_.HasAcceptedFlow());
  rejected_hash_.reset();
  EXPECT_TRUE(queue_.HasAcceptedFlow());
  EXPECT_THAT(PopIds(), ElementsAre(1, 2));
}

TEST_F(TapInputQueueTest, FragmentsKeepTheirOrderWithinTheirFlow) {
  for (const uint16_t id : {1, 2, 3}) Push({.id = id, .protocol = IPPROTO_UDP});
  Push({.id = 4, .protocol = IPPROTO_UDP, .fragment_field = 0x2000});
  Push({.port = 77, .id = 5, .protocol = IPPROTO_UDP, .fragment_field = 130});
  Push({.id = 6, .protocol = IPPROTO_UDP});
  EXPECT_THAT(PopIds(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(TapInputQueueTest, SmallFlowPassesTheFragmentsOfAnother) {
  for (uint16_t id = 1; id <= 20; ++id) {
    Push({.id = id, .protocol = IPPROTO_UDP, .fragment_field = 0x2000});
    Push({.port = 77, .id = id, .protocol = IPPROTO_UDP, .fragment_field = 130});
  }
  EXPECT_THAT(PopIds(4), ElementsAre(1, 1, 2, 2));
  Push({.port = 2, .id = 500, .payload_size = 1, .protocol = IPPROTO_UDP});
  EXPECT_THAT(PopIds(3), ElementsAre(500, 3, 3));
}

TEST_F(TapInputQueueTest, OnlyUnfragmentedPacketsComeBetweenTheFragmentsOfADatagram) {
  TapInputQueue queue(
      kLimits, [](const FlowKey&, TrafficClass) { return true; }, storage_.Get(),
      [](const FlowKey& flow) -> size_t { return flow.destination.ipv4(); });
  const auto push_frame = [&](const TestSegment& segment) {
    Frame frame = BuildFrame(segment);
    queue.Push({}, frame, now_);
  };
  for (uint16_t id = 1; id <= 3; ++id) {
    for (const uint16_t fragment_field : {0x2000, 0x2000 + 130, 0x2000 + 260, 390})
      push_frame({.port = id, .id = id, .protocol = IPPROTO_UDP, .fragment_field = fragment_field});
  }
  push_frame({.port = 4, .id = 500, .payload_size = 1, .protocol = IPPROTO_UDP});
  std::vector<uint16_t> ids;
  while (const std::optional<Bytes> frame = queue.Pop(now_)) {
    storage_.CountFrame();
    ids.push_back(LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
  }
  EXPECT_NE(ids.back(), 500);
  std::erase(ids, 500);
  EXPECT_THAT(ids, ElementsAre(1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3));
}

// The host sends datagrams of 41 fragments in turns of `quantum` frames for each protocol, UDP from
// four sockets. The ToR takes up to `max_burst_size` frames at random times. Returns the most
// positions between two fragments of a datagram.
int MeasureFragmentDistance(TapInputQueue::Limits limits, int protocol_count, int quantum,
                            int max_burst_size) {
  constexpr int kFragmentCount = 41;
  constexpr int kFramesPerProtocol = 150 * kFragmentCount;
  limits.capacity = 40'000'000;
  TestStorage storage;
  TapInputQueue queue(
      limits, [](const FlowKey&, TrafficClass) { return true; }, storage.Get(),
      [](const FlowKey& flow) -> size_t { return flow.destination.ipv4(); });
  // By protocol and IP identification.
  std::map<std::pair<uint8_t, uint16_t>, int> last_positions;
  int position = 0;
  int max_distance = 0;
  const auto pop_frames = [&](int count) {
    for (std::optional<Bytes> frame; count-- > 0 && (frame = queue.Pop({})); ++position) {
      storage.CountFrame();
      const std::pair key(GetFlowKey(ParseIpFrame(*frame).value()).protocol,
                          LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
      int& last_position = last_positions.try_emplace(key, position).first->second;
      max_distance = std::max(max_distance, position - std::exchange(last_position, position));
    }
  };
  std::mt19937 random(quantum);
  for (int first = 0; first < kFramesPerProtocol; first += quantum) {
    for (int protocol = IPPROTO_UDP; protocol < IPPROTO_UDP + protocol_count; ++protocol) {
      for (int number = first; number < std::min(first + quantum, kFramesPerProtocol); ++number) {
        const int index = number % kFragmentCount;
        const auto id = static_cast<uint16_t>(number / kFragmentCount);
        const int flags = index + 1 < kFragmentCount ? 0x2000 : 0;
        Frame frame = BuildFrame({.port = static_cast<uint16_t>(1 + id % 4),
                                  .id = id,
                                  .payload_size = 100,
                                  .protocol = static_cast<uint8_t>(protocol),
                                  .fragment_field = static_cast<uint16_t>(flags + index)});
        queue.Push({}, frame, {});
        if (random() % (max_burst_size / 2) == 0)
          pop_frames(static_cast<int>(random() % max_burst_size));
      }
    }
  }
  pop_frames(INT_MAX);
  EXPECT_EQ(position, protocol_count * kFramesPerProtocol);
  return max_distance;
}

TEST_F(TapInputQueueTest, DatagramsThatArriveInTurnsStayWithinTheReassemblyDistance) {
  for (const auto& [protocol_count, quantum] : {std::pair(2, 8), {2, 28}, {3, 28}, {6, 4}}) {
    for (const int max_burst_size : {10, 100, 500}) {
      EXPECT_LE(MeasureFragmentDistance(kLimits, protocol_count, quantum, max_burst_size), 64)
          << protocol_count << " " << quantum << " " << max_burst_size;
    }
  }
}

// A port whose link carries one frame for each that is pushed, every millisecond.
class BusyLink {
 public:
  void PushFragment(uint16_t port, uint16_t id, int index, int count) {
    const int flags = index + 1 < count ? 0x2000 : 0;
    PushFrame({.port = port,
               .id = id,
               .protocol = IPPROTO_UDP,
               .fragment_field = static_cast<uint16_t>(flags + index)});
  }

  void PushFrame(const TestSegment& segment) {
    Frame buffer = BuildFrame(segment);
    queue_.Push({}, buffer, now_, segment.protocol == IPPROTO_TCP ? kTcpQueue : kFirstHashedQueue);
    PopFrame();
  }

  // Drains the queue, and returns the IP identifications of all frames that have left it.
  std::vector<uint16_t> DrainIds() {
    while (!queue_.empty()) PopFrame();
    return ids_;
  }

  // Returns the IP identifications of the frames that have left since the previous call.
  std::vector<uint16_t> TakeIdsAfter(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) PopFrame();
    return std::exchange(ids_, {});
  }

 private:
  void PopFrame() {
    queue_.ExpireDatagrams(kFirstHashedQueue, now_);
    if (const std::optional<Bytes> frame = queue_.Pop(now_ += 1ms)) {
      storage_.CountFrame();
      ids_.push_back(LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
    }
  }

  TimePoint now_;
  std::vector<uint16_t> ids_;
  TestStorage storage_;
  TapInputQueue queue_{{.capacity = 2'000'000, .quantum = 1066, .max_frame_size = 1514},
                       [](const FlowKey&, TrafficClass) { return true; },
                       storage_.Get(),
                       [](const FlowKey& flow) -> size_t { return flow.destination.ipv4(); }};
};

TEST(TapFragmentTest, DatagramsOutlastTheStartOfManyTcpFlows) {
  BusyLink link;
  for (int index = 0; index < 40; ++index) {
    for (uint16_t id = 1; id <= 4; ++id) link.PushFragment(id, id, index, 40);
  }
  for (int index = 0; index < 1000; ++index)
    link.PushFrame({.port = static_cast<uint16_t>(100 + index % 100)});
  const auto fragment_count =
      std::ranges::count_if(link.DrainIds(), [](uint16_t id) { return id != 0; });
  EXPECT_EQ(fragment_count, 160);
}

TEST(TapFragmentTest, InterleavedDatagramsOfOneFlowStayWithinTheReassemblyDistance) {
  BusyLink link;
  for (int index = 0; index < 40; ++index) {
    for (const uint16_t id : {3, 4}) link.PushFragment(id, id, index, 40);
    for (const uint16_t id : {1, 2}) link.PushFragment(/*port=*/1, id, index, 40);
  }
  std::map<uint16_t, int> last_positions;
  int position = 0;
  int max_distance = 0;
  for (const uint16_t id : link.DrainIds()) {
    int& last_position = last_positions.try_emplace(id, ++position).first->second;
    max_distance = std::max(max_distance, position - std::exchange(last_position, position));
  }
  EXPECT_EQ(position, 160);
  EXPECT_LE(max_distance, 64);
}

// A thread loses its processor within a datagram, while another sends ten.
TEST(TapFragmentTest, DatagramThatTheHostHasSpreadLeavesWhole) {
  BusyLink link;
  for (int index = 0; index < 20; ++index) link.PushFragment(/*port=*/1, /*id=*/100, index, 40);
  for (int index = 0; index < 400; ++index) link.PushFragment(2, 1 + index / 40, index % 40, 40);
  for (int index = 20; index < 40; ++index) link.PushFragment(/*port=*/1, /*id=*/100, index, 40);
  const std::vector<uint16_t> ids = link.DrainIds();
  EXPECT_EQ(ids.size(), 440);
  EXPECT_TRUE(std::ranges::is_sorted(ids));
}

TEST(TapFragmentTest, IncompleteDatagramWaitsForItsTimeoutOrItsFlowsNextPacket) {
  BusyLink link;
  link.PushFragment(/*port=*/1, /*id=*/10, /*index=*/0, /*count=*/2);
  link.PushFrame({.port = 2, .id = 20, .protocol = IPPROTO_UDP});
  EXPECT_THAT(link.TakeIdsAfter(10ms), ElementsAre(20));
  link.PushFrame({.port = 1, .id = 11, .protocol = IPPROTO_UDP});
  EXPECT_THAT(link.TakeIdsAfter(10ms), ElementsAre(10, 11));
  link.PushFragment(/*port=*/1, /*id=*/12, /*index=*/0, /*count=*/2);
  EXPECT_THAT(link.TakeIdsAfter(kFragmentTimeout - 10ms), testing::IsEmpty());
  EXPECT_THAT(link.TakeIdsAfter(20ms), ElementsAre(12));
}

TEST(TapFragmentTest, WaitingDatagramsDisplaceNoFrame) {
  // The first case exceeds the limit of flows, and the second the queue's capacity.
  for (const auto& [flow_count, fragment_count] : {std::pair(200, 1), {60, 60}}) {
    BusyLink link;
    for (int flow = 1; flow <= flow_count; ++flow) {
      const auto id = static_cast<uint16_t>(flow);
      for (int index = 0; index < fragment_count; ++index) {
        link.PushFragment(/*port=*/id, id, index, fragment_count + 1);
      }
    }
    EXPECT_EQ(link.DrainIds().size(), flow_count * fragment_count);
  }
}

// Threads send on few sockets, and some datagrams lack a fragment. The port may not give a datagram
// more fragments between two of its own than the host did, nor change the order of a flow.
TEST(TapFragmentTest, PortSpreadsNoDatagramFurtherThanItsHost) {
  using Distances = std::map<uint16_t, int>;
  const auto measure_distances = [](const std::vector<uint16_t>& ids) {
    Distances last_positions;
    Distances distances;
    for (int position = 0; const uint16_t id : ids) {
      int& last_position = last_positions.try_emplace(id, ++position).first->second;
      distances[id] = std::max(distances[id], position - std::exchange(last_position, position));
    }
    return distances;
  };
  constexpr int kPortCount = 3;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    BusyLink link;
    std::vector<uint16_t> sent_ids;
    // A datagram's port follows from its id. Each thread has an id, and its next fragment's index.
    std::array<std::pair<uint16_t, int>, 4> threads{{{1, 0}, {2, 0}, {3, 0}, {4, 0}}};
    for (uint16_t next_id = 5; next_id < 200;) {
      auto& [id, index] = threads[random() % threads.size()];
      for (size_t count = random() % 30; count > 0; --count) {
        const bool is_whole = id % 7 == 0;
        if (is_whole || index < 9 || random() % 20 != 0) {
          link.PushFragment(1 + id % kPortCount, id, index, is_whole ? 1 : 10);
          sent_ids.push_back(id);
        }
        if (is_whole || ++index == 10) std::tie(id, index) = std::pair(next_id++, 0);
      }
    }
    std::vector<uint16_t> ids = link.DrainIds();
    for (int port = 0; port < kPortCount; ++port) {
      const auto select_flow = [&](std::vector<uint16_t> list) {
        std::erase_if(list, [&](uint16_t id) { return id % kPortCount != port; });
        return list;
      };
      EXPECT_EQ(select_flow(ids), select_flow(sent_ids)) << seed;
    }
    for (auto* list : {&ids, &sent_ids})
      std::erase_if(*list, [](uint16_t id) { return id % 7 == 0; });
    Distances host_distances = measure_distances(sent_ids);
    for (const auto& [id, distance] : measure_distances(ids)) {
      EXPECT_LE(distance, host_distances[id]) << seed << " " << id;
    }
  }
}

class TapFragmentQueueTest : public testing::Test {
 protected:
  static constexpr uint16_t kFirst = 0x2000;
  static constexpr uint16_t kMiddle = 0x2000 + 130;
  static constexpr uint16_t kLast = 260;

  TapFragmentQueueTest() { RestartQueue(); }

  void RestartQueue() {
    queue_.emplace(
        TapInputQueue::Limits{
            .capacity = 200'000, .quantum = 1066, .max_frame_size = 1514, .target = 5ms},
        [](const FlowKey&, TrafficClass) { return true; }, storage_.Get(),
        [](const FlowKey& flow) -> size_t { return flow.destination.ipv4(); });
  }

  // The flow of a datagram is `id` / 10.
  void PushFrames(uint16_t id, std::initializer_list<uint16_t> fragment_fields,
                  size_t queue_index = kUnpausedQueue) {
    for (const uint16_t fragment_field : fragment_fields) {
      Frame frame = BuildFrame({.port = static_cast<uint16_t>(id / 10),
                                .id = id,
                                .protocol = IPPROTO_UDP,
                                .fragment_field = fragment_field});
      queue_->Push({}, frame, now_, queue_index);
    }
  }

  std::vector<uint16_t> PopIds(size_t count = SIZE_MAX) {
    std::vector<uint16_t> ids;
    for (std::optional<Bytes> frame; ids.size() < count && (frame = queue_->Pop(now_));) {
      storage_.CountFrame();
      ids.push_back(LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
    }
    return ids;
  }

  // The host has written the first fragment of datagram 10. Its earlier datagrams fill its send
  // buffer, and the port takes `duration` to read them. Returns the number of fragments that leave
  // within datagram 10.
  ptrdiff_t MeasureBlockedDatagram(Duration duration) {
    std::vector<uint16_t> ids;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      queue_->ExpireDatagrams(kFirstHashedQueue, now_);
      std::ranges::copy(PopIds(), std::back_inserter(ids));
      PushFrames(20, {kFirst, kMiddle, kLast}, kFirstSharedQueue);
    }
    PushFrames(10, {kMiddle, kLast}, kFirstHashedQueue);
    std::ranges::copy(PopIds(), std::back_inserter(ids));
    EXPECT_EQ(std::ranges::count(ids, 10), 3);
    return std::count(std::ranges::find(ids, 10), ids.end(), 20);
  }

  TimePoint now_;
  TestStorage storage_;
  std::optional<TapInputQueue> queue_;
};

TEST_F(TapFragmentQueueTest, IncompleteDatagramsOfTheUnpausedQueueDoNotWait) {
  for (uint16_t id = 10; id <= 2000; id += 10) {
    PushFrames(id, {kFirst, kMiddle});
    EXPECT_THAT(PopIds(), ElementsAre(id, id));
  }
}

TEST_F(TapFragmentQueueTest, ReorderedDatagramDoesNotWait) {
  std::array fields{kLast, kFirst, kMiddle};
  uint16_t id = 0;
  do {
    for (const size_t early_count : {0, 1}) {
      id += 10;
      size_t count = 0;
      for (const uint16_t field : fields) {
        PushFrames(id, {field});
        count += PopIds(early_count).size();
      }
      EXPECT_EQ(count + PopIds().size(), 3) << id;
    }
  } while (std::ranges::next_permutation(fields).found);
}

TEST_F(TapFragmentQueueTest, SuccessorFinishesAHalfSentDatagramFirst) {
  for (const uint16_t id : {10, 11, 12, 20, 30}) PushFrames(id, {kFirst, kMiddle, kMiddle, kLast});
  std::vector<uint16_t> ids;
  for (int count = 0; count < 20; ++count) {
    ids.push_back(PopIds(1).at(0));
    if (count >= 4) RestartQueue();
  }
  for (size_t index = 0; index < ids.size(); ++index) EXPECT_EQ(ids[index], ids[index / 4 * 4]);
  std::erase_if(ids, [](uint16_t id) { return id >= 20; });
  EXPECT_TRUE(std::ranges::is_sorted(ids));
}

TEST_F(TapFragmentQueueTest, OutageOfThePortDoesNotExpireADatagram) {
  for (const bool is_restart : {false, true}) {
    for (const Duration outage : {600ms, 60'000ms}) {
      PushFrames(10, {kFirst}, kFirstHashedQueue);
      now_ += outage;
      if (is_restart) RestartQueue();
      EXPECT_EQ(MeasureBlockedDatagram(1000ms), 0) << is_restart << " " << ToSeconds(outage);
    }
  }
}

TEST_F(TapFragmentQueueTest, RecoveredLoneFragmentLeavesAfterItsTimeout) {
  PushFrames(10, {kFirst}, kFirstHashedQueue);
  RestartQueue();
  for (const TimePoint end_time = now_ + kFragmentTimeout; now_ <= end_time; now_ += 10ms) {
    EXPECT_THAT(PopIds(), testing::IsEmpty());
    queue_->ExpireDatagrams(kFirstHashedQueue, now_);
  }
  EXPECT_THAT(PopIds(), ElementsAre(10));
}

// Datagram 10 has left in part before it was complete, so the others have stopped waiting too.
TEST_F(TapFragmentQueueTest, RecoveryKeepsDatagramsThatWereReleasedInTurnsInterleaved) {
  for (const bool is_complete : {false, true}) {
    PushFrames(10, {kFirst}, kFirstHashedQueue);
    queue_->ReleaseHeldFragments();
    ASSERT_THAT(PopIds(), ElementsAre(10));
    std::vector<uint16_t> expected_ids;
    for (int index = 0; index < 40; ++index) {
      const uint16_t field = index == 0 ? kFirst : index == 39 ? kLast : kMiddle;
      PushFrames(20, {field}, kFirstSharedQueue);
      PushFrames(30, {field}, kFirstSharedQueue + 1);
      PushFrames(10, {is_complete && index == 39 ? kLast : kMiddle}, kFirstHashedQueue);
      expected_ids.insert(expected_ids.end(), {20, 30, 10});
    }
    RestartQueue();
    EXPECT_EQ(PopIds(), expected_ids) << is_complete;
    RestartQueue();
  }
}

using TapFragmentKnownIssueTest = TapFragmentQueueTest;

TEST_F(TapFragmentKnownIssueTest, DatagramOfAHostThatIsBlockedForOverFiveSecondsLeavesWhole) {
  PushFrames(10, {kFirst}, kFirstHashedQueue);
  const ptrdiff_t distance = MeasureBlockedDatagram(6000ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(distance, 64), "distance");
}

TEST_F(TapInputQueueTest, FragmentOfAnUnknownDatagramOrdersFlowsOnlyWhileItWaits) {
  Push({.port = 77, .id = 1, .protocol = IPPROTO_UDP, .fragment_field = 130});
  for (uint16_t id = 2; id <= 20; ++id) Push({.id = id, .protocol = IPPROTO_UDP});
  EXPECT_THAT(PopIds(2), ElementsAre(1, 2));
  Push({.port = 2, .id = 500, .payload_size = 1, .protocol = IPPROTO_UDP});
  EXPECT_THAT(PopIds(3), ElementsAre(500, 3, 4));
}

TEST_F(TapInputQueueTest, ArpHasPriorityAmongAnyNumberOfFlows) {
  for (const int pop_count : {10, 1100}) {
    SCOPED_TRACE(pop_count);
    TapInputQueue::Limits limits = kLimits;
    limits.capacity = 1 << 20;
    TapInputQueue queue(
        limits, [](const FlowKey&, TrafficClass) { return true; }, storage_.Get());
    for (uint16_t port = 1; port <= 3000; ++port) {
      Frame frame = BuildFrame({.port = port, .payload_size = 1});
      queue.Push({}, frame, now_);
    }
    for (int count = 0; count < pop_count; ++count) ASSERT_TRUE(queue.Pop(now_));
    Frame arp(42);
    StoreInteger<uint16_t>(&arp[12], kArpEtherType);
    queue.Push({}, arp, now_);
    EXPECT_EQ(queue.Pop(now_).value().size(), arp.size());
  }
}

TEST_F(TapInputQueueTest, FramesOfAPausableQueueAreNotDroppedForSpace) {
  const Frame datagram = BuildFrame({.id = 500, .protocol = IPPROTO_UDP});
  for (int index = 0; index < 300; ++index) queue_.Push({}, datagram, now_, kFirstHashedQueue);
  for (uint16_t port = 2; port < 302; ++port) Push({.port = port});
  EXPECT_GT(drop_count_.Get(), 0);
  const std::vector<uint16_t> ids = PopIds();
  EXPECT_EQ(std::ranges::count(ids, 500), 300);
  EXPECT_EQ(ids.size() + drop_count_.Get(), 600);
}

TEST_F(TapInputQueueTest, NoFrameIsDroppedForItsAge) {
  for (const uint16_t id : {1, 2}) Push({.id = id, .protocol = IPPROTO_UDP});
  now_ += std::chrono::hours(1);
  EXPECT_THAT(PopIds(), ElementsAre(1, 2));
}

// As in a tunnel, whose flow has both forwarded packets and the host's own.
TEST_F(TapInputQueueTest, OverflowSparesThePausableFramesOfTheLargestFlow) {
  for (int index = 0; index < 500; ++index) {
    Push({.protocol = IPPROTO_UDP});
    if (index % 10 != 0) continue;
    queue_.Push({}, BuildFrame({.id = 500, .protocol = IPPROTO_UDP}), now_, kFirstHashedQueue);
  }
  EXPECT_GT(drop_count_.Get(), 0);
  EXPECT_EQ(std::ranges::count(PopIds(), 500), 50);
}

TEST_F(TapInputQueueTest, FloodOfSmallFramesBesideAPausedQueueDisplacesNoOtherFlow) {
  const Frame own_frame = BuildFrame({.port = 2, .id = 2, .protocol = IPPROTO_UDP});
  for (int index = 0; index < 50; ++index) queue_.Push({}, own_frame, now_, kFirstHashedQueue);
  for (int index = 0; index < 3000; ++index) {
    Push({.payload_size = 1, .type_of_service = 8 << 2, .protocol = IPPROTO_UDP});
    if (index % 100 == 0) Push({.port = 3, .id = 3, .payload_size = 1, .type_of_service = 46 << 2});
  }
  EXPECT_FALSE(queue_.MustYieldSpace(kFirstHashedQueue));
  const std::vector<uint16_t> ids = PopIds();
  EXPECT_EQ(std::ranges::count(ids, 2), 50);
  EXPECT_EQ(std::ranges::count(ids, 3), 30);
}

TEST_F(TapInputQueueTest, ReadWithMoreFramesThanSlotsOutlastsOtherReadsAndTheProcess) {
  constexpr uint16_t kFrameCount = 3000;
  const VirtioHeader header = MakeGsoHeader(20);
  std::memcpy(queue_.BeginRead(kTcpQueue).header.data(), &header, sizeof header);
  queue_.Push(header, BuildFrame({.payload_size = 20 * kFrameCount}), now_, kTcpQueue);
  ASSERT_TRUE(queue_.has_kept_read());
  EXPECT_TRUE(queue_.HasFrameBefore(queue_.GetEndSerial()));
  EXPECT_EQ(PopIds(100).size(), 100);
  storage_.Get().commits.BeginRead();
  storage_.Get().commits.read_buffer.fill(0);
  uint16_t next_id = 100;
  while (next_id < kFrameCount) {
    TapInputQueue successor(
        kLimits, [](const FlowKey&, TrafficClass) { return true; }, storage_.Get());
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(successor.HasAcceptedFlow());
      const Bytes frame = successor.Pop(now_).value();
      ASSERT_EQ(LoadInteger<uint16_t>(&frame[kEthernetHeaderSize + kIpv4IdOffset]), next_id++);
      storage_.CountFrame();
    }
  }
  EXPECT_EQ(storage_.Get().counters.refused.GetTotal(), 0);
}

TEST_F(TapInputQueueTest, FlowsOfABlockedDestinationAddNoWork) {
  size_t filter_call_count = 0;
  const auto get_destination = [](const FlowKey& flow) -> size_t { return flow.protocol; };
  const auto accept_tcp = [&](const FlowKey& flow, TrafficClass) {
    ++filter_call_count;
    return flow.protocol == IPPROTO_TCP;
  };
  TapInputQueue queue(kLimits, accept_tcp, storage_.Get(), get_destination);
  for (uint16_t port = 1; port <= 500; ++port) {
    Frame frame = BuildFrame({.port = port, .payload_size = 1, .protocol = IPPROTO_UDP});
    queue.Push({}, frame, now_);
  }
  EXPECT_FALSE(queue.Pop(now_));
  filter_call_count = 0;
  Frame frame = BuildFrame({});
  queue.Push({}, frame, now_);
  EXPECT_TRUE(queue.Pop(now_));
  EXPECT_FALSE(queue.Pop(now_));
  EXPECT_FALSE(queue.HasAcceptedFlow());
  EXPECT_LT(filter_call_count, 10);
}

TEST_F(TapInputQueueTest, EachFrameLeavesInOrderOrIsCountedAmidFragmentsAndRejections) {
  constexpr uint16_t kFlowCount = 12;
  constexpr uint32_t kFrameCount = 30'000;
  std::mt19937 random(1);
  std::bitset<3> blocked_destinations;
  const auto get_destination = [](const FlowKey& flow) -> size_t { return flow.source_port % 3; };
  TapInputQueue queue(
      kLimits,
      [&](const FlowKey& flow, TrafficClass) {
        return !blocked_destinations[get_destination(flow)];
      },
      storage_.Get(), get_destination);
  // A frame's sequence number, modulo kFlowCount, is its flow.
  std::array<uint32_t, kFlowCount> last_sequences{};
  size_t popped_count = 0;
  const auto pop_frame = [&] {
    const bool has_accepted_flow = queue.HasAcceptedFlow();
    const std::optional<Bytes> frame = queue.Pop(now_);
    if (!frame) return false;
    EXPECT_TRUE(has_accepted_flow);
    const auto sequence = LoadInteger<uint32_t>(&(*frame)[kTestTcpOffset + kTcpSequenceOffset]);
    EXPECT_LT(std::exchange(last_sequences[sequence % kFlowCount], sequence), sequence);
    ++popped_count;
    return true;
  };
  for (uint32_t index = 1; index <= kFrameCount; ++index) {
    const auto flow = static_cast<uint16_t>(random() % kFlowCount);
    const std::array<uint16_t, 3> fragment_fields = {0x2000, 0x2000 | 130, 260};
    const size_t kind = random() % 200;
    Frame frame = BuildFrame({.port = flow,
                              .sequence = index * kFlowCount + flow,
                              .id = flow,
                              .protocol = IPPROTO_UDP,
                              .fragment_field = kind < 3 ? fragment_fields[kind] : uint16_t{0}});
    queue.Push({}, frame, now_);
    if (random() % 150 == 0) blocked_destinations = random();
    for (size_t count = random() % 4; count > 0; --count) pop_frame();
  }
  blocked_destinations = {};
  while (pop_frame()) {
  }
  EXPECT_TRUE(queue.empty());
  EXPECT_GT(drop_count_.Get(), 0);
  EXPECT_EQ(popped_count + drop_count_.Get(), kFrameCount);
}

TEST_F(TapInputQueueTest, OverflowIsCountedAndHitsOnlyTheLargestFlow) {
  Push({.port = 2, .id = 500});
  for (int index = 0; index < 10; ++index) Push({.payload_size = 60'000}, MakeGsoHeader(1000));
  const std::vector<uint16_t> ids = PopIds();
  EXPECT_EQ(ids.at(0), 500);
  EXPECT_LE(ids.size() * 1000, kLimits.capacity);
  EXPECT_EQ(ids.size() + drop_count_.Get(), 601);
}

// All frames have the host's address, so those of kUnpausedQueue are from behind NAT.
class TranslatedFlowsTest : public testing::Test {
 protected:
  static Frame BuildDatagram(uint16_t port, uint16_t id = 0, size_t payload_size = 1448) {
    return BuildFrame(
        {.port = port, .id = id, .payload_size = payload_size, .protocol = IPPROTO_UDP});
  }
  // Returns the source port and the IP identification.
  std::optional<std::pair<uint16_t, uint16_t>> PopDatagram() {
    const std::optional<Bytes> frame = queue_.Pop({});
    if (!frame) return std::nullopt;
    storage_.CountFrame();
    return std::pair(GetFlowKey(ParseIpFrame(*frame).value()).source_port,
                     LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
  }

  TestStorage storage_;
  const Counter& drop_count_ = storage_.Get().counters.refused[RefusalReason::kTapOverflow];
  TapInputQueue queue_{{.capacity = size_t{kTapQueueLength} * 1514,
                        .quantum = 1514,
                        .max_frame_size = 1514,
                        .host = {ParseIpFrame(BuildDatagram(1)).value().source().ipv4()}},
                       [](const FlowKey&, TrafficClass) { return true; },
                       storage_.Get()};
};

TEST_F(TranslatedFlowsTest, HoldsTheSocketlessBacklogOfTheHostsOwnAddress) {
  for (const size_t payload_size : {1, 1448}) {
    const Frame frame = BuildDatagram(1, 0, payload_size);
    int frame_count = 0;
    for (const uint64_t old_count = drop_count_.Get(); drop_count_.Get() == old_count;
         ++frame_count)
      queue_.Push({}, frame, {});
    EXPECT_GT(frame_count, kMaxSocketlessBacklog);
    EXPECT_LT(frame_count, kMaxSocketlessBacklog * 1.01);
    while (PopDatagram()) {
    }
  }
}

TEST_F(TranslatedFlowsTest, FloodOfManyPortsLeavesASocketHalfOfTheLink) {
  for (uint16_t port = 2; port < 20'000; ++port) queue_.Push({}, BuildDatagram(port), {});
  for (int count = 0; count < 1100; ++count) ASSERT_TRUE(PopDatagram());
  for (int count = 0; count < 100; ++count)
    queue_.Push({}, BuildDatagram(1), {}, kFirstHashedQueue);
  int socket_count = 0;
  for (int count = 0; count < 100; ++count)
    socket_count += PopDatagram().value().first == 1 ? 1 : 0;
  EXPECT_NEAR(socket_count, 50, 2);
}

TEST_F(TranslatedFlowsTest, FlowOfAnotherClassPassesAFloodOfManyPorts) {
  const auto push_datagram = [&](uint16_t port, uint8_t type_of_service) {
    queue_.Push(
        {}, BuildFrame({.port = port, .type_of_service = type_of_service, .protocol = IPPROTO_UDP}),
        {});
  };
  for (uint16_t port = 2; port < 5000; ++port) push_datagram(port, 8 << 2);
  push_datagram(1, 46 << 2);
  int position = 0;
  while (PopDatagram().value().first != 1) ++position;
  EXPECT_LE(position, 1);
}

TEST_F(TranslatedFlowsTest, FlowsStayInOrderWhileTheyAreMergedAndSeparated) {
  std::mt19937 random(1);
  std::map<uint16_t, uint16_t> pushed_counts;
  std::map<uint16_t, uint16_t> popped_counts;
  for (int round = 0; round <= 60; ++round) {
    for (size_t count = round < 60 ? random() % 3000 : 0; count > 0; --count) {
      const auto port = static_cast<uint16_t>(1 + random() % 2500);
      queue_.Push({}, BuildDatagram(port, pushed_counts[port]++, 1 + random() % 1448), {},
                  random() % 8 == 0 ? kFirstHashedQueue : kUnpausedQueue);
    }
    for (size_t count = round < 60 ? random() % 4000 : SIZE_MAX; count > 0; --count) {
      const auto datagram = PopDatagram();
      if (!datagram) break;
      ASSERT_EQ(datagram->second, popped_counts[datagram->first]++) << round;
    }
  }
  EXPECT_EQ(popped_counts, pushed_counts);
}

// Otherwise every frame of a port scan would cost a search over all flows.
TEST_F(TapInputQueueTest, OneOverflowFreesCapacityForSeveralFramesOfDistinctFlows) {
  uint16_t port = 0;
  while (drop_count_.Get() == 0) Push({.port = ++port, .payload_size = 1});
  const uint64_t dropped_count = drop_count_.Get();
  for (int index = 0; index < 10; ++index) Push({.port = ++port, .payload_size = 1});
  EXPECT_EQ(drop_count_.Get(), dropped_count);
  EXPECT_EQ(PopIds().size() + dropped_count, port);
}

TEST_F(TapInputQueueTest, OversizedFrameKeepsItsBytes) {
  Push({.payload_size = 4000});
  EXPECT_TRUE(std::ranges::equal(queue_.Pop(now_).value(), BuildFrame({.payload_size = 4000})));
}

TEST_F(TapInputQueueTest, TinyGsoSizeDoesNotMultiplyTheQueuedFrames) {
  for (int index = 0; index < 100; ++index) Push({.payload_size = 500}, MakeGsoHeader(1));
  const size_t frame_count = PopIds().size();
  EXPECT_LE(frame_count * kTestPayloadOffset, kLimits.capacity);
  EXPECT_EQ(frame_count + drop_count_.Get(), 100 * 500);
}

TEST_F(TapInputQueueTest, ServesMoreFlowsThanHavePriority) {
  for (uint16_t round = 0; round < 20; ++round) {
    for (uint16_t port = 0; port < 700; ++port) {
      Push({.port = static_cast<uint16_t>(700 * round + port), .payload_size = 1});
    }
    EXPECT_EQ(PopIds(700).size(), 700);
  }
  queue_.ReleaseMemory();
  Push({.id = 1});
  EXPECT_THAT(PopIds(), ElementsAre(1));
}

TEST_F(TapInputQueueTest, DelayMarksEcnCapableFramesAndDropsNone) {
  ServeSlowly({.protocol = IPPROTO_UDP});
  ServeSlowly({}, /*is_rejected=*/false);
  ServeSlowly({.payload_size = 0});
  Push({.port = 2, .type_of_service = 2});
  ServeSlowly({.port = 2});
  ServeSlowly({.type_of_service = 2});
  // The wait exceeds the target from 6 ms on, so CoDel acts at 31, 56, 74 and 89 ms.
  EXPECT_EQ(marked_count_, 4);
  ServeSlowly({});
  EXPECT_EQ(drop_count_.Get(), 0);
}

TEST_F(TapInputQueueTest, CountsFramesThatLoseTheirFile) {
  Push({.payload_size = 3000}, MakeGsoHeader(1000));
  std::filesystem::remove(storage_.Get().input_path);
  EXPECT_TRUE(TapInputQueue(kLimits, {}, storage_.Get()).empty());
  EXPECT_EQ(storage_.Get().counters.refused[RefusalReason::kInputLost].Get(), 3);
}

TEST_F(TapInputQueueTest, StreamPortThatReplacesThePortCountsItsBacklog) {
  Push({.payload_size = 3000}, MakeGsoHeader(1000));
  EXPECT_FALSE(FrameBuffer(storage_.Get(), 4096, /*has_stream_ended=*/true).HasFrame());
  EXPECT_EQ(storage_.Get().counters.refused[RefusalReason::kInputLost].Get(), 3);
}

}  // namespace
}  // namespace suvi
