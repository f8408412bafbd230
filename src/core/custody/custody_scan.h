#pragma once

#include "core/custody/custody_layout.h"

namespace suvi {

// A slot's index counts through the chunks of its size class, from the bottom of their stack.
struct Slot {
  uint32_t size_class : 4 = 0;
  uint32_t index : 28 = 0;
};

// What custody memory holds.
struct CustodyContents {
  // By size class, from the bottom of the stack.
  std::array<std::vector<uint32_t>, kSizeClassCount> chunk_indexes;
  // In ascending order.
  std::vector<Slot> delivery_slots;
  std::vector<Slot> packet_slots;
  // The delivery records that have bits or a replaced owner.
  size_t extra_delivery_record_count = 0;
  size_t max_packet_size = 0;
};

// Reads every record of `memory`, which has no open transaction, and changes nothing. Throws
// CustodyError if they have another digest. The packets' checksums are left to the caller.
CustodyContents ScanCustody(CustodyMemory& memory, std::optional<uint64_t> expected_digest);

}  // namespace suvi
