#pragma once

#include <optional>

#include "daemon/io/frame_cursor.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/port_storage.h"

namespace suvi {

// The input of a stream port. Each length that FrameCursor skips is counted as malformed.
//
// The input outlives the process. The kernel commits a read into ProcessCommits::read_buffer by its
// store of msg_len, and the core commits the taking of a frame by the port's rx_frames. Only what
// the core has not taken when another port needs that buffer moves to the file, under a checksum.
class FrameBuffer {
 public:
  // Continues the stream that the previous FrameBuffer left in `storage`. If its connection has
  // ended, only the complete frames remain. If the file is damaged or gone, its frames are counted
  // as lost, and the stream goes on with the next one.
  // `defers_file` is for a stream that has never been read. OpenFile must then precede
  // PrepareInput.
  FrameBuffer(PortStorage storage, size_t max_read_size, bool has_stream_ended,
              bool defers_file = false);

  [[nodiscard]] bool has_file() const { return file_.has_value(); }
  // Throws std::system_error if there is no space for the file.
  void OpenFile() { file_.emplace(storage_.input_path, kLengthPrefixSize + kMaxFrameSize); }

  // Returns the argument of recvmmsg(2), with one piece. HasFrame must be false. Invalidates
  // earlier frames. CommitInput must follow, also if the call fails. With a `run_size`, the input
  // becomes at most the largest multiple of it that fits, also above `max_read_size`.
  mmsghdr& PrepareInput(size_t run_size = 0);
  void CommitInput();
  // Call it before another port reads. The core must have taken each frame from TakeFrame.
  void ReleaseReadBuffer() {
    if (has_read_buffer_) CommitToFile();
  }
  // The port's rx_frames counts for one FrameBuffer at a time. A new one is not suspended. While it
  // is, it must not read, and the core must take none of its frames.
  void SetSuspended(bool is_suspended);
  // Ends the stream; a truncated frame is counted. HasFrame must be false.
  void FinishStream();

  [[nodiscard]] bool HasFrame() const { return cursor_.HasFrame(); }
  [[nodiscard]] size_t size() const { return cursor_.rest.size(); }
  // If HasFrame is true, it begins with that frame's length.
  [[nodiscard]] Bytes stream() const { return cursor_.rest; }
  // HasFrame must be true.
  [[nodiscard]] Bytes PeekFrame() const { return FrameCursor(cursor_).TakeFrame(); }
  // HasFrame must be true. The core must take the frame, alone or in a run, before the next
  // call of another function.
  Bytes TakeFrame();

 private:
  [[nodiscard]] DoubleBuffer<StreamInputCommit>& commit() const {
    return storage_.stream_commits().input;
  }
  void Recover(bool has_stream_ended);
  // Returns nothing if the input is not as `last` describes it.
  std::optional<Bytes> FindInput(const StreamInputCommit& last);
  // Keeps only what locates the next frame.
  void DiscardInput();
  void CommitToFile();

  FrameCursor cursor_;
  bool has_read_buffer_ = false;
  // It always has space for cursor_.rest.
  std::optional<InputFile> file_;
  PortStorage storage_;
  size_t max_read_size_;
  iovec read_piece_{};
};

}  // namespace suvi
