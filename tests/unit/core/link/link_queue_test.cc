#include "core/link/link_queue.h"

#include <gtest/gtest.h>

#include <vector>

#include "test_context.h"

namespace suvi {
namespace {

constexpr size_t kRecordSize = 1000;

class LinkQueueTest : public testing::Test, public TestContext, public LinkPorts {
 protected:
  struct SentRecord {
    RecordType type;
    uint8_t queue_delay;
  };

  [[nodiscard]] PortStatus GetPortStatus(PortIndex /*port*/) const override { return {rate_}; }
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  void ScheduleRecord(PortIndex /*port*/, Packet& packet) override {
    sent_.push_back({GetRecordType(packet.output()), packet.output()[kQueueDelayOffset]});
  }

  void Push(size_t count, RecordType type = RecordType::kData) {
    std::array<uint8_t, kRecordSize> record{static_cast<uint8_t>(type)};
    for (size_t index = 0; index < count; ++index) queue_.Push(context.pool.CopyRecord(record));
  }

  // Writes `count` records after `wait`.
  void Transmit(size_t count, Duration wait = {}) {
    context.now += wait;
    const auto budget = static_cast<double>(count * kRecordSize);
    writer_.Begin(0, 0, 60'000, protector_);
    queue_.WriteAcks(budget, writer_);
    queue_.WriteData(budget, rate_, writer_);
    writer_.Finish();
  }

  [[nodiscard]] uint64_t GetDiscardCount() const {
    return counters->discarded[DiscardReason::kQueueFull].Get();
  }

  const SwitchLimits& limits_ = context.limits;
  const Duration timeout_ = limits_.queue_timeout;
  const Rate rate_ = context.config.ports[0].rate;
  std::vector<SentRecord> sent_;
  DatagramProtector protector_{Protection::kToken, 0};
  DatagramWriter writer_{context, *this};
  LinkQueue queue_{context, 0};
};

TEST_F(LinkQueueTest, AcknowledgmentPassesDataButARequestDoesNot) {
  for (const RecordType type : {RecordType::kData, RecordType::kAckRequest, RecordType::kAck}) {
    Push(1, type);
  }
  Transmit(3);
  ASSERT_EQ(sent_.size(), 3);
  EXPECT_EQ(sent_[0].type, RecordType::kAck);
  EXPECT_EQ(sent_[1].type, RecordType::kData);
  EXPECT_EQ(queue_.byte_count(), 0);
}

TEST_F(LinkQueueTest, OldestPacketOfAChannelPassesTheFullQueueOfALateSwitch) {
  const auto push = [&](uint64_t sequence, bool has_waited_in_stall) {
    std::array<uint8_t, kMaxDataHeaderSize + kMaxVisitedSize> buffer{};
    uint8_t* end = &buffer[kMaxDataHeaderSize];
    const size_t header_size = PrependDataHeader(
        1, {.ingress_incarnation = 1, .egress_incarnation = 1, .sequence = sequence, .base = 1},
        end);
    uint8_t* record = end - header_size;
    if (has_waited_in_stall) record[0] |= kStallFlag;
    queue_.Push(context.pool.CopyRecord({record, AppendVisited(record, header_size, 0)}));
  };
  for (size_t index = 0; index <= limits_.transit_buffer; ++index) push(2 + index, true);
  push(1, /*has_waited_in_stall=*/false);
  push(1, /*has_waited_in_stall=*/true);
  EXPECT_EQ(GetDiscardCount(), 3);
  std::vector<uint64_t> sequences;
  PacketQueue extracted;
  queue_.RequireCheck();
  queue_.ExtractIf(
      0, [](const Packet&) { return true; }, extracted);
  extracted.ForEach([&](const Packet& packet) {
    sequences.push_back(ParseDataRecord(RoutedRecord(packet.output())).value().header.sequence);
  });
  ASSERT_EQ(sequences.size(), limits_.transit_buffer);
  EXPECT_EQ(sequences.front(), 3);
  EXPECT_EQ(sequences.back(), 1);
}

TEST_F(LinkQueueTest, FullQueueDiscardsDataButTakesARequest) {
  Push(limits_.transit_buffer + 1);
  Push(1, RecordType::kAckRequest);
  EXPECT_EQ(GetDiscardCount(), 1);
  PacketQueue extracted;
  queue_.RequireCheck();
  queue_.ExtractIf(
      0, [](const Packet&) { return true; }, extracted);
  EXPECT_EQ(extracted.size(), limits_.transit_buffer + 1);
  Push(limits_.transit_buffer);
  EXPECT_EQ(GetDiscardCount(), 1);
}

TEST_F(LinkQueueTest, RouteChangeChecksEachRecordBeforeItIsSentAndNotTheWholeBacklog) {
  constexpr size_t kBatchSize = 200;
  Push(10 * kBatchSize);
  queue_.RequireCheck();
  Push(10);
  for (int batch = 0; batch < 11; ++batch) {
    size_t checked_count = 0;
    PacketQueue extracted;
    queue_.ExtractIf(
        kBatchSize * kRecordSize, [&](const Packet&) { return ++checked_count == 0; }, extracted);
    EXPECT_EQ(checked_count, batch < 10 ? kBatchSize : 0);
    Transmit(kBatchSize);
    EXPECT_LE(sent_.size(), (batch + 1) * kBatchSize);
  }
}

TEST_F(LinkQueueTest, StallVisitsOnlyTheRecordsSinceThePreviousOne) {
  Push(10);
  queue_.HandleStall(timeout_);
  const auto take_flags = [&] {
    size_t flagged_count = 0;
    PacketQueue extracted;
    queue_.RequireCheck();
    const auto clear_flag = [&](const Packet& packet) {
      flagged_count += (packet.output()[0] & kStallFlag) != 0 ? 1 : 0;
      packet.output()[0] &= ~kStallFlag;
      return false;
    };
    queue_.ExtractIf(0, clear_flag, extracted);
    return flagged_count;
  };
  EXPECT_EQ(take_flags(), 10);
  Push(3);
  queue_.HandleStall(timeout_);
  EXPECT_EQ(take_flags(), 3);
  Transmit(13);
  Push(2);
  queue_.HandleStall(timeout_);
  EXPECT_EQ(take_flags(), 2);
}

TEST_F(LinkQueueTest, RecordCarriesItsWaitOrTheLongerBacklog) {
  Push(1);
  Transmit(1, 2 * limits_.queue_target);
  Push(1 + static_cast<size_t>(rate_.GetBytesIn(4 * limits_.queue_target)) / kRecordSize);
  Transmit(1);
  ASSERT_EQ(sent_.size(), 2);
  EXPECT_EQ(sent_[0].queue_delay, 2 * kDelayUnitsPerTarget);
  EXPECT_EQ(sent_[1].queue_delay, 4 * kDelayUnitsPerTarget);
}

TEST_F(LinkQueueTest, BurstThatDrainsLosesNothing) {
  for (int burst = 0; burst < 3; ++burst) {
    Push(4);
    for (int step = 0; step < 4; ++step) Transmit(1, 2 * timeout_ / 3 - Duration(step * 1000));
    EXPECT_EQ(queue_.packet_count(), 0);
  }
  EXPECT_EQ(GetDiscardCount(), 0);
}

TEST_F(LinkQueueTest, StandingQueueDiscardsOnlyWhatHasWaitedTooLong) {
  Push(10);
  Transmit(1, 3 * timeout_ / 2);
  context.now += timeout_ / 2;
  Push(3);
  Transmit(1, timeout_ / 2);
  EXPECT_EQ(GetDiscardCount(), 9);
  EXPECT_EQ(queue_.packet_count(), 2);
}

TEST_F(LinkQueueTest, LastRecordIsSentHoweverOldItIs) {
  Push(3);
  Transmit(1, 2 * timeout_);
  Transmit(1, 2 * timeout_);
  EXPECT_EQ(GetDiscardCount(), 1);
  EXPECT_EQ(sent_.size(), 2);
}

TEST_F(LinkQueueTest, QueueThatOutlastsSeveralStallsIsStanding) {
  Push(10);
  for (int stall = 0; stall < 3; ++stall) {
    EXPECT_EQ(GetDiscardCount(), 0);
    context.now += 2 * timeout_;
    queue_.HandleStall(2 * timeout_ - limits_.probe_period);
    Transmit(1);
  }
  EXPECT_EQ(queue_.packet_count(), 0);
}

TEST_F(LinkQueueTest, OverflowGivesTheNextRecordTheLongestDelay) {
  Push(limits_.transit_buffer + 1);
  Transmit(limits_.transit_buffer);
  EXPECT_EQ(sent_[0].queue_delay, UINT8_MAX);
  EXPECT_EQ(sent_[1].queue_delay, 0);
}

}  // namespace
}  // namespace suvi
