#include "daemon/io/stream_host_port.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/prefetch.h"
#include "base/system_time.h"
#include "core/config/read_progress.h"
#include "daemon/io/peer_queue.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

// Further clients wait in the listener's backlog until old connections have been read. The lower
// count applies while descriptors are scarce.
constexpr size_t kMinConnectionLimit = 8;
constexpr size_t kMaxConnectionLimit = 4096;
constexpr double kMaxBufferSize = 256 << 10;
// Small enough that the frames are still in the cache when they are taken.
constexpr size_t kReadSize = 44 << 10;
// Longer writes come from fast links, whose frames are still in the cache.
constexpr size_t kMaxPrefetchedFrameCount = 20;
// The counter `unread` can include what a client has read for this long before it closed.
constexpr Duration kUnreadCheckInterval = std::chrono::milliseconds(10);

// Two batches: one read then empties the socket even after a late wake-up, and a host that reads
// once per batch interval never blocks the output. A deeper buffer would only queue frames where
// small flows cannot pass elephants.
int GetBufferSize(double batch_size) {
  return static_cast<int>(std::clamp<double>(2 * batch_size, 32 << 10, kMaxBufferSize));
}

}  // namespace

StreamHostPort::StreamHostPort(const std::string& path, double batch_size, Duration hold_timeout,
                               const PortStorage& storage, HostIoState inherited_state)
    : storage_(storage),
      buffer_size_(GetBufferSize(batch_size)),
      max_read_size_(static_cast<size_t>(std::max(2 * batch_size, kMaxBufferSize))),
      progress_interval_(GetReadProgressInterval(hold_timeout)),
      path_(path),
      listener_(inherited_state.socket_path == path ? std::move(inherited_state.descriptors.at(0))
                                                    : ListenOnUnixSocket(path)),
      input_(storage, kReadSize, /*has_stream_ended=*/inherited_state.descriptors.size() < 2),
      input_time_(GetMonotonicTime()),
      is_connected_(inherited_state.is_connected),
      output_offset_(inherited_state.output_offset) {
  // A connection whose input had finished reports its end again.
  for (size_t index = 1; index < inherited_state.descriptors.size(); ++index) {
    FileDescriptor& socket = inherited_state.descriptors[index];
    SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, buffer_size_);
    connections_.push_back({std::move(socket)});
  }
  if (!connections_.empty()) {
    connections_.back().unread_packets = UnreadPacketLog(inherited_state.unread_packet_count);
  } else {
    // A client that the death of its ToR disconnects need not read the rest.
    storage_.counters.unread.Add(storage_.port_commits().unread_packet_count.Get());
    StoreUnreadCount();
  }
  if (input_.has_lost_framing() && HasOpenInput())
    shutdown(connections_.front().socket.get(), SHUT_RDWR);
  if (is_connected_) is_peer_visible_ = QueryPeerUnreadSize(connections_.back().socket).has_value();
}

HostIoState StreamHostPort::ExportState() const {
  HostIoState state{
      .is_connected = is_connected_, .socket_path = path_, .output_offset = output_offset_};
  state.descriptors.push_back(DuplicateDescriptor(listener_));
  for (const Connection& connection : connections_) {
    state.descriptors.push_back(DuplicateDescriptor(connection.socket));
    state.unread_packet_count = connection.unread_packets.packet_count();
  }
  return state;
}

bool StreamHostPort::HasOpenInput() const {
  return !connections_.empty() && !connections_.front().is_input_finished;
}

// A new descriptor has the lowest free number. A handover duplicates each, and the other ports need
// theirs, so old connections get a quarter of the process's limit.
bool StreamHostPort::CanAcceptConnection() const {
  return connections_.size() < kMinConnectionLimit ||
         (connections_.size() < kMaxConnectionLimit &&
          connections_.back().socket.get() < sysconf(_SC_OPEN_MAX) / 4);
}

