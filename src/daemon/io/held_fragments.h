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

  [[nodiscard]] bool empty() const { return flows_.empty(); }
  [[nodiscard]] TapQueueSet ListQueues() const;
  [[nodiscard]] bool HasFlow(const FlowKey& key) { return FindFlow(key) != flows_.end(); }
  [[nodiscard]] bool HasFragmentBefore(uint64_t serial) const;

  // `begins_datagram` is false unless it is a first fragment, and was read before all others.
  Fragments Add(Fragment fragment, IpPacket packet, bool begins_datagram, size_t destination);
  // Call it before a packet of the flow that is no fragment.
  Fragments ReleaseBefore(const FlowKey& key);
  // Call it after a read from the queue, also one without a result. `has_backlog` says that other
  // fragments wait for the port. They can fill the send buffer of a socket that writes single
  // fragments, so a datagram that keeps nothing else back then has a longer timeout.
  Fragments Expire(size_t queue_index, TimePoint now, bool has_backlog);
  // Of one destination.
  Fragments ReleaseAny() { return ReleaseDestination(flows_.at(0).destination); }

 private:
  struct Flow {
    size_t destination = 0;
    // Not empty.
    Fragments fragments;
    std::vector<uint32_t> incomplete_ids;
    size_t datagram_count = 0;
  };

  std::vector<Flow>::iterator FindFlow(const FlowKey& key);
  Fragments ReleaseDestination(size_t destination);

  std::vector<Flow> flows_;
  size_t fragment_count_ = 0;
  // Of the latest Expire with `has_backlog`.
  TimePoint backlog_time_ = TimePoint::min();
};

}  // namespace suvi
