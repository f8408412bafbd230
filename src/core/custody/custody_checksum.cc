#include "core/custody/custody_checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace suvi {

// Only the shared libxxhash selects the CPU's widest vectors itself.
uint64_t HashStoredBytes(const void* data, size_t size) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return HashStoredBytesWithAvx2(data, size);
#endif
  return XXH3_64bits(data, size);
}

}  // namespace suvi
