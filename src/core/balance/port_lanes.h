// Arithmetic on the values of four adjacent ports at once. GCC and Clang compile these vectors to
// SSE2 or NEON, and each lane has exactly the result of the scalar operation.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/port_set.h"

namespace suvi {

inline constexpr size_t kLaneCount = 4;
using Lanes = float __attribute__((vector_size(kLaneCount * sizeof(float))));
// Each lane is zero or has all bits set.
using LaneMask = int32_t __attribute__((vector_size(sizeof(Lanes))));
// By port, with room for the last group's lanes.
using PortValues = std::array<float, size_t{UINT8_MAX} + 1>;
static_assert(kMaxLinksPerSwitch <= PortValues().size());

inline Lanes LoadLanes(const float* values) {
  Lanes lanes;
  std::memcpy(&lanes, values, sizeof lanes);
  return lanes;
}
// The lanes outside `mask` are zero, whatever `values` has there.
inline Lanes LoadLanes(const float* values, LaneMask mask) {
  return mask ? LoadLanes(values) : Lanes{};
}
inline void StoreLanes(float* values, Lanes lanes) { std::memcpy(values, &lanes, sizeof lanes); }
inline void StoreLanes(float* values, Lanes lanes, LaneMask mask) {
  StoreLanes(values, mask ? lanes : LoadLanes(values));
}

inline Lanes FillLanes(float value) { return Lanes{value, value, value, value}; }
inline Lanes GetMin(Lanes lanes, float limit) { return lanes < limit ? lanes : FillLanes(limit); }
inline Lanes GetMax(Lanes lanes, float limit) { return lanes > limit ? lanes : FillLanes(limit); }
inline Lanes GetMin(Lanes first, Lanes second) { return first < second ? first : second; }
inline Lanes GetMax(Lanes first, Lanes second) { return first > second ? first : second; }
inline Lanes ClampMagnitude(Lanes lanes, float limit) {
  return GetMin(GetMax(lanes, -limit), limit);
}
inline bool HasAnyLane(LaneMask mask) {
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(mask);
  return (words[0] | words[1]) != 0;
}
// In the order of the ports, so that the rounding does not depend on kLaneCount.
inline void AddLanes(float& total, Lanes lanes) {
  total = total + lanes[0] + lanes[1] + lanes[2] + lanes[3];
}

// The lanes outside `mask` count as `limit`, which is also the result's bound.
inline float ReduceMin(Lanes lanes, LaneMask mask, float limit) {
  lanes = mask ? GetMin(lanes, limit) : FillLanes(limit);
  lanes = GetMin(lanes, Lanes{lanes[2], lanes[3], lanes[0], lanes[1]});
  return GetMin(lanes, Lanes{lanes[1], lanes[0], lanes[3], lanes[2]})[0];
}
inline float ReduceMax(Lanes lanes, LaneMask mask, float limit) {
  return -ReduceMin(-lanes, mask, -limit);
}

// Returns `get_value(port)` for the group of `first_port`; the lanes from `port_count` on repeat
// the last port. The values stay in registers, since a vector load of four separate stores would
// wait until all earlier stores have reached the cache.
template <typename Getter>
Lanes GatherLanes(size_t first_port, size_t port_count, Getter get_value) {
  const auto get_lane = [&](size_t lane) -> float {
    return get_value(std::min(first_port + lane, port_count - 1));
  };
  return Lanes{get_lane(0), get_lane(1), get_lane(2), get_lane(3)};
}

// Calls `visit` with the first port and the mask of each group of lanes that has one of `ports`.
template <typename Visitor>
[[gnu::always_inline]] inline void ForEachLaneGroup(const PortSet& ports, Visitor visit) {
  constexpr uint64_t kGroupBits = (1 << kLaneCount) - 1;
  auto [rest, second, third, fourth] = std::bit_cast<PortSet::Words>(ports);
  for (size_t first_port = 0;; first_port += 64) {
    while (rest != 0) {
      const size_t shift = std::countr_zero(rest) / kLaneCount * kLaneCount;
      const auto bits = static_cast<int32_t>(rest >> shift & kGroupBits);
      visit(first_port + shift, (LaneMask{1, 2, 4, 8} & bits) > 0);
      rest &= ~(kGroupBits << shift);
    }
    if ((second | third | fourth) == 0) return;
    rest = std::exchange(second, std::exchange(third, std::exchange(fourth, 0)));
  }
}

}  // namespace suvi
