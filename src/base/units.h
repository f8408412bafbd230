// Types for time, rate and byte ranges.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <span>

namespace suvi {

using Duration = std::chrono::nanoseconds;

// For transfer times: at 800 Gbit/s, a whole nanosecond is 100 bytes.
using ExactDuration = std::chrono::duration<double, std::nano>;

// CLOCK_MONOTONIC in real processes, so instants of one machine are comparable. Virtual time in the
// simulator.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr TimePoint kNever = TimePoint::max();

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

class Rate {
 public:
  constexpr Rate() = default;
  static constexpr Rate FromBitsPerSecond(double value) { return Rate(value); }

  [[nodiscard]] constexpr double bits_per_second() const { return bits_per_second_; }
  [[nodiscard]] constexpr double bytes_per_second() const { return bits_per_second_ / 8; }

  [[nodiscard]] constexpr double GetBytesIn(Duration duration) const {
    return bytes_per_second() * ToSeconds(duration);
  }
  [[nodiscard]] constexpr ExactDuration GetExactTransferTime(double byte_count) const {
    return ExactDuration(byte_count * 8e9 / bits_per_second_);
  }
  // Rounded down.
  [[nodiscard]] constexpr Duration GetTransferTime(double byte_count) const {
    return std::chrono::duration_cast<Duration>(GetExactTransferTime(byte_count));
  }

  constexpr auto operator<=>(const Rate&) const = default;

 private:
  explicit constexpr Rate(double value) : bits_per_second_(value) {}

  double bits_per_second_ = 0;
};

}  // namespace suvi
