// A switch that shares its core finds none of its state in the cache when it wakes. A miss then
// costs 30 times as much as a line that is fetched together with others; see
// journal/cache-misses.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace suvi {

inline constexpr size_t kCacheLineSize = 64;

inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // GCC deletes a loop or a call whose only effect is a prefetch.
  asm volatile("");
}

inline void PrefetchBytes(const void* data, size_t size) {
  const auto* bytes = static_cast<const uint8_t*>(data);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) PrefetchLine(bytes + offset);
  if (size > 0) PrefetchLine(bytes + size - 1);
}

// For a burst: Zen 3 drops the prefetches beyond 24 outstanding lines, but no load; see
// journal/edge-pipeline.md. The bytes must be readable, and the caller waits for them.
inline void LoadBytes(const void* data, size_t size) {
  const auto* bytes = static_cast<const volatile uint8_t*>(data);
#pragma GCC unroll 4
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) static_cast<void>(bytes[offset]);
  if (size > 0) static_cast<void>(bytes[size - 1]);
}

template <typename Range>
void LoadElements(const Range& range) {
  LoadBytes(range.data(), range.size() * sizeof(*range.data()));
}

template <typename T>
void PrefetchObject(const T& object) {
  PrefetchBytes(&object, sizeof object);
}

template <typename Range>
void PrefetchElements(const Range& range) {
  PrefetchBytes(range.data(), range.size() * sizeof(*range.data()));
}

}  // namespace suvi
