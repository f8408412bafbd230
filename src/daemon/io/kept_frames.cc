#include "daemon/io/kept_frames.h"

#include <cstring>
#include <fstream>

#include "core/custody/custody_checksum.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/file_tail.h"

namespace suvi {
namespace {

uint64_t HashFile(std::string_view content) {
  content.remove_prefix(sizeof(uint64_t));
  return HashStoredBytes(content.data(), content.size());
}

}  // namespace

KeptFrames::KeptFrames(const PortStorage& storage)
    : commits_(storage.port_commits()), path_(GetKeptFramesPath(storage.input_path)) {
  const std::string content = ReadFileTail(path_, sizeof(Header) + 2 * kMaxRunSize);
  Header header{};
  if (content.size() < sizeof header) return;
  std::memcpy(&header, content.data(), sizeof header);
  if (header.checksum != HashFile(content) || header.frame_size == 0) return;
  for (std::string_view rest = std::string_view(content).substr(sizeof header);
       rest.size() >= header.frame_size; rest.remove_prefix(header.frame_size)) {
    frames_.emplace_back(rest.begin(), rest.begin() + header.frame_size);
  }
  inherited_header_ = header;
}

void KeptFrames::RemoveWrittenFrames() {
  const std::optional<Header> header = std::exchange(inherited_header_, std::nullopt);
  if (!header) return;
  const uint64_t written_count = header->device_id == commits_.tap_loss.Get().device_id
                                     ? commits_.tap_write_count.Get() - header->write_count
                                     : UINT64_MAX;
  frames_.erase(frames_.begin(), frames_.begin() + std::min(written_count, frames_.size()));
}

void KeptFrames::Store() {
  inherited_header_.reset();
  std::error_code error;
  if (empty()) {
    std::filesystem::remove(path_, error);
    return;
  }
  Header header{.device_id = commits_.tap_loss.Get().device_id,
                .write_count = commits_.tap_write_count.Get(),
                .frame_size = frames_.front().size()};
  std::string content(reinterpret_cast<const char*>(&header), sizeof header);
  for (const std::vector<uint8_t>& frame : frames_) content.append(frame.begin(), frame.end());
  header.checksum = HashFile(content);
  std::memcpy(content.data(), &header, sizeof header);
  const std::filesystem::path new_path = path_.string() + ".new";
  std::ofstream(new_path, std::ios::binary) << content;
  std::filesystem::rename(new_path, path_, error);
}

}  // namespace suvi
