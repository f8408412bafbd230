#include "daemon/io/frame_buffer.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "core/custody/custody_checksum.h"
#include "daemon/io/host_port_io.h"

namespace suvi {

FrameBuffer::FrameBuffer(const PortStorage& storage, size_t max_read_size, bool has_stream_ended)
    : storage_(storage),
      max_read_size_(max_read_size),
      file_(storage.input_path, sizeof(uint64_t) + kLengthPrefixSize + kMaxFrameSize) {
  storage_.DiscardTapInput();
  Recover(has_stream_ended);
}

void FrameBuffer::Recover(bool has_stream_ended) {
  const StreamInputCommit last = commit().Get();
  const ProcessCommits& commits = storage_.commits;
  size_t size = last.size;
  if (last.is_reading) {
    // A port that was out of service meanwhile no longer owns read_message.
    const size_t read_size =
        last.checksum == commits.read_count.Get() ? commits.read_message.msg_len : 0;
    // Before the read there was no complete frame, and the rest may have been moved in part.
    size = read_size == 0 ? 0 : size + read_size;
  }
  if (size > input().size() ||
      (size > 0 && last.checksum != (last.is_reading ? LoadInteger<uint64_t>(file_.bytes().data())
                                                     : HashStoredBytes(input().data(), size)))) {
    PrintWarning("discarding " + storage_.input_path.string() + ": it is not as last committed");
    cursor_.skip_size = has_stream_ended ? 0 : SIZE_MAX;
    commit().Set({.skip_size = cursor_.skip_size});
    return;
  }
  cursor_ = {input().first(size), last.skip_size};
  cursor_.FindFrame();
  for (auto count = last.rx_frames; count < storage_.rx_frames() && HasFrame(); ++count) {
    cursor_.TakeFrame();
    cursor_.FindFrame();
  }
  if (has_stream_ended) {
    size_t complete_size = 0;
    for (FrameCursor next = cursor_; next.HasFrame(); next.FindFrame()) {
      next.TakeFrame();
      complete_size = cursor_.rest.size() - next.rest.size();
    }
    size -= cursor_.rest.size() - complete_size;
    cursor_.rest = cursor_.rest.first(complete_size);
    if (!HasFrame()) return FinishStream();
  }
  CommitChecksum(size);
}

bool FrameBuffer::ReserveInput() {
  return HasFrame() || file_.Reserve(sizeof(uint64_t) + cursor_.rest.size() + 1);
}

mmsghdr& FrameBuffer::PrepareInput() {
  ProcessCommits& commits = storage_.commits;
  const size_t size = cursor_.rest.size();
  read_piece_ = {&input()[size], std::min(max_read_size_, input().size() - size)};
  commits.read_message = {.msg_hdr = {.msg_iov = &read_piece_, .msg_iovlen = 1}};
  commits.read_count.Add();
  StoreInteger<uint64_t>(file_.bytes().data(), commits.read_count.Get());
  commit().Set({.rx_frames = storage_.rx_frames(),
                .skip_size = cursor_.skip_size,
                .checksum = commits.read_count.Get(),
                .size = static_cast<uint32_t>(size),
                .is_reading = true});
  if (size > 0) std::memmove(input().data(), cursor_.rest.data(), size);
  return commits.read_message;
}

void FrameBuffer::CommitInput() {
  const size_t read_size = storage_.commits.read_message.msg_len;
  const size_t size = cursor_.rest.size() + read_size;
  CommitChecksum(size);
  // The file grows only as far as the host's rate needs it.
  if (size == input().size() && read_size < max_read_size_) file_.Reserve(file_.bytes().size() + 1);
  cursor_.rest = input().first(size);
  FindFrame();
}

void FrameBuffer::CommitChecksum(size_t size) {
  commit().Set({.rx_frames = commit().Get().rx_frames,
                .skip_size = commit().Get().skip_size,
                .checksum = HashStoredBytes(input().data(), size),
                .size = static_cast<uint32_t>(size)});
}

void FrameBuffer::FinishStream() {
  if (!cursor_.rest.empty()) storage_.counters.refused[RefusalReason::kMalformed].Add();
  cursor_ = {};
  commit().Set({});
  file_.Shrink();
}

Bytes FrameBuffer::TakeFrame() {
  const Bytes frame = cursor_.TakeFrame();
  FindFrame();
  return frame;
}

void FrameBuffer::FindFrame() {
  const size_t invalid_count = cursor_.FindFrame();
  if (invalid_count > 0) storage_.counters.refused[RefusalReason::kMalformed].Add(invalid_count);
}

}  // namespace suvi
