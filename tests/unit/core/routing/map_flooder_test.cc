#include "core/routing/map_flooder.h"

#include <gtest/gtest.h>

#include <set>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

constexpr SwitchLabel kOwnLabel = 1;
constexpr SwitchLabel kOtherLabel = 2;
constexpr std::array<uint8_t, 1> kOrdinaryBody = {0};
constexpr std::array<uint8_t, 1> kUrgentBody = {1};

// A switch whose only link has no budget left for ordinary changes.
class ExhaustedFlooderTest : public testing::Test {
 protected:
  ExhaustedFlooderTest() {
    flooder_.SetReferenced(kOwnLabel, true);
    flooder_.SetReferenced(kOtherLabel, true);
    ReceiveEntry(kOtherLabel, 1, kOrdinaryBody);
    do {
      flooder_.Originate(MapEntryKind::kGrades, kOrdinaryBody);
      ++own_sequence_;
    } while (SendUpdate());
  }

  // Returns whether the update had an entry. The neighbor confirms it.
  bool SendUpdate() {
    // Half of this size is the period's budget, and 0.3% of it is far less than an entry.
    flooder_.AddBudget(0, 20);
    ByteReader reader(flooder_.BuildUpdate(0, sent_count_ + 1).entries);
    if (reader.rest().empty()) return false;
    while (const auto entry = ReadMapEntry(reader)) sent_origins_.insert(entry->origin);
    ++sent_count_;
    flooder_.HandleUpdate(0, {sent_count_}, sent_count_);
    return true;
  }

  void ReceiveEntry(SwitchLabel origin, uint64_t sequence, Bytes body) {
    std::array<uint8_t, kMaxMapEntryHeaderSize + 1> buffer;
    ByteWriter writer(buffer.data());
    WriteMapEntry({origin, MapEntryKind::kGrades, sequence, body}, writer);
    flooder_.HandleUpdate(0, {sent_count_, Bytes(buffer).first(writer.size())}, sent_count_);
  }

  ConfiguredGraph graph_;
  MapFlooder flooder_{graph_,
                      kOwnLabel,
                      1,
                      [this](SwitchLabel origin, MapEntryKind kind) {
                        return std::ranges::equal(flooder_.GetBody(origin, kind), kUrgentBody);
                      },
                      [](const MapEntry&) { return false; },
                      [](const MapEntry&) {}};
  std::multiset<SwitchLabel> sent_origins_;
  uint64_t sent_count_ = 0;
  uint64_t own_sequence_ = 0;
};

TEST_F(ExhaustedFlooderTest, AnswersAConflictingVersionOfAnUrgentEntryAtOnce) {
  ReceiveEntry(kOtherLabel, 5, kUrgentBody);
  EXPECT_FALSE(SendUpdate());
  for (const uint64_t sequence : {5, 3}) {
    ReceiveEntry(kOtherLabel, sequence, kOrdinaryBody);
    EXPECT_TRUE(SendUpdate()) << sequence;
    EXPECT_FALSE(SendUpdate()) << sequence;
  }
}

TEST_F(ExhaustedFlooderTest, OutbidsAConflictingVersionOfItsUrgentEntryAtOnce) {
  flooder_.Originate(MapEntryKind::kGrades, kUrgentBody);
  EXPECT_TRUE(SendUpdate());
  ReceiveEntry(kOwnLabel, own_sequence_ + 5, kOrdinaryBody);
  EXPECT_TRUE(SendUpdate());
}

TEST_F(ExhaustedFlooderTest, OtherAnswersWaitForTheBudget) {
  ReceiveEntry(kOtherLabel, 5, kUrgentBody);
  EXPECT_FALSE(SendUpdate());
  ReceiveEntry(kOtherLabel, 3, kUrgentBody);
  EXPECT_FALSE(SendUpdate());
  ReceiveEntry(kOtherLabel, 6, kOrdinaryBody);
  ReceiveEntry(kOtherLabel, 5, kUrgentBody);
  EXPECT_FALSE(SendUpdate());
}

