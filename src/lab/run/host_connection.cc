#include "lab/run/host_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "core/wire/byte_io.h"
#include "core/wire/ip_packet.h"
#include "daemon/io/class_connection.h"
#include "daemon/io/socket_calls.h"
#include "lab/workload/class_queues.h"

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
      batch_interval_(batch_interval),
      separate_classes_(host.GetSeparateClasses()) {}

FileDescriptor HostConnection::Connect(TrafficClass traffic_class) const {
  FileDescriptor connection(
      CheckSystemCall(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  SetSocketOption(connection, SOL_SOCKET, SO_SNDBUF, send_buffer_size_);
  if (traffic_class != kDefaultClass) BindClassAddress(connection, traffic_class);
  if (ConnectUnixSocket(connection, socket_path_) == 0) return connection;
  // The ToR is dead or starting, or its backlog is full.
  if (errno != ECONNREFUSED && errno != ENOENT && errno != EAGAIN) {
    CheckSystemCall(-1, socket_path_.c_str());
  }
  return {};
}

void HostConnection::ConnectIfDue(TimePoint now) {
  if (socket().is_open() || now < retry_time_) return;
  outputs_[kDefaultClass].socket = Connect(kDefaultClass);
  if (socket().is_open()) {
    host_.SetConnected(now, true);
  } else {
    retry_time_ = now + kReconnectInterval;
  }
}

void HostConnection::Disconnect(TimePoint now) {
  for (Output& output : outputs_) {
    output.socket = {};
    output.written_size = 0;
  }
  partial_input_.clear();
  retry_time_ = now + kReconnectInterval;
  host_.SetConnected(now, false);
}

void HostConnection::ReadFrames(TimePoint now, MutableBytes buffer) {
  while (socket().is_open()) {
    std::ranges::copy(partial_input_, buffer.begin());
    const MutableBytes space = buffer.subspan(partial_input_.size());
    const ssize_t size = recv(socket().get(), space.data(), space.size(), 0);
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

size_t HostConnection::Output::Send(Bytes frames, bool is_main) {
  const ssize_t size =
      send(socket.get(), frames.data() + written_size, frames.size() - written_size, MSG_NOSIGNAL);
  if (size > 0) written_size += size;
  // The frames wait for the next connection. ReadFrames notices the end of the main one.
  if (size < 0 && errno != EAGAIN && !is_main) {
    socket = {};
    written_size = 0;
  }
  size_t complete_size = written_size == frames.size() ? written_size : 0;
  while (const size_t record_size =
             GetRecordSize(frames.first(written_size).subspan(complete_size))) {
    complete_size += record_size;
  }
  written_size -= complete_size;
  return complete_size;
}

ClassSet HostConnection::GetWritableClasses() const {
  if (!socket().is_open()) return 0;
  const bool is_main_paused = (paused_outputs_ & GetClassBit(kDefaultClass)) != 0;
  return (is_main_paused ? separate_classes_ : kAllClasses) & ~paused_outputs_;
}

void HostConnection::RetryUnsentFrames() {
  VisitClasses(paused_outputs_, [&](TrafficClass index) {
    std::vector<uint8_t>& frames = outputs_[index].unsent_frames;
    frames.erase(frames.begin(), frames.begin() + Send(index, frames));
    if (!frames.empty()) return;
    paused_outputs_ &= ~GetClassBit(index);
    // Thousands of hosts would each keep the memory of two batches.
    frames.shrink_to_fit();
  });
}

size_t HostConnection::Send(TrafficClass index, Bytes frames) {
  Output& output = outputs_[index];
  if (!output.socket.is_open()) output.socket = Connect(index);
  return output.socket.is_open() ? output.Send(frames, /*is_main=*/index == kDefaultClass) : 0;
}

void HostConnection::WriteFrames(TimePoint now, MutableBytes buffer) {
  host_.HandleTimers(now);
  if (!socket().is_open()) return;
  RetryUnsentFrames();
  const auto select_output = [&]() -> std::optional<TrafficClass> {
    const std::optional<TrafficClass> index = host_.SelectClass(now, GetWritableClasses());
    return index && (separate_classes_ & GetClassBit(*index)) == 0 ? kDefaultClass : index;
  };
  // Each write has consecutive frames of one output.
  while (const std::optional<TrafficClass> index = select_output()) {
    size_t size = 0;
    do {
      const uint32_t frame_size = host_.WriteFrame(now, buffer.subspan(size + kLengthPrefixSize));
      StoreInteger<uint32_t>(&buffer[size], frame_size);
      size += kLengthPrefixSize + frame_size;
    } while (size + kLengthPrefixSize + kMaxHostFrameBytes <= buffer.size() &&
             select_output() == index);
    const Bytes rest = buffer.first(size).subspan(Send(*index, buffer.first(size)));
    outputs_[*index].unsent_frames.assign(rest.begin(), rest.end());
    if (!rest.empty()) paused_outputs_ |= GetClassBit(*index);
  }
  // The ToR reads once per batch, so a timer costs less than a wake-up for each of its reads.
  // Paused hosts share its expiries, since each pass of their loop polls all sockets.
  const Duration retry_interval = std::max(batch_interval_ / 2, Duration(1));
  retry_time_ = now + retry_interval - now.time_since_epoch() % retry_interval;
}

void HostConnection::Close(TimePoint now) {
  if (!socket().is_open()) return;
  bool has_unread_frames = is_paused();
  for (Output& output : outputs_) {
    if (!output.socket.is_open()) continue;
    int unread_size = 0;
    CheckSystemCall(ioctl(output.socket.get(), SIOCOUTQ, &unread_size), "SIOCOUTQ");
    has_unread_frames |= unread_size > 0;
    output.socket = {};
  }
  if (has_unread_frames) Disconnect(now);
}

TimePoint HostConnection::GetDeadline() const {
  const TimePoint deadline = host_.GetDeadline(GetWritableClasses());
  return socket().is_open() && !is_paused() ? deadline : std::min(retry_time_, deadline);
}

}  // namespace suvi
