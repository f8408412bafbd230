#pragma once

#include <map>
#include <memory_resource>

#include "core/runtime/switch_context.h"
#include "core/wire/ack_record.h"

namespace suvi {

// The egress ToR's window over one channel's sequences. It keeps nothing for each flow: a packet
// is released once the predecessor that it names was released, and the host port's queue then keeps
// each flow in that order.
class Resequencer {
 public:
  // Everything below `cumulative` is resolved. `memory` serves a window that outgrows the object.
  Resequencer(uint64_t cumulative, std::pmr::memory_resource* memory) : large_ring_(memory) {
    Restart(cumulative);
  }
  Resequencer(const Resequencer&) = delete;
  Resequencer& operator=(const Resequencer&) = delete;

  // Starts over with everything below `cumulative` resolved. No packet may be held.
  void Restart(uint64_t cumulative) {
    origin_ = cumulative_ = released_end_ = end_ = cumulative;
    restored_end_ = 0;
    ClearReleaseRange();
  }

  // Every lower sequence is resolved.
  [[nodiscard]] uint64_t cumulative() const { return cumulative_; }
  [[nodiscard]] bool empty() const { return cumulative_ == end_; }
  // A partial run counts as held, but is never ready.
  [[nodiscard]] bool has_held_packets() const { return held_count_ > 0; }

  [[nodiscard]] bool IsDuplicate(uint64_t sequence) const {
    return GetState(sequence) > State::kPartial;
  }
  // A fragment may belong to any flow, so it waits for all earlier packets.
  [[nodiscard]] bool IsReady(uint64_t sequence, uint64_t predecessor, bool is_fragment) const {
    if (is_fragment) return released_end_ >= sequence;
    if (predecessor < restored_end_) return predecessor < released_end_;
    return GetState(predecessor) >= State::kReleased;
  }

  // For both, the sequence must be below cumulative() + kSequenceWindow, and no duplicate. A held
  // packet must not be ready.
  void Hold(Packet* packet);
  // For a run of which only Packet::received_parts have arrived.
  void HoldPartialRun(Packet* run);
  // Both return null if the sequence has none. After the second, it is missing.
  [[nodiscard]] Packet* FindPartialRun(uint64_t sequence) const {
    return held_count_ > 0 && GetState(sequence) == State::kPartial ? GetEntry(sequence).packet
                                                                    : nullptr;
  }
  Packet* TakePartialRun(uint64_t sequence) {
    Packet* run = FindPartialRun(sequence);
    if (run == nullptr) return nullptr;
    GetEntry(sequence).state = State::kMissing;
    --held_count_;
    return run;
  }
  void MarkReleased(uint64_t sequence);
  // Ignores a sequence that is not released, because `base` has passed it or the window restarted.
  void MarkResolved(uint64_t sequence);
  // For what an earlier process released or resolved. The packets that it released before them are
  // missing again, so naming one of these as the predecessor means waiting for all below it.
  void RestoreReleased(uint64_t sequence);
  void RestoreResolved(uint64_t sequence) {
    RestoreReleased(sequence);
    MarkResolved(sequence);
  }

  // Each returns held packets in sequence order: those that have become ready, which are now marked
  // as released; those below `base`, which resolves all lower sequences; all of them.
  PacketQueue TakeReadyPackets();
  PacketQueue AdvanceBase(uint64_t base);
  PacketQueue TakeHeldPackets();

  // Maps each released sequence from cumulative() on to whether it is also resolved.
  [[nodiscard]] std::map<uint64_t, bool> ListReleased() const;
  // Sets `cumulative`, the runs and the partial runs.
  void FillReport(Ack& ack) const;

 private:
  enum class State : uint8_t { kMissing, kPartial, kHeld, kReleased, kResolved };

  // All but `state` describe a held packet, so that finding the ready ones reads no packet.
  struct Entry {
    Packet* packet;
    uint32_t predecessor_distance;
    bool is_fragment;
    State state;
  };

  [[nodiscard]] Entry& GetEntry(uint64_t sequence) const {
    return ring_[(sequence - origin_) & (ring_.size() - 1)];
  }
  [[nodiscard]] State GetState(uint64_t sequence) const {
    if (sequence < cumulative_) return State::kResolved;
    return sequence < end_ ? GetEntry(sequence).state : State::kMissing;
  }
  // Extends the window to `sequence`, and returns its entry.
  Entry& AddEntry(uint64_t sequence);
  void RecordRelease(uint64_t sequence);
  void ClearReleaseRange() {
    lowest_release_ = UINT64_MAX;
    highest_release_ = 0;
  }
  void AdvanceFrontiers();
  // Removes the held packets below `end`, whose sequences become missing.
  PacketQueue TakeHeldBelow(uint64_t end);

  // The sequence of ring_[0], chosen so that a short-lived channel touches one cache line.
  uint64_t origin_ = 0;
  uint64_t cumulative_ = 0;
  // Every lower sequence is released or resolved.
  uint64_t released_end_ = 0;
  // No packet from here on has arrived.
  uint64_t end_ = 0;
  // No restored sequence is this high.
  uint64_t restored_end_ = 0;
  size_t held_count_ = 0;
  // The range of the releases since the last TakeReadyPackets. Only they can have made a held
  // packet ready, and it lies at most max_held_distance_ above one of them.
  uint64_t lowest_release_ = UINT64_MAX;
  uint64_t highest_release_ = 0;
  uint64_t max_held_distance_ = 0;
  // One of the two below; its size is a power of two. Valid from cumulative_ to end_.
  std::span<Entry> ring_{small_ring_};
  std::pmr::vector<Entry> large_ring_;
  std::array<Entry, 16> small_ring_;
};

}  // namespace suvi
