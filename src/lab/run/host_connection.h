#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "lab/workload/traffic_host.h"

namespace suvi {

// Joins one traffic host to its ToR's stream socket, with one more connection for each separate
// class, and connects again when the main connection breaks. All calls borrow `buffer`, of at least
// kBufferSize bytes, so that a thread's hosts share one buffer that stays in the cache.
class HostConnection {
 public:
  static constexpr size_t kBufferSize = 256 << 10;

  // `host` must outlive the connection.
  HostConnection(TrafficHost& host, std::string socket_path, Rate link_rate,
                 Duration batch_interval);

  // A new connection has another socket, which the caller must then watch for input.
  void ConnectIfDue(TimePoint now);
  // Passes all waiting frames to the host.
  void ReadFrames(TimePoint now, MutableBytes buffer);
  // Runs the host's timers, and writes what is due and fits.
  void WriteFrames(TimePoint now, MutableBytes buffer);
  // Records a port failure if frames are left that the ToR has not read.
  void Close(TimePoint now);

  [[nodiscard]] TimePoint GetDeadline() const;
  // A socket has refused frames.
  [[nodiscard]] bool is_paused() const { return paused_outputs_ != 0; }
  [[nodiscard]] const FileDescriptor& socket() const { return outputs_[kDefaultClass].socket; }
  [[nodiscard]] const TrafficHost& host() const { return host_; }

 private:
  // The sending side of one connection.
  struct Output {
    // Writes `frames` from written_size on. Returns the size of the frames that are now completely
    // written, and leaves the written part of the next one in written_size.
    // An error closes the socket, unless `is_main`.
    size_t Send(Bytes frames, bool is_main);

    FileDescriptor socket;
    // Frames that the socket refused. A new connection gets them from their start.
    std::vector<uint8_t> unsent_frames;
    size_t written_size = 0;
  };

  // Returns a closed descriptor if the ToR takes no connection now.
  [[nodiscard]] FileDescriptor Connect(TrafficClass traffic_class) const;
  [[nodiscard]] ClassSet GetWritableClasses() const;
  void RetryUnsentFrames();
  // Output::Send, after connecting that output if it is closed.
  size_t Send(TrafficClass index, Bytes frames);
  void Disconnect(TimePoint now);

  TrafficHost& host_;
  std::string socket_path_;
  int send_buffer_size_;
  Duration batch_interval_;
  // TrafficHost::GetSeparateClasses.
  ClassSet separate_classes_;
  // Indexes of `outputs_` that have unsent frames.
  ClassSet paused_outputs_ = 0;
  // That of the default class is the main connection, which also carries all input.
  PerClass<Output> outputs_;
  // For the next attempt to connect or to write unsent frames.
  TimePoint retry_time_;
  // The start of a frame whose rest has not arrived.
  std::vector<uint8_t> partial_input_;
};

}  // namespace suvi
