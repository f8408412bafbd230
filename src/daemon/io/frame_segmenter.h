#pragma once

#include "daemon/io/offload_headers.h"

namespace suvi {

// Turns one read from a TAP device into the frames that a NIC would put on the wire: it completes
// the checksum, and cuts a large TCP segment. It leaves the read unchanged, so that the next
// process can resume at any frame.
class FrameSegmenter {
 public:
  // `buffer` follows `header` in the read, and must outlive the object. If `header` does not fit
  // it, the result is the unchanged buffer as one frame.
  FrameSegmenter(const VirtioHeader& header, Bytes buffer);

  [[nodiscard]] Bytes buffer() const { return buffer_; }
  [[nodiscard]] size_t frame_count() const { return frame_count_; }
  [[nodiscard]] size_t GetFrameSize(size_t index) const;
  // Builds a frame in `frame`, which has the size of GetFrameSize.
  void CopyFrame(size_t index, MutableBytes frame) const;

 private:
  VirtioHeader header_;
  Bytes buffer_;
  TcpLayout layout_;
  // Zero if the buffer is one frame.
  size_t payload_size_ = 0;
  size_t frame_count_ = 1;
  // Of the TCP pseudo-header without its length.
  uint32_t pseudo_header_sum_ = 0;
};

}  // namespace suvi
