#include "core/custody/custody_checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
// Replaces XXH3_64bits by the library's version for the CPU's widest vectors.
#include <xxh_x86dispatch.h>
#endif

namespace suvi {

uint64_t HashStoredBytes(const void* data, size_t size) { return XXH3_64bits(data, size); }

}  // namespace suvi
