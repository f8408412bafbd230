#pragma once

#include <deque>
#include <string>

#include "daemon/holder/holder_client.h"
#include "daemon/io/frame_buffer.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/unread_packet_log.h"

namespace suvi {

// A host port on a Unix stream socket, with the framing of QEMU's -netdev stream.
//
// Output goes to the newest connection. Input comes from the oldest one until its end, so frames
// keep their order across a reconnection. A new connection ends the input of its predecessor.
//
// The listener and the connections outlive the process. The holders have each connection before it
// is read or written, every write ends at a frame's end, and all else is in the PortStorage. So a
// handover and a start after a crash are the same here.
class StreamHostPort final : public HostPortIo {
 public:
  // `batch_size` is the number of bytes that the host link carries in one batch interval.
  StreamHostPort(const std::string& path, double batch_size, Duration hold_timeout,
                 const PortStorage& storage, HostIoState inherited_state = {});

  void AddToPoll(PollSet& poll_set, bool can_read) override;
  void BeginBatch(TimePoint now) override;
  [[nodiscard]] bool is_tap() const override { return false; }
  [[nodiscard]] uint64_t connection_id() const override {
    return is_connected_ ? accept_count_ : 0;
  }
  [[nodiscard]] bool HasBufferedFrame() const override { return input_.HasFrame(); }
  [[nodiscard]] size_t GetBufferedSize() const override { return input_.size(); }
  std::optional<Bytes> ReadFrame() override;
  void FinishReading() override { input_.ReleaseReadBuffer(); }
  [[nodiscard]] TimePoint input_time() const override { return input_time_; }
  [[nodiscard]] bool IsInputStale() const override {
    return !is_connected_ || input_connection_id_ != accept_count_;
  }
  void PeekFrames(TimePoint now, const std::function<void(Bytes)>& visit) override;
  size_t WriteFrames(std::span<const iovec> frames) override;
  bool PollReadProgress(TimePoint now) override;
  [[nodiscard]] bool IsInUse() const override {
    return is_connected_ || HasOpenInput() || input_.HasFrame();
  }
  [[nodiscard]] HostIoState ExportState() const override;

 private:
  struct Connection {
    FileDescriptor socket;
    HolderClient::Handle entry;
    PollEvents events = 0;
    bool is_input_finished = false;
    UnreadPacketLog unread_packets;
  };

  [[nodiscard]] bool HasOpenInput() const;
  [[nodiscard]] bool CanAcceptConnection() const;
  [[nodiscard]] HostIoState ExportListener() const;
  void InheritConnections(HostIoState& state);
  void AddConnection(FileDescriptor socket, uint64_t inherited_id);
  void AcceptConnections(TimePoint now);
  void ReadInput();
  void CloseFinishedConnections();
  // For a connection that takes no more output. Only the newest can have uncounted packets.
  void CountUnreadPackets(Connection& connection);
  // The same, if the socket's ECONNRESET has not been taken.
  void FinishOutput(Connection& connection);
  // For the next start after a crash. `offered_count` frames are about to be written.
  void StoreUnreadCount(size_t offered_count = 0);
  // Writes all of `frames`, which have `size` bytes, or none. `written_size` bytes of the
  // WriteFrames call precede them.
  bool WriteAtomically(std::span<const iovec> frames, size_t size, size_t written_size);

  PortStorage storage_;
  int buffer_size_;
  // For each batch. The host link's rate is no bound: it ignores skipped bytes, and a long batch
  // would earn the next one more input, until a batch outlasted the dead interval.
  size_t max_read_size_;
  Duration progress_interval_;
  std::string path_;
  FileDescriptor listener_;
  uint64_t socket_inode_;
  size_t max_write_size_;
  HolderClient::Handle listener_entry_;
  ListenerStatus listener_status_;
  std::deque<Connection> connections_;
  // The id 1 is that of an inherited connection, even of one that has ended.
  uint64_t accept_count_ = 1;
  // Of the connection that input_ was read from; 0 if it was not the newest, or is unknown.
  uint64_t input_connection_id_ = 0;

  FrameBuffer input_;
  TimePoint input_time_;
  TimePoint next_peek_time_;
  bool is_input_polled_ = false;
  size_t remaining_read_size_ = 0;

  bool is_connected_ = false;
  // Otherwise only whole writes show that the host reads, so each frame gets a write of its own.
  bool is_peer_visible_ = false;
  bool is_output_blocked_ = false;
  // The running WriteFrames has taken the socket's ECONNRESET.
  bool is_reset_ = false;
  // Since the last PollReadProgress, a client has closed with nothing unread.
  bool has_read_to_end_ = false;
  // Of the latest PollReadProgress.
  TimePoint poll_time_;
  TimePoint next_progress_time_;
  std::optional<uint32_t> unread_size_;
  TimePoint next_unread_check_time_;
};

}  // namespace suvi
