#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/memory_map.h"
#include "core/custody/custody_interface.h"
#include "daemon/huge_page_heap.h"
#include "daemon/io/memory_budget.h"
#include "daemon/io/spare_space.h"

namespace suvi {

// Custody memory in a sparse file, which it creates if it is missing.
class CustodyFile final : public CustodyMemory {
 public:
  // `size` is in addition to the file's contents if larger buffers have left them, or may have by
  // `may_have_shrunk`. Otherwise a start maps no more than the first did, so it fits RLIMIT_AS.
  CustodyFile(const std::filesystem::path& path, size_t size, bool may_have_shrunk = false)
      : path_(path),
        file_(
            CheckSystemCall(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path.c_str())),
        size_(ChooseSize(size, std::filesystem::file_size(path), may_have_shrunk)),
        map_(MemoryMap::OpenFile(path, size_)) {
    struct flock lock = {.l_type = F_RDLCK};
    CheckSystemCall(fcntl(file_.get(), F_OFD_SETLK, &lock), path.c_str());
  }

  // Whether another CustodyFile, in any process, has the same file open.
  [[nodiscard]] bool IsOpenElsewhere() const {
    struct flock lock = {.l_type = F_WRLCK};
    CheckSystemCall(fcntl(file_.get(), F_OFD_GETLK, &lock), path_.c_str());
    return lock.l_type != F_UNLCK;
  }

  // Keeps the lowest chunks on one huge page from now on, if the file is on a tmpfs with ample
  // space for `file_count` such files. It can take 10 ms, so call it before the switch runs.
  void PinHugePage(size_t file_count) {
    struct statfs status {};
    if (size_ < kHugePageSize || fstatfs(file_.get(), &status) != 0 ||
        status.f_type != TMPFS_MAGIC ||
        status.f_bavail * status.f_bsize <
            kMinSpareSize + kSpaceFactor * file_count * kHugePageSize ||
        !ChangeRange(0, 0, kHugePageSize)) {
      return;
    }
    // Without any page in the mapping, the kernel finds nothing to collapse.
    madvise(bytes().data(), kChunkSize, MADV_POPULATE_WRITE);
    madvise(bytes().data(), kHugePageSize, kMadviseCollapse);
    pinned_size_ = kHugePageSize;
  }

  [[nodiscard]] MutableBytes bytes() const override { return {map_.bytes().data(), size_}; }
  bool Allocate(size_t offset) override { return ChangeRange(0, offset, kChunkSize); }
  // A file system on a disk may reserve space for the whole range, even if it is allocated. A tmpfs
  // fails only for a hole, and reading that would raise SIGBUS.
  bool Reopen(size_t offset) override {
    struct statfs status {};
    return Allocate(offset) ||
           (fstatfs(file_.get(), &status) == 0 && status.f_type != TMPFS_MAGIC &&
            std::cmp_less_equal(offset + kChunkSize, lseek(file_.get(), 0, SEEK_END)));
  }
  bool HasSpareSpace() override {
    if (HasSpareFileSpace(path_)) return GetProcessMemoryBudget().Reserve(kChunkSize);
    if (!std::exchange(has_warned_, true)) {
      PrintWarning("the fabric's directory has no space for more packets; hosts get backpressure");
    }
    return false;
  }
  void Release(size_t offset, size_t size) override {
    // A hole would split the huge page.
    if (offset < pinned_size_) {
      const size_t cleared_size = std::min(size, pinned_size_ - offset);
      std::ranges::fill(bytes().subspan(offset, cleared_size), 0);
      if (cleared_size == size) return;
      offset += cleared_size;
      size -= cleared_size;
    }
    CheckSystemCall(ChangeRange(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) ? 0 : -1,
                    "fallocate");
  }

 private:
  static constexpr size_t kMinSpareSize = 1 << 30;
  static constexpr size_t kSpaceFactor = 8;

  static size_t ChooseSize(size_t size, size_t file_size, bool may_have_shrunk) {
    return may_have_shrunk || file_size > size ? size + file_size : size;
  }

  bool ChangeRange(int mode, size_t offset, size_t size) {
    while (fallocate(file_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size)) !=
           0) {
      if (errno != EINTR) return false;
    }
    return true;
  }

  std::filesystem::path path_;
  FileDescriptor file_;
  size_t size_;
  MemoryMap map_;
  size_t pinned_size_ = 0;
  bool has_warned_ = false;
};

}  // namespace suvi
