#pragma once

#include "daemon/io/offload_headers.h"

namespace suvi {

// Turns one read from a TAP device into the frames that a NIC would put on the wire: it completes
// the checksum, and cuts a large TCP segment. It works in place, and writes each frame's headers
// over the end of the previous frame.
class FrameSegmenter {
 public:
  // `buffer` follows `header` in the read, and must outlive the object. If `header` does not fit
  // it, the result is the unchanged buffer as one frame.
  FrameSegmenter(const VirtioHeader& header, MutableBytes buffer);

  [[nodiscard]] bool HasFrame() const { return has_frame_; }
  // Returns the number of frames that TakeFrame has yet to return.
  [[nodiscard]] size_t CountFrames() const;
  // Returns the next frame, valid until the next call. HasFrame must be true.
  MutableBytes TakeFrame();

 private:
  // From the start of the previous frame, if there is one.
  MutableBytes rest_;
  TcpLayout layout_;
  // Zero if the buffer is one frame.
  size_t payload_size_ = 0;
  uint16_t last_tcp_flags_ = 0;
  // Of the TCP pseudo-header without its length.
  uint32_t pseudo_header_sum_ = 0;
  bool is_first_ = true;
  bool has_frame_ = true;
};

}  // namespace suvi
