// What a switch process stores in SharedState for the next one, besides the core's CommitLog. It is
// trusted like the counters, and vouches for the ports' input files. Zeroed memory is a valid
// state.
#pragma once

#include <sys/socket.h>

#include "base/switch_counters.h"
#include "base/traffic_class.h"
#include "core/custody/custody_interface.h"
#include "core/wire/run.h"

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
  // The write consists of this many ProcessCommits::frame_messages instead of `message`.
  uint8_t frame_message_count = 0;
};

// The packet run that is being written to a TAP device, which takes it in several writes. Its
// frames are in read_buffer, each behind its length, so that the next process can write the rest.
struct TapRunCommit {
  uint64_t read_number = 0;
  // The device's rx_packets before the latest write, which has the frames from begin_index on.
  uint64_t write_count = 0;
  uint32_t begin_index = 0;
  uint32_t end_index = 0;
  // Zero if there is no such run.
  uint32_t frame_count = 0;
};

// The values that the counters of refused frames have once a commit is complete.
struct RefusalUpdate {
  void Apply(SwitchCounters& counters) const {
    const auto raise_counter = [](Counter& counter, uint64_t new_value) {
      counter.Set(std::max(counter.Get(), new_value));
    };
    if (value == 0) return;
    raise_counter(counters.refused[reason], value);
    raise_counter(counters.host_ports[port].port_refused_frames, port_frame_count);
    raise_counter(counters.host_ports[port].port_refused_bytes, port_byte_count);
  }

  uint64_t value = 0;
  uint64_t port_frame_count = 0;
  uint64_t port_byte_count = 0;
  HostPortIndex port = 0;
  RefusalReason reason{};
};

// Where the next byte of a stream lies among its frames.
struct StreamPosition {
  // Until the next length prefix.
  uint64_t skip_size = 0;
  // Those bytes end a frame whose length is valid.
  bool is_in_frame = false;
  // The bytes of that prefix that have been read.
  uint8_t prefix_size = 0;
  std::array<uint8_t, 3> prefix{};
};

// See FrameBuffer.
struct StreamInputCommit {
  [[nodiscard]] uint64_t CountTakenFrames(uint64_t port_rx_frames) const {
    return taken_count + (is_suspended ? 0 : port_rx_frames - std::min(rx_frames, port_rx_frames));
  }

  // The port's rx_frames after the input's first `taken_count` frames.
  uint64_t rx_frames = 0;
  uint64_t taken_count = 0;
  uint64_t skip_size = 0;
  // The input is at the start of read_buffer since this read. If it is zero, the input is at the
  // start of the file, and has `checksum`.
  uint64_t read_number = 0;
  uint64_t checksum = 0;
  uint32_t size = 0;
  uint32_t frame_count = 0;
  // After `size` bytes, so that the stream can go on without them.
  StreamPosition end;
  // ProcessCommits::read_message.msg_len more bytes follow.
  bool is_reading = false;
  // The frames that the port has counted since are of another class's connection.
  bool is_suspended = false;
  RefusalUpdate refusals;
};

// Of a stream port's connections with one class.
struct StreamCommits {
  DoubleBuffer<StreamInputCommit> input;
  // The holders' id of the connection to which `input` belongs.
  Counter entry_id;
};

// The tx_packets and tx_bytes of a TAP device, which the kernel raises within each read.
struct TapReadTotals {
  uint64_t count = 0;
  uint64_t size = 0;
};

// See TapFrameStore.
struct TapInputCommit {
  // No VirtioHeader has all these flags.
  static constexpr uint8_t kUnreadFlags = 0xff;

  // The commit is void while the port's rx_frames is lower.
  uint64_t rx_frames = 0;
  // The sum over the queued frames: those with a serial below next_serial, except removed_serial.
  uint64_t checksum = 0;
  uint64_t next_serial = 0;
  uint64_t removed_serial = 0;
  // The queued frames, and those of the last read that have yet to be queued.
  uint32_t frame_count = 0;
  // The latter. The read is in read_buffer while ProcessCommits::read_count is `read_number`.
  uint32_t unqueued_count = 0;
  uint64_t read_number = 0;
  uint32_t read_size = 0;
  uint8_t read_queue_index = 0;
  // The kernel stores the VirtioHeader of a read here, over a first byte of kUnreadFlags.
  std::array<uint8_t, 10> read_header{};
  // The fields about the read's size and frames are not yet set, and read_totals lacks it.
  bool is_reading = false;
  TapReadTotals read_totals;
  RefusalUpdate refusals;
};

