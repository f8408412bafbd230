#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace suvi {

// A map with bounded memory that keeps at least the `capacity` keys that were stored last.
template <typename Value>
class RecentMap {
 public:
  explicit RecentMap(size_t capacity) : capacity_(capacity) {}

  // The result is valid until the next call of Store.
  [[nodiscard]] const Value* Find(uint64_t key) const {
    for (const auto* generation : {&newer_, &older_}) {
      if (const auto entry = generation->find(key); entry != generation->end()) {
        return &entry->second;
      }
    }
    return nullptr;
  }

  void Store(uint64_t key, Value value) {
    if (newer_.size() >= capacity_) {
      older_.swap(newer_);
      newer_.clear();
    }
    newer_.insert_or_assign(key, value);
  }

 private:
  size_t capacity_;
  absl::flat_hash_map<uint64_t, Value> newer_;
  absl::flat_hash_map<uint64_t, Value> older_;
};

}  // namespace suvi
