#include "daemon/io/port_storage.h"

#include <unistd.h>

#include "base/system_time.h"

namespace suvi {
namespace {

// Holds two standard frames, so a port works in a full file system.
constexpr size_t kMinFileSize = 4 << 10;
constexpr size_t kMaxGrowthSize = 64 << 10;
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

MemoryMap MapInputFile(const std::filesystem::path& path, size_t max_size) {
  // Zeros in place of the end of a truncated file could pass for input.
  std::error_code missing_file;
  if (std::filesystem::file_size(path, missing_file) < kMinFileSize) std::filesystem::remove(path);
  MemoryMap::GrowFile(path, kMinFileSize);
  return MemoryMap::OpenFile(path, max_size);
}

}  // namespace

InputFile::InputFile(std::filesystem::path path, size_t max_size)
    : path_(std::move(path)),
      max_size_(max_size),
      map_(MapInputFile(path_, max_size)),
      size_(map_.bytes().size()) {}

bool InputFile::Grow(size_t size) try {
  if (size > max_size_ || GetMonotonicTime() < retry_time_) return false;
  size = std::clamp(size_ + std::min(size_, kMaxGrowthSize), size, max_size_);
  MemoryMap::GrowFile(path_, size, size_);
  size_ = size;
  return true;
} catch (const std::system_error&) {
  retry_time_ = GetMonotonicTime() + kRetryInterval;
  return false;
}

void InputFile::Shrink() {
  if (size_ > kMinFileSize && truncate(path_.c_str(), kMinFileSize) == 0) size_ = kMinFileSize;
}

}  // namespace suvi
