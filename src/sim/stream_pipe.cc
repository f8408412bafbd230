#include "sim/stream_pipe.h"

#include <arpa/inet.h>

#include <algorithm>

namespace suvi {

std::optional<Bytes> StreamPipe::PeekFrame() const {
  const Bytes contents = GetContents();
  if (contents.size() < kLengthSize) return std::nullopt;
  size_t frame_size = 0;
  for (const uint8_t byte : contents.first(kLengthSize)) frame_size = frame_size << 8 | byte;
  if (contents.size() - kLengthSize < frame_size) return std::nullopt;
  return contents.subspan(kLengthSize, frame_size);
}

size_t StreamPipe::Write(Bytes data) {
  // Compacting only when half is consumed moves each byte at most once on average.
  if (read_offset_ >= GetContents().size()) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(read_offset_));
    read_offset_ = 0;
  }
  const Bytes accepted = data.first(std::min(data.size(), GetFreeSpace()));
  buffer_.insert(buffer_.end(), accepted.begin(), accepted.end());
  return accepted.size();
}

void StreamPipe::WriteFrame(Bytes frame) {
  const uint32_t length = htonl(frame.size());
  Write({reinterpret_cast<const uint8_t*>(&length), kLengthSize});
  Write(frame);
}

std::optional<Bytes> StreamPipe::ReadFrame() {
  const std::optional<Bytes> frame = PeekFrame();
  if (frame) read_offset_ += kLengthSize + frame->size();
  return frame;
}

}  // namespace suvi
