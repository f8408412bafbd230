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
      file_(storage.input_path, kLengthPrefixSize + kMaxFrameSize) {
  storage_.DiscardTapInput();
  Recover(has_stream_ended);
}

void FrameBuffer::Recover(bool has_stream_ended) {
  const StreamInputCommit last = commit().Get();
  const Bytes read = storage_.commits.GetRead(last.read_number);
  if (read.empty() && (last.read_number != 0 || last.size == 0)) {
    // There is no complete frame, and the start of one may have been moved in part.
    commit().Set({.skip_size = last.skip_size});
  } else if (!file_.Reserve(last.size + read.size()) ||
             HashStoredBytes(input().data(), last.size) != last.checksum) {
    PrintWarning("discarding " + storage_.input_path.string() + ": it is not as last committed");
    storage_.DiscardStreamInput(/*skip_size=*/SIZE_MAX);
  } else if (!read.empty()) {
    CommitRead(read);
  }
  StreamInputCommit next = commit().Get();
  cursor_ = {input().first(next.size), next.skip_size};
  cursor_.FindFrame();
  for (auto count = next.rx_frames; count < storage_.rx_frames() && HasFrame(); ++count) {
    TakeFrame();
  }
  if (!has_stream_ended) return;
  const size_t complete_size = cursor_.ScanRest().complete_size;
  next.size -= cursor_.rest.size() - complete_size;
  cursor_.rest = cursor_.rest.first(complete_size);
  if (!HasFrame()) return FinishStream();
  next.checksum = HashStoredBytes(input().data(), next.size);
  commit().Set(next);
}

bool FrameBuffer::ReserveInput() { return HasFrame() || file_.Reserve(cursor_.rest.size() + 1); }

mmsghdr& FrameBuffer::PrepareInput() {
  ProcessCommits& commits = storage_.commits;
  const Bytes rest = cursor_.rest;
  StreamInputCommit next{.rx_frames = storage_.rx_frames(),
                         .skip_size = cursor_.skip_size,
                         .checksum = HashStoredBytes(rest.data(), rest.size()),
                         .size = static_cast<uint32_t>(rest.size()),
                         .read_number = commits.BeginRead()};
  std::copy_n(rest.begin(), std::min(rest.size(), kLengthPrefixSize), next.length_prefix.begin());
  commit().Set(next);
  if (!rest.empty()) std::memmove(input().data(), rest.data(), rest.size());
  read_piece_ = {commits.read_buffer.data(),
                 std::min(max_read_size_, input().size() - rest.size())};
  commits.read_message.msg_hdr = {.msg_iov = &read_piece_, .msg_iovlen = 1};
  return commits.read_message;
}

void FrameBuffer::CommitInput() {
  const Bytes read = storage_.commits.GetRead(commit().Get().read_number);
  CommitRead(read);
  const size_t size = commit().Get().size;
  // The file grows only as far as the host's rate needs it.
  if (size == input().size() && read.size() < max_read_size_) file_.Reserve(size + 1);
  cursor_.rest = input().first(size);
  cursor_.FindFrame();
}

void FrameBuffer::CommitRead(Bytes read) {
  StreamInputCommit next = commit().Get();
  std::memcpy(input().data() + next.size, read.data(), read.size());
  next.size += read.size();
  next.checksum = HashStoredBytes(input().data(), next.size);
  next.read_number = 0;
  const FrameCursor::Totals totals =
      FrameCursor{input().first(next.size), next.skip_size}.ScanRest();
  next.frame_count = totals.frame_count;
  storage_.CommitRefusals(commit(), next, RefusalReason::kMalformed, totals.invalid_count);
}

void FrameBuffer::FinishStream() {
  storage_.CommitRefusals(commit(), {}, RefusalReason::kMalformed, cursor_.rest.empty() ? 0 : 1);
  cursor_ = {};
  file_.Shrink();
}

Bytes FrameBuffer::TakeFrame() {
  const Bytes frame = cursor_.TakeFrame();
  cursor_.FindFrame();
  return frame;
}

}  // namespace suvi
