#include <gtest/gtest.h>

#include <vector>

#include "connection_pair.h"
#include "core/link/datagram_writer.h"
#include "core/link/record_reader.h"

namespace suvi {
namespace {

class DatagramStreamTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {
 protected:
  void SetUp() override {
    const auto [underlay_mtu, max_record_size] = GetParam();
    TestContext test;
    DatagramProtector protector(Protection::kToken, 0);
    DatagramWriter writer(test.context, recorder_);
    records_.resize(3000);
    writer.Begin(0, 0, underlay_mtu - kUnderlayHeaderSize, protector);
    for (Buffer& record : records_) {
      record.resize(12 + random_.DrawBelow(max_record_size));
      for (uint8_t& byte : record) byte = random_();
      StoreInteger<uint16_t>(&record[1], record.size());
      writer.AddRecord(record);
    }
    writer.Finish();
  }

  std::vector<Buffer> ReadRecords(double loss_fraction) {
    std::vector<Buffer> records;
    ReplayWindow window;
    RecordReader reader(discarded_piece_count_);
    for (const Buffer& datagram : recorder_.datagrams) {
      if (random_.DrawFraction() < loss_fraction) continue;
      const auto header = std::get<RecordsHeader>(ParseDatagram(datagram));
      if (!window.RegisterSequence(header.sequence)) continue;
      EXPECT_TRUE(
          reader.Read(header, Bytes(datagram).subspan(kDatagramHeaderSize),
                      [&](Bytes record) { records.emplace_back(record.begin(), record.end()); }));
    }
    return records;
  }

  Random random_{1};
  Counter discarded_piece_count_;
  DatagramRecorder recorder_;
  std::vector<Buffer> records_;
};

TEST_P(DatagramStreamTest, CarriesEveryRecord) { EXPECT_EQ(ReadRecords(0), records_); }

TEST_P(DatagramStreamTest, LossNeverCorruptsRecords) {
  const std::vector<Buffer> received = ReadRecords(0.1);
  EXPECT_FALSE(received.empty());
  auto position = records_.begin();
  for (const Buffer& record : received) {
    position = std::find(position, records_.end(), record);
    ASSERT_NE(position++, records_.end());
  }
}

TEST_P(DatagramStreamTest, CarriesEveryRecordOnceDespiteReorderingAndDuplication) {
  constexpr size_t kShuffledCount = 40;
  std::vector<Buffer> datagrams;
  for (const Buffer& datagram : recorder_.datagrams) {
    datagrams.insert(datagrams.end(), 1 + random_.DrawBelow(2), datagram);
  }
  for (size_t index = 0; index < datagrams.size(); ++index) {
    std::swap(datagrams[index], datagrams[index - random_.DrawBelow(index % kShuffledCount + 1)]);
  }
  recorder_.datagrams = datagrams;
  std::vector<Buffer> received = ReadRecords(0);
  std::ranges::sort(received);
  std::ranges::sort(records_);
  EXPECT_EQ(received, records_);
}

TEST(RecordReaderTest, JoinsNoPiecesAcrossSequenceWrap) {
  for (const uint64_t wrap : {uint64_t{1} << 16, uint64_t{1} << 32}) {
    Counter discarded_piece_count;
    RecordReader reader(discarded_piece_count);
    size_t record_count = 0;
    const auto count_record = [&](Bytes /*record*/) { ++record_count; };
    reader.Read({.sequence = 0}, Buffer{0, 0, 5}, count_record);
    reader.Read({.sequence = wrap + 1, .continuation_size = 2}, Buffer{7, 7}, count_record);
    EXPECT_EQ(record_count, 0);
    EXPECT_EQ(discarded_piece_count.Get(), 1);
    reader.Reset();
    EXPECT_EQ(discarded_piece_count.Get(), 2);
  }
}

INSTANTIATE_TEST_SUITE_P(UnderlayMtuAndRecordSize, DatagramStreamTest,
                         testing::Combine(testing::Values(576, 1500, 9000, 65535),
                                          testing::Values(40, 1500, 9000)));

}  // namespace
}  // namespace suvi
