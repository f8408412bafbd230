#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace suvi {

// Accepts each 64-bit sequence at most once, if it is within kSize of the newest, as IPsec does
// (RFC 4303, section 3.4.3). Only an authenticated datagram may be registered.
class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 1024;

  // Sequences between the oldest and the newest registered one that are missing.
  [[nodiscard]] uint64_t missing_count() const { return end_ - begin_ - registered_count_; }

  // Returns the sequence with these low bits that is nearest to the newest. It is wrong, and fails
  // authentication, only after 2^31 consecutive losses.
  [[nodiscard]] uint64_t ExpandSequence(uint32_t low_bits) const {
    const int64_t distance = static_cast<int32_t>(low_bits - static_cast<uint32_t>(end_));
    const bool is_before_zero = distance < 0 && static_cast<uint64_t>(-distance) > end_;
    return is_before_zero ? low_bits : end_ + distance;
  }

  // Returns false for a sequence that was registered before, or is too old to tell.
  bool RegisterSequence(uint64_t sequence) {
    if (sequence < end_ && (end_ - sequence > kSize || is_registered_[sequence % kSize])) {
      return false;
    }
    for (uint64_t skipped = end_; skipped < std::min(sequence, end_ + kSize); ++skipped) {
      is_registered_[skipped % kSize] = false;
    }
    is_registered_[sequence % kSize] = true;
    begin_ = registered_count_++ == 0 ? sequence : std::min(begin_, sequence);
    end_ = std::max(end_, sequence + 1);
    return true;
  }

 private:
  // The registered sequences lie in [begin_, end_).
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t registered_count_ = 0;
  // Indexed by sequence modulo kSize, for the kSize sequences before end_.
  std::bitset<kSize> is_registered_;
};

}  // namespace suvi
