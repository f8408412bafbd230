#pragma once

#include <algorithm>

#include "base/memory_map.h"
#include "base/prefetch.h"

namespace suvi {

struct Flowlet {
  // The entry is live until then, in microseconds of the switch's time.
  uint64_t expiry_us : 48;
  // The parity of the epoch of its latest packet at the ingress ToR.
  uint64_t epoch : 1;
  uint64_t id : 8;
  uint64_t port : 6;
  // The flow has passed elephant_threshold without an idle gap.
  uint64_t is_split : 1;
  uint32_t flow_hash;
  // Bytes that the flowlet has carried, or packets since it was split.
  uint32_t size;
};
static_assert(sizeof(Flowlet) == 16);

// A fixed-size, set-associative table of the flows that sent a packet recently. A live entry is
// never evicted.
class FlowletTable {
 public:
  struct Lookup {
    // Null if the flow's set is full of other live flows.
    Flowlet* entry;
    // The entry is the flow's live one, rather than a free one.
    bool is_live;
  };

  explicit FlowletTable(size_t entry_count)
      : way_count_(std::min(entry_count, kMaxWayCount)),
        set_count_(entry_count / way_count_),
        memory_(MemoryMap::CreateAnonymous(set_count_ * way_count_ * sizeof(Flowlet))) {}

  [[nodiscard]] Lookup Find(uint32_t flow_hash, uint64_t now_us) const {
    Flowlet* free_entry = nullptr;
    for (Flowlet& entry : GetSet(flow_hash)) {
      const bool is_live = entry.expiry_us > now_us;
      if (is_live && entry.flow_hash == flow_hash) return {&entry, true};
      if (!is_live && free_entry == nullptr) free_entry = &entry;
    }
    return {free_entry, false};
  }

  void PrefetchSet(uint32_t flow_hash) const {
    PrefetchBytes(GetSet(flow_hash).data(), way_count_ * sizeof(Flowlet));
  }

  [[nodiscard]] size_t CountLiveEntries(uint64_t now_us) const {
    return std::count_if(entries().begin(), entries().end(),
                         [&](const Flowlet& entry) { return entry.expiry_us > now_us; });
  }

 private:
  // Two cache lines. A table that is a tenth full then finds a set full once in 500,000 lookups.
  static constexpr size_t kMaxWayCount = 8;

  [[nodiscard]] std::span<Flowlet> entries() const {
    return {reinterpret_cast<Flowlet*>(memory_.bytes().data()), set_count_ * way_count_};
  }

  [[nodiscard]] std::span<Flowlet> GetSet(uint32_t flow_hash) const {
    return entries().subspan((flow_hash * set_count_ >> 32) * way_count_, way_count_);
  }

  size_t way_count_;
  uint64_t set_count_;
  MemoryMap memory_;
};

}  // namespace suvi
