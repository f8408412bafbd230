#include "management/launch/start_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <csignal>

#include "base/errors.h"
#include "management/launch/fabric_directory.h"

namespace suvi {

// The file exists from before the first start until `suvi down`, and nobody creates it in between.
StartLock::StartLock(const std::filesystem::path& directory, const std::string& process_name)
    : file_(open((directory / kOwnerFileName).c_str(), O_RDWR | O_CLOEXEC)) {
  if (!file_.is_open() && errno != ENOENT) CheckSystemCall(-1, kOwnerFileName);
  if (process_name.empty()) return;
  offset_ = 2 * static_cast<off_t>(XXH3_64bits(process_name.data(), process_name.size()) >> 3);
  size_ = 1;
}

void StartLock::Acquire() { SetLock(F_OFD_SETLKW); }

bool StartLock::TryAcquire() { return SetLock(F_OFD_SETLK); }

bool StartLock::SetLock(int command) {
  if (!file_.is_open()) return true;
  suspension_guard_.emplace();
  // This comes first, so that no holder is without it. It is shared, and never waited for.
  struct flock pid_lock = {.l_type = F_RDLCK, .l_start = offset_ + 1, .l_len = 1};
  if (size_ != 0) fcntl(file_.get(), F_SETLK, &pid_lock);
  struct flock lock = {.l_type = F_WRLCK, .l_start = offset_, .l_len = size_};
  if (TEMP_FAILURE_RETRY(fcntl(file_.get(), command, &lock)) == 0) return true;
  if (errno != EAGAIN) CheckSystemCall(-1, kOwnerFileName);
  Release();
  return false;
}

void StartLock::Release() {
  struct flock lock = {.l_type = F_UNLCK, .l_start = offset_, .l_len = 2 * size_};
  for (const int command : {F_OFD_SETLK, F_SETLK}) fcntl(file_.get(), command, &lock);
  suspension_guard_.reset();
}

void StartLock::ResumeHolder() const {
  struct flock lock = {.l_type = F_WRLCK, .l_start = offset_ + 1, .l_len = 1};
  if (fcntl(file_.get(), F_GETLK, &lock) == 0 && lock.l_type == F_RDLCK && lock.l_pid > 0) {
    kill(lock.l_pid, SIGCONT);
  }
}

bool StartLock::IsFabricStopped() const {
  struct stat status = {};
  return fstat(file_.get(), &status) < 0 || status.st_nlink == 0;
}

void StartLock::RequireFabric() const {
  if (IsFabricStopped()) throw OperationError("the fabric was stopped");
}

}  // namespace suvi
