#include "daemon/io/file_tail.h"

#include <algorithm>
#include <fstream>

namespace suvi {

std::string ReadFileTail(const std::filesystem::path& path, size_t max_size) {
  std::ifstream file(path, std::ios::ate);
  const std::streamoff size =
      std::clamp<std::streamoff>(file.tellg(), 0, static_cast<std::streamoff>(max_size));
  std::string text(size, '\0');
  file.seekg(-size, std::ios::cur).read(text.data(), size);
  text.resize(file.gcount());
  return text;
}

std::string ReadLastLine(const std::filesystem::path& path) {
  constexpr size_t kMaxLineSize = 4096;
  std::string text = ReadFileTail(path, kMaxLineSize);
  if (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace suvi
