#include "core/routing/probe_exchange.h"

#include <algorithm>

namespace suvi {

ProbeExchange::ProbeExchange(size_t vector_size)
    : advertised_(vector_size),
      received_(vector_size),
      change_sequences_(vector_size / kProbeBlockSize) {
  unacknowledged_blocks_.reserve(change_sequences_.size());
}

void ProbeExchange::Reset() {
  std::fill(advertised_.begin(), advertised_.end(), 0);
  std::fill(received_.begin(), received_.end(), 0);
  std::fill(change_sequences_.begin(), change_sequences_.end(), 0);
  unacknowledged_blocks_.clear();
  next_sequence_ = 1;
  received_sequence_ = 0;
}

void ProbeExchange::MarkChanged(size_t block) {
  if (change_sequences_[block] == 0) unacknowledged_blocks_.push_back(block);
  change_sequences_[block] = next_sequence_;
}

void ProbeExchange::HandleAcknowledgment(uint32_t sequence) {
  std::erase_if(unacknowledged_blocks_, [&](uint16_t block) {
    if (IsAfter(change_sequences_[block], sequence)) return false;
    change_sequences_[block] = 0;
    return true;
  });
}

Bytes ProbeExchange::BuildProbe(uint32_t timestamp, uint16_t lost_datagram_count, uint8_t* buffer) {
  uint8_t* entries = buffer + kProbeHeaderSize;
  ByteWriter writer(entries);
  for (const uint16_t block : unacknowledged_blocks_) {
    writer.Write<uint16_t>(block);
    writer.WriteBytes(Bytes(advertised_).subspan(block * kProbeBlockSize, kProbeBlockSize));
  }
  if (timestamp != 0 && IsAfter(timestamp, next_sequence_)) next_sequence_ = timestamp;
  const Probe probe{next_sequence_, received_sequence_, lost_datagram_count,
                    Bytes(entries, writer.size())};
  next_sequence_ = std::max(next_sequence_ + 1, 1U);
  return WriteProbeHeader(probe, buffer);
}

}  // namespace suvi
