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
    TrafficClass traffic_class;
    RackId source_rack;
    bool is_sparse;
    bool has_stall_flag;
  };

  struct Source {
    // Rack 0 is this switch.
    RackId rack = 1;
    uint8_t flags_and_class = kDefaultClass;
  };

  [[nodiscard]] PortStatus GetPortStatus(PortIndex /*port*/) const override { return {rate_}; }
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  void ScheduleRecord(PortIndex /*port*/, Packet& packet) override {
    RecordSend(RoutedRecord(packet.output()));
  }
  void ScheduleAck(PortIndex /*port*/, MutableBytes record, TimePoint ready_time) override {
    RecordSend(RoutedRecord(record));
    ack_ready_times_.push_back(ready_time);
  }
  void RecordSend(RoutedRecord record) {
    sent_.push_back({record.type(), record.queue_delay(), record.scheduling_class(),
                     record.source_rack(), record.is_sparse(), (record.flags() & kStallFlag) != 0});
  }

  void Push(size_t count, RecordType type = RecordType::kData) { Push(count, Source(), type); }
  void Push(size_t count, Source source, RecordType type = RecordType::kData) {
    std::array<uint8_t, kRecordSize> record{};
    ByteWriter writer(record.data());
    WriteRoutedHeader(writer, static_cast<uint8_t>(type), 9, source.flags_and_class);
    const size_t label_count = source.rack == 0 ? 1 : 2;
    const size_t size =
        AppendVisited(record.data(), kRecordSize - label_count * sizeof(SwitchLabel), source.rack);
    if (source.rack != 0) AppendVisited(record.data(), size, 0);
    for (size_t index = 0; index < count; ++index) queue_.Push(context.pool.CopyRecord(record));
  }

  template <typename Value>
  [[nodiscard]] size_t CountSent(Value SentRecord::*field,
                                 std::type_identity_t<Value> value) const {
    return std::ranges::count(sent_, value, field);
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
  std::vector<TimePoint> ack_ready_times_;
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

TEST_F(LinkQueueTest, AcknowledgmentsKeepOrderAndReadyTimesWhileOthersAreExtracted) {
  std::vector<RackId> expected_racks;
  std::vector<TimePoint> expected_times;
  PacketQueue extracted;
  for (RackId rack = 1; rack <= 300; ++rack) {
    const TimePoint ready_time = context.now + Duration(rack);
    context.pool.SetReadyTime(ready_time);
    Push(1, {.rack = rack}, RecordType::kAck);
    if (rack % 3 != 0) {
      expected_racks.push_back(rack);
      expected_times.push_back(ready_time);
    }
    if (rack % 10 != 0) continue;
    queue_.RequireCheck();
    queue_.ExtractIf(
        1e9, [](RoutedRecord record) { return record.source_rack() % 3 == 0; }, extracted);
    EXPECT_FALSE(queue_.has_unchecked_records());
    Transmit(4);
  }
  Transmit(300);
  EXPECT_EQ(queue_.packet_count() + queue_.byte_count(), 0);
  EXPECT_TRUE(std::ranges::equal(sent_, expected_racks, {}, &SentRecord::source_rack));
  EXPECT_EQ(ack_ready_times_, expected_times);
  ASSERT_EQ(extracted.size(), 100);
  extracted.ForEach([&, rack = 0](const Packet& packet) mutable {
    rack += 3;
    EXPECT_EQ(RoutedRecord(packet.output()).source_rack(), rack);
    EXPECT_EQ(packet.ready_time, context.now + Duration(rack));
  });
}

TEST_F(LinkQueueTest, AcknowledgmentsAreBoundedAndCheckedOnlyAsFarAsTheyAreSent) {
  Push(limits_.ack_buffer + 2, RecordType::kAck);
  EXPECT_EQ(GetDiscardCount(), 2);
  queue_.RequireCheck();
  size_t checked_count = 0;
  PacketQueue extracted;
  for (int call = 0; call < 2; ++call) {
    queue_.ExtractIf(
        200 * kRecordSize, [&](RoutedRecord) { return ++checked_count == 0; }, extracted);
    EXPECT_EQ(checked_count, 200);
  }
  EXPECT_TRUE(queue_.has_unchecked_records());
  Transmit(2 * limits_.ack_buffer);
  EXPECT_EQ(sent_.size(), limits_.ack_buffer);
  EXPECT_FALSE(queue_.has_unchecked_records());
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
      0, [](RoutedRecord) { return true; }, extracted);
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
      0, [](RoutedRecord) { return true; }, extracted);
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
        kBatchSize * kRecordSize, [&](RoutedRecord) { return ++checked_count == 0; }, extracted);
    EXPECT_EQ(checked_count, batch < 10 ? kBatchSize : 0);
    Transmit(kBatchSize);
    EXPECT_LE(sent_.size(), (batch + 1) * kBatchSize);
  }
}

