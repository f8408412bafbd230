#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "lab/workload/traffic_host.h"

namespace suvi {

// Joins one traffic host to its ToR's stream socket, and connects again when the connection breaks.
// All calls borrow `buffer`, of at least kBufferSize bytes, so that a thread's hosts share one
// buffer that stays in the cache.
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
  // The socket has refused frames.
  [[nodiscard]] bool is_paused() const { return !unsent_frames_.empty(); }
  [[nodiscard]] const FileDescriptor& socket() const { return socket_; }
  [[nodiscard]] const TrafficHost& host() const { return host_; }

 private:
  // Writes `frames` from written_size_ on. Returns the size of the frames that are now completely
  // written, and leaves the written part of the next one in written_size_.
  size_t Send(Bytes frames);
  void Disconnect(TimePoint now);

  TrafficHost& host_;
  std::string socket_path_;
  int send_buffer_size_;
  Duration batch_interval_;
  FileDescriptor socket_;
  // For the next attempt to connect or to write unsent_frames_.
  TimePoint retry_time_;
  // The start of a frame whose rest has not arrived.
  std::vector<uint8_t> partial_input_;
  // Frames that the socket refused. A new connection gets them from their start.
  std::vector<uint8_t> unsent_frames_;
  size_t written_size_ = 0;
};

}  // namespace suvi
