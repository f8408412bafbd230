#include "base/memory_map.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/prefetch.h"

namespace suvi {
namespace {

// Returns a multiple of kHugePageSize at which `size` bytes are unmapped, or null.
void* FindAlignedAddress(size_t size) {
  if (size < kHugePageSize) return nullptr;
  size_t space = size + kHugePageSize;
  void* address = mmap(nullptr, space, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  munmap(address, space);
  return std::align(kHugePageSize, size, address, space);
}

}  // namespace

MemoryMap::MemoryMap(size_t size, int flags, int descriptor, void* address_hint)
    : data_(nullptr, Unmapper{size}), size_(size) {
  void* data = mmap(address_hint, size, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  CheckSystemCall(data == MAP_FAILED ? -1 : 0, "mmap");
  data_.reset(static_cast<uint8_t*>(data));
}

void MemoryMap::Unmapper::operator()(uint8_t* data) const {
  if (heap_block != nullptr) return std::free(heap_block);
  munmap(data, size);
}

MemoryMap MemoryMap::CreateOnHeap(size_t size, bool is_zeroed) {
  // Unlike aligned_alloc and memset, calloc leaves new pages untouched.
  size_t block_size = size + kCacheLineSize;
  void* block = is_zeroed ? std::calloc(block_size, 1) : std::malloc(block_size);
  if (block == nullptr) throw std::bad_alloc();
  void* data = block;
  return {static_cast<uint8_t*>(std::align(kCacheLineSize, size, data, block_size)), {size, block}};
}

MemoryMap MemoryMap::CreateSparse(size_t size) {
  // A larger one would displace the working set from the heap's huge page.
  return size <= kHugePageSize / 4 ? CreateOnHeap(size) : CreateAnonymous(size);
}

MemoryMap MemoryMap::CreateAnonymous(size_t size) {
  MemoryMap map(size, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  // A huge page would make the first touch of a mostly unused pool cost 2 MB.
  madvise(map.data_.get(), size, MADV_NOHUGEPAGE);
  return map;
}

void MemoryMap::ReleasePagesFrom(size_t offset) {
  const size_t page_size = getpagesize();
  const size_t begin = (offset + page_size - 1) / page_size * page_size;
  if (begin < bytes().size()) ReleasePages(begin, bytes().size() - begin);
}

void MemoryMap::ReleasePages(size_t offset, size_t size) {
  madvise(data_.get() + offset, size, MADV_DONTNEED);
}

MemoryMap MemoryMap::CreateShared(size_t size) { return {size, MAP_SHARED | MAP_ANONYMOUS, -1}; }

MemoryMap MemoryMap::CreateFile(const std::filesystem::path& path, size_t size) {
  std::filesystem::remove(path);
  GrowFile(path, size);
  return OpenFile(path);
}

void MemoryMap::GrowFile(const std::filesystem::path& path, size_t size, size_t allocated_size) {
  const FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path.c_str()));
  // In a sparse file, the first write to a page raises SIGBUS if the file system is full.
  // On tmpfs, Linux 6.1 fails the call with EINTR even for a stop signal.
  do {
    errno = posix_fallocate(file.get(), static_cast<off_t>(allocated_size),
                            static_cast<off_t>(size - allocated_size));
  } while (errno == EINTR);
  CheckSystemCall(-errno, path.c_str());
}

MemoryMap MemoryMap::OpenFile(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor file(CheckSystemCall(open(path.c_str(), O_RDWR | O_CLOEXEC), path.c_str()));
  const size_t size = std::filesystem::file_size(path);
  max_size = std::max(size, max_size);
  MemoryMap map(max_size, MAP_SHARED, file.get(), FindAlignedAddress(max_size));
  map.size_ = size;
  return map;
}

}  // namespace suvi
