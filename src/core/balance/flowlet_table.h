#pragma once

#include <array>
#include <bit>
#include <vector>

#include "base/prefetch.h"

namespace suvi {

struct Flowlet {
  // The entry is live until then, in the ticks of its HopSelector.
  uint64_t expiry_tick : 47;
  // It began when no earlier packet of its flow was unresolved.
  uint64_t is_fresh : 1;
  uint64_t id : 8;
  uint64_t port : 8;
  uint32_t flow_hash;
  // Bytes that the flowlet has carried, or packets since it was split, in whole pieces but the
  // last.
  uint32_t size : 30;
  // The parity of the epoch of its latest packet at the ingress ToR.
  uint32_t epoch : 1;
  // The flow has passed elephant_threshold without an idle gap.
  uint32_t is_split : 1;
};
static_assert(sizeof(Flowlet) == 16);

// A set-associative table of the flows that sent a packet recently. A live entry is never evicted.
//
// While few entries are live, adjacent sets share their storage, so that lookups touch few pages.
// The storage doubles when shared sets are full, and so never changes the result of a lookup.
class FlowletTable {
 public:
  struct Lookup {
    // Null if the flow's set is full of other live flows. Valid until the next non-const call.
    Flowlet* entry;
    // The entry is the flow's live one, rather than a free one.
    bool is_live;
  };

  explicit FlowletTable(size_t entry_count);

  [[nodiscard]] Lookup Find(uint32_t flow_hash, uint64_t now_tick) {
    while (true) {
      // Which entries are live is random, so a branch for each would be mispredicted.
      auto& entries = sets_[GetSetIndex(flow_hash)].entries;
      unsigned live_ways = 0;
      unsigned matching_ways = 0;
#pragma GCC unroll 8
      for (size_t way = kMaxWayCount; way-- > 0;) {
        live_ways = 2 * live_ways + (entries[way].expiry_tick > now_tick ? 1 : 0);
        matching_ways = 2 * matching_ways + (entries[way].flow_hash == flow_hash ? 1 : 0);
      }
      matching_ways &= live_ways;
      const size_t way = std::countr_zero(matching_ways != 0 ? matching_ways : ~live_ways);
      if (way < way_count_) return {&entries[way], matching_ways != 0};
      if (index_shift_ == 0) return {nullptr, false};
      Rehash(index_shift_ - 1, now_tick);
    }
  }

  void PrefetchSet(uint32_t flow_hash) const { PrefetchObject(sets_[GetSetIndex(flow_hash)]); }

  // Halves the storage if it is nearly empty, and returns the number of live entries.
  size_t Compact(uint64_t now_tick);

 private:
  // Two cache lines. A table that is a tenth full then finds a set full once in 500,000 lookups.
  static constexpr size_t kMaxWayCount = 8;

  struct alignas(kMaxWayCount * sizeof(Flowlet)) Set {
    std::array<Flowlet, kMaxWayCount> entries{};
  };

  [[nodiscard]] size_t GetSetIndex(uint32_t flow_hash) const {
    return flow_hash * set_count_ >> (32 + index_shift_);
  }
  void Rehash(int index_shift, uint64_t now_tick);

  size_t way_count_;
  uint64_t set_count_;
  // Each element of sets_ stores 2^index_shift_ sets.
  int index_shift_ = 0;
  std::vector<Set> sets_;
};

}  // namespace suvi
