#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace suvi {

// Accepts each 64-bit sequence at most once, if it is within kSize of the newest, as IPsec does
// (RFC 4303, section 3.4.3). Only an authenticated datagram may be registered.
//
// It keeps the gaps rather than a bitmap, so the window can be wide and still costs nothing while
// datagrams arrive in order.
class ReplayWindow {
 public:
  // A routine probe has its own socket, so it can overtake all that a full socket buffer holds.
  static constexpr uint64_t kSize = 1 << 16;
  // Beyond this, the oldest gap counts as too old.
  static constexpr size_t kMaxGapCount = 512;

  // Sequences between the oldest and the newest registered one that are missing.
  [[nodiscard]] uint64_t missing_count() const { return end_ - begin_ - registered_count_; }

  // Returns the sequence with these low bits that is nearest to the newest. It is wrong, and fails
  // authentication, only after 2^31 consecutive losses. `stride` scales the newest.
  [[nodiscard]] uint64_t ExpandSequence(uint32_t low_bits, uint64_t stride = 1) const {
    const uint64_t end = end_ * stride;
    const int64_t distance = static_cast<int32_t>(low_bits - static_cast<uint32_t>(end));
    const bool is_before_zero = distance < 0 && static_cast<uint64_t>(-distance) > end;
    return is_before_zero ? low_bits : end + distance;
  }

  // Whether `sequence` is within kSize of the newest, in either direction.
  [[nodiscard]] bool IsNear(uint64_t sequence) const {
    return std::max(sequence, end_) - std::min(sequence, end_) <= kSize;
  }

  // Returns false for a sequence that was registered before, or is too old to tell.
  bool RegisterSequence(uint64_t sequence) {
    if (sequence < end_ && (end_ - sequence > kSize || !FillGap(sequence))) return false;
    if (sequence > end_) InsertGap(gaps_.end(), {end_, sequence});
    begin_ = registered_count_++ == 0 ? sequence : std::min(begin_, sequence);
    end_ = std::max(end_, sequence + 1);
    return true;
  }

 private:
  // The missing sequences in [begin, end).
  struct Gap {
    uint64_t begin;
    uint64_t end;
  };

  void InsertGap(std::vector<Gap>::iterator position, Gap gap) {
    gaps_.insert(position, gap);
    if (gaps_.size() > kMaxGapCount) gaps_.erase(gaps_.begin());
  }

  // Returns false if no gap has `sequence`.
  bool FillGap(uint64_t sequence) {
    auto gap = std::ranges::upper_bound(gaps_, sequence, {}, &Gap::end);
    if (gap == gaps_.end() || gap->begin > sequence) return false;
    const Gap earlier_part{gap->begin, sequence};
    gap->begin = sequence + 1;
    if (gap->begin == gap->end) gap = gaps_.erase(gap);
    if (earlier_part.begin < earlier_part.end) InsertGap(gap, earlier_part);
    return true;
  }

  // The registered sequences lie in [begin_, end_).
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t registered_count_ = 0;
  // In ascending order.
  std::vector<Gap> gaps_;
};

}  // namespace suvi
