#include "transport/resequencer.h"

namespace suvi {

void Resequencer::Hold(Packet* packet) {
  const uint64_t sequence = packet->sequence;
  SetState(sequence, State::kHeld);
  end_ = std::max(end_, sequence + 1);

  if (held_ == nullptr) held_ = held_pool_.Create(released_end_);
  const size_t index = held_->GetIndex(sequence);
  held_->packets[index] = packet;
  held_->predecessor_distances[index] =
      packet->is_fragment ? HeldPackets::kFragment : sequence - packet->predecessor;
  ++held_->count;
}

template <typename Predicate>
PacketQueue Resequencer::TakeHeldIf(uint64_t end, Predicate predicate) {
  PacketQueue taken;
  for (uint64_t sequence = released_end_; held_ != nullptr && sequence < end; ++sequence) {
    if (GetState(sequence) != State::kHeld || !predicate(sequence)) continue;
    taken.PushBack(held_->packets[held_->GetIndex(sequence)]);
    if (--held_->count == 0) held_pool_.Destroy(std::exchange(held_, nullptr));
  }
  return taken;
}

void Resequencer::MarkReleased(uint64_t sequence) {
  SetState(sequence, State::kReleased);
  end_ = std::max(end_, sequence + 1);
  AdvanceFrontiers();
}

void Resequencer::MarkResolved(uint64_t sequence) {
  if (sequence < cumulative_) return;
  SetState(sequence, State::kResolved);
  AdvanceFrontiers();
}

void Resequencer::AdvanceFrontiers() {
  while (released_end_ < end_ && GetState(released_end_) >= State::kReleased) ++released_end_;
  while (cumulative_ < end_ && GetState(cumulative_) == State::kResolved) {
    SetState(cumulative_++, State::kMissing);
  }
}

PacketQueue Resequencer::TakeReadyPackets() {
  // A predecessor has a lower sequence, so one pass releases whole chains.
  return TakeHeldIf(end_, [&](uint64_t sequence) {
    const uint16_t distance = held_->predecessor_distances[held_->GetIndex(sequence)];
    if (!IsReady(sequence, sequence - distance, distance == HeldPackets::kFragment)) return false;
    MarkReleased(sequence);
    return true;
  });
}

PacketQueue Resequencer::AdvanceBase(uint64_t base) {
  if (base <= cumulative_) return {};
  const PacketQueue abandoned =
      TakeHeldIf(std::min(base, end_), [](uint64_t /*sequence*/) { return true; });
  for (; cumulative_ < std::min(base, end_); ++cumulative_) SetState(cumulative_, State::kMissing);
  cumulative_ = base;
  released_end_ = std::max(released_end_, base);
  end_ = std::max(end_, base);
  AdvanceFrontiers();
  return abandoned;
}

PacketQueue Resequencer::TakeHeldPackets() {
  const PacketQueue held = TakeHeldIf(end_, [&](uint64_t sequence) {
    SetState(sequence, State::kMissing);
    return true;
  });
  while (end_ > cumulative_ && GetState(end_ - 1) == State::kMissing) --end_;
  return held;
}

void Resequencer::FillReport(Ack& ack) const {
  constexpr std::array kReportedStates = {CopyState::kMissing, CopyState::kReceived,
                                          CopyState::kReceived, CopyState::kResolved};
  ack.cumulative = cumulative_;
  ack.run_count = 0;
  for (uint64_t sequence = cumulative_; sequence < end_; ++sequence) {
    const CopyState state = kReportedStates[static_cast<size_t>(GetState(sequence))];
    if (ack.run_count == 0 || ack.runs[ack.run_count - 1].state != state) {
      if (ack.run_count == Ack::kMaxRunCount) return;
      ack.runs[ack.run_count++] = {0, state};
    }
    ++ack.runs[ack.run_count - 1].length;
  }
}

}  // namespace suvi
