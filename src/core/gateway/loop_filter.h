// Ends the loop between a ToR and a host that has no route for a part of its own prefix, and so
// forwards the packets for that part to its gateway.
//
// A packet for the sender's own prefix need not loop: it may be older than the prefix's move to
// that host. So the first one returns to the host, and only its lower TTL on the way back proves a
// loop.
#pragma once

#include <vector>

#include "base/units.h"
#include "core/wire/flow_hash.h"

namespace suvi {

class LoopFilter {
 public:
  // For a packet whose destination belongs to the port that has sent it.
  bool IsLooping(const FlowKey& flow, int ttl, TimePoint now) {
    entries_.resize(kEntryCount);
    const uint32_t hash = HashFlow({.source = flow.source, .destination = flow.destination});
    Entry& entry = entries_[hash % kEntryCount];
    if (entry.hash != hash || now >= entry.expiry_time) entry = {now + kLifetime, hash, ttl};
    // The ToR and the host each take one from the TTL.
    entry.has_looped |= std::abs(ttl - entry.first_ttl) >= 2;
    return entry.has_looped;
  }

 private:
  static constexpr size_t kEntryCount = 1024;
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  // For a pair of addresses.
  struct Entry {
    TimePoint expiry_time = TimePoint::min();
    uint32_t hash = 0;
    int first_ttl = 0;
    bool has_looped = false;
  };

  // Empty until the first call.
  std::vector<Entry> entries_;
};

}  // namespace suvi
