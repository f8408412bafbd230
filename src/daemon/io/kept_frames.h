#pragma once

#include <deque>
#include <filesystem>
#include <optional>
#include <vector>

#include "core/wire/byte_io.h"
#include "daemon/io/port_storage.h"

namespace suvi {

// The rest of a packet run that a TAP device has refused. All frames have the same size.
//
// They outlive the process in a file, if there is space for it. The device gets no other frame
// before them, and one write for each, so its tap_write_count tells how many of them it has.
class KeptFrames {
 public:
  // Reads the previous process's file.
  explicit KeptFrames(const PortStorage& storage);

  [[nodiscard]] bool empty() const { return frames_.empty(); }
  // Call Store after a change of the result, apart from a removal of frames that were written.
  std::deque<std::vector<uint8_t>>& frames() { return frames_; }
  // Removes the inherited frames that the device has, or all if it is another one. Call it before a
  // write, once the port has its device and that device's tap_write_count.
  void RemoveWrittenFrames();
  void Store();

 private:
  struct Header {
    // Of all that follows it.
    uint64_t checksum;
    uint64_t device_id;
    // The tap_write_count before the first frame.
    uint64_t write_count;
    uint64_t frame_size;
  };

  PortCommits& commits_;
  std::filesystem::path path_;
  std::deque<std::vector<uint8_t>> frames_;
  std::optional<Header> inherited_header_;
};

}  // namespace suvi
