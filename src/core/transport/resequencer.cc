#include "core/transport/resequencer.h"

#include <stdexcept>

namespace suvi {

Resequencer::Entry& Resequencer::AddEntry(uint64_t sequence) {
  if (sequence - cumulative_ >= ring_.size()) {
    if (sequence - cumulative_ >= kSequenceWindow) {
      throw std::logic_error("a sequence is kSequenceWindow or more above the cumulative one");
    }
    std::pmr::vector<Entry> ring(std::bit_ceil(sequence - cumulative_ + 1),
                                 large_ring_.get_allocator());
    for (uint64_t old = cumulative_; old < end_; ++old) ring[old - cumulative_] = GetEntry(old);
    origin_ = cumulative_;
    ring_ = large_ring_ = std::move(ring);
  }
  for (; end_ <= sequence; ++end_) GetEntry(end_) = {};
  return GetEntry(sequence);
}

void Resequencer::Hold(Packet* packet) {
  const uint64_t distance = packet->sequence - packet->predecessor;
  AddEntry(packet->sequence) = {packet, static_cast<uint32_t>(distance), packet->is_fragment,
                                State::kHeld};
  if (held_count_++ == 0) max_held_distance_ = 0;
  const bool waits_for_all = packet->is_fragment || packet->predecessor < restored_end_;
  max_held_distance_ = std::max(max_held_distance_, waits_for_all ? kSequenceWindow : distance);
}

void Resequencer::HoldPartialRun(Packet* run) {
  AddEntry(run->sequence) = {.packet = run, .state = State::kPartial};
  ++held_count_;
}

PacketQueue Resequencer::TakeHeldBelow(uint64_t end) {
  PacketQueue taken;
  for (uint64_t sequence = released_end_; held_count_ > 0 && sequence < end; ++sequence) {
    Entry& entry = GetEntry(sequence);
    if (entry.state != State::kHeld && entry.state != State::kPartial) continue;
    entry.state = State::kMissing;
    taken.PushBack(entry.packet);
    --held_count_;
  }
  return taken;
}

void Resequencer::RecordRelease(uint64_t sequence) {
  lowest_release_ = std::min(lowest_release_, sequence);
  highest_release_ = std::max(highest_release_, sequence);
}

void Resequencer::MarkReleased(uint64_t sequence) {
  AddEntry(sequence).state = State::kReleased;
  RecordRelease(sequence);
  AdvanceFrontiers();
}

void Resequencer::MarkResolved(uint64_t sequence) {
  if (GetState(sequence) != State::kReleased) return;
  GetEntry(sequence).state = State::kResolved;
  AdvanceFrontiers();
}

void Resequencer::RestoreReleased(uint64_t sequence) {
  if (IsDuplicate(sequence)) return;
  MarkReleased(sequence);
  restored_end_ = std::max(restored_end_, sequence + 1);
}

void Resequencer::AdvanceFrontiers() {
  while (GetState(released_end_) >= State::kReleased) ++released_end_;
  while (GetState(cumulative_) == State::kResolved) ++cumulative_;
}

PacketQueue Resequencer::TakeReadyPackets() {
  PacketQueue ready;
  // A predecessor has a lower sequence, so one pass releases whole chains.
  for (uint64_t sequence = std::max(lowest_release_, released_end_);
       held_count_ > 0 && sequence < end_ && sequence <= highest_release_ + max_held_distance_;
       ++sequence) {
    const Entry& entry = GetEntry(sequence);
    if (entry.state != State::kHeld ||
        !IsReady(sequence, sequence - entry.predecessor_distance, entry.is_fragment)) {
      continue;
    }
    // The caller reads the packet next.
    PrefetchObject(*entry.packet);
    ready.PushBack(entry.packet);
    --held_count_;
    MarkReleased(sequence);
  }
  ClearReleaseRange();
  return ready;
}

PacketQueue Resequencer::AdvanceBase(uint64_t base) {
  if (base <= cumulative_) return {};
  const PacketQueue abandoned = TakeHeldBelow(std::min(base, end_));
  RecordRelease(base);
  cumulative_ = base;
  released_end_ = std::max(released_end_, base);
  end_ = std::max(end_, base);
  AdvanceFrontiers();
  return abandoned;
}

PacketQueue Resequencer::TakeHeldPackets() {
  const PacketQueue held = TakeHeldBelow(end_);
  while (end_ > cumulative_ && GetState(end_ - 1) == State::kMissing) --end_;
  return held;
}

std::map<uint64_t, bool> Resequencer::ListReleased() const {
  std::map<uint64_t, bool> released;
  for (uint64_t sequence = cumulative_; sequence < end_; ++sequence) {
    const State state = GetEntry(sequence).state;
    if (state >= State::kReleased) released.emplace(sequence, state == State::kResolved);
  }
  return released;
}

void Resequencer::FillReport(Ack& ack) const {
  constexpr std::array kReportedStates = {CopyState::kMissing, CopyState::kMissing,
                                          CopyState::kReceived, CopyState::kReceived,
                                          CopyState::kResolved};
  ack.cumulative = cumulative_;
  ack.run_count = ack.partial_run_count = 0;
  for (uint64_t sequence = cumulative_; sequence < end_; ++sequence) {
    const Entry& entry = GetEntry(sequence);
    if (entry.state == State::kPartial && ack.partial_run_count < Ack::kMaxPartialRunCount)
      ack.partial_runs[ack.partial_run_count++] = {sequence, entry.packet->received_parts};
    const CopyState state = kReportedStates[static_cast<size_t>(entry.state)];
    if (ack.run_count == 0 || ack.runs[ack.run_count - 1].state != state) {
      if (ack.run_count == Ack::kMaxRunCount) return;
      ack.runs[ack.run_count++] = {0, state};
    }
    ++ack.runs[ack.run_count - 1].length;
  }
}

}  // namespace suvi
