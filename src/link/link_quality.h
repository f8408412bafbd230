#pragma once

#include <algorithm>
#include <cstdint>

namespace suvi {

// Decides whether the outgoing direction of a link is lossy or flapping. It counts in probe
// periods.
class LinkQuality {
 public:
  [[nodiscard]] bool is_degraded() const { return hold_periods_ > 0; }

  void RecordSent(size_t datagram_count) { sent_ += static_cast<double>(datagram_count); }

  void RecordLost(size_t datagram_count) {
    lost_ += static_cast<double>(datagram_count);
    // An avoided link carries little but probes, so any loss among those extends the avoidance.
    if (is_degraded() || lost_ >= std::max(kMinLostCount, kMaxLossFraction * sent_)) Degrade();
  }

  void RecordDown() {
    flap_score_ += 1;
    if (flap_score_ > kMaxFlapScore) Degrade();
  }

  void EndPeriod(bool is_up) {
    sent_ *= kLossDecay;
    lost_ *= kLossDecay;
    flap_score_ *= kFlapDecay;
    if (is_up && hold_periods_ > 0) --hold_periods_;
  }

 private:
  // Retransmission repairs loss below this fraction at less cost than the link's capacity.
  static constexpr double kMaxLossFraction = 0.01;
  static constexpr double kMinLostCount = 3;
  static constexpr double kLossDecay = 1 - 1.0 / 32;
  // Reached by the third failure within about 40 periods.
  static constexpr double kMaxFlapScore = 2.2;
  static constexpr double kFlapDecay = 1 - 1.0 / 64;
  // Less than the 50 periods after which a healed fabric must be balanced.
  static constexpr int kHoldPeriods = 30;

  void Degrade() { hold_periods_ = kHoldPeriods; }

  double sent_ = 0;
  double lost_ = 0;
  double flap_score_ = 0;
  int hold_periods_ = 0;
};

}  // namespace suvi
