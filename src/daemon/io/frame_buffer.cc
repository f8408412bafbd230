#include "daemon/io/frame_buffer.h"

#include <algorithm>
#include <cstring>

#include "daemon/io/host_port_io.h"

namespace suvi {

FrameBuffer::FrameBuffer(size_t read_size, Counter& malformed_count)
    : read_size_(read_size),
      malformed_count_(malformed_count),
      memory_(MemoryMap::CreateAnonymous(kLengthPrefixSize + kMaxFrameSize + read_size)) {}

MutableBytes FrameBuffer::PrepareInput() {
  std::memmove(memory_.bytes().data(), memory_.bytes().data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return memory_.bytes().subspan(end_, read_size_);
}

void FrameBuffer::CommitInput(size_t size) {
  end_ += size;
  FindFrame();
}

void FrameBuffer::FinishStream() {
  if (begin_ != end_) malformed_count_.Add();
  begin_ = end_ = skip_size_ = 0;
}

Bytes FrameBuffer::TakeFrame() {
  const Bytes frame = memory_.bytes().subspan(begin_ + kLengthPrefixSize, frame_size_);
  begin_ += kLengthPrefixSize + std::exchange(frame_size_, 0);
  FindFrame();
  return frame;
}

void FrameBuffer::ExportState(HostIoState& state) const {
  state.input.assign(memory_.bytes().data() + begin_, memory_.bytes().data() + end_);
  state.skip_size = skip_size_;
}

void FrameBuffer::ImportState(const HostIoState& state) {
  if (state.input.size() > memory_.bytes().size()) {
    memory_ = MemoryMap::CreateAnonymous(state.input.size());
  }
  std::ranges::copy(state.input, memory_.bytes().begin());
  skip_size_ = state.skip_size;
  CommitInput(state.input.size());
}

void FrameBuffer::FindFrame() {
  while (true) {
    const size_t skipped_size = std::min(skip_size_, end_ - begin_);
    begin_ += skipped_size;
    skip_size_ -= skipped_size;
    if (end_ - begin_ < kLengthPrefixSize) return;

    const auto length = LoadInteger<uint32_t>(&memory_.bytes()[begin_]);
    if (length > 0 && length <= kMaxFrameSize) {
      if (end_ - begin_ >= kLengthPrefixSize + length) frame_size_ = length;
      return;
    }
    malformed_count_.Add();
    skip_size_ = kLengthPrefixSize + length;
  }
}

}  // namespace suvi
