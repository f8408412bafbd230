#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <iterator>
#include <utility>

#include "base/ids.h"
#include "base/random.h"

namespace suvi {

// A set of one switch's ports, iterated in ascending order. Tables store a CompactPortSet.
class PortSet {
 public:
  using Words = std::array<uint64_t, 4>;

  // Has a copy of the set, so a loop may change the original.
  class Iterator {
   public:
    explicit Iterator(const Words& words) : words_(words) { SkipEmptyWords(); }

    PortIndex operator*() const { return first_port_ + std::countr_zero(words_[0]); }
    void operator++() {
      words_[0] &= words_[0] - 1;
      SkipEmptyWords();
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return words_[0] == 0; }

   private:
    void SkipEmptyWords() {
      for (; words_[0] == 0 && HasHighPorts(words_); first_port_ += 64)
        words_ = {words_[1], words_[2], words_[3], 0};
    }

    Words words_;
    unsigned first_port_ = 0;
  };

  constexpr PortSet() = default;
  // Of the ports below 64.
  explicit constexpr PortSet(uint64_t bits) : words_{bits} {}
  // Has every value of PortIndex.
  static constexpr PortSet MakeFull() {
    return PortSet(Words{UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX});
  }

  // Bit N is set for port N, unless the set has a port above 63. Then the result is a hash, in
  // which one bit is set for one port and several for several.
  [[nodiscard]] uint64_t bits() const {
    if (!HasHighPorts(words_)) return words_[0];
    if (!has_several()) return uint64_t{1} << front() % 64;
    return MixBits(words_[0] + MixBits(words_[1] + MixBits(words_[2] + MixBits(words_[3])))) | 3;
  }
  [[nodiscard]] bool empty() const { return words_[0] == 0 && !HasHighPorts(words_); }
  [[nodiscard]] size_t size() const {
    const size_t count = std::popcount(words_[0]);
    if (!HasHighPorts(words_)) return count;
    return count + std::popcount(words_[1]) + std::popcount(words_[2]) + std::popcount(words_[3]);
  }
  [[nodiscard]] bool has_several() const {
    return (words_[0] & (words_[0] - 1)) != 0 || (HasHighPorts(words_) && size() > 1);
  }
  [[nodiscard]] bool contains(PortIndex port) const {
    return ((port < 64 ? words_[0] : words_[port / 64]) >> port % 64 & 1) != 0;
  }
  [[nodiscard]] PortIndex front() const { return *begin(); }

  [[nodiscard]] PortIndex GetNth(size_t index) const {
    Iterator rest = begin();
    for (; index > 0; --index) ++rest;
    return *rest;
  }

  void Insert(PortIndex port) { words_[port / 64] |= uint64_t{1} << port % 64; }
  void Erase(PortIndex port) { words_[port / 64] &= ~(uint64_t{1} << port % 64); }
  void Assign(PortIndex port, bool is_member) { is_member ? Insert(port) : Erase(port); }

  [[nodiscard]] Iterator begin() const { return Iterator(words_); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }

 private:
  friend class CompactPortSet;
  friend PortSet operator&(const PortSet& first, const PortSet& second);
  friend PortSet operator|(const PortSet& first, const PortSet& second);
  friend PortSet operator-(const PortSet& first, const PortSet& second);
  friend bool operator==(const PortSet& first, const PortSet& second);

  explicit constexpr PortSet(const Words& words) : words_(words) {}
  static bool HasHighPorts(const Words& words) { return (words[1] | words[2] | words[3]) != 0; }
  template <typename Operation>
  [[nodiscard]] PortSet Combine(const PortSet& other, Operation operation) const {
    return PortSet(
        Words{operation(words_[0], other.words_[0]), operation(words_[1], other.words_[1]),
              operation(words_[2], other.words_[2]), operation(words_[3], other.words_[3])});
  }

  Words words_{};
};

inline PortSet operator&(const PortSet& first, const PortSet& second) {
  return first.Combine(second, [](uint64_t left, uint64_t right) { return left & right; });
}
inline PortSet operator|(const PortSet& first, const PortSet& second) {
  return first.Combine(second, [](uint64_t left, uint64_t right) { return left | right; });
}
inline PortSet operator-(const PortSet& first, const PortSet& second) {
  return first.Combine(second, [](uint64_t left, uint64_t right) { return left & ~right; });
}
inline bool operator==(const PortSet& first, const PortSet& second) {
  return first.Combine(second, [](uint64_t left, uint64_t right) { return left ^ right; }).empty();
}

// A PortSet in 8 bytes. It moves to the heap once it has had a port above 62, so only the tables of
// a switch with that many links pay for the width.
class CompactPortSet {
 public:
  CompactPortSet() = default;
  CompactPortSet(const PortSet& ports) { *this = ports; }  // NOLINT(google-explicit-constructor)
  CompactPortSet(const CompactPortSet& other) { *this = other.Expand(); }
  CompactPortSet& operator=(const CompactPortSet& other) {
    if (this != &other) *this = other.Expand();
    return *this;
  }
  CompactPortSet& operator=(const PortSet& ports) {
    if (is_on_heap()) [[unlikely]] {
      *GetHeapSet() = ports;
    } else if (PortSet::HasHighPorts(ports.words_) || ports.words_[0] >= kHeapFlag) [[unlikely]] {
      word_ = reinterpret_cast<uintptr_t>(new PortSet(ports)) / 2 | kHeapFlag;
    } else {
      word_ = ports.words_[0];
    }
    return *this;
  }
  ~CompactPortSet() {
    if (is_on_heap()) delete GetHeapSet();
  }

  [[nodiscard]] PortSet Expand() const {
    if (is_on_heap()) [[unlikely]] {
      return *GetHeapSet();
    }
    return PortSet(word_);
  }
  operator PortSet() const { return Expand(); }  // NOLINT(google-explicit-constructor)

  [[nodiscard]] uint64_t bits() const { return Expand().bits(); }
  [[nodiscard]] bool empty() const { return Expand().empty(); }
  [[nodiscard]] size_t size() const { return Expand().size(); }
  [[nodiscard]] bool has_several() const { return Expand().has_several(); }
  [[nodiscard]] bool contains(PortIndex port) const {
    return is_on_heap() ? GetHeapSet()->contains(port) : port < 63 && (word_ >> port & 1) != 0;
  }
  [[nodiscard]] bool IsEqual(const CompactPortSet& other) const {
    return word_ == other.word_ ||
           ((word_ | other.word_) >= kHeapFlag && Expand() == other.Expand());
  }
  [[nodiscard]] PortIndex front() const { return Expand().front(); }
  void Assign(PortIndex port, bool is_member) {
    if (port < 63 && !is_on_heap()) {
      word_ = (word_ & ~(uint64_t{1} << port)) | uint64_t{is_member} << port;
      return;
    }
    PortSet ports = Expand();
    ports.Assign(port, is_member);
    *this = ports;
  }

  [[nodiscard]] PortSet::Iterator begin() const { return Expand().begin(); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }

 private:
  // The other bits are then half the address of a PortSet.
  static constexpr uint64_t kHeapFlag = uint64_t{1} << 63;

  [[nodiscard]] bool is_on_heap() const { return word_ >= kHeapFlag; }
  [[nodiscard]] PortSet* GetHeapSet() const {
    return std::bit_cast<PortSet*>(static_cast<uintptr_t>(2 * word_));
  }

  uint64_t word_ = 0;
};

}  // namespace suvi
