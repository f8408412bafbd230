#include "base/text_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <random>
#include <utility>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace suvi {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

[[noreturn]] void ThrowReadError(const std::filesystem::path& path, std::string_view cause) {
  throw InputError(fmt::format("{}: {}", path.string(), cause));
}

void RefuseZeroBytes(const std::filesystem::path& path, std::string_view text, size_t begin) {
  if (const size_t offset = text.find('\0', begin); offset != std::string::npos) {
    ThrowFileError(path.string(), GetLineAt(text, offset),
                   "found a zero byte, as in UTF-16 or binary files; save the file as UTF-8");
  }
}

// While it exists, a read beyond the end of a mapped file finds zeros, instead of raising SIGBUS.
class TruncationGuard {
 public:
  TruncationGuard(void* data, size_t size)
      : data_(static_cast<char*>(data)), size_(size), outer_guard_(current_guard.exchange(this)) {
    struct sigaction action = {};
    action.sa_sigaction = HandleSignal;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action_);
  }
  TruncationGuard(const TruncationGuard&) = delete;
  TruncationGuard& operator=(const TruncationGuard&) = delete;
  ~TruncationGuard() {
    sigaction(SIGBUS, &previous_action_, nullptr);
    current_guard = outer_guard_;
  }

  [[nodiscard]] bool has_faulted() const { return has_faulted_; }

 private:
  // The faulting instruction runs again, with the zeros or with the previous handler.
  static void HandleSignal(int /*signal*/, siginfo_t* info, void* /*context*/) {
    TruncationGuard& guard = *current_guard;
    const auto* address = static_cast<const char*>(info->si_addr);
    if (address >= guard.data_ && address < guard.data_ + guard.size_ &&
        mmap(guard.data_, guard.size_, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) !=
            MAP_FAILED) {
      guard.has_faulted_ = true;
    } else {
      sigaction(SIGBUS, &guard.previous_action_, nullptr);
    }
  }

  static inline std::atomic<TruncationGuard*> current_guard = nullptr;

  char* data_;
  size_t size_;
  std::atomic<bool> has_faulted_ = false;
  TruncationGuard* outer_guard_;
  struct sigaction previous_action_ = {};
};

}  // namespace

std::string ReadTextFile(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) ThrowReadError(path, std::strerror(errno));
  const auto check_size = [&](size_t size) {
    if (size <= max_size) return;
    ThrowReadError(path, fmt::format("the file is larger than the limit of {} bytes", max_size));
  };

  std::string text;
  if (std::filesystem::is_regular_file(path)) {
    check_size(std::filesystem::file_size(path));
    text.reserve(std::filesystem::file_size(path));
  }
  std::array<char, 1 << 16> buffer;
  while (const ssize_t size = read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) ThrowReadError(path, std::strerror(errno));
    text.append(buffer.data(), size);
    check_size(text.size());
    RefuseZeroBytes(path, text, text.size() - size);
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

void VisitTextFile(const std::filesystem::path& path, size_t max_size,
                   const std::function<void(std::string_view)>& visit) {
  constexpr size_t kMinMappedSize = 16 << 20;
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (error || size < kMinMappedSize || size > max_size) return visit(ReadTextFile(path, max_size));
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  void* data =
      file.is_open() ? mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0) : MAP_FAILED;
  if (data == MAP_FAILED) ThrowReadError(path, std::strerror(errno));
  const absl::Cleanup unmap = [&] { munmap(data, size); };
  const std::string_view text(static_cast<const char*>(data), size);
  const TruncationGuard guard(data, size);
  // The rest of the last page reads as zeros without a signal.
  const auto refuse_truncation = [&] {
    if (guard.has_faulted() || std::cmp_less(lseek(file.get(), 0, SEEK_END), size)) {
      ThrowReadError(path, "the file was truncated while it was read");
    }
  };
  try {
    RefuseZeroBytes(path, text, 0);
    visit(text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  } catch (const std::exception&) {
    refuse_truncation();
    throw;
  }
  refuse_truncation();
}

void WriteTextFile(const std::filesystem::path& path, std::string_view text) {
  std::ofstream file(path, std::ios::binary);
  file << text;
  file.close();
  if (!file) {
    throw OperationError(fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
  }
}

void ReplaceTextFile(const std::filesystem::path& path, std::string_view text) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, error);
  if (std::filesystem::exists(status) && !std::filesystem::is_regular_file(status)) {
    WriteTextFile(path, text);
    return;
  }
  const std::filesystem::path new_path =
      fmt::format("{}.{:08x}.tmp", path.string(), std::random_device()());
  const absl::Cleanup remove_new_file = [&] { std::filesystem::remove(new_path, error); };
  WriteTextFile(new_path, text);
  PrepareReplacement(new_path, path);
  CheckSystemCall(rename(new_path.c_str(), path.c_str()),
                  ("cannot write " + path.string()).c_str());
}

void PrepareReplacement(const std::filesystem::path& new_path, const std::filesystem::path& path) {
  const std::string operation = "cannot write " + path.string();
  const FileDescriptor file(
      CheckSystemCall(open(new_path.c_str(), O_RDONLY | O_CLOEXEC), operation.c_str()));
  // Some file systems have no permissions, so a failure of fchmod is no error.
  if (struct stat status = {}; stat(path.c_str(), &status) == 0) {
    // A rename ignores the write protection of the file that it replaces.
    if (faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) != 0) {
      throw OperationError(fmt::format("{}: {}", operation, std::strerror(errno)));
    }
    fchmod(file.get(), status.st_mode & ACCESSPERMS);
  }
  CheckSystemCall(fsync(file.get()), operation.c_str());
}

size_t GetLineAt(std::string_view text, size_t offset) {
  return 1 + std::count(text.data(), text.data() + offset, '\n');
}

void ThrowFileError(std::string_view file_name, size_t line, std::string_view message) {
  throw InputError(fmt::format("{}:{}: {}", file_name, line, message));
}

}  // namespace suvi
