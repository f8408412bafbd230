#include "lab/run/host_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "core/wire/byte_io.h"
#include "core/wire/ipv4.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr Duration kReconnectInterval = std::chrono::milliseconds(5);

// Returns the size of the first frame of `stream` with its length field, or 0 if it is incomplete.
size_t GetRecordSize(Bytes stream) {
  if (stream.size() < kLengthPrefixSize) return 0;
  const size_t size = kLengthPrefixSize + LoadInteger<uint32_t>(stream.data());
  return size <= stream.size() ? size : 0;
}

// Calls `visit` for each complete frame of `stream`, and returns the bytes that follow them.
template <typename Visitor>
Bytes VisitFrames(Bytes stream, Visitor visit) {
  while (const size_t record_size = GetRecordSize(stream)) {
    visit(stream.first(record_size).subspan(kLengthPrefixSize));
    stream = stream.subspan(record_size);
  }
  return stream;
}

// Two batches, which the kernel doubles to cover its own overhead. Frames in the socket cannot be
// passed, so a deeper buffer would hold small flows behind elephants.
int GetSendBufferSize(Rate link_rate, Duration batch_interval) {
  return static_cast<int>(
      std::clamp<double>(2 * link_rate.GetBytesIn(batch_interval), 8 << 10, 1 << 20));
}

}  // namespace

HostConnection::HostConnection(TrafficHost& host, std::string socket_path, Rate link_rate,
                               Duration batch_interval)
    : host_(host),
      socket_path_(std::move(socket_path)),
      send_buffer_size_(GetSendBufferSize(link_rate, batch_interval)),
      batch_interval_(batch_interval) {}

void HostConnection::ConnectIfDue(TimePoint now) {
  if (socket_.is_open() || now < retry_time_) return;
  FileDescriptor socket(
      CheckSystemCall(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, send_buffer_size_);
  if (ConnectUnixSocket(socket, socket_path_) < 0) {
    // The ToR is dead or starting, or its backlog is full.
    if (errno != ECONNREFUSED && errno != ENOENT && errno != EAGAIN) {
      CheckSystemCall(-1, socket_path_.c_str());
    }
    retry_time_ = now + kReconnectInterval;
    return;
  }
  socket_ = std::move(socket);
  host_.SetConnected(now, true);
}

void HostConnection::Disconnect(TimePoint now) {
  socket_ = {};
  partial_input_.clear();
  written_size_ = 0;
  retry_time_ = now + kReconnectInterval;
  host_.SetConnected(now, false);
}

void HostConnection::ReadFrames(TimePoint now, MutableBytes buffer) {
  while (socket_.is_open()) {
    std::ranges::copy(partial_input_, buffer.begin());
    const MutableBytes space = buffer.subspan(partial_input_.size());
    const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    // A Unix socket reports its end or ECONNRESET only after the data before it.
    if (size <= 0) return Disconnect(now);

    const Bytes input = buffer.first(partial_input_.size() + size);
    VisitFrames(input, [&](Bytes frame) { host_.PrefetchReceivedFlow(frame); });
    const Bytes stream = VisitFrames(input, [&](Bytes frame) { host_.HandleFrame(now, frame); });
    if (stream.size() > kLengthPrefixSize + kMaxHostFrameBytes) {
      throw OperationError(socket_path_ + " sent a frame above the largest host MTU");
    }
    partial_input_.assign(stream.begin(), stream.end());
    if (static_cast<size_t>(size) < space.size()) return;
  }
}

size_t HostConnection::Send(Bytes frames) {
  // After an error the frames wait, and ReadFrames notices the end of the connection.
  const ssize_t size = send(socket_.get(), frames.data() + written_size_,
                            frames.size() - written_size_, MSG_NOSIGNAL);
  if (size > 0) written_size_ += size;
  size_t complete_size = written_size_ == frames.size() ? written_size_ : 0;
  while (const size_t record_size =
             GetRecordSize(frames.first(written_size_).subspan(complete_size))) {
    complete_size += record_size;
  }
  written_size_ -= complete_size;
  return complete_size;
}

void HostConnection::WriteFrames(TimePoint now, MutableBytes buffer) {
  host_.HandleTimers(now);
  if (!socket_.is_open()) return;
  if (!unsent_frames_.empty()) {
    const size_t sent_size = Send(unsent_frames_);
    unsent_frames_.erase(unsent_frames_.begin(), unsent_frames_.begin() + sent_size);
    // Thousands of hosts would each keep the memory of two batches.
    if (unsent_frames_.empty()) unsent_frames_.shrink_to_fit();
  }
  for (bool is_buffer_full = true; is_buffer_full && unsent_frames_.empty();) {
    size_t size = 0;
    while (!(is_buffer_full = size + kLengthPrefixSize + kMaxHostFrameBytes > buffer.size())) {
      const uint32_t frame_size = host_.PollFrame(now, buffer.subspan(size + kLengthPrefixSize));
      if (frame_size == 0) break;
      StoreInteger<uint32_t>(&buffer[size], frame_size);
      size += kLengthPrefixSize + frame_size;
    }
    if (size == 0) break;
    const Bytes rest = buffer.first(size).subspan(Send(buffer.first(size)));
    unsent_frames_.assign(rest.begin(), rest.end());
  }
  // The ToR reads once per batch, so a timer costs less than a wake-up for each of its reads.
  // Paused hosts share its expiries, since each pass of their loop polls all sockets.
  const Duration retry_interval = std::max(batch_interval_ / 2, Duration(1));
  retry_time_ = now + retry_interval - now.time_since_epoch() % retry_interval;
}

void HostConnection::Close(TimePoint now) {
  if (!socket_.is_open()) return;
  int unread_size = 0;
  CheckSystemCall(ioctl(socket_.get(), SIOCOUTQ, &unread_size), "SIOCOUTQ");
  if (unread_size > 0 || !unsent_frames_.empty()) Disconnect(now);
  socket_ = {};
}

TimePoint HostConnection::GetDeadline() const {
  if (socket_.is_open() && unsent_frames_.empty()) return host_.GetDeadline(true);
  return std::min(retry_time_, host_.GetDeadline(false));
}

}  // namespace suvi
