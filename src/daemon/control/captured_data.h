#pragma once

#include <optional>

#include "core/wire/data_record.h"
#include "core/wire/ip_packet.h"

namespace suvi {

// Returns nothing unless a link's `record` has whole packets of hosts, which a capture shows.
inline std::optional<DataRecord> ParseCapturedData(Bytes record) {
  const std::optional<RoutedRecord> routed = RoutedRecord::Parse(record);
  if (!routed || !routed->is_data()) return std::nullopt;
  const std::optional<DataRecord> data = ParseDataRecord(*routed);
  if (!data || data->ip_packet.empty()) return std::nullopt;
  // A part of a packet run is a packet, and that of a TCP run is none.
  if (data->header.part) {
    const std::optional<IpPacket> packet = IpPacket::Parse(data->ip_packet);
    if (!packet || packet->bytes().size() != data->ip_packet.size()) return std::nullopt;
  }
  return data;
}

}  // namespace suvi
