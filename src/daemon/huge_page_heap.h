// A switch that shares its core wakes with an empty TLB, and each 4 KB page that it touches then
// costs a page walk of about 1 us in a virtual machine; see journal/process-layout.md.
#pragma once

#include "base/memory_map.h"

namespace suvi {

// MADV_COLLAPSE of Linux 6.1, which glibc defines from 2.37 on.
inline constexpr int kMadviseCollapse = 25;

// Returns the heap size for a switch's tables and the lowest slots of its pools. It is zero
// if those of `rack_count` ToRs and `transit_count` other switches could take over a third of
// `memory_size` bytes.
size_t ChooseHugePageHeapSize(bool is_tor, size_t rack_count, size_t transit_count,
                              size_t memory_size);

// Puts the next `size` bytes that malloc returns on transparent huge pages. They become resident at
// once, because a later fault could wait for compaction. Does nothing unless malloc is glibc's.
void ReserveHugePageHeap(size_t size);

}  // namespace suvi
