#pragma once

#include <cstring>
#include <vector>

#include "core/wire/probe_record.h"

namespace suvi {

// Keeps a copy of each end's vector at the other end of one link. Both start a session as zeros.
// A probe carries every block that has changed since the last acknowledged probe, so any probe
// that arrives makes the copy exact, whatever was lost before it.
class ProbeExchange {
 public:
  explicit ProbeExchange(size_t vector_size);

  [[nodiscard]] Bytes received() const { return received_; }
  [[nodiscard]] bool has_received_probe() const { return received_sequence_ != 0; }

  void Reset();

  // Changes bytes within one block of the advertised vector.
  void Advertise(size_t offset, Bytes bytes) {
    if (std::memcmp(&advertised_[offset], bytes.data(), bytes.size()) == 0) return;
    std::memcpy(&advertised_[offset], bytes.data(), bytes.size());
    MarkChanged(offset / kProbeBlockSize);
  }

  // Builds the next probe in `buffer`, which has GetMaxProbeSize bytes. Its sequence is
  // `timestamp`, unless an earlier probe has used that, so its acknowledgment is also an echo.
  Bytes BuildProbe(uint32_t timestamp, uint16_t lost_datagram_count, uint8_t* buffer);
  static size_t GetMaxProbeSize(size_t vector_size) {
    return kProbeHeaderSize + vector_size / kProbeBlockSize * kProbeEntrySize;
  }

  // Applies the probe, and passes the index of each block that it changed to `handle_change`.
  // Returns false if a newer probe has arrived before it.
  template <typename Handler>
  bool HandleProbe(const Probe& probe, Handler handle_change) {
    if (!IsAfter(probe.sequence, received_sequence_)) return false;
    received_sequence_ = probe.sequence;
    HandleAcknowledgment(probe.acknowledged_sequence);
    for (Bytes rest = probe.entries; !rest.empty(); rest = rest.subspan(kProbeEntrySize)) {
      const size_t block = LoadInteger<uint16_t>(rest.data());
      if (block >= change_sequences_.size()) continue;
      const uint8_t* source = &rest[sizeof(uint16_t)];
      uint8_t* destination = &received_[block * kProbeBlockSize];
      if (std::memcmp(destination, source, kProbeBlockSize) == 0) continue;
      std::memcpy(destination, source, kProbeBlockSize);
      handle_change(block);
    }
    return true;
  }

 private:
  static bool IsAfter(uint32_t first, uint32_t second) {
    return static_cast<int32_t>(first - second) > 0;
  }
  void MarkChanged(size_t block);
  void HandleAcknowledgment(uint32_t sequence);

  std::vector<uint8_t> advertised_;
  std::vector<uint8_t> received_;
  // For each block, the lowest sequence that carries its latest change; zero once acknowledged.
  std::vector<uint32_t> change_sequences_;
  std::vector<uint16_t> unacknowledged_blocks_;
  // Never zero.
  uint32_t next_sequence_ = 1;
  uint32_t received_sequence_ = 0;
};

}  // namespace suvi
