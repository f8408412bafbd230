#include "core/custody/custody_checksum.h"

// Makes all of xxHash static, so the linker cannot give its AVX2 code to another file. Include no
// header with inline functions here.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace suvi {

uint64_t HashStoredBytesWithAvx2(const void* data, size_t size) { return XXH3_64bits(data, size); }

}  // namespace suvi
