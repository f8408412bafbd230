#pragma once

#include <filesystem>
#include <string>

namespace suvi {

// Returns up to `max_size` bytes from the end of the file, or nothing if that is missing.
std::string ReadFileTail(const std::filesystem::path& path, size_t max_size);
// Without its newline. Of a line of over 4 KiB, only the end is returned.
std::string ReadLastLine(const std::filesystem::path& path);

}  // namespace suvi