TEST_F(LinkQueueTest, StallFlagsTheRecordsThatWaitedInItAndIsNoQueueDelay) {
  Push(10);
  context.now += timeout_;
  queue_.HandleStall(timeout_);
  Push(3);
  Transmit(13);
  ASSERT_EQ(sent_.size(), 13);
  EXPECT_EQ(CountSent(&SentRecord::has_stall_flag, true), 10);
  EXPECT_FALSE(sent_.back().has_stall_flag);
  EXPECT_EQ(CountSent(&SentRecord::queue_delay, 0), 13);

  for (const size_t count : {3, 2}) {
    Push(count);
    context.now += timeout_;
    queue_.HandleStall(timeout_);
  }
  Transmit(5);
  EXPECT_EQ(CountSent(&SentRecord::has_stall_flag, true), 15);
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

TEST_F(LinkQueueTest, BackloggedClassesGetTheirMinimumSharesAndTheHighestTheRest) {
  constexpr size_t kBatchSize = 10;
  constexpr size_t kTotalCount = 2000;
  PerClass<size_t> pushed_counts = {};
  while (sent_.size() < kTotalCount) {
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
      const size_t count = CountSent(&SentRecord::traffic_class, index) + 2 * kBatchSize;
      Push(count - std::exchange(pushed_counts[index], count), {.flags_and_class = index});
    }
    Transmit(kBatchSize);
  }
  ASSERT_EQ(sent_.size(), kTotalCount);
  for (TrafficClass index = kTrainingClass; index < kTrafficClassCount; ++index) {
    const size_t count = CountSent(&SentRecord::traffic_class, index);
    // A class may be owed one quantum of the scheduler.
    EXPECT_NEAR(count, kTotalCount * kDefaultMinimumShares[index] / 100.0, 5);
    EXPECT_EQ(counters->links[0].classes[index].tx_bytes.Get(), count * kRecordSize);
  }
}

TEST_F(LinkQueueTest, FullAndStandingBulkQueueNeitherDiscardsNorMarksNorDelaysAHigherClass) {
  Push(limits_.transit_buffer + 1, {.flags_and_class = kDefaultClass | kBacklogFlag});
  Transmit(1, 2 * timeout_);
  Push(2, {.flags_and_class = kBulkClass});
  context.now += 2 * timeout_;
  sent_.clear();
  Push(100, {.flags_and_class = kTrainingClass});
  Transmit(100);
  queue_.PublishByteCounts();

  ASSERT_EQ(sent_.size(), 100);
  EXPECT_EQ(CountSent(&SentRecord::traffic_class, kTrainingClass), 100);
  EXPECT_EQ(CountSent(&SentRecord::queue_delay, 0), 100);
  const auto& classes = counters->links[0].classes;
  EXPECT_EQ(classes[kTrainingClass].queue_full_packets.Get(), 0);
  EXPECT_EQ(classes[kBulkClass].queue_full_packets.Get(), 102);
  EXPECT_EQ(classes[kBulkClass].queue_bytes.Get(), (limits_.transit_buffer - 100) * kRecordSize);
}

TEST_F(LinkQueueTest, FullHigherClassLeavesBulkAPartOfTheBuffer) {
  Push(limits_.transit_buffer, {.flags_and_class = kControlClass});
  Push(limits_.transit_buffer, {.flags_and_class = kBulkClass});
  Transmit(limits_.transit_buffer);
  EXPECT_EQ(CountSent(&SentRecord::traffic_class, kBulkClass), limits_.transit_buffer / 16);
}

