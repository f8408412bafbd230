#include "core/balance/flowlet_table.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace suvi {
namespace {

// After it has halved, the storage is at most a sixteenth full, and rarely doubles again.
constexpr size_t kMaxEntriesPerLiveEntry = 32;

}  // namespace

FlowletTable::FlowletTable(size_t entry_count)
    : way_count_(std::min(entry_count, kMaxWayCount)), set_count_(entry_count / way_count_) {
  Rehash(static_cast<int>(std::bit_width(set_count_ - 1)), 0);
}

void FlowletTable::Rehash(int index_shift, uint64_t now_tick) {
  index_shift_ = index_shift;
  const std::vector<Set> old_sets =
      std::exchange(sets_, std::vector<Set>(GetSetIndex(UINT32_MAX) + 1));
  for (const Set& set : old_sets) {
    for (const Flowlet& entry : set.entries) {
      if (entry.expiry_tick > now_tick) *Find(entry.flow_hash, now_tick).entry = entry;
    }
  }
}

size_t FlowletTable::Compact(uint64_t now_tick) {
  size_t live_count = 0;
  for (const Set& set : sets_) {
    live_count += std::ranges::count_if(
        set.entries, [&](const Flowlet& entry) { return entry.expiry_tick > now_tick; });
  }
  if (sets_.size() > 1 && sets_.size() * way_count_ > live_count * kMaxEntriesPerLiveEntry) {
    Rehash(index_shift_ + 1, now_tick);
  }
  return live_count;
}

}  // namespace suvi