// See TapLossAccount.
struct TapLossCommit {
  // TapRecord::device_id.
  uint64_t device_id = 0;
  // The kernel's counters, as far as they have been counted.
  uint64_t device_drop_total = 0;
  uint64_t qdisc_drop_total = 0;
  uint64_t misaddressed_total = 0;
  // The frames that the port had read before it had this device.
  uint64_t earlier_read_count = 0;
  // Of the frames that the host has offered and that have entered no queue: those that were lost,
  // and those that its own filters have taken.
  uint64_t unqueued_count = 0;
  uint64_t diverted_count = 0;
  // This device's part of tap_kernel_drop.
  uint64_t lost_count = 0;
  // The kernel has dropped a frame, or the device has been closed.
  bool has_lost_frames = false;
  // The device has no frame counter, and earlier_read_count is less the root qdisc's packets then.
  bool uses_qdisc_count = false;
  RefusalUpdate refusals;
};

// From the commands that remove a port's TAP devices; see ReportRemovedDevice.
struct TapRemovalReport {
  // Of the last device that was reported.
  uint64_t last_device_id = 0;
  // The final counts of the last one for which the port had an account.
  uint64_t account_device_id = 0;
  uint64_t offered_count = 0;
  uint64_t entered_count = 0;
  // The frames of all those that no ToR has opened.
  uint64_t unopened_total = 0;
};

struct TapRemovalCommit {
  // TapRemovalReport::unopened_total, as far as it has been counted.
  uint64_t unopened_total = 0;
  RefusalUpdate refusals;
};

struct PortCommits {
  // See holder_protocol.h. Zero if the port has no descriptors.
  Counter base_entry_id;
  PerClass<StreamCommits> streams;
  DoubleBuffer<TapInputCommit> tap;
  DoubleBuffer<TapLossCommit> tap_loss;
  DoubleBuffer<TapRemovalReport> tap_removal_report;
  DoubleBuffer<TapRemovalCommit> tap_removal;
  // The TAP device's rx_packets after the last write that is in finished_frames.
  Counter tap_write_count;
  // An upper bound on the packets that the connected stream client has yet to read.
  Counter unread_packet_count;
  // The holders' id of the connection to which unread_packet_count belongs.
  Counter output_entry_id;
  // The core knows of the newest connection, so the stored MAC address is that client's.
  SharedValue<bool> is_connection_reported;
};

struct ProcessCommits {
  [[nodiscard]] WriteProgress GetWriteProgress() {
    const OutputCommit& last = output.Get();
    if (last.is_tap) return {last.commit_count, 0, started_frames, finished_frames};
    uint64_t size = last.written_size + last.message.msg_len;
    for (size_t index = 0; index < last.frame_message_count; ++index) {
      size += frame_messages.at(index).msg_len;
    }
    return {last.commit_count, size};
  }

  // Completes the ports' last commits. Call it before anything else counts a refusal.
  void RedoRefusals(SwitchCounters& counters) {
    for (PortCommits& port : ports) {
      for (StreamCommits& stream : port.streams) stream.input.Get().refusals.Apply(counters);
      port.tap.Get().refusals.Apply(counters);
      port.tap_loss.Get().refusals.Apply(counters);
      port.tap_removal.Get().refusals.Apply(counters);
    }
  }
  // Takes read_buffer from whichever port had it, and returns the new read's number.
  uint64_t BeginRead() {
    read_message.msg_len = 0;
    read_count.Add();
    OrderStores();
    return read_count.Get();
  }

  // Of the machine's boot in which the switch last started.
  Counter boot_id_hash;
  // When a process last aborted or faulted, and when the first one after such a fault started.
  SharedValue<TimePoint> fault_time;
  SharedValue<TimePoint> retry_time;
  // See holder_protocol.h.
  Counter last_entry_id;

  DoubleBuffer<OutputCommit> output;
  mmsghdr read_message{};
  Counter read_count;
  // If output.is_tap: by the index of a frame in the write.
  FrameSet started_frames;
  FrameSet finished_frames;
  DoubleBuffer<TapRunCommit> tap_run;
  std::array<mmsghdr, kMaxRunPacketCount> frame_messages{};
  std::array<PortCommits, kMaxHostsPerRack> ports;
  // Every read from a host goes here first, because a kill can precede its checksum. It holds the
  // largest frame.
  std::array<uint8_t, 65 << 10> read_buffer{};
};

}  // namespace suvi
