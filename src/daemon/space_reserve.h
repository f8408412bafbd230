#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include "base/file_descriptor.h"
#include "daemon/io/spare_space.h"

namespace suvi {

inline constexpr const char* kReserveFileName = "fabric.start-reserve";

// Space that a fabric on a disk keeps allocated, and frees while a switch starts. A full XFS
// refuses to create a socket or to allocate a range again, although neither takes more space in the
// end.
class SpaceReserve {
 public:
  // Frees the reserve, if the fabric has one and the file system is nearly full.
  SpaceReserve() : file_(open(kReserveFileName, O_WRONLY | O_CLOEXEC)) {
    if (!file_.is_open()) return;
    // A paused switch must not block this one, so neither lock is awaited.
    flock(file_.get(), LOCK_SH | LOCK_NB);
    std::error_code error;
    const off_t size = lseek(file_.get(), 0, SEEK_END);
    if (size > 0 && !HasSpareFileSpace(kReserveFileName)) {
      std::filesystem::resize_file(kReserveFileName, 0, error);
      // The size of the sparse file tells Refill how much was freed.
      std::filesystem::resize_file(kReserveFileName, size, error);
    }
  }

  // Allocates as much of it as fits, unless another switch is still starting.
  void Refill() {
    const FileDescriptor file = std::move(file_);
    if (!file.is_open() || flock(file.get(), LOCK_EX | LOCK_NB) < 0) return;
    // The first allocation must not take the space that packets and commands need.
    std::error_code error;
    if (lseek(file.get(), 0, SEEK_END) == 0 &&
        std::filesystem::space(kReserveFileName, error).available < kMinAvailableSize) {
      return;
    }
    off_t size = 0;
    while (size < kReserveSize && fallocate(file.get(), 0, size, kStepSize) == 0) size += kStepSize;
  }

 private:
  static constexpr off_t kReserveSize = 2 << 20;
  static constexpr uintmax_t kMinAvailableSize = 8 << 20;
  static constexpr off_t kStepSize = 64 << 10;

  FileDescriptor file_;
};

}  // namespace suvi
