#pragma once

#include "runtime/switch_context.h"
#include "wire/ack_record.h"

namespace suvi {

// The egress ToR's window over one channel's sequences. It keeps nothing for each flow: a packet
// is released once the predecessor that it names was released, and the host port's queue then keeps
// each flow in that order.
class Resequencer {
 public:
  // The packets that wait, by sequence. Few channels have any at one time, so they share a pool.
  // The distances are apart from the packets, so that finding the ready ones reads no cold memory.
  struct HeldPackets {
    static constexpr uint16_t kFragment = UINT16_MAX;

    // Leaves the arrays untouched.
    explicit HeldPackets(uint64_t first_sequence) : origin(first_sequence) {}
    [[nodiscard]] size_t GetIndex(uint64_t sequence) const {
      return (sequence - origin) % kSequenceWindow;
    }

    uint64_t origin;
    size_t count = 0;
    std::array<uint16_t, kSequenceWindow> predecessor_distances;
    std::array<Packet*, kSequenceWindow> packets;
  };

  explicit Resequencer(ObjectPool<HeldPackets>& held_pool) : held_pool_(held_pool) {}

  // Starts over with everything below `cumulative` resolved. The window must be empty.
  void Restart(uint64_t cumulative) { origin_ = cumulative_ = released_end_ = end_ = cumulative; }

  // Every lower sequence is resolved.
  [[nodiscard]] uint64_t cumulative() const { return cumulative_; }
  [[nodiscard]] bool empty() const { return cumulative_ == end_; }
  [[nodiscard]] bool has_held_packets() const { return held_ != nullptr; }

  // `sequence` must be below cumulative() + kSequenceWindow.
  [[nodiscard]] bool IsDuplicate(uint64_t sequence) const {
    return sequence < cumulative_ || GetState(sequence) != State::kMissing;
  }
  // A fragment may belong to any flow, so it waits for all earlier packets.
  [[nodiscard]] bool IsReady(uint64_t sequence, uint64_t predecessor, bool is_fragment) const {
    if (is_fragment) return released_end_ >= sequence;
    return predecessor < cumulative_ || GetState(predecessor) >= State::kReleased;
  }

  // The packet must not be ready.
  void Hold(Packet* packet);
  void MarkReleased(uint64_t sequence);
  // Ignores a sequence that `base` has passed.
  void MarkResolved(uint64_t sequence);

  // Each returns held packets in sequence order: those that have become ready, which are now marked
  // as released; those below `base`, which resolves all lower sequences; all of them.
  PacketQueue TakeReadyPackets();
  PacketQueue AdvanceBase(uint64_t base);
  PacketQueue TakeHeldPackets();

  // Sets `cumulative` and the runs.
  void FillReport(Ack& ack) const;

 private:
  enum class State : uint8_t { kMissing, kHeld, kReleased, kResolved };

  [[nodiscard]] State GetState(uint64_t sequence) const {
    return states_[(sequence - origin_) % kSequenceWindow];
  }
  void SetState(uint64_t sequence, State state) {
    states_[(sequence - origin_) % kSequenceWindow] = state;
  }
  void AdvanceFrontiers();
  // Removes the held packets below `end` for whose sequence `predicate` holds.
  template <typename Predicate>
  PacketQueue TakeHeldIf(uint64_t end, Predicate predicate);

  ObjectPool<HeldPackets>& held_pool_;
  // The sequence of states_[0], chosen so that a short-lived channel touches one cache line.
  uint64_t origin_ = 0;
  uint64_t cumulative_ = 0;
  // Every lower sequence is released or resolved.
  uint64_t released_end_ = 0;
  // No packet from here on has arrived.
  uint64_t end_ = 0;
  // Null while no packet is held.
  HeldPackets* held_ = nullptr;
  // kMissing outside [cumulative_, end_).
  std::array<State, kSequenceWindow> states_{};
};

}  // namespace suvi
