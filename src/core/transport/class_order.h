#pragma once

#include <map>
#include <unordered_map>

#include "core/config/address_plan.h"
#include "core/runtime/packet.h"

namespace suvi {

// A host port, and the FindSender of a source address. FragmentGate holds packets by the latter.
using PortAndOwner = std::pair<HostPortIndex, HostIndex>;

// Keeps flows in order across the channels to one destination host, which are independent. It
// exists only while that host has channels of several classes.
//
// Two packets *conflict* if they are of one flow. An orphan (see FragmentFlowTable) conflicts with
// all packets of its host port and protocol.
//
// Invariant: conflicting packets that are *active*, that is queued in a channel or sent, are in one
// class. So a packet either takes the class of its predecessors, or waits here until they have left
// custody. Only each packet's class is stored: a recovery adds the sent packets, and then the
// others in the order of their acceptance.
//
// A fragment never follows, and passes no waiting fragment of its host port and class. So each
// class keeps the host's order of fragments, on which FragmentGate relies.
class ClassOrder {
 public:
  // A flow follows its predecessors' class for this many consecutive packets. So one that
  // alternates between classes never waits, and one that changes for good waits once.
  static constexpr uint32_t kMaxFollowerCount = 16;

  // The class that the new `packet` should take. Call it once, before TryActivate.
  TrafficClass ChooseClass(const Packet& packet);
  // Returns false, and keeps the packet, if it must wait.
  bool TryActivate(Packet* packet);
  // For a packet that conflicts with none of another class.
  void Activate(const Packet& packet);
  // For an active packet that leaves its channel.
  void Deactivate(const Packet& packet);

  // The GetFragmentBit of each active IPv4 fragment, by GetFragmentGroup.
  [[nodiscard]] std::map<uint32_t, uint32_t> GetFragmentBits(const AddressPlan& addresses) const;
  // The classes in which each has active IPv4 fragments.
  [[nodiscard]] std::map<PortAndOwner, ClassSet> GetFragmentClasses(
      const AddressPlan& addresses) const;

  // Whether TakeReadyPackets may return any.
  [[nodiscard]] bool has_changed() const { return has_changed_; }
  // Activates the waiting packets that can be, and returns them in order.
  PacketQueue TakeReadyPackets();
  // Removes the waiting packets for which `predicate` holds, and returns them in order.
  template <typename Predicate>
  PacketQueue ExtractWaitingPackets(Predicate predicate) {
    PacketQueue packets = waiting_.ExtractIf(predicate);
    packets.ForEach([&](const Packet& packet) { RemoveWaitingCount(packet); });
    has_changed_ |= !packets.empty();
    return packets;
  }
  template <typename Visitor>
  void ForEachWaitingPacket(Visitor visit) const {
    waiting_.ForEach(visit);
  }

 private:
  // A set of packets. None is empty.
  struct Entry {
    [[nodiscard]] bool empty() const {
      return waiting_count == 0 && active_counts == PerClass<uint32_t>{};
    }

    PerClass<uint32_t> active_counts = {};
    uint32_t waiting_count = 0;
    uint32_t follower_count = 0;
    // Of the newest packet.
    TrafficClass last_class = kDefaultClass;
    // Its active packets block a waiting one.
    bool is_awaited = false;
  };

  Entry* FindEntry(uint64_t key);
  void RemoveWaitingCount(const Packet& packet);

  std::unordered_map<uint64_t, Entry> entries_;
  // The active IPv4 fragments, by source address, class and host port.
  std::map<std::tuple<Ipv4Address, TrafficClass, HostPortIndex>, uint32_t> fragment_counts_;
  // In the order of their acceptance.
  PacketQueue waiting_;
  bool has_changed_ = false;
};

}  // namespace suvi
