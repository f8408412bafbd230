#include "transport/resequencer.h"

namespace suvi {

void Resequencer::Hold(Packet* packet) {
  const uint64_t sequence = packet->sequence;
  SetState(sequence, State::kHeld);
  end_ = std::max(end_, sequence + 1);

  Packet* previous = held_.back();
  if (previous != nullptr && previous->sequence > sequence) {
    const bool is_hint_usable = insertion_hint_ != nullptr && insertion_hint_->sequence < sequence;
    previous = is_hint_usable ? insertion_hint_ : nullptr;
    for (Packet* next = previous != nullptr ? previous->next : held_.front();
         next->sequence < sequence; next = next->next) {
      previous = next;
    }
  }
  held_.InsertAfter(previous, packet);
  insertion_hint_ = packet;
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
  insertion_hint_ = nullptr;
  // A predecessor has a lower sequence, so one pass releases whole chains.
  return held_.ExtractIf([&](const Packet& packet) {
    if (!IsReady(packet.sequence, packet.predecessor, packet.is_fragment)) return false;
    MarkReleased(packet.sequence);
    return true;
  });
}

PacketQueue Resequencer::AdvanceBase(uint64_t base) {
  if (base <= cumulative_) return {};
  for (; cumulative_ < std::min(base, end_); ++cumulative_) SetState(cumulative_, State::kMissing);
  cumulative_ = base;
  released_end_ = std::max(released_end_, base);
  end_ = std::max(end_, base);
  AdvanceFrontiers();
  insertion_hint_ = nullptr;
  return held_.ExtractIf([&](const Packet& packet) { return packet.sequence < base; });
}

PacketQueue Resequencer::TakeHeldPackets() {
  held_.ForEach([&](const Packet& packet) { SetState(packet.sequence, State::kMissing); });
  while (end_ > cumulative_ && GetState(end_ - 1) == State::kMissing) --end_;
  insertion_hint_ = nullptr;
  return std::exchange(held_, {});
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
