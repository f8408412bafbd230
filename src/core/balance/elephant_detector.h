#pragma once

#include <algorithm>
#include <cstdint>

namespace suvi {

// Learns how many bytes of a flowlet an ingress ToR sends whole before it takes the flow for an
// elephant.
//
// Elephants that start together collide for as long as they stay whole, and a small flow that is
// cut must be resequenced. The threshold is therefore the lowest at which only kFalseAlarmShare of
// the flowlets are cut and then end early. It is tracked as a quantile (Robbins and Monro, 1951):
// every flowlet lowers it a little, and every false alarm raises it by a whole step. Among storage
// writes it settles above most of their sizes, and among training steps at its minimum. See
// journal/elephant-detection.md.
class ElephantDetector {
 public:
  // A cut was right if the flow then sends this many packets, which are 32 KB.
  static constexpr uint32_t kConfirmationPacketCount = 22;
  static constexpr float kMinThreshold = 3'000;
  static constexpr float kMaxThreshold = 16'000;
  static constexpr float kFalseAlarmShare = 1.0F / 10;

  [[nodiscard]] uint32_t threshold() const {
    return static_cast<uint32_t>(std::clamp(threshold_, kMinThreshold, kMaxThreshold));
  }

  // Call it when a flowlet outgrows one full packet. Shorter ones, such as a host's
  // acknowledgments, are never cut, and would hide the false alarms among the others.
  void RecordFlowlet() { threshold_ = std::max(threshold_ * kFlowletFactor, kLowestEstimate); }
  // A cut counts as a false alarm until it is confirmed, because no event marks a flowlet's end.
  void RecordCut() { threshold_ = std::min(threshold_ * kStep, kMaxThreshold * kStep); }
  void RecordConfirmation() { threshold_ /= kStep; }

 private:
  static constexpr float kStep = 1.125F;
  static constexpr float kFlowletFactor = 1 / (1 + (kStep - 1) * kFalseAlarmShare);

  // A dozen elephants that start together are cut before any is confirmed, and must not raise the
  // threshold for each other.
  static constexpr float kLowestEstimate = kMinThreshold / 4;

  // It rises ten times as fast as it falls, so a wrong start costs least here.
  float threshold_ = kLowestEstimate;
};

}  // namespace suvi
