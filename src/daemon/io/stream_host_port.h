#pragma once

#include <deque>
#include <list>
#include <string>

#include "core/config/class_plan.h"
#include "daemon/holder/holder_client.h"
#include "daemon/io/connection_datagrams.h"
#include "daemon/io/destination_function.h"
#include "daemon/io/frame_buffer.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/run_policy.h"
#include "daemon/io/unread_packet_log.h"

namespace suvi {

// A host port on a Unix stream socket, with the framing of QEMU's -netdev stream.
//
// Output goes to the newest connection. Input comes from the oldest one until its end, so frames
// keep their order across a reconnection. A new connection ends the input of its predecessor.
//
// The same holds for the input of each class's own connections; see class_connection.h.
// ClassScheduler chooses among them. Each pauses while the class of its last frame is not readable.
//
// A close with unread frames hides how many the client has read. So the following clients get one
// frame at a time, until one of them is seen to read a packet.
//
// The listener and the connections outlive the process. The holders get each connection even if
// the process is killed as it accepts, every write ends at a frame's end, and all else is in the
// PortStorage. So a handover and a start after a crash are the same here.
class StreamHostPort final : public HostPortIo {
 public:
  // `batch_size` is the number of bytes that the host link carries in one batch interval.
  // `classes` must outlive the port.
  StreamHostPort(const std::string& path, double batch_size, Duration hold_timeout,
                 const PortStorage& storage, HostIoState inherited_state = {},
                 const ClassPlan& classes = kDefaultClassPlan);

  void SetRunPolicy(RunPolicy policy) { run_policy_ = std::move(policy); }
  void SetDestinationFunction(DestinationFunction function) {
    get_destination_ = std::move(function);
  }

  void AddToPoll(PollSet& poll_set, ClassSet readable_classes) override;
  void AddToWorkingSet(WorkingSet& working_set) const override;
  void PreparePoll(TimePoint now) override;
  void BeginBatch(TimePoint now) override;
  [[nodiscard]] bool is_tap() const override { return false; }
  [[nodiscard]] uint64_t connection_id() const override {
    return is_connected_ ? accept_count_ : 0;
  }
  [[nodiscard]] bool HasBufferedFrame(ClassSet readable_classes) const override;
  [[nodiscard]] size_t GetMaxUnreadSize() const override;
  void MarkInput() override;
  std::optional<size_t> FindMarkedInputEnd() override;
  std::optional<Bytes> ReadFrame(ClassSet readable_classes) override;
  void FinishReading() override {
    for (Input& input : inputs_) input.buffer.ReleaseReadBuffer();
  }
  [[nodiscard]] TimePoint input_time() const override { return active_input_->read_time; }
  [[nodiscard]] size_t input_packet_count() const override { return input_packet_count_; }
  // A class's connection belongs to the client if it is newer than the main one.
  [[nodiscard]] bool IsInputStale() const override {
    return !is_connected_ || active_input_->entry_id < connections_.back().entry.id();
  }
  void PeekFrames(TimePoint now, const std::function<void(Bytes)>& visit) override;
  size_t WriteFrames(std::span<const iovec> frames) override;
  [[nodiscard]] bool HasUnreadFrames() const override;
  bool PollReadProgress(TimePoint now) override;
  [[nodiscard]] bool IsInUse() const override;
  [[nodiscard]] HostIoState ExportState() const override;

 private:
  struct Connection {
    FileDescriptor socket;
    HolderClient::Handle entry;
    PollEvents events = 0;
    bool is_input_finished = false;
    UnreadPacketLog unread_packets;
  };

  // The connections of one class.
  struct Input {
    Input(const PortStorage& storage, const HostIoState& state);

    // Returns false while the file system has no space for the buffer's file.
    bool OpenFile(TimePoint now);

    [[nodiscard]] bool is_open() const {
      return !connections.empty() && !connections.front().is_input_finished;
    }
    [[nodiscard]] bool IsPaused(ClassSet readable_classes) const {
      return (readable_classes & GetClassBit(frame_class)) == 0 || is_yielding;
    }
    [[nodiscard]] size_t GetUnreadSize() const;
    // The buffer's bytes, and the first that follow them in the socket.
    [[nodiscard]] std::vector<uint8_t> PeekStream() const;

    FrameBuffer buffer;
    size_t remaining_read_size = 0;
    TrafficClass traffic_class;
    // Of the last frame.
    TrafficClass frame_class;
    bool is_polled = false;
    // Its next frame is a fragment that waits for another input's, or for the rest of its datagram.
    bool is_yielding = false;
    TimePoint read_time;
    // For OpenFile, after a failure.
    std::optional<TimePoint> retry_time;
    // Of the connection that `buffer` was read from; 0 if that is unknown.
    uint64_t entry_id = 0;
    // See MarkInput.
    size_t marked_size = 0;
    // In the stream, of the last run that had its most packets. Reads of a multiple of it cut no
    // further such run short.
    size_t run_size = 0;
    std::deque<Connection> connections;
  };

