// A probe: one link's view of all racks, as changes to a vector that both ends keep.
//
//   type:1 size:2 sequence:4 acknowledged_sequence:4 lost_datagram_count:2 (index:2 block:16)...
//
// Each block replaces 16 bytes of the vector, whose layout core/routing/probe_vector.h gives.
#pragma once

#include "core/wire/record.h"

namespace suvi {

inline constexpr size_t kProbeHeaderSize = 13;
inline constexpr size_t kProbeBlockSize = 16;
inline constexpr size_t kProbeEntrySize = sizeof(uint16_t) + kProbeBlockSize;

struct Probe {
  uint32_t sequence = 0;
  uint32_t acknowledged_sequence = 0;
  // Datagrams of this session that did not reach the probe's sender, modulo 2^16.
  uint16_t lost_datagram_count = 0;
  Bytes entries;
};

// Writes the header in front of `probe.entries`, which start at `record + kProbeHeaderSize`.
inline Bytes WriteProbeHeader(const Probe& probe, uint8_t* record) {
  const size_t size = kProbeHeaderSize + probe.entries.size();
  ByteWriter writer(record);
  writer.Write<uint8_t>(static_cast<uint8_t>(RecordType::kProbe));
  writer.Write<uint16_t>(size);
  writer.Write<uint32_t>(probe.sequence);
  writer.Write<uint32_t>(probe.acknowledged_sequence);
  writer.Write<uint16_t>(probe.lost_datagram_count);
  return {record, size};
}

inline std::optional<Probe> ParseProbe(Bytes record) {
  ByteReader reader(record.subspan(kRecordPrefixSize));
  const Probe probe{reader.Read<uint32_t>(), reader.Read<uint32_t>(), reader.Read<uint16_t>(),
                    reader.rest()};
  if (reader.failed() || probe.entries.size() % kProbeEntrySize != 0) return std::nullopt;
  return probe;
}

}  // namespace suvi
