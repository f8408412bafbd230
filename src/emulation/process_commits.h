// What a switch process stores in SharedState for the next one, besides the core's CommitLog. It is
// trusted like the counters, and vouches for the ports' input files. Zeroed memory is a valid
// state.
#pragma once

#include <sys/socket.h>

#include "base/counter.h"
#include "core/custody/custody_interface.h"

namespace suvi {

// Keeps the compiler from reordering stores. A killed process has made those that it executed.
inline void OrderStores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// A value that is replaced whole or not at all, at whichever instruction its one writer is killed.
template <typename T>
class DoubleBuffer {
 public:
  [[nodiscard]] T& Get() { return slots_[index_]; }
  T& Set(const T& value) {
    slots_[index_ ^ 1] = value;
    Swap();
    return Get();
  }
  // Undoes the last Set.
  void Swap() {
    OrderStores();
    index_ ^= 1;
    OrderStores();
  }

 private:
  uint8_t index_ = 0;
  std::array<T, 2> slots_{};
};

using FrameSet = std::bitset<WriteProgress::kMaxFrameCount>;

// The progress of the latest write to any host; see WriteProgress.
struct OutputCommit {
  uint64_t commit_count = 0;
  // A stream port has written this many bytes, and message.msg_len more, which the kernel stores.
  uint64_t written_size = 0;
  mmsghdr message{};
  bool is_tap = false;
};

// See FrameBuffer.
struct StreamInputCommit {
  // The port's rx_frames before the first frame in the file.
  uint64_t rx_frames = 0;
  uint64_t skip_size = 0;
  // Of the file's `size` bytes of input. While is_reading, it is the file's stamp.
  uint64_t checksum = 0;
  uint32_t size = 0;
  // ProcessCommits::read_message.msg_len more bytes follow. Only one port has it set.
  bool is_reading = false;
};

// See TapFrameStore.
struct TapInputCommit {
  // The commit is void while the port's rx_frames is lower.
  uint64_t rx_frames = 0;
  // The sum over the queued frames: those with a serial below next_serial, except removed_serial.
  uint64_t checksum = 0;
  uint64_t next_serial = 0;
  uint64_t removed_serial = 0;
  // The queued frames, and those of the last read that have yet to be queued.
  uint32_t frame_count = 0;
  // The kernel stores the VirtioHeader of a read here, which replaces a first byte of 0xff.
  std::array<uint8_t, 10> read_header{};
  bool is_reading = false;
};

struct PortCommits {
  DoubleBuffer<StreamInputCommit> stream;
  DoubleBuffer<TapInputCommit> tap;
  // See FrameCoalescer::deferred_count.
  Counter deferred_output_count;
};

struct ProcessCommits {
  [[nodiscard]] WriteProgress GetWriteProgress() {
    const OutputCommit& last = output.Get();
    if (last.is_tap) return {last.commit_count, 0, started_frames, finished_frames};
    return {last.commit_count, last.written_size + last.message.msg_len};
  }

  // Of the machine's boot in which the switch last started.
  Counter boot_id_hash;
  // When a process last aborted or faulted, and when the first one after such a fault started.
  SharedValue<TimePoint> fault_time;
  SharedValue<TimePoint> retry_time;

  DoubleBuffer<OutputCommit> output;
  mmsghdr read_message{};
  Counter read_count;
  // If output.is_tap: by the index of a frame in the write.
  FrameSet started_frames;
  FrameSet finished_frames;
  std::array<PortCommits, kMaxHostsPerRack> ports;
};

}  // namespace suvi
