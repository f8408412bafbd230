#include "lab/sim/stream_pipe.h"

#include <arpa/inet.h>

#include <algorithm>

#include "core/wire/byte_io.h"
#include "core/wire/ip_packet.h"

namespace suvi {

std::optional<Bytes> StreamPipe::PeekFrame() const {
  const Bytes contents = GetVisibleContents();
  if (contents.size() < kLengthPrefixSize) return std::nullopt;
  const size_t frame_size = LoadInteger<uint32_t>(contents.data());
  if (contents.size() - kLengthPrefixSize < frame_size) return std::nullopt;
  return contents.subspan(kLengthPrefixSize, frame_size);
}

size_t StreamPipe::Write(Bytes data) {
  const Bytes accepted = data.first(std::min(data.size(), GetFreeSpace()));
  Append(accepted);
  return accepted.size();
}

void StreamPipe::Append(Bytes data) {
  // Compacting only when half is consumed moves each byte at most once on average.
  if (read_offset_ >= GetContents().size()) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(read_offset_));
    read_offset_ = 0;
  }
  buffer_.insert(buffer_.end(), data.begin(), data.end());
}

void StreamPipe::WriteFrame(Bytes frame) {
  const uint32_t length = htonl(frame.size());
  Write({reinterpret_cast<const uint8_t*>(&length), kLengthPrefixSize});
  Write(frame);
}

std::optional<Bytes> StreamPipe::ReadFrame() {
  const std::optional<Bytes> frame = PeekFrame();
  if (!frame) return std::nullopt;
  read_offset_ += kLengthPrefixSize + frame->size();
  if (visible_size_) *visible_size_ -= kLengthPrefixSize + frame->size();
  return frame;
}

ClassSet SimulatedConnection::GetWaitingClasses() const {
  ClassSet classes = to_switch.PeekFrame() ? GetClassBit(kDefaultClass) : 0;
  for (size_t index = 0; index < class_pipes.size(); ++index) {
    if (class_pipes[index].PeekFrame()) classes |= GetClassBit(index);
  }
  return classes;
}

}  // namespace suvi
