#include <gtest/gtest.h>

#include <vector>

#include "core/link/datagram_writer.h"
#include "core/link/record_reader.h"
#include "test_context.h"

namespace suvi {
namespace {

using Buffer = std::vector<uint8_t>;

class DatagramRecorder : public PhysicalLayer {
 public:
  [[nodiscard]] PortStatus GetPortStatus(PortIndex /*port*/) const override { return {}; }
  [[nodiscard]] bool IsTransitDrained() const override { return false; }
  [[nodiscard]] PortStatus GetHostPortStatus(HostPortIndex /*port*/) const override { return {}; }
  void ObserveDataRecord(Packet& /*packet*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> /*frames*/) override {
    return 0;
  }

  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& batch) override {
    EXPECT_LE(batch.size, DatagramBatch::kMaxSize);
    EXPECT_LE(batch.size, DatagramBatch::kMaxDatagramCount * batch.datagram_size);
    datagrams.emplace_back();
    for (const iovec& piece : batch.pieces) {
      if (datagrams.back().size() == batch.datagram_size) datagrams.emplace_back();
      const auto* bytes = static_cast<const uint8_t*>(piece.iov_base);
      datagrams.back().insert(datagrams.back().end(), bytes, bytes + piece.iov_len);
      EXPECT_LE(datagrams.back().size(), batch.datagram_size);
    }
  }

  std::vector<Buffer> datagrams;
};

class DatagramStreamTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {
 protected:
  void SetUp() override {
    const auto [underlay_mtu, max_record_size] = GetParam();
    SwitchConfig config = MakeTestConfig();
    config.settings.underlay_mtu = underlay_mtu;
    TestContext test(config);
    DatagramWriter writer(test.context, recorder_);
    records_.resize(3000);
    writer.Begin(0, {});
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
    RecordReader reader;
    for (const Buffer& datagram : recorder_.datagrams) {
      if (random_.DrawFraction() < loss_fraction) continue;
      EXPECT_TRUE(reader.Read(std::get<RecordsHeader>(ParseDatagram(datagram)),
                              Bytes(datagram).subspan(kDatagramHeaderSize), [&](Bytes record) {
                                records.emplace_back(record.begin(), record.end());
                              }));
    }
    return records;
  }

  Random random_{1};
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
  RecordReader reader;
  size_t record_count = 0;
  const auto count_record = [&](Bytes /*record*/) { ++record_count; };
  reader.Read({.sequence = 0}, Buffer{0, 0, 5}, count_record);
  for (const uint16_t sequence : {20000, 40000, 60000}) {
    reader.Read({.sequence = sequence}, Buffer{0, 0, 3}, count_record);
  }
  reader.Read({.sequence = 1, .continuation_size = 2}, Buffer{7, 7}, count_record);
  EXPECT_EQ(record_count, 3);
}

INSTANTIATE_TEST_SUITE_P(UnderlayMtuAndRecordSize, DatagramStreamTest,
                         testing::Combine(testing::Values(576, 1500, 9000, 65535),
                                          testing::Values(40, 1500, 9000)));

}  // namespace
}  // namespace suvi