// Two instances of one switch outbid each other for as long as both run.
TEST_F(ExhaustedFlooderTest, EndlessUrgentChangesStarveNoOrdinaryOne) {
  constexpr size_t kUrgentCount = 40;
  flooder_.Originate(MapEntryKind::kGrades, kOrdinaryBody);
  ReceiveEntry(kOtherLabel, 5, kUrgentBody);
  sent_origins_.clear();
  for (size_t index = 0; index < kUrgentCount; ++index) {
    ReceiveEntry(kOtherLabel, 4, kOrdinaryBody);
    SendUpdate();
  }
  EXPECT_EQ(sent_origins_.count(kOwnLabel), 1U);
  EXPECT_GE(sent_origins_.count(kOtherLabel), kUrgentCount - 1);
}

TEST(MapFlooderTest, DelayOfAProbeMakesNoEntryLookMoreRecent) {
  const ConfiguredGraph graph;
  MapFlooder flooder(
      graph, kOwnLabel, 1, [](SwitchLabel, MapEntryKind) { return false; },
      [](const MapEntry&) { return false; }, [](const MapEntry&) {});
  const TimePoint start_time(std::chrono::seconds(100));
  const auto get_time = [&](uint64_t timestamp) { return start_time + ProbeTicks(timestamp); };
  flooder.ResetPeer(0, kOtherLabel, start_time);
  for (const uint64_t timestamp : {1000, 9000})
    flooder.BuildUpdate(0, timestamp, get_time(timestamp));
  uint64_t sequence = 0;
  for (const uint64_t echo : {0, 1000}) {
    std::array<uint8_t, kMaxMapEntrySize> buffer;
    ByteWriter writer(buffer.data());
    WriteMapEntry({.origin = 7, .sequence = ++sequence, .body = kOrdinaryBody, .age_s = 2}, writer);
    flooder.HandleUpdate(0, {0, Bytes(buffer).first(writer.size())}, echo);
    EXPECT_EQ(flooder.GetAliveTime(7), get_time(echo) - std::chrono::seconds(2));
  }
}

// Returns the periods after which the ToR 0 learns of an outage at the ToR 1, three links away.
// Each of `duplicate_count` switches runs twice, and each instance has removed the other's link.
size_t MeasureFloodPeriods(SwitchLabel duplicate_count) {
  constexpr SwitchLabel kFirstDuplicate = 20;
  constexpr size_t kMaxPeriodCount = 5000;
  MapNetwork network;
  // 200 kbit/s for 20 ms.
  network.period_size = 500;
  network.AddLink(0, 10);
  network.AddLink(10, 11);
  network.AddLink(11, 1);
  for (SwitchLabel index = 0; index < duplicate_count; ++index) {
    network.AddLink(kFirstDuplicate + index, 10);
    network.AddLink(kFirstDuplicate + index, 11);
  }
  network.StartAllSwitches();
  for (SwitchLabel index = 0; index < duplicate_count; ++index) {
    network.StartDuplicate(kFirstDuplicate + index, 2 * kFirstDuplicate + index, /*neighbor=*/11);
  }
  network.RunPeriods(1000);
  network.SetGrade(1, 0, LinkGrade::kDown);
  const FabricMap& map = *network.switches.at(0).map;
  size_t period_count = 0;
  while (period_count < kMaxPeriodCount && map.FindEdge(1, 11)->own_grade != LinkGrade::kDown) {
    network.RunPeriods(1);
    ++period_count;
  }
  return period_count;
}

TEST(DuplicateSwitchTest, OutageIsFloodedInTimeBesideDuplicateSwitchesOnSlowLinks) {
  constexpr size_t kFailoverPeriods = 10;
  EXPECT_LE(MeasureFloodPeriods(/*duplicate_count=*/0), kFailoverPeriods);
  EXPECT_LE(MeasureFloodPeriods(/*duplicate_count=*/3), kFailoverPeriods);
}

}  // namespace
}  // namespace suvi
