#pragma once

#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace suvi {

// Memory that the next batch will touch. It is listed before a sleep, while the pointers that lead
// to it are in the cache, and loaded afterwards with many misses outstanding at once.
class WorkingSet {
 public:
  // `object` must outlive the next Load.
  template <typename T>
  void Add(const T& object) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(&object);
    for (size_t offset = 0; offset < sizeof object; offset += kCacheLineSize)
      lines_.push_back(bytes + offset);
    lines_.push_back(bytes + sizeof object - 1);
  }

  void AddLine(const void* address) { lines_.push_back(static_cast<const uint8_t*>(address)); }

  // Also empties the set.
  void Load() {
    for (const uint8_t* line : lines_) LoadBytes(line, 1);
    lines_.clear();
  }

 private:
  std::vector<const uint8_t*> lines_;
};

}  // namespace suvi