void StreamHostPort::AddToPoll(PollSet& poll_set, bool can_read) {
  listener_status_.may_have_connection = false;
  if (CanAcceptConnection()) poll_set.AddListener(listener_, listener_status_);
  is_input_polled_ = can_read && HasOpenInput();
  for (Connection& connection : connections_) {
    const bool is_input = is_input_polled_ && &connection == &connections_.front();
    const bool is_output = is_connected_ && &connection == &connections_.back();
    connection.events = 0;
    // A closed connection reports POLLHUP continuously, so it is polled only to be read.
    if (!is_input && !is_output) continue;
    const int events = (is_input ? POLLIN : 0) | (is_output && is_output_blocked_ ? POLLOUT : 0);
    poll_set.Add(connection.socket, static_cast<PollEvents>(events), connection.events);
  }
}

void StreamHostPort::BeginBatch(TimePoint now) {
  const bool is_input_empty = is_input_polled_ && (connections_.front().events & ~POLLOUT) == 0;
  remaining_read_size_ = is_input_empty ? 0 : max_read_size_;
  if (is_connected_) {
    const PollEvents events = connections_.back().events;
    if ((events & POLLOUT) != 0) is_output_blocked_ = false;
    if ((events & (POLLHUP | POLLERR)) != 0) is_connected_ = false;
    // A close with unread data sets ECONNRESET.
    has_read_to_end_ = (events & (POLLHUP | POLLERR)) == POLLHUP;
  }
  if (is_connected_ && now >= next_unread_check_time_) {
    next_unread_check_time_ = now + kUnreadCheckInterval;
    connections_.back().unread_packets.RemoveReadWrites(connections_.back().socket);
    StoreUnreadCount();
  }
  if (listener_status_.may_have_connection) AcceptConnections();
  CloseFinishedConnections();
}

void StreamHostPort::AcceptConnections() {
  while (CanAcceptConnection()) {
    FileDescriptor socket = AcceptConnection(listener_);
    if (!socket.is_open()) return;
    SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, buffer_size_);
    // What the old connection has queued stays readable.
    if (!connections_.empty()) {
      shutdown(connections_.back().socket.get(), SHUT_RDWR);
      FinishOutput(connections_.back());
    }
    is_peer_visible_ = QueryPeerUnreadSize(socket).has_value();
    connections_.push_back({std::move(socket)});
    ++accept_count_;
    is_connected_ = true;
    is_output_blocked_ = false;
    output_offset_ = 0;
    remaining_read_size_ = max_read_size_;
  }
}

void StreamHostPort::CloseFinishedConnections() {
  // A client that has closed only its sending side still receives.
  const size_t kept_count = is_connected_ ? 1 : 0;
  while (connections_.size() > kept_count && connections_.front().is_input_finished) {
    FinishOutput(connections_.front());
    connections_.pop_front();
  }
}

void StreamHostPort::CountUnreadPackets(Connection& connection) {
  storage_.counters.unread.Add(
      std::exchange(connection.unread_packets, UnreadPacketLog()).packet_count());
  StoreUnreadCount();
}

// After a shutdown the client could still read, but nothing would show whether it did.
void StreamHostPort::FinishOutput(Connection& connection) {
  connection.unread_packets.RemoveReadWrites(connection.socket);
  CountUnreadPackets(connection);
}

void StreamHostPort::StoreUnreadCount(size_t offered_count) {
  storage_.port_commits().unread_packet_count.Set(
      connections_.empty() ? 0 : connections_.back().unread_packets.packet_count() + offered_count);
}

std::optional<Bytes> StreamHostPort::ReadFrame() {
  while (!input_.HasFrame()) {
    if (remaining_read_size_ == 0 || !HasOpenInput()) return std::nullopt;
    ReadInput();
  }
  return input_.TakeFrame();
}

void StreamHostPort::PeekFrames(TimePoint now, const std::function<void(Bytes)>& visit) {
  // Only a connection that no process has read is known to be at the start of a frame.
  const bool is_unread = is_connected_ && accept_count_ > 1 && IsInputStale();
  if (!is_unread || (is_input_polled_ && connections_.size() == 1) || now < next_peek_time_) return;
  next_peek_time_ = now + progress_interval_;
  std::vector<uint8_t> buffer(kReadSize);
  const ssize_t size =
      recv(connections_.back().socket.get(), buffer.data(), buffer.size(), MSG_PEEK);
  FrameCursor cursor{Bytes(buffer).first(std::max<ssize_t>(size, 0))};
  for (cursor.FindFrame(); cursor.HasFrame(); cursor.FindFrame()) visit(cursor.TakeFrame());
}

