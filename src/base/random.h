#pragma once

#include <cstdint>
#include <limits>

namespace suvi {

// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// SplitMix64, a UniformRandomBitGenerator with 8 bytes of state, cheap enough for the packet path.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(MixBits(seed)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() { return MixBits(state_ += 0x9e3779b97f4a7c15); }

  // Returns a value in [0, bound).
  uint32_t DrawBelow(uint32_t bound) { return ((*this)() >> 32) * bound >> 32; }
  // Returns a value in [0, 1).
  double DrawFraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

}  // namespace suvi
