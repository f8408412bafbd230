#pragma once

#include <cstddef>
#include <cstdint>

namespace suvi {

struct CapturePoint {
  bool operator==(const CapturePoint&) const = default;

  bool is_host_port = false;
  size_t port = 0;
};

// Precedes each record of a capture stream, in the machine's byte order. The record is an Ethernet
// frame on a host port, or a record of core/wire/record.h on a link.
struct CaptureRecordHeader {
  int64_t unix_time_ns;
  // Frames or packets left out since the previous record, because the client read too slowly.
  uint64_t missed_count;
  uint32_t size;
  // Nonzero if the switch sent the record.
  uint16_t is_outgoing;
  // Nonzero in the last header, which has no record. The switch sends it once the client has shut
  // down its sending side.
  uint16_t is_final;
};

}  // namespace suvi
