#include "daemon/io/frame_buffer.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "core/custody/custody_checksum.h"

namespace suvi {

FrameBuffer::FrameBuffer(PortStorage storage, size_t max_read_size, bool has_stream_ended,
                         bool defers_file)
    : storage_(std::move(storage)), max_read_size_(max_read_size) {
  if (!defers_file) OpenFile();
  storage_.DiscardTapInput();
  SetSuspended(false);
  if (!defers_file) Recover(has_stream_ended);
}

void FrameBuffer::SetSuspended(bool is_suspended) {
  StreamInputCommit next = commit().Get();
  next.taken_count = next.CountTakenFrames(storage_.rx_frames());
  next.rx_frames = storage_.rx_frames();
  next.is_suspended = is_suspended;
  commit().Set(next);
}

std::optional<Bytes> FrameBuffer::FindInput(const StreamInputCommit& last) {
  if (last.size == 0) return Bytes();
  if (!file_->Reserve(last.size)) return std::nullopt;
  const bool is_in_file = last.read_number == 0;
  const Bytes input =
      (is_in_file ? file_->bytes() : MutableBytes(storage_.commits.read_buffer)).first(last.size);
  // A port that was out of service meanwhile has lost read_buffer.
  const bool is_valid = is_in_file ? HashStoredBytes(input.data(), input.size()) == last.checksum
                                   : last.read_number == storage_.commits.read_count.Get();
  return is_valid ? std::optional(input) : std::nullopt;
}

void FrameBuffer::DiscardInput() {
  PrintWarning("discarding " + storage_.input_path.string() + ": it is not as last committed");
  StreamPosition end = commit().Get().end;
  end.is_in_frame = false;
  std::copy_n(end.prefix.begin(), end.prefix_size, file_->bytes().begin());
  storage_.ReplaceStreamInput({.rx_frames = storage_.rx_frames(),
                               .skip_size = end.skip_size,
                               .checksum = HashStoredBytes(end.prefix.data(), end.prefix_size),
                               .size = end.prefix_size,
                               .end = end});
}

void FrameBuffer::Recover(bool has_stream_ended) {
  storage_.CommitStreamRead();
  if (!FindInput(commit().Get())) DiscardInput();
  StreamInputCommit next = commit().Get();
  cursor_ = {FindInput(next).value_or(Bytes()), next.skip_size};
  cursor_.FindFrame();
  for (uint64_t count = 0; count < next.taken_count && HasFrame(); ++count) {
    TakeFrame();
  }
  if (has_stream_ended) {
    const size_t complete_size = cursor_.ScanRest().complete_size;
    next.size -= cursor_.rest.size() - complete_size;
    next.end = {};
    cursor_.rest = cursor_.rest.first(complete_size);
    if (!HasFrame()) return FinishStream();
  }
  if (next.read_number != 0) return CommitToFile();
  next.checksum = HashStoredBytes(file_->bytes().data(), next.size);
  commit().Set(next);
}

mmsghdr& FrameBuffer::PrepareInput(size_t run_size) {
  ProcessCommits& commits = storage_.commits;
  // The file keeps the start of an incomplete frame while read_buffer is overwritten.
  ReleaseReadBuffer();
  const Bytes rest = cursor_.rest;
  const uint64_t read_number = commits.BeginRead();
  std::ranges::copy(rest, commits.read_buffer.begin());
  commit().Set({.rx_frames = storage_.rx_frames(),
                .skip_size = cursor_.skip_size,
                .read_number = read_number,
                .size = static_cast<uint32_t>(rest.size()),
                .is_reading = true});
  has_read_buffer_ = true;
  const size_t capacity = std::min(file_->bytes().size(), commits.read_buffer.size());
  const size_t aligned_size = run_size > 0 ? capacity / run_size * run_size : 0;
  read_piece_ = {&commits.read_buffer[rest.size()],
                 aligned_size > rest.size() ? aligned_size - rest.size()
                                            : std::min(max_read_size_, capacity - rest.size())};
  commits.read_message.msg_hdr = {.msg_iov = &read_piece_, .msg_iovlen = 1};
  return commits.read_message;
}

void FrameBuffer::CommitInput() {
  storage_.CommitStreamRead();
  const size_t size = commit().Get().size;
  cursor_.rest = Bytes(storage_.commits.read_buffer).first(size);
  cursor_.FindFrame();
}

void FrameBuffer::CommitToFile() {
  StreamInputCommit next{.rx_frames = storage_.rx_frames(),
                         .skip_size = cursor_.skip_size,
                         .is_suspended = commit().Get().is_suspended};
  const FrameCursor::Totals totals = cursor_.ScanRest();
  next.frame_count = totals.frame_count;
  next.end = totals.end;
  if (const Bytes rest = cursor_.rest; !rest.empty()) {
    next.checksum = HashStoredBytes(rest.data(), rest.size());
    next.size = rest.size();
    std::memcpy(file_->bytes().data(), rest.data(), rest.size());
    cursor_.rest = file_->bytes().first(rest.size());
  }
  commit().Set(next);
  has_read_buffer_ = false;
}

void FrameBuffer::FinishStream() {
  storage_.CommitRefusals(commit(), {}, RefusalReason::kMalformed, cursor_.rest.empty() ? 0 : 1);
  cursor_ = {};
  file_->Shrink();
}

Bytes FrameBuffer::TakeFrame() {
  const Bytes frame = cursor_.TakeFrame();
  cursor_.FindFrame();
  return frame;
}

}  // namespace suvi
