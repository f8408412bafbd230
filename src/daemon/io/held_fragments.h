#pragma once

#include <vector>

#include "daemon/io/tap_frame_store.h"
#include "daemon/io/tap_queue_layout.h"

namespace suvi {

// The fragments that a TAP port holds back until their flow has no incomplete datagram.
//
// A host's thread can lose its processor in the middle of a datagram, while others send many
// fragments to the same destination, which then discards it; see OpenDatagrams. A flow's complete
// datagrams leave together instead. Whenever a fragment must leave otherwise, all those of its
// destination leave with it, in the order of reading. So no datagram gets more fragments between
// two of its own than in that order.
class HeldFragments {
 public:
  struct Fragment {
    FlowKey key;
    TapFrameStore::Slot* slot = nullptr;
  };
  // Each function returns those that it releases, in their order.
  using Fragments = std::vector<Fragment>;

  enum class Role : uint8_t {
    // A first fragment that was read before all others of its datagram.
    kFirst,
    // The first recovered fragment of a datagram whose earlier ones have left. No other datagram
    // may be released whole before its rest.
    kResumed,
    kOther,
  };

  [[nodiscard]] bool empty() const { return flows_.empty(); }
  [[nodiscard]] TapQueueSet ListQueues() const;
  [[nodiscard]] bool HasFragmentBefore(uint64_t serial) const;

  Fragments Add(Fragment fragment, IpPacket packet, Role role, size_t destination, TimePoint now);
  // Call it after a recovery. The rest of a resumed datagram does not wait for unread fragments.
  Fragments ReleaseResumed();
  // Call it before a packet of the flow that is no fragment.
  Fragments ReleaseBefore(const FlowKey& key);
  // Call it after a read from the queue, also one without a result. `has_backlog` says that other
  // frames wait for the port. They can fill the send buffer of a socket that writes single
  // fragments, so a datagram that keeps nothing else back then has a longer timeout.
  Fragments Expire(size_t queue_index, TimePoint now, bool has_backlog);
  // Of one destination.
  Fragments ReleaseAny() { return ReleaseDestination(flows_.at(0).destination); }

 private:
  struct Flow {
    size_t destination = 0;
    // Of its first fragment.
    TimePoint time;
    // Not empty.
    Fragments fragments;
    std::vector<uint32_t> incomplete_ids;
    size_t datagram_count = 0;
    bool is_resumed = false;
  };

  std::vector<Flow>::iterator FindFlow(const FlowKey& key);
  Fragments ReleaseDestination(size_t destination);

  std::vector<Flow> flows_;
  size_t fragment_count_ = 0;
  // Of the latest Expire with `has_backlog`.
  TimePoint backlog_time_ = TimePoint::min();
};

}  // namespace suvi
