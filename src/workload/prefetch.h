#pragma once

#include <cstddef>

namespace suvi {

// Starts to load every cache line of `object`.
template <typename Object>
[[gnu::always_inline]] inline void PrefetchObject(const Object& object) {
  constexpr size_t kCacheLineSize = 64;
  const auto* const bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < sizeof(Object); offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + sizeof(Object) - 1);
}

}  // namespace suvi
