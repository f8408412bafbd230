#pragma once

#include <cstddef>
#include <cstdint>

namespace suvi {

// For the bytes that a record describes.
uint64_t HashStoredBytes(const void* data, size_t size);

}  // namespace suvi