void StreamHostPort::ReadInput() {
  mmsghdr& message = input_.PrepareInput();
  const int error =
      recvmmsg(connections_.front().socket.get(), &message, 1, 0, nullptr) < 0 ? errno : 0;
  input_.CommitInput();
  if (const size_t size = message.msg_len; size > 0) {
    input_time_ = GetMonotonicTime();
    input_connection_id_ = connections_.size() == 1 ? accept_count_ : 0;
    const bool is_socket_empty = size < message.msg_hdr.msg_iov->iov_len;
    remaining_read_size_ -=
        is_socket_empty ? remaining_read_size_ : std::min(size, remaining_read_size_);
  } else if (error == EAGAIN) {
    remaining_read_size_ = 0;
  } else if (error == ECONNRESET) {
    // recvmmsg reports it once, and before the data that preceded it.
    CountUnreadPackets(connections_.front());
  } else {
    input_.FinishStream();
    connections_.front().is_input_finished = true;
    CloseFinishedConnections();
  }
}

size_t StreamHostPort::WriteFrames(std::span<const iovec> frames) {
  StoreUnreadCount(frames.size());
  size_t frame_count = 0;
  const size_t earlier_size = output_offset_;
  size_t written_size = earlier_size;
  if (output_offset_ > 0 && !frames.empty()) {
    const iovec rest{static_cast<uint8_t*>(frames[0].iov_base) + output_offset_,
                     frames[0].iov_len - output_offset_};
    output_offset_ += WriteBytes({&rest, 1}, written_size);
    if (output_offset_ == frames[0].iov_len) {
      output_offset_ = 0;
      frame_count = 1;
    }
  }
  for (size_t end = frame_count;
       output_offset_ == 0 && frame_count == end && frame_count < frames.size();) {
    end = is_peer_visible_ ? frames.size() : frame_count + 1;
    output_offset_ = WriteBytes(frames.subspan(frame_count, end - frame_count), written_size);
    while (frame_count < end && output_offset_ >= frames[frame_count].iov_len) {
      output_offset_ -= frames[frame_count++].iov_len;
    }
  }
  if (written_size > earlier_size) {
    connections_.back().unread_packets.RecordWrite(frames.first(frame_count),
                                                   written_size - earlier_size);
  }
  StoreUnreadCount();
  if (std::exchange(is_reset_, false)) CountUnreadPackets(connections_.back());
  is_output_blocked_ = frame_count < frames.size();
  // A written frame shows progress without a query, for which the kernel walks all Unix sockets.
  if (frame_count > 0) next_progress_time_ = poll_time_ + progress_interval_;
  return frame_count;
}

bool StreamHostPort::PollReadProgress(TimePoint now) {
  poll_time_ = now;
  if (std::exchange(has_read_to_end_, false)) return true;
  if (!is_connected_ || !is_output_blocked_ || now < next_progress_time_) return false;
  next_progress_time_ = now + progress_interval_;
  const std::optional<uint32_t> unread_size =
      (is_peer_visible_ ? QueryPeerUnreadSize
                        : QueryUnfinishedWriteSize)(connections_.back().socket);
  return unread_size && std::exchange(unread_size_, unread_size) != unread_size;
}

size_t StreamHostPort::WriteBytes(std::span<const iovec> pieces, size_t& written_size) {
  if (!is_connected_) return 0;
  pieces = JoinSmallPieces(pieces);
  // Frames that waited for their link have left the cache, and the kernel would fetch them one by
  // one.
  for (const iovec& piece : pieces.first(std::min(pieces.size(), kMaxPrefetchedFrameCount))) {
    PrefetchBytes(piece.iov_base, piece.iov_len);
  }
  const msghdr header{.msg_iov = const_cast<iovec*>(pieces.data()), .msg_iovlen = pieces.size()};
  OutputCommit& commit =
      storage_.commits.output.Set({storage_.counters.commits.count.Get(), written_size, {header}});
  if (sendmmsg(connections_.back().socket.get(), &commit.message, 1, MSG_NOSIGNAL) == 1) {
    written_size += commit.message.msg_len;
    return commit.message.msg_len;
  }
  is_reset_ = errno == ECONNRESET;
  if (errno == EPIPE || is_reset_) is_connected_ = false;
  return 0;
}

}  // namespace suvi
