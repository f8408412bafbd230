#pragma once

#include <cstring>
#include <vector>

#include "base/counter.h"
#include "daemon/io/frame_cursor.h"

namespace suvi {

// The input of a stream port's client: as FrameBuffer, but in ordinary memory.
class ClientFrameBuffer {
 public:
  ClientFrameBuffer(size_t read_size, Counter& malformed_count)
      : read_size_(read_size),
        malformed_count_(malformed_count),
        memory_(kLengthPrefixSize + kMaxFrameSize + read_size) {}

  MutableBytes PrepareInput() {
    const Bytes rest = cursor_.rest;
    if (!rest.empty()) std::memmove(memory_.data(), rest.data(), rest.size());
    cursor_.rest = Bytes(memory_).first(rest.size());
    return MutableBytes(memory_).subspan(rest.size(), read_size_);
  }
  void CommitInput(size_t size) {
    cursor_.rest = Bytes(memory_).first(cursor_.rest.size() + size);
    malformed_count_.Add(cursor_.FindFrame());
  }
  void FinishStream() {
    if (!std::exchange(cursor_, {}).rest.empty()) malformed_count_.Add();
  }

  [[nodiscard]] bool HasFrame() const { return cursor_.HasFrame(); }
  Bytes TakeFrame() {
    const Bytes frame = cursor_.TakeFrame();
    malformed_count_.Add(cursor_.FindFrame());
    return frame;
  }

 private:
  size_t read_size_;
  Counter& malformed_count_;
  std::vector<uint8_t> memory_;
  FrameCursor cursor_;
};

}  // namespace suvi
