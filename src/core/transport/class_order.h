#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>

#include "core/runtime/packet.h"

namespace suvi {

// Keeps the order of a host port's packets across the channels to one destination host, which are
// independent. It exists while that host has channels of several classes, or a long backlog.
//
// Two packets of a port *conflict* if they are of one flow, or both IPv4 fragments. An orphan (see
// FragmentFlowTable) conflicts with all packets of its protocol.
//
// Invariant: conflicting packets that are *active*, that is queued in a channel or sent, are in one
// class. So a packet either takes the class of its predecessors, or waits here until they have left
// custody. Only each packet's class is stored: a recovery adds the sent packets, and then the
// others in the order of their acceptance.
//
// Within a class nothing passes a fragment. So the host gets a port's IPv4 fragments in the order
// of their acceptance, and the fabric adds nothing to the distance between two of a datagram, which
// Linux limits to 64 (ipfrag_max_dist). A packet waits only for earlier ones that are in custody,
// so the waits form no cycle and need no timeout. See journal/fragments-across-classes.md.
class ClassOrder {
 public:
  // A flow follows its predecessors' class for this many consecutive packets. So one that
  // alternates between classes never waits, and one that changes for good waits once.
  static constexpr uint32_t kMaxFollowerCount = 16;
  // Of the packets that one batch adds to a new ClassOrder, or releases from one.
  static constexpr size_t kMaxBatchPacketCount = 8192;

  // The class that the new `packet` should take. Call it once, before TryActivate.
  TrafficClass ChooseClass(const Packet& packet);
  // Returns false, and keeps the packet, if it must wait.
  bool TryActivate(Packet* packet);
  // For a packet that conflicts with none of another class.
  void Activate(const Packet& packet);
  // For an active packet that leaves its channel.
  void Deactivate(const Packet& packet);

  // Whether TakeReadyPackets may return any.
  [[nodiscard]] bool has_changed() const { return has_changed_; }
  // Activates up to kMaxBatchPacketCount waiting packets that can be, and returns them in order.
  PacketQueue TakeReadyPackets();
  // Removes the packets at the front of each queue while `predicate` holds. Of two that conflict,
  // the earlier one is returned first.
  PacketQueue ExtractWaitingPackets(const std::function<bool(const Packet&)>& predicate);
  template <typename Visitor>
  void ForEachWaitingPacket(Visitor visit) const {
    for (const auto& [key, queue] : queues_) queue.ForEach(visit);
  }

 private:
  // A set of packets. None is empty.
  struct Entry {
    [[nodiscard]] bool empty() const {
      return flow_queue_count + port_queue_count == 0 && active_counts == PerClass<uint32_t>{};
    }
    [[nodiscard]] bool has_waiting_packets() const {
      return flow_queue_count + port_queue_count > 0;
    }
    [[nodiscard]] bool HasOtherActiveClass(TrafficClass traffic_class) const {
      PerClass<uint32_t> other_counts = active_counts;
      other_counts[traffic_class] = 0;
      return other_counts != PerClass<uint32_t>{};
    }

    PerClass<uint32_t> active_counts = {};
    // Its waiting packets, by their kind of queue.
    uint32_t flow_queue_count = 0;
    uint32_t port_queue_count = 0;
    uint32_t follower_count = 0;
    // Of the newest packet.
    TrafficClass last_class = kDefaultClass;
  };

  using Queues = std::map<uint64_t, PacketQueue>;

  Entry* FindEntry(uint64_t key);
  // Whether `predicate` holds for any set whose packets conflict with `packet`.
  template <typename Predicate>
  bool HasConflict(const Packet& packet, Predicate predicate);
  void AddWaitingPacket(Packet* packet);
  Packet* PopWaitingPacket(Queues::iterator queue, bool is_activated);
  // Moves the ready packets at the front of `queue` to `packets`. Returns the next queue.
  Queues::iterator TakeFromQueue(Queues::iterator queue, PacketQueue& packets);

  absl::flat_hash_map<uint64_t, Entry> entries_;
  // The waiting packets, in no empty queue. One that conflicts only with its own flow is in that
  // flow's queue. The others of a port, and those that must follow them, are in the port's queue,
  // whose key is above all flows'. So only the front of a queue can be ready.
  Queues queues_;
  // Flows whose queue's front may be ready.
  std::deque<uint64_t> changed_flows_;
  bool has_changed_ = false;
};

}  // namespace suvi
