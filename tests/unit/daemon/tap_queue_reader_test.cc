// Datagram sockets stand for the rings of a device.
#include "daemon/io/tap_queue_reader.h"

#include <gmock/gmock.h>

#include <random>

#include "daemon/socket_test_support.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

constexpr size_t kFrameSize = kTestPayloadOffset + 1000;
constexpr size_t kBacklogFrameCount = 16;

TestSegment MakeFragment(size_t queue_index, uint16_t id, int index, int count) {
  return {.id = id,
          .protocol = static_cast<uint8_t>(200 + queue_index),
          .fragment_field = static_cast<uint16_t>((index + 1 < count ? 0x2000 : 0) + index)};
}

class TapQueueReaderTest : public testing::Test {
 protected:
  TapQueueReaderTest() {
    now_ = {};
    for (size_t index = 0; index < kTapQueueCount; ++index) {
      std::array<int, 2> sockets{};
      CheckSystemCall(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, sockets.data()),
                      "socketpair");
      host_ends_.emplace_back(sockets[0]);
      rings_.emplace_back(sockets[1]);
    }
    reader_.emplace(
        rings_,
        TapQueueReader::Limits{1 << 20, kBacklogFrameCount * kFrameSize, [] { return now_; }},
        input_, log_);
  }

  // Returns false if the ring is full.
  bool Send(size_t queue_index, const TestSegment& segment) {
    Frame frame = BuildFrame(segment);
    frame.insert(frame.begin(), sizeof(VirtioHeader), 0);
    return send(host_ends_[queue_index].get(), frame.data(), frame.size(), 0) > 0;
  }

  // Returns the protocols and IP identifications of up to `count` frames.
  std::vector<std::pair<uint8_t, uint16_t>> RunBatch(size_t count) {
    reader_->BeginBatch();
    reader_->ExpectInput();
    std::vector<std::pair<uint8_t, uint16_t>> frames;
    for (std::optional<Bytes> frame;
         reader_->ReadQueues(), frames.size() < count && (frame = input_.Pop({}));) {
      storage_.CountFrame();
      frames.emplace_back(ParseIpFrame(*frame).value().protocol(),
                          LoadInteger<uint16_t>(&(*frame)[kEthernetHeaderSize + kIpv4IdOffset]));
    }
    return frames;
  }

  static inline TimePoint now_;
  std::vector<FileDescriptor> host_ends_;
  std::vector<FileDescriptor> rings_;
  TestStorage storage_;
  std::optional<uint8_t> rejected_protocol_;
  TapInputQueue input_{
      {.capacity = 2'000'000, .quantum = kFrameSize, .max_frame_size = 1514},
      [this](const FlowKey& flow, TrafficClass) { return flow.protocol != rejected_protocol_; },
      storage_.Get(),
      [](const FlowKey& flow) -> size_t { return flow.protocol == IPPROTO_UDP ? 1 : 0; }};
  TakenFrameLog log_{FileDescriptor()};
  std::optional<TapQueueReader> reader_;
};

TEST_F(TapQueueReaderTest, BlockedDestinationPausesOnlyItsQueue) {
  rejected_protocol_ = IPPROTO_UDP;
  for (uint16_t id = 0; id < 40; ++id)
    ASSERT_TRUE(Send(kFirstHashedQueue, {.id = id, .protocol = IPPROTO_UDP}));
  ASSERT_TRUE(Send(kIcmpQueue, {.protocol = IPPROTO_ICMP}));
  EXPECT_EQ(RunBatch(100).size(), 1);
  EXPECT_EQ(input_.GetBacklog(kFirstHashedQueue), kBacklogFrameCount * kFrameSize);
  EXPECT_FALSE(reader_->HasReadableQueue());
  const TapQueueSet all_queues = TapQueueSet().set();
  EXPECT_EQ(~reader_->SelectEmptyQueues(all_queues), TapQueueSet().set(kFirstHashedQueue));

  rejected_protocol_.reset();
  EXPECT_EQ(RunBatch(20).size(), 20);
  EXPECT_FALSE(reader_->SelectEmptyQueues(all_queues).all());
  EXPECT_EQ(RunBatch(100).size(), 20);
  EXPECT_TRUE(reader_->SelectEmptyQueues(all_queues).all());
  ASSERT_TRUE(Send(kIcmpQueue, {.protocol = IPPROTO_ICMP}));
  EXPECT_FALSE(reader_->SelectEmptyQueues(all_queues)[kIcmpQueue]);
  EXPECT_EQ(storage_.Get().counters.refused.GetTotal(), 0);
}

