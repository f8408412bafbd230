#pragma once

#include <cstddef>
#include <cstdint>

namespace suvi {

// For the bytes that a record describes.
uint64_t HashStoredBytes(const void* data, size_t size);
// The same value, from code that needs AVX2 on x86-64.
uint64_t HashStoredBytesWithAvx2(const void* data, size_t size);

}  // namespace suvi
