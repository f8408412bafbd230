#pragma once

#include <filesystem>

namespace suvi {

// Whether packets may take more of the file system of `path`. They leave room for logs and
// configuration files, without which a dead switch could not be restarted.
inline bool HasSpareFileSpace(const std::filesystem::path& path) {
  constexpr uintmax_t kReservedSize = 2 << 20;
  std::error_code error;
  return std::filesystem::space(path, error).available > kReservedSize;
}

}  // namespace suvi