// The paused queue can block the host, and have fragments behind the packets that were read.
TEST_F(TapQueueReaderTest, IncompleteDatagramIsHeldWhileAQueueOfWholePacketsIsPaused) {
  rejected_protocol_ = IPPROTO_UDP;
  for (uint16_t id = 0; id < 40; ++id)
    ASSERT_TRUE(Send(kFirstHashedQueue, {.id = id, .protocol = IPPROTO_UDP}));
  ASSERT_TRUE(Send(kFirstSharedQueue, MakeFragment(kFirstSharedQueue, 100, 0, 2)));
  for (int count = 0; count < 100; ++count, now_ += 10ms)
    ASSERT_THAT(RunBatch(100), testing::IsEmpty()) << count;

  rejected_protocol_.reset();
  EXPECT_EQ(RunBatch(100).size(), 40);
  size_t frame_count = 0;
  for (int count = 0; count < 52; ++count, now_ += 10ms) frame_count += RunBatch(100).size();
  EXPECT_EQ(frame_count, 1);
}

// The rings are refilled at random times and by random amounts, as by token buckets or by a kernel
// thread that is late.
TEST_F(TapQueueReaderTest, DatagramsOfAllQueuesStayWithinTheReassemblyDistance) {
  constexpr int kFragmentCount = 41;
  constexpr int kFramesPerQueue = 20 * kFragmentCount;
  std::mt19937 random(1);
  std::array<int, kDiscardQueue> sent_counts{};
  std::map<std::pair<uint8_t, uint16_t>, int> last_positions;
  int position = 0;
  int max_distance = 0;
  for (int step = 0; step < 100'000 && position < kFramesPerQueue * int{kDiscardQueue}; ++step) {
    const size_t queue = std::min(random() % kDiscardQueue, random() % kDiscardQueue);
    int& number = sent_counts[queue];
    for (size_t count = random() % 30; count > 0 && number < kFramesPerQueue; --count) {
      if (Send(queue, MakeFragment(queue, number / kFragmentCount, number % kFragmentCount,
                                   kFragmentCount))) {
        ++number;
      }
    }
    for (const auto& datagram : RunBatch(random() % 40)) {
      int& last_position = last_positions.try_emplace(datagram, ++position).first->second;
      max_distance = std::max(max_distance, position - std::exchange(last_position, position));
    }
  }
  EXPECT_EQ(position, kFramesPerQueue * kDiscardQueue);
  EXPECT_LE(max_distance, 64);
}

TEST(OpenDatagramsTest, OtherQueuesYieldToAnIncompleteDatagramUntilItExpires) {
  OpenDatagrams datagrams;
  const auto add_fragment = [&](size_t queue_index, size_t destination, int index) {
    const Frame frame = BuildFrame(MakeFragment(queue_index, /*id=*/1, index, /*count=*/100));
    datagrams.AddFragment(ParseIpFrame(frame).value(), queue_index, destination, {});
  };
  add_fragment(/*queue_index=*/3, /*destination=*/0, /*index=*/0);
  for (int index = 0; index < 60; ++index) add_fragment(4, /*destination=*/1, index);
  EXPECT_TRUE(datagrams.GetYieldingQueues().none());
  datagrams.AddOtherFrame(4);
  for (int index = 0; index < 30; ++index) add_fragment(5, /*destination=*/0, index);
  datagrams.Expire(3, TimePoint() + 100ms);
  EXPECT_EQ(datagrams.GetYieldingQueues(), TapQueueSet().set(5));
  datagrams.Expire(3, TimePoint() + 1000ms);
  EXPECT_TRUE(datagrams.GetYieldingQueues().none());
}

}  // namespace
}  // namespace suvi
