#pragma once

#include <fcntl.h>

#include <cerrno>
#include <utility>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/memory_map.h"
#include "core/custody/custody_interface.h"
#include "daemon/io/spare_space.h"

namespace suvi {

// Custody memory in a sparse file, which it creates if it is missing.
class CustodyFile final : public CustodyMemory {
 public:
  CustodyFile(const std::filesystem::path& path, size_t size)
      : path_(path),
        file_(
            CheckSystemCall(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path.c_str())),
        map_(MemoryMap::OpenFile(path, size)),
        size_(std::max(size, map_.bytes().size())) {}

  [[nodiscard]] MutableBytes bytes() const override { return {map_.bytes().data(), size_}; }
  bool Allocate(size_t offset) override { return ChangeRange(0, offset, kChunkSize); }
  bool HasSpareSpace() override {
    if (HasSpareFileSpace(path_)) return true;
    if (!std::exchange(has_warned_, true)) {
      PrintWarning("the fabric's directory has no space for more packets; hosts get backpressure");
    }
    return false;
  }
  void Release(size_t offset, size_t size) override {
    CheckSystemCall(ChangeRange(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) ? 0 : -1,
                    "fallocate");
  }

 private:
  bool ChangeRange(int mode, size_t offset, size_t size) {
    while (fallocate(file_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size)) !=
           0) {
      if (errno != EINTR) return false;
    }
    return true;
  }

  std::filesystem::path path_;
  FileDescriptor file_;
  MemoryMap map_;
  size_t size_;
  bool has_warned_ = false;
};

}  // namespace suvi
