#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "core/runtime/switch_context.h"

namespace suvi {

// Keeps the fragments of one class from spreading a datagram of another, at one host port.
//
// Linux silently discards a datagram if 64 other fragments of its source come between two of its
// own (ipfrag_max_dist). A class keeps its source's order of fragments, but classes pass each other
// anywhere on the way. A datagram is *open* from the first fragment that passes here to its last.
//
// Invariant: once kMaxOvertakingCount fragments have passed a source's least recently advanced open
// datagram, only that datagram's class passes. A fragment of another class is held, with the later
// packets of its source and class. So is a datagram with the identification of an open one.
// No datagram waits to be complete, since its fragments need not fit a buffer or a grant together.
// The wait ends once, after a timeout, a request of the ingress ToR says that it has no fragment of
// that class. Any that it has will arrive; see ingress_fragments.cc.
//
// A source's class is *unfinished* while it has an open datagram, or a fragment that has passed and
// is not written. That is stored, and the next process waits for a fragment of each such class.
class FragmentGate {
 public:
  // Leaves the rest of the distance to datagrams that the source has interleaved itself.
  static constexpr uint64_t kMaxOvertakingCount = 40;

  struct PortView {
    // Whether the rack has a route, or has sent a record since the time.
    std::function<bool(RackId, TimePoint)> is_rack_alive;
    // Whether the port's queues have a fragment of that source and class.
    std::function<bool(RackId, HostIndex sender, TrafficClass)> has_queued_fragment;
  };

  struct HeldCounts {
    // The first counts a run once, like the queues, and the second each of its packets.
    size_t entry_count = 0;
    size_t packet_count = 0;
  };

  FragmentGate(SwitchContext& context, HostPortIndex port);

  // For each packet that leaves the port's queues. Returns false, and keeps it, if it must wait.
  bool TryPass(Packet* packet) {
    return (!packet->is_fragment && holding_sources_.empty()) || TryPassSlowly(packet);
  }
  [[nodiscard]] bool has_held_packets() const { return !holding_sources_.empty(); }
  // Those for which PopPacket has a result.
  [[nodiscard]] ClassSet GetReadyClasses() const;
  // Returns a held packet that may pass now.
  Packet* PopPacket(TrafficClass traffic_class);
  // For each fragment that has left the gate, once it is written or discarded.
  void FinishFragment(const Packet& fragment);
  [[nodiscard]] HeldCounts CountHeldPackets(RackId rack, TrafficClass traffic_class) const;
  [[nodiscard]] std::set<std::pair<RackId, TrafficClass>> ListHeldChannels() const;
  // For each request from `rack`, with the GetFragmentBit values of `group`. It describes the
  // sources that have held packets in its class.
  void RecordFragmentBits(RackId rack, TrafficClass request_class, uint64_t group, uint32_t bits);
  // Forgets the sources in `rack`, and appends their held packets to `packets`.
  void RemoveRack(RackId rack, PacketQueue& packets);
  // Do not call it while the host is blocked. The timeout is longer while a rack is not alive.
  void EndPeriod(const PortView& view);

  template <typename Visitor>
  void ForEachHeldPacket(Visitor visit) const {
    for (const Source* source : holding_sources_) {
      for (const Lane& lane : source->lanes) lane.held_packets.ForEach(visit);
    }
  }

 private:
  // The rack, and the host of FindSender.
  using SourceKey = std::pair<RackId, HostIndex>;

  struct OpenDatagram {
    // Empty if an earlier process has opened it. Then any fragment of the class continues it.
    std::optional<uint64_t> hash;
    // Source::fragment_count after its latest fragment.
    uint64_t position = 0;
    TrafficClass traffic_class = kDefaultClass;
  };

  // They count from a lane's latest fragment.
  struct Timers {
    // In which its rack was alive, and in which it was not.
    Duration alive_time{};
    Duration outage_time{};
    // The part of alive_time in which its source had held packets.
    Duration held_time{};
    // held_time at the latest request, and how long requests have come only for other groups.
    Duration request_time{};
    Duration undescribed_time{};
    // After the timeout, a request has said that the ingress ToR holds no fragment of the lane.
    bool is_abandoned = false;
  };

  // One class of a source.
  struct Lane {
    PacketQueue held_packets;
    // Counts each packet of a run.
    size_t held_count = 0;
    size_t unwritten_count = 0;
    bool is_unfinished = false;
    Timers timers;
  };

  struct Source {
    // Only the class of the oldest open datagram may pass.
    [[nodiscard]] bool IsOvertaken() const {
      return !open_datagrams.empty() &&
             fragment_count - open_datagrams.front().position >= kMaxOvertakingCount;
    }
    [[nodiscard]] bool CanPass(const Packet& packet) const;
    [[nodiscard]] bool IsReady(TrafficClass traffic_class) const {
      const PacketQueue& packets = lanes[traffic_class].held_packets;
      return !packets.empty() && CanPass(*packets.front());
    }
    [[nodiscard]] bool has_held_packets() const {
      return std::ranges::any_of(lanes,
                                 [](const Lane& lane) { return !lane.held_packets.empty(); });
    }

    // In FragmentState::OpenClasses.
    size_t slot_index = 0;
    uint64_t fragment_count = 0;
    // No held packet begins to cross the host link earlier.
    TimePoint release_time;
    // By ascending position.
    std::vector<OpenDatagram> open_datagrams;
    PerClass<Lane> lanes;
  };

  bool TryPassSlowly(Packet* packet);
  Source& GetSource(SourceKey key);
  void RecordFragment(Source& source, const Packet& fragment);
  // Call it after any change of the source's open datagrams or unwritten fragments.
  void StoreUnfinishedClasses(Source& source);
  void AdvanceTimers(SourceKey key, Source& source, const PortView& view);

  SwitchContext& context_;
  FragmentState::OpenClasses& stored_classes_;
  // Of the previous process. New sources inherit them until inheritance_end_time_.
  FragmentState::OpenClasses inherited_classes_;
  TimePoint inheritance_end_time_;
  // The lanes that are unfinished, by the index in stored_classes_.
  std::array<PerClass<uint32_t>, std::tuple_size_v<FragmentState::OpenClasses>> lane_counts_{};
  // Of the last EndPeriod.
  TimePoint period_time_;
  std::map<SourceKey, Source> sources_;
  // Those with held packets, in the order of their turns.
  std::deque<Source*> holding_sources_;
};

}  // namespace suvi
