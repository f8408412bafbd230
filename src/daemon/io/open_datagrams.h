#pragma once

#include <vector>

#include "base/units.h"
#include "core/wire/flow_hash.h"
#include "daemon/io/tap_queue_layout.h"

namespace suvi {

// How long a port waits for the rest of a datagram. A host produces that in one call, so this
// covers a thread without a processor, and 64 frame times of a throttled queue at 2 Mbit/s.
inline constexpr Duration kFragmentTimeout = std::chrono::milliseconds(500);

// The IP datagrams of which a TAP port has read the first fragment, and not yet the last.
//
// Linux silently discards a datagram if over 64 other fragments of its source come between two of
// its own (ipfrag_max_dist). Each queue of the device keeps the host's order, but several queues
// can have fragments for one destination. So when the others have come far ahead of a datagram, the
// port stops reading their fragments until it has the datagram's next.
class OpenDatagrams {
 public:
  struct Match {
    // Of the fragment's flow. The ports are zero for a later fragment of an unknown datagram.
    FlowKey key;
    // It is a first fragment, and no other of its datagram was read before it.
    bool begins_datagram = false;
  };

  // Records a fragment that was read.
  Match AddFragment(IpPacket packet, size_t queue_index, size_t destination, TimePoint now);
  // For a frame that is no fragment.
  void AddOtherFrame(size_t queue_index) { fragment_queues_.reset(queue_index); }
  // Lists the datagram of a recovered later fragment, whose first may have left, as open. Returns
  // false if it was listed.
  bool Reopen(IpPacket packet, const FlowKey& key, size_t queue_index, size_t destination,
              TimePoint now);
  // Call it after a read from the queue, also one without a result. The port stops waiting for the
  // rest of a datagram that the queue has not produced in time.
  void Expire(size_t queue_index, TimePoint now);

  // The queues whose next fragments the port waits for, and those that it must not read meanwhile.
  [[nodiscard]] TapQueueSet awaited_queues() const { return awaited_queues_; }
  [[nodiscard]] TapQueueSet GetYieldingQueues() const {
    return awaited_queues_.any() ? fragment_queues_ & ~awaited_queues_ : TapQueueSet();
  }

 private:
  struct Datagram {
    FlowKey key;
    uint32_t id = 0;
    size_t queue_index = 0;
    size_t destination = 0;
    // Of its latest fragment; kNever once it has expired.
    TimePoint read_time;
    // The fragments for `destination` that other queues have produced since.
    size_t overtaking_count = 0;
  };

  std::vector<Datagram>::iterator FindDatagram(IpPacket packet);
  void AddDatagram(const Datagram& datagram);
  void UpdateAwaitedQueues();

  // Oldest first.
  std::vector<Datagram> datagrams_;
  // Those whose last frame was a fragment.
  TapQueueSet fragment_queues_;
  TapQueueSet awaited_queues_;
};

inline FlowKey RemovePorts(FlowKey key) {
  key.source_port = key.destination_port = 0;
  return key;
}

}  // namespace suvi