  // Creates it if it is missing, which cannot fail for a class that no process has read.
  Input& GetInput(TrafficClass traffic_class, const HostIoState& state = {});
  void ActivateInput(Input& input);
  [[nodiscard]] bool CanAcceptConnection() const;
  [[nodiscard]] HostIoState ExportListener() const;
  void InheritConnections(HostIoState& state);
  void AddConnection(Input& input, FileDescriptor socket, uint64_t entry_id);
  void AcceptConnections(TimePoint now);
  void AcceptMainConnection(FileDescriptor socket, uint64_t entry_id);
  // Returns the input whose next frame must be taken for `input`, which is then active and has that
  // frame recorded, or null if the caller must select again.
  Input* KeepFragmentOrder(Input& input);
  void FindOpenDatagrams();
  // Reads the input if it has no frame, and returns whether it then has one.
  bool FillInput(Input& input);
  // Takes the next frame, or the next few as one with a packet run.
  Bytes TakeFrames(Input& input);
  void ReadInput(Input& input);
  void CloseFinishedConnections(Input& input);
  // Call it after RemoveReadWrites, with the packet_count of `log` before that.
  void RecordReads(const UnreadPacketLog& log, uint64_t old_count);
  // For a connection whose output has ended.
  void RecordHiddenReads(const UnreadPacketLog& log);
  // For a connection that takes no more output. Only the newest can have uncounted packets.
  void CountUnreadPackets(Connection& connection);
  // The same, if the socket's ECONNRESET has not been taken.
  void FinishOutput(Connection& connection);
  [[nodiscard]] std::optional<uint32_t> QueryUnreadSize() const;
  // For the next start after a crash. `offered_count` frames are about to be written.
  void StoreUnreadCount(size_t offered_count = 0);
  // Writes all of `pieces`, which have `size` bytes, or none. `written_size` bytes of the
  // WriteFrames call precede them.
  bool WriteAtomically(std::span<const iovec> pieces, size_t size, size_t written_size);
  // The same for a run with `frame_count` packets, of which each gets its own socket buffer.
  bool WriteRun(std::span<const iovec> pieces, size_t frame_count, size_t written_size);
  void FinishInterruptedRun();
  // Returns the number of messages of up to `max_size` bytes that the socket is certain to take,
  // up to `count`. It is 0 if a poll for POLLOUT should come first.
  size_t ReserveMessages(size_t count, size_t max_size);
  void HandleWriteError();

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
  const ClassPlan& classes_;
  // The first is that of the main connections. A class gets one with its first connection.
  std::list<Input> inputs_;
  // The main ones.
  std::deque<Connection>& connections_;
  // The only one whose buffer is not suspended.
  Input* active_input_;
  ClassScheduler scheduler_;
  RunPolicy run_policy_;
  DestinationFunction get_destination_ = [](const FlowKey& /*flow*/) { return 0; };
  // From the first IPv4 fragment that the port takes while it has several inputs.
  std::optional<ConnectionDatagrams> datagrams_;
  TimePoint batch_time_;
  size_t input_packet_count_ = 1;
  // The id 1 is that of an inherited connection, even of one that has ended.
  uint64_t accept_count_ = 1;
  TimePoint next_peek_time_;

  bool is_connected_ = false;
  // Otherwise only whole writes show that the host reads, so each frame gets a write of its own.
  bool is_peer_visible_ = false;
  bool is_output_blocked_ = false;
  // The SO_SNDBUF of the newest connection, or 0 before ReserveMessages has read it.
  size_t send_buffer_size_ = 0;
  // The running WriteFrames has taken the socket's ECONNRESET.
  bool is_reset_ = false;
  // Since the last PollReadProgress, a client has read a packet, or may have before it closed.
  bool has_read_ = false;
  // From a close with unread packets until a packet is read, the socket gets one frame at a time.
  bool awaits_read_ = false;
  // Of the latest PollReadProgress.
  TimePoint poll_time_;
  TimePoint next_progress_time_;
  // What QueryUnreadSize last returned. For a visible peer it also counts the IP packets written
  // since, so that a new connection needs no query until it stays blocked.
  std::optional<uint64_t> unread_size_;
  TimePoint next_unread_check_time_;
  // From PreparePoll to BeginBatch; see UnreadPacketLog::SampleSocket.
  std::optional<uint32_t> unread_sample_;
};

}  // namespace suvi
