#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"
#include "core/wire/ack_record.h"
#include "core/wire/data_record.h"

namespace suvi {
namespace {

Bytes BuildDataRecord(const DataHeader& header, size_t ip_size, std::vector<uint8_t>& buffer) {
  buffer.assign(kMaxDataHeaderSize + ip_size + kMaxVisitedSize, 0xab);
  const size_t header_size = PrependDataHeader(7, header, &buffer[kMaxDataHeaderSize]);
  uint8_t* record = &buffer[kMaxDataHeaderSize - header_size];
  return {record, AppendVisited(record, AppendVisited(record, header_size + ip_size, 3), 600)};
}

TEST(DataRecordTest, RoundTripsSequencesOfEveryWidth) {
  Random random(1);
  std::vector<uint8_t> buffer;
  for (int width = std::bit_width(kSequenceWindow); width < 63; ++width) {
    DataHeader header{.flow_hash = 0xdeadbeef, .ingress_incarnation = 5, .egress_incarnation = 6};
    header.sequence = (uint64_t{1} << width) + random.DrawBelow(2);
    header.base = header.sequence - 1 - random.DrawBelow(kSequenceWindow - 1);
    header.predecessor = header.sequence - 1;
    header.replaced_owner = width % 2;
    header.timestamp = random.DrawBelow(1U << 20) << 20 | width;
    const Bytes bytes = BuildDataRecord(header, 40, buffer);

    const RoutedRecord record = RoutedRecord::Parse(bytes).value();
    EXPECT_EQ(GetRecordSize(bytes), bytes.size());
    EXPECT_EQ(record.source_rack(), 3);
    EXPECT_EQ(record.GetVisited(1), 600);
    const DataRecord parsed = ParseDataRecord(record).value();
    EXPECT_EQ(parsed.header.sequence, header.sequence);
    EXPECT_EQ(parsed.header.base, header.base);
    EXPECT_EQ(parsed.header.timestamp, header.timestamp);
    EXPECT_EQ(parsed.header.predecessor, header.predecessor);
    EXPECT_EQ(parsed.header.replaced_owner, header.replaced_owner);
    EXPECT_EQ(parsed.ip_packet.size(), 40);
  }
}

TEST(DataRecordTest, BacklogIsScheduledOneClassLowerAndKeepsItsChannelClass) {
  std::vector<uint8_t> buffer;
  DataHeader header{
      .traffic_class = kTrainingClass, .ingress_incarnation = 5, .sequence = 1, .base = 1};
  EXPECT_EQ(RoutedRecord(BuildDataRecord(header, 40, buffer)).scheduling_class(), kTrainingClass);

  header.is_backlog = true;
  const RoutedRecord record(BuildDataRecord(header, 40, buffer));
  EXPECT_EQ(record.scheduling_class(), kDefaultClass);
  const DataHeader parsed = ParseDataRecord(record).value().header;
  EXPECT_EQ(parsed.traffic_class, kTrainingClass);
  EXPECT_TRUE(parsed.is_backlog);
}

TEST(DataRecordTest, SpareLabelsTakeVisitedSwitchesInPlaceAndGiveWayToAPlan) {
  std::vector<uint8_t> buffer;
  const Bytes bytes =
      BuildDataRecord({.ingress_incarnation = 5, .sequence = 1, .base = 1}, 40, buffer);
  uint8_t* data = &buffer[bytes.data() - buffer.data()];
  const size_t size = AddSpareLabels(data, bytes.size(), 3);
  EXPECT_EQ(AddSpareLabels(data, size, 3), size);
  ASSERT_EQ(AppendVisited(data, size, 700), size);
  const RoutedRecord record = RoutedRecord::Parse({data, size}).value();
  EXPECT_EQ(GetRecordSize(record.bytes()), size);
  EXPECT_EQ(record.spare_count(), 2);
  EXPECT_EQ(record.source_rack(), 3);
  EXPECT_EQ(record.GetVisited(record.visited_count() - 1), 700);
  EXPECT_EQ(ParseDataRecord(record).value().ip_packet.size(), 40);

  const size_t planned_size = WritePlanned(data, size, std::array<SwitchLabel, 1>{800});
  const RoutedRecord planned = RoutedRecord::Parse({data, planned_size}).value();
  EXPECT_EQ(planned.spare_count(), 0);
  EXPECT_EQ(planned.visited_count(), 3);
  EXPECT_EQ(planned.GetPlanned(0), 800);
  EXPECT_EQ(ParseDataRecord(planned).value().ip_packet.size(), 40);
}

TEST(DataRecordTest, RejectsSpareLabelsThatOverlapTheHeader) {
  std::vector<uint8_t> buffer;
  const Bytes bytes =
      BuildDataRecord({.ingress_incarnation = 5, .sequence = 1, .base = 1}, 0, buffer);
  buffer[bytes.data() - buffer.data() + kClassOffset] += 15 * kSpareUnit;
  EXPECT_FALSE(RoutedRecord::Parse(bytes));
  EXPECT_FALSE(RoutedRecord::Parse(bytes.first(kRoutedHeaderSize)));
}

TEST(DataRecordTest, RejectsSequenceBeyondWindow) {
  std::vector<uint8_t> buffer;
  const DataHeader header{.ingress_incarnation = 5, .sequence = 1 + kSequenceWindow, .base = 1};
  EXPECT_FALSE(ParseDataRecord(RoutedRecord(BuildDataRecord(header, 40, buffer))));
}

TEST(RoutedRecordTest, HoldsTheLongestListsAndRejectsLongerOnes) {
  std::array<uint8_t, kRoutedHeaderSize + kMaxLabelsSize + sizeof(SwitchLabel)> bytes{};
  ByteWriter writer(bytes.data());
  WriteRoutedHeader(writer, static_cast<uint8_t>(RecordType::kAck), kMaxRackCount - 1);
  size_t size = kRoutedHeaderSize;
  for (size_t index = 0; index < kMaxHopCount - kMaxPlannedCount; ++index) {
    size = AppendVisited(bytes.data(), size, index);
  }
  size = WritePlanned(bytes.data(), size, std::array<SwitchLabel, kMaxPlannedCount>{});
  for (size_t count = kMaxPlannedCount; count > 0; --count) {
    const RoutedRecord record = RoutedRecord::Parse(Bytes(bytes).first(size)).value();
    EXPECT_EQ(record.destination_rack(), kMaxRackCount - 1);
    EXPECT_EQ(record.planned_count(), count);
    EXPECT_EQ(record.visited_count(), kMaxHopCount - count);
    size = AppendVisited(bytes.data(), size, 100 + count);
  }
  EXPECT_TRUE(RoutedRecord::Parse(Bytes(bytes).first(size)));
  EXPECT_FALSE(RoutedRecord::Parse(Bytes(bytes).first(AppendVisited(bytes.data(), size, 200))));
}

TEST(RoutedRecordTest, PlansKeepTheVisitedListAtEachLength) {
  std::array<uint8_t, kRoutedHeaderSize + kMaxLabelsSize> bytes{};
  ByteWriter writer(bytes.data());
  WriteRoutedHeader(writer, static_cast<uint8_t>(RecordType::kAck), 1);
  size_t size = kRoutedHeaderSize;
  for (size_t count = 1; count < 2 * kLongLabelCount; ++count) {
    const size_t received_size = size;
    size = AppendVisited(bytes.data(), size, count);
    for (const size_t planned_count : {kMaxPlannedCount, size_t{0}, count % 3}) {
      size = WritePlanned(bytes.data(), size, std::vector<SwitchLabel>(planned_count, 9999));
      const RoutedRecord record = RoutedRecord::Parse(Bytes(bytes).first(size)).value();
      ASSERT_LE(size, received_size + kMaxAddedSize);
      ASSERT_EQ(GetRecordSize(bytes), size);
      ASSERT_TRUE(record.body().empty());
      ASSERT_EQ(record.visited_count(), count);
      ASSERT_EQ(record.GetVisited(0), 1);
      ASSERT_EQ(record.GetVisited(count - 1), count);
      ASSERT_TRUE(planned_count == 0 || record.GetPlanned(planned_count - 1) == 9999);
    }
  }
  StoreInteger<uint16_t>(&bytes[size - 2], ReadLabelCount(bytes.data(), size) + 1);
  EXPECT_FALSE(RoutedRecord::Parse(Bytes(bytes).first(size)));
}

TEST(WireStampTest, IsExactUpTo67MillisecondsAndRoundsUpBeyond) {
  std::array<uint8_t, kRoutedHeaderSize> record{};
  for (int64_t magnitude_ns = 1; magnitude_ns < 1e17; magnitude_ns += 1 + magnitude_ns / 97) {
    for (const Duration stamp : {Duration(magnitude_ns), Duration(-magnitude_ns)}) {
      WriteWireStamp(record, stamp);
      const Duration error = RoutedRecord(record).wire_stamp() - stamp;
      ASSERT_GE(error.count(), 0) << stamp.count();
      ASSERT_LE(error.count(), magnitude_ns < 67'000'000 ? 0 : magnitude_ns / 30'000'000)
          << stamp.count();
    }
  }
}

TEST(AckRecordTest, LargestReportFitsAndRoundTrips) {
  Ack ack{.cumulative = uint64_t{1} << 62, .grant = UINT32_MAX, .arrival_count = UINT32_MAX};
  ack.max_lag = ChannelTicks(kChannelTimestampCount - 1);
  ack.run_count = Ack::kMaxRunCount;
  ack.runs.fill({kSequenceWindow, CopyState::kResolved});
  std::vector<uint8_t> buffer(kMaxAckSize + kMaxVisitedSize);
  const size_t size = WriteAckRecord(1, ack, buffer.data());
  ASSERT_LE(size, kMaxAckSize);

  Ack parsed;
  ASSERT_TRUE(
      ParseAckRecord(RoutedRecord({buffer.data(), AppendVisited(buffer.data(), size, 0)}), parsed));
  EXPECT_EQ(parsed.cumulative, ack.cumulative);
  EXPECT_EQ(parsed.run_count, ack.run_count);
  EXPECT_EQ(parsed.runs.back().length, kSequenceWindow);
}

}  // namespace
}  // namespace suvi
