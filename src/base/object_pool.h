#pragma once

#include <algorithm>
#include <memory>
#include <new>
#include <stdexcept>
#include <utility>

#include "base/index_allocator.h"
#include "base/prefetch.h"
#include "base/slot_memory.h"
#include "base/work_count.h"

namespace suvi {

// A bounded array of objects. It fills the lowest free slot first, so RAM and cache use follow the
// number of live objects rather than the capacity.
template <typename T>
class ObjectPool {
 public:
  explicit ObjectPool(size_t capacity) : capacity_(capacity), memory_(capacity, sizeof(T)) {}
  ~ObjectPool() {
    ForEach([](T& object) { std::destroy_at(&object); });
  }

  // Callers bound their own use; exceeding the capacity is a bug. Without arguments, the object is
  // default-initialized.
  template <typename... Arguments>
  T* Create(Arguments&&... arguments) {
    const size_t index = indexes_.Allocate();
    if (index >= capacity_) throw std::logic_error("object pool capacity exceeded");
    if constexpr (sizeof...(Arguments) == 0) {
      // T() would first clear the object with `rep stos`, which takes longer than its initializers.
      return new (GetSlot(index)) T;
    } else {
      return new (GetSlot(index)) T(std::forward<Arguments>(arguments)...);
    }
  }

  void Destroy(T* object) {
    std::destroy_at(object);
    indexes_.Free(GetIndex(object));
  }

  // `visit` may destroy the object that it is given.
  template <typename Visitor>
  void ForEach(Visitor visit) const {
    size_t count = 0;
    indexes_.ForEachBelow(capacity_, [&](size_t index) {
      ++count;
      visit(*GetSlot(index));
    });
    thread_work_count.scanned_entries += count;
  }

  [[nodiscard]] size_t GetIndex(const T* object) const {
    return memory_.GetOffset(object) / sizeof(T);
  }
  // The object must be live.
  [[nodiscard]] T& GetObject(size_t index) const { return *GetSlot(index); }
  [[nodiscard]] size_t GetNextIndex() const { return indexes_.lowest_free_index(); }

  // Returns the RAM of the slots from `index` on, which must be free, to the system.
  void ReleaseMemoryFrom(size_t index) { memory_.ReleaseFrom(index * sizeof(T)); }

  // Loads the live objects in the lowest slots, which fit a small part of a core's cache.
  void LoadLiveObjects() const {
    indexes_.ForEachBelow(kMaxLoadedSize / sizeof(T),
                          [&](size_t index) { LoadBytes(GetSlot(index), sizeof(T)); });
  }
  // Prefetches the first `size` bytes of the slot of the next Create.
  void PrefetchNextSlot(size_t size = sizeof(T)) const {
    PrefetchBytes(GetSlot(GetNextIndex()), size);
  }

 private:
  static constexpr size_t kMaxLoadedSize = 32 << 10;

  [[nodiscard]] T* GetSlot(size_t index) const {
    return reinterpret_cast<T*>(memory_.GetAddress(index * sizeof(T)));
  }

  size_t capacity_;
  SlotMemory memory_;
  IndexAllocator indexes_;
};

}  // namespace suvi
