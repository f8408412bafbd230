#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace suvi {

// Decides whether the outgoing direction of a link is lossy or flapping. It counts in probe
// periods.
//
// Lossy means lossier than the switch's other links. Where all lose about kMaxLossFraction, a fixed
// threshold would avoid a random and changing part of them (journal/failure-detection.md).
class LinkQuality {
 public:
  [[nodiscard]] bool is_degraded() const { return lossy_periods_ > 0 || is_failing(); }
  // Degraded so badly that it carries traffic only where no other link has room.
  [[nodiscard]] bool is_failing() const { return failing_periods_ > 0; }

  // Over about 128 periods.
  [[nodiscard]] double GetLossFraction() const { return long_term_.lost / (long_term_.sent + 1); }

  // `fraction` is the typical GetLossFraction of the links that could replace this one.
  void SetPeerLossFraction(double fraction) {
    tolerated_loss_fraction_ = std::min(kPeerLossFactor * fraction, kMaxToleratedLossFraction);
  }

  void RecordSent(size_t datagram_count) {
    recent_.sent += static_cast<double>(datagram_count);
    long_term_.sent += static_cast<double>(datagram_count);
  }

  void RecordLost(size_t datagram_count) {
    recent_.lost += static_cast<double>(datagram_count);
    long_term_.lost += static_cast<double>(datagram_count);
    const double excess_count = recent_.lost - tolerated_loss_fraction_ * recent_.sent;
    if (excess_count <= 0) return;
    // An avoided link may carry little but probes, so a small excess extends the avoidance.
    const bool is_significant = excess_count >= kMinExcessCount;
    const double fraction = recent_.lost / recent_.sent;
    if (is_degraded() || (is_significant && fraction >= kMaxLossFraction)) {
      lossy_periods_ = kHoldPeriods;
    }
    if ((is_failing() || is_significant) && fraction >= kFailingLossFraction) {
      failing_periods_ = kHoldPeriods;
    }
  }

  void RecordDown() {
    flap_score_ += 1;
    if (flap_score_ > kMaxFlapScore) failing_periods_ = kHoldPeriods;
  }

  void EndPeriod(bool is_up) {
    recent_.Decay(kRecentDecay);
    long_term_.Decay(kLongTermDecay);
    flap_score_ *= kFlapDecay;
    if (is_up && lossy_periods_ > 0) --lossy_periods_;
    if (is_up && failing_periods_ > 0) --failing_periods_;
  }

 private:
  struct DatagramCounts {
    void Decay(double factor) {
      sent *= factor;
      lost *= factor;
    }

    double sent = 0;
    double lost = 0;
  };

  // Loss below the first fraction is ignored. Below the second, retransmission repairs it at less
  // cost than the link's capacity.
  static constexpr double kMaxLossFraction = 0.01;
  static constexpr double kFailingLossFraction = 0.05;
  // Together these put the threshold about five standard deviations above the peers' loss.
  static constexpr double kPeerLossFactor = 2;
  static constexpr double kMinExcessCount = 3;
  // A link that loses more is degraded whatever its peers do, so that paths through other switches
  // are preferred. Its probes alone then keep it degraded, so it does not flap.
  static constexpr double kMaxToleratedLossFraction = 0.1;
  static constexpr double kRecentDecay = 1 - 1.0 / 32;
  static constexpr double kLongTermDecay = 1 - 1.0 / 128;
  // Reached by the third failure within about 40 periods.
  static constexpr double kMaxFlapScore = 2.2;
  static constexpr double kFlapDecay = 1 - 1.0 / 64;
  // Less than the 50 periods after which a healed fabric must be balanced.
  static constexpr int kHoldPeriods = 30;

  DatagramCounts recent_;
  DatagramCounts long_term_;
  double tolerated_loss_fraction_ = 0;
  double flap_score_ = 0;
  int lossy_periods_ = 0;
  int failing_periods_ = 0;
};

// Gives each of `peers`, of which there are at most kMaxLinksPerSwitch, the lower median of the
// others' loss fractions.
void ComparePeerLosses(std::span<LinkQuality* const> peers);

}  // namespace suvi
