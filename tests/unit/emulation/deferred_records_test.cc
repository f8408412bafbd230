#include "emulation/deferred_records.h"

#include <gmock/gmock.h>

namespace suvi {
namespace {

using testing::ElementsAre;

class DeferredRecordsTest : public testing::Test {
 protected:
  bool PushRecord(uint64_t sequence, uint32_t flow_hash, int ready_ns) {
    std::array<uint8_t, kMaxDataHeaderSize + sizeof(SwitchLabel)> buffer;
    const size_t size = PrependDataHeader(
        1, {.flow_hash = flow_hash, .ingress_incarnation = 1, .sequence = sequence, .base = 1},
        &buffer[kMaxDataHeaderSize]);
    uint8_t* header = &buffer[kMaxDataHeaderSize - size];
    const RoutedRecord record(Bytes(header, AppendVisited(header, size, 0)));
    return records_.Push(record, records_.GetDueTime(record, TimePoint(Duration(ready_ns))), pool_);
  }

  std::vector<uint64_t> TakeSequences(int now_ns) {
    std::vector<uint64_t> sequences;
    records_.TakeDuePackets(TimePoint(Duration(now_ns))).Drain([&](Packet* packet) {
      sequences.push_back(ParseDataRecord(RoutedRecord(packet->output())).value().header.sequence);
      pool_.Release(packet);
    });
    return sequences;
  }

  PacketPool pool_{SwitchLimits::kDeferredBuffer, 1600};
  DeferredRecords records_;
};

TEST_F(DeferredRecordsTest, RecordWaitsOnlyForEarlierRecordsOfItsFlow) {
  PushRecord(1, /*flow_hash=*/7, /*ready_ns=*/30);
  PushRecord(2, 8, 10);
  EXPECT_THAT(TakeSequences(10), ElementsAre(2));
  PushRecord(3, 7, 20);
  PushRecord(4, 8, 20);
  EXPECT_THAT(TakeSequences(29), ElementsAre(4));
  EXPECT_THAT(TakeSequences(30), ElementsAre(1, 3));
}

TEST_F(DeferredRecordsTest, RefusesRecordsBeyondItsPartOfThePool) {
  for (size_t count = 0; count < SwitchLimits::kDeferredBuffer; ++count) {
    ASSERT_TRUE(PushRecord(1, 7, 10));
  }
  EXPECT_FALSE(PushRecord(1, 7, 10));
}

}  // namespace
}  // namespace suvi