TEST_F(LinkQueueTest, TransitChannelsOfATorGetEqualRatesWhateverTheirBacklogs) {
  Push(1000, {.rack = 1});
  Push(50, {.rack = 2});
  for (int batch = 0; batch < 10; ++batch) Transmit(10);
  EXPECT_EQ(CountSent(&SentRecord::source_rack, 2), 50);
}

TEST_F(LinkQueueTest, LightTransitChannelOfATorPassesAFullQueueUnmarked) {
  Push(limits_.transit_buffer, {.rack = 1});
  Transmit(1);
  Push(1, {.rack = 2});
  Push(1, {.rack = 1});
  Transmit(2);
  ASSERT_EQ(sent_[1].source_rack, 2);
  EXPECT_LE(sent_[1].queue_delay, 1);
  EXPECT_EQ(sent_[2].queue_delay, UINT8_MAX);
}

TEST_F(LinkQueueTest, LightChannelDoesNotHideAStandingQueue) {
  Push(100, {.rack = 1});
  for (int step = 0; step < 4; ++step) {
    context.now += 2 * timeout_ / 3 + Duration(1);
    Push(1, {.rack = 2});
    Transmit(3);
  }
  EXPECT_GT(GetDiscardCount(), 80);
  EXPECT_EQ(CountSent(&SentRecord::source_rack, 2), 4);
}

TEST_F(LinkQueueTest, LocalDataHasTheWeightOfItsChannels) {
  context.ready_channel_counts[kDefaultClass] = 9;
  Push(500, {.rack = 1});
  const double budget = 20 * kRecordSize;
  for (int batch = 0; batch < 10; ++batch) {
    while (queue_.HasLocalCapacity(kDefaultClass, budget)) Push(1, {.rack = 0});
    Transmit(20);
  }
  EXPECT_NEAR(CountSent(&SentRecord::source_rack, 1), 20, 1);
}

TEST_F(LinkQueueTest, SparseRecordsPassTheirChannelButDoNotStarveOthers) {
  Push(100, {.rack = 1});
  Push(1000, {.rack = 1, .flags_and_class = kDefaultClass | kSparseFlag});
  Push(100, {.rack = 2});
  Transmit(330);
  EXPECT_NEAR(CountSent(&SentRecord::source_rack, 2), 10, 1);
  EXPECT_GE(CountSent(&SentRecord::is_sparse, true), 310);
}

TEST_F(LinkQueueTest, SparseRecordsPassUnmarkedInAQueueWithoutFairOrder) {
  Push(500, {.rack = 0});
  context.now += 2 * limits_.queue_target;
  Push(2, {.rack = 0, .flags_and_class = kDefaultClass | kSparseFlag});
  Transmit(2);
  EXPECT_EQ(CountSent(&SentRecord::is_sparse, true), 2);
  EXPECT_EQ(counters->links[0].marked_packets.Get(), 0);
  Push(1000, {.rack = 0, .flags_and_class = kDefaultClass | kSparseFlag});
  Transmit(328);
  // After a burst of 32, they take turns.
  EXPECT_EQ(CountSent(&SentRecord::is_sparse, false), (330 - 32) / 2);
}

TEST_F(LinkQueueTest, RequestFollowsAllCopiesOfItsChannel) {
  Push(100, {.rack = 2});
  Push(20, {.rack = 1, .flags_and_class = kDefaultClass | kSparseFlag});
  Transmit(1);
  Push(3, {.rack = 1});
  Push(1, {.rack = 1}, RecordType::kAckRequest);
  Transmit(40);
  const auto last = std::ranges::find(sent_.rbegin(), sent_.rend(), 1, &SentRecord::source_rack);
  EXPECT_EQ(CountSent(&SentRecord::source_rack, 1), 24);
  EXPECT_EQ(last->type, RecordType::kAckRequest);
}

}  // namespace
}  // namespace suvi
