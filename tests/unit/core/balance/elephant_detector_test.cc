#include "core/balance/elephant_detector.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace suvi {
namespace {

// Passes a flowlet of `packet_count` full packets through `detector`. Returns whether it was cut.
bool SendFlowlet(ElephantDetector& detector, uint32_t packet_count) {
  constexpr uint32_t kPacketSize = 1500;
  if (packet_count > 1) detector.RecordFlowlet();
  const uint32_t whole_count = (detector.threshold() + kPacketSize - 1) / kPacketSize;
  if (packet_count <= whole_count) return false;
  detector.RecordCut();
  if (packet_count > whole_count + ElephantDetector::kConfirmationPacketCount) {
    detector.RecordConfirmation();
  }
  return true;
}

TEST(ElephantDetectorTest, CutsTheConfiguredShareOfSmallFlowsWhateverTheirSizes) {
  for (const uint32_t max_packet_count : {6, 8, 10}) {
    ElephantDetector detector;
    Random random(max_packet_count);
    constexpr int kFlowletCount = 20000;
    int cut_count = 0;
    for (int index = 0; index < kFlowletCount; ++index) {
      cut_count += SendFlowlet(detector, 2 + random.DrawBelow(max_packet_count - 1)) ? 1 : 0;
    }
    EXPECT_NEAR(1.0 * cut_count / kFlowletCount, ElephantDetector::kFalseAlarmShare, 0.01);
  }
}

TEST(ElephantDetectorTest, ThresholdFollowsTheWorkloadWithinItsBounds) {
  ElephantDetector detector;
  for (int index = 0; index < 100; ++index) SendFlowlet(detector, 23);
  EXPECT_EQ(detector.threshold(), ElephantDetector::kMaxThreshold);
  for (int index = 0; index < 300; ++index) SendFlowlet(detector, 1000);
  EXPECT_EQ(detector.threshold(), ElephantDetector::kMinThreshold);
}

}  // namespace
}  // namespace suvi
