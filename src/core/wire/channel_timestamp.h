// The time on an ingress ToR's clock at which it sent a copy: 40 bits in units of 4 ns. That
// resolves a round trip of 1 us to 0.4%, and wraps after 73 minutes.
#pragma once

#include "core/wire/byte_io.h"

namespace suvi {

using ChannelTimestamp = uint64_t;
using ChannelTicks = std::chrono::duration<int64_t, std::ratio<4, 1'000'000'000>>;

inline constexpr size_t kChannelTimestampSize = 5;
inline constexpr ChannelTimestamp kChannelTimestampCount = uint64_t{1} << 8 * kChannelTimestampSize;
inline constexpr Duration kChannelTimestampRange = ChannelTicks(kChannelTimestampCount);

// Returns the time from `earlier` to `later`, modulo kChannelTimestampRange.
inline Duration GetTimeBetween(ChannelTimestamp earlier, ChannelTimestamp later) {
  return ChannelTicks((later - earlier) % kChannelTimestampCount);
}

inline void WriteChannelTimestamp(ByteWriter& writer, ChannelTimestamp timestamp) {
  writer.Write<uint8_t>(timestamp >> 32);
  writer.Write<uint32_t>(timestamp);
}

inline ChannelTimestamp ReadChannelTimestamp(ByteReader& reader) {
  const uint64_t high_bits = reader.Read<uint8_t>();
  return high_bits << 32 | reader.Read<uint32_t>();
}

}  // namespace suvi
