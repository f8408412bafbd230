#pragma once

#include <algorithm>
#include <new>
#include <stdexcept>
#include <type_traits>
#include <utility>

#include "base/memory_map.h"

namespace suvi {

// A bounded pool of equal slots. It reuses the most recently freed slot first, so RAM and cache
// use follow the peak number of live objects rather than the capacity.
template <typename T>
class ObjectPool {
 public:
  // Each object is followed by at least `trailing_size` bytes for its own use.
  explicit ObjectPool(size_t capacity, size_t trailing_size = 0)
      : slot_size_((sizeof(T) + trailing_size + kCacheLineSize - 1) / kCacheLineSize *
                   kCacheLineSize),
        memory_(MemoryMap::CreateAnonymous(std::max<size_t>(capacity, 1) * slot_size_)),
        unused_(memory_.bytes()) {}

  // Callers bound their own use; exceeding the capacity is a bug.
  template <typename... Arguments>
  T* Create(Arguments&&... arguments) {
    void* slot = free_slots_;
    if (free_slots_ != nullptr) {
      free_slots_ = free_slots_->next;
    } else {
      if (unused_.empty()) throw std::logic_error("object pool capacity exceeded");
      slot = unused_.data();
      unused_ = unused_.subspan(slot_size_);
    }
    return new (slot) T(std::forward<Arguments>(arguments)...);
  }

  void Destroy(T* object) {
    static_assert(std::is_trivially_destructible_v<T>);
    free_slots_ = new (object) FreeSlot{free_slots_};
  }

 private:
  static constexpr size_t kCacheLineSize = 64;

  struct FreeSlot {
    FreeSlot* next;
  };

  size_t slot_size_;
  MemoryMap memory_;
  MutableBytes unused_;
  FreeSlot* free_slots_ = nullptr;
};

}  // namespace suvi
