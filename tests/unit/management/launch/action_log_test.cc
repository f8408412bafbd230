#include "management/launch/action_log.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"

namespace suvi {
namespace {

class ActionLogFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "action_log_XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    directory = pattern;
    CreateActionLog(directory);
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  // Returns the entry of another process at `time_ns`.
  static nlohmann::json MakeEntry(int time_ns, ControlChange change = {}) {
    change.end = TimePoint(Duration(time_ns));
    nlohmann::json entry = FormatChange(change);
    entry["writer"] = -1;
    return entry;
  }

  std::filesystem::path directory;
};

TEST_F(ActionLogFileTest, FileAndRingAreReadOnceInOrderOfTime) {
  ActionLogReader reader(directory);
  EXPECT_TRUE(reader.ReadChanges().empty());
  const std::vector<SwitchLabel> neighbors(kMaxLinksPerSwitch, UINT16_MAX);
  AppendToActionFile(directory, MakeEntry(1, {.action = FaultAction::kSetLoss, .peer = 7}));
  AppendToActionFile(directory, FormatChange({}));
  AppendToActionRing(directory, MakeEntry(2, {.kind = ChangeKind::kPorts, .neighbors = neighbors}));
  AppendToActionFile(directory, MakeEntry(3));
  const std::vector<ControlChange> changes = reader.ReadChanges();
  ASSERT_EQ(changes.size(), 3);
  EXPECT_EQ(changes[0].action, FaultAction::kSetLoss);
  EXPECT_EQ(changes[0].peer, 7);
  EXPECT_EQ(changes[1].neighbors, neighbors);
  EXPECT_EQ(changes[2].end, TimePoint(Duration(3)));
  EXPECT_TRUE(reader.ReadChanges().empty());
}

TEST_F(ActionLogFileTest, ReaderFailsOnlyIfItHasMissedEntriesSinceItsFirstCall) {
  const auto overflow_ring = [&] {
    for (int index = 0; index < 1000; ++index) AppendToActionRing(directory, MakeEntry(index));
  };
  overflow_ring();
  ActionLogReader reader(directory);
  EXPECT_EQ(reader.ReadChanges().back().end, TimePoint(Duration(999)));
  overflow_ring();
  EXPECT_THROW(reader.ReadChanges(), OperationError);
}

}  // namespace
}  // namespace suvi
