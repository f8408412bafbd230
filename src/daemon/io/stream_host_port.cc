#include "daemon/io/stream_host_port.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <set>
#include <utility>

#include "base/prefetch.h"
#include "base/system_time.h"
#include "core/config/read_progress.h"
#include "core/wire/fragment.h"
#include "core/wire/stream_run.h"
#include "daemon/io/class_connection.h"
#include "daemon/io/offload_headers.h"
#include "daemon/io/peer_queue.h"
#include "daemon/io/socket_calls.h"
#include "daemon/io/stream_write.h"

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
// In progress intervals. It is at most a quarter of hold_timeout.
constexpr int kMaxFirstQueryIntervals = 4;
constexpr Duration kFileRetryInterval = std::chrono::milliseconds(100);
// Linux charges a socket buffer less than this and twice its bytes: it rounds up the sum of the
// bytes and struct skb_shared_info to a power of two, and adds struct sk_buff.
constexpr size_t kMaxMessageOverhead = 2048;

// Two batches: one read then empties the socket even after a late wake-up, and a host that reads
// once per batch interval never blocks the output. A deeper buffer would only queue frames where
// small flows cannot pass elephants.
int GetBufferSize(double batch_size) {
  return static_cast<int>(std::clamp<double>(2 * batch_size, 32 << 10, kMaxBufferSize));
}

// Returns the resulting SO_SNDBUF, which is twice the lower of `size` and net.core.wmem_max.
int SetSendBufferSize(const FileDescriptor& socket, int size) {
  SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, size);
  socklen_t option_size = sizeof size;
  CheckSystemCall(getsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &size, &option_size),
                  "getsockopt");
  return size;
}

// Linux queues a write to a Unix stream socket in buffers that it allocates whole or not at all.
// Each takes 32 KB of pages and a head of over 3 KB, or half the send buffer less 64 bytes
// (unix_stream_sendmsg). A write that reaches into the head gets its pages in one allocation.
size_t GetAtomicWriteSize(const FileDescriptor& socket, int buffer_size) {
  buffer_size = SetSendBufferSize(socket, buffer_size);
  const size_t size = std::min(34 << 10, buffer_size / 2 - 64);
  if (size < kMaxRunSize + kMaxRunPacketCount * kPrefixedHeaderSize) {
    throw OperationError(fmt::format(
        "net.core.wmem_max is {}, but a stream port needs at least 32768", buffer_size / 2));
  }
  return size;
}

// Returns 0 if there is no such file.
uint64_t ReadInode(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

FileDescriptor InheritOrListen(const std::string& path, HostIoState& state) {
  const bool is_reachable = state.socket_path == path && state.socket_inode == ReadInode(path);
  return is_reachable ? std::move(state.descriptors.at(0)) : ListenOnUnixSocket(path);
}

std::optional<IpPacket> ParseIpv4Fragment(Bytes frame) {
  const std::optional<IpPacket> packet = ParseIpFrame(frame);
  return packet && packet->is_fragment() && !packet->is_ipv6() ? packet : std::nullopt;
}

size_t GetPrefixedFrameSize(const uint8_t* prefix) {
  return kLengthPrefixSize + LoadInteger<uint32_t>(prefix);
}

// Sends each of OutputCommit::frame_message_count messages that has no msg_len yet. Their frames
// are in read_buffer, and end at a length of 0. Sets errno if it returns false.
bool SendStoredRun(ProcessCommits& commits, const FileDescriptor& socket) {
  const size_t count = commits.output.Get().frame_message_count;
  std::array<iovec, kMaxRunPacketCount> pieces;
  size_t sent_count = 0;
  uint8_t* end = commits.read_buffer.data();
  for (size_t index = 0; index < count; ++index) {
    uint8_t* const begin = end;
    // The last message has several frames only if net.core.wmem_max is too low for the run.
    do {
      end += GetPrefixedFrameSize(end);
    } while (index + 1 == count && LoadInteger<uint32_t>(end) != 0);
    pieces.at(index) = {begin, static_cast<size_t>(end - begin)};
    commits.frame_messages[index].msg_hdr = {.msg_iov = &pieces[index], .msg_iovlen = 1};
    if (commits.frame_messages[index].msg_len > 0) ++sent_count;
  }
  while (sent_count < count) {
    const int result = TEMP_FAILURE_RETRY(sendmmsg(
        socket.get(), &commits.frame_messages[sent_count], count - sent_count, MSG_NOSIGNAL));
    if (result < 0) return false;
    sent_count += result;
  }
  return true;
}

bool IsClosed(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get()};
  return poll(&entry, 1, 0) > 0;
}

}  // namespace

StreamHostPort::Input::Input(const PortStorage& storage, const HostIoState& state)
    : buffer(storage, kReadSize, /*has_stream_ended=*/
             std::ranges::count(state.connection_ids, storage.stream_commits().entry_id.Get()) == 0,
             /*defers_file=*/storage.stream_class != kDefaultClass &&
                 storage.stream_commits().entry_id.Get() == 0),
      traffic_class(storage.stream_class),
      frame_class(traffic_class),
      read_time(GetMonotonicTime()) {}

bool StreamHostPort::Input::OpenFile(TimePoint now) try {
  if (!buffer.has_file() && now >= retry_time.value_or(now)) buffer.OpenFile();
  return buffer.has_file();
} catch (const std::system_error& error) {
  if (!std::exchange(retry_time, now + kFileRetryInterval)) {
    PrintWarning(fmt::format("a connection of class {} waits: {}",
                             kTrafficClassNames[traffic_class], error.what()));
  }
  return false;
}

size_t StreamHostPort::Input::GetUnreadSize() const {
  size_t unread_size = buffer.HasFrame() ? buffer.size() : 0;
  for (const Connection& connection : connections) {
    if (int size = 0; ioctl(connection.socket.get(), FIONREAD, &size) == 0) unread_size += size;
  }
  return unread_size;
}

StreamHostPort::StreamHostPort(const std::string& path, double batch_size, Duration hold_timeout,
                               const PortStorage& storage, HostIoState inherited_state,
                               const ClassPlan& classes)
    : storage_(storage),
      buffer_size_(GetBufferSize(batch_size)),
      max_read_size_(static_cast<size_t>(std::max(2 * batch_size, kMaxBufferSize))),
      progress_interval_(GetReadProgressInterval(hold_timeout)),
      path_(path),
      listener_(InheritOrListen(path, inherited_state)),
      socket_inode_(ReadInode(path)),
      max_write_size_(GetAtomicWriteSize(listener_, buffer_size_)),
      classes_(classes),
      connections_(inputs_.emplace_back(storage, inherited_state).connections),
      active_input_(&inputs_.front()) {
  for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
    StreamCommits& commits = storage.port_commits().streams[traffic_class];
    // The input can also be a read that has yet to be committed, or a position within a frame.
    if (commits.entry_id.Get() != 0) GetInput(traffic_class, inherited_state);
  }
  listener_entry_ = storage_.holders->HoldPort(storage_.port, !inherited_state.descriptors.empty(),
                                               [this] { return ExportListener(); });
  InheritConnections(inherited_state);
}

StreamHostPort::Input& StreamHostPort::GetInput(TrafficClass traffic_class,
                                                const HostIoState& state) {
  const auto found = std::ranges::find(inputs_, traffic_class, &Input::traffic_class);
  if (found != inputs_.end()) return *found;
  Input& input = inputs_.emplace_back(storage_.SelectStreamClass(traffic_class), state);
  input.buffer.SetSuspended(true);
  return input;
}

void StreamHostPort::ActivateInput(Input& input) {
  if (active_input_ == &input) return;
  std::exchange(active_input_, &input)->buffer.SetSuspended(true);
  input.buffer.SetSuspended(false);
}

void StreamHostPort::InheritConnections(HostIoState& state) {
  PortCommits& commits = storage_.port_commits();
  for (size_t index = 0; index < state.connection_ids.size(); ++index) {
    FileDescriptor& socket = state.descriptors.at(index + 1);
    Input& input = GetInput(GetConnectionClass(socket), state);
    // A holder can have one that has been read to its end. The last such one reports its end again.
    if (state.connection_ids[index] < commits.streams[input.traffic_class].entry_id.Get()) continue;
    AddConnection(input, std::move(socket), state.connection_ids[index]);
  }
  if (!connections_.empty() && connections_.back().entry.id() == commits.output_entry_id.Get()) {
    connections_.back().unread_packets = UnreadPacketLog(commits.unread_packet_count.Get());
    FinishInterruptedRun();
  } else {
    // That client has been replaced or disconnected, and need not read the rest.
    commits.is_connection_reported.Set(false);
    storage_.counters.unread.Add(commits.unread_packet_count.Get());
    StoreUnreadCount();
  }
  if (connections_.empty()) return;
  commits.output_entry_id.Set(connections_.back().entry.id());
  is_connected_ = !IsClosed(connections_.back().socket);
  is_peer_visible_ = is_connected_ && IsPeerVisible(connections_.back().socket);
}

void StreamHostPort::AddConnection(Input& input, FileDescriptor socket, uint64_t entry_id) {
  HolderClient::Handle entry = storage_.holders->HoldConnection(storage_.port, socket, entry_id);
  SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, buffer_size_);
  // What the old connection has queued stays readable.
  if (!input.connections.empty()) shutdown(input.connections.back().socket.get(), SHUT_RDWR);
  input.connections.push_back({std::move(socket), std::move(entry)});
}

HostIoState StreamHostPort::ExportListener() const {
  HostIoState state{.socket_path = path_, .socket_inode = socket_inode_};
  state.descriptors.push_back(DuplicateDescriptor(listener_));
  return state;
}

HostIoState StreamHostPort::ExportState() const {
  HostIoState state = ExportListener();
  for (const Input& input : inputs_) {
    for (const Connection& connection : input.connections) {
      state.descriptors.push_back(DuplicateDescriptor(connection.socket));
      state.connection_ids.push_back(connection.entry.id());
    }
  }
  return state;
}

bool StreamHostPort::IsInUse() const {
  return is_connected_ || std::ranges::any_of(inputs_, [](const Input& input) {
           return input.is_open() || input.buffer.HasFrame();
         });
}

bool StreamHostPort::HasBufferedFrame(ClassSet readable_classes) const {
  return std::ranges::any_of(inputs_, [&](const Input& input) {
    return input.buffer.HasFrame() && !input.IsPaused(readable_classes);
  });
}

size_t StreamHostPort::GetMaxUnreadSize() const {
  size_t size = 0;
  for (const Input& input : inputs_) size += input.GetUnreadSize();
  return size;
}

void StreamHostPort::MarkInput() {
  for (Input& input : inputs_) input.marked_size = input.GetUnreadSize();
}

std::optional<size_t> StreamHostPort::FindMarkedInputEnd() {
  size_t size = 0;
  for (Input& input : inputs_) {
    input.marked_size = std::min(input.marked_size, input.GetUnreadSize());
    size += input.marked_size;
  }
  return inputs_.size() == 1 || size == 0 ? std::optional(size) : std::nullopt;
}

// A new descriptor has the lowest free number. A handover duplicates each, and the other ports need
// theirs, so old connections get a quarter of the process's limit.
bool StreamHostPort::CanAcceptConnection() const {
  return std::ranges::all_of(inputs_, [](const Input& input) {
    return input.connections.size() < kMinConnectionLimit ||
           (input.connections.size() < kMaxConnectionLimit &&
            input.connections.back().socket.get() < sysconf(_SC_OPEN_MAX) / 4);
  });
}

void StreamHostPort::AddToPoll(PollSet& poll_set, ClassSet readable_classes) {
  listener_status_.may_have_connection = false;
  if (CanAcceptConnection() && !storage_.holders->is_congested())
    poll_set.AddListener(listener_, listener_status_);
  for (Input& input : inputs_) {
    input.is_polled =
        !input.IsPaused(readable_classes) && input.is_open() && input.buffer.has_file();
    for (Connection& connection : input.connections) {
      const bool is_input = input.is_polled && &connection == &input.connections.front();
      const bool is_output = is_connected_ && &connection == &connections_.back();
      connection.events = 0;
      // A closed connection reports POLLHUP continuously, so it is polled only to be read.
      if (!is_input && !is_output) continue;
      const int events = (is_input ? POLLIN : 0) |
                         (is_output && is_output_blocked_ && !awaits_read_ ? POLLOUT : 0);
      poll_set.Add(connection.socket, static_cast<PollEvents>(events), connection.events);
    }
  }
}

void StreamHostPort::AddToWorkingSet(WorkingSet& working_set) const {
  working_set.Add(*this);
  working_set.Add(inputs_.front());
  if (!is_connected_) return;
  working_set.Add(connections_.back());
  working_set.Add(storage_.stream_commits());
  working_set.Add(storage_.port_commits().unread_packet_count);
}

void StreamHostPort::PreparePoll(TimePoint now) {
  if (!is_connected_ || (now < next_unread_check_time_ && !awaits_read_)) return;
  next_unread_check_time_ = now + kUnreadCheckInterval;
  unread_sample_ = connections_.back().unread_packets.SampleSocket(connections_.back().socket);
}

void StreamHostPort::BeginBatch(TimePoint now) {
  batch_time_ = now;
  for (Input& input : inputs_) {
    input.is_yielding = false;
    const bool is_empty = input.is_polled && (input.connections.front().events & ~POLLOUT) == 0;
    input.remaining_read_size = is_empty || !input.OpenFile(now) ? 0 : max_read_size_;
  }
  if (is_connected_) {
    const PollEvents events = connections_.back().events;
    if ((events & POLLOUT) != 0) is_output_blocked_ = false;
    if ((events & (POLLHUP | POLLERR)) != 0) is_connected_ = false;
    // A close with unread data sets ECONNRESET.
    has_read_ |= (events & (POLLHUP | POLLERR)) == POLLHUP;
    if ((events & POLLERR) != 0) RecordHiddenReads(connections_.back().unread_packets);
  }
  if (const auto sample = std::exchange(unread_sample_, std::nullopt); sample && is_connected_) {
    UnreadPacketLog& log = connections_.back().unread_packets;
    const uint64_t old_count = log.packet_count();
    log.RemoveReadWrites(*sample);
    RecordReads(log, old_count);
    StoreUnreadCount();
  }
  if (listener_status_.may_have_connection) AcceptConnections(now);
  CloseFinishedConnections(inputs_.front());
}

void StreamHostPort::AcceptConnections(TimePoint now) {
  while (CanAcceptConnection() && storage_.holders->CanHoldConnection(now)) {
    auto [socket, entry_id] = storage_.holders->AcceptConnection(storage_.port, listener_);
    if (!socket.is_open()) return;
    const TrafficClass traffic_class = GetConnectionClass(socket);
    Input& input = GetInput(traffic_class);
    traffic_class == kDefaultClass ? AcceptMainConnection(std::move(socket), entry_id)
                                   : AddConnection(input, std::move(socket), entry_id);
    if (input.OpenFile(now)) input.remaining_read_size = max_read_size_;
    // A client can connect faster than child processes accept, and would hold up the batch.
    if (storage_.holders->HasOpenChannel()) return;
  }
}

void StreamHostPort::AcceptMainConnection(FileDescriptor socket, uint64_t entry_id) {
  PortCommits& commits = storage_.port_commits();
  commits.is_connection_reported.Set(false);
  AddConnection(inputs_.front(), std::move(socket), entry_id);
  if (connections_.size() > 1) FinishOutput(connections_[connections_.size() - 2]);
  commits.output_entry_id.Set(connections_.back().entry.id());
  is_peer_visible_ = IsPeerVisible(connections_.back().socket);
  ++accept_count_;
  unread_size_.reset();
  is_connected_ = true;
  is_output_blocked_ = false;
  send_buffer_size_ = 0;
}

void StreamHostPort::CloseFinishedConnections(Input& input) {
  // A client that has closed only its sending side still receives.
  const bool is_main = input.traffic_class == kDefaultClass;
  const size_t kept_count = is_main && is_connected_ ? 1 : 0;
  while (input.connections.size() > kept_count && input.connections.front().is_input_finished) {
    if (is_main) FinishOutput(input.connections.front());
    input.connections.pop_front();
  }
}

void StreamHostPort::RecordReads(const UnreadPacketLog& log, uint64_t old_count) {
  if (log.packet_count() == old_count) return;
  has_read_ = true;
  awaits_read_ = false;
}

// Only a packet that was alone in the socket is known to be unread. A run is several.
void StreamHostPort::RecordHiddenReads(const UnreadPacketLog& log) {
  if (log.packet_count() == 0) return;
  has_read_ |= !std::exchange(awaits_read_, true) || log.packet_count() > 1;
}

void StreamHostPort::CountUnreadPackets(Connection& connection) {
  RecordHiddenReads(connection.unread_packets);
  storage_.counters.unread.Add(connection.unread_packets.packet_count());
  connection.unread_packets.Clear();
  StoreUnreadCount();
}

// After a shutdown the client could still read, but nothing would show whether it did.
void StreamHostPort::FinishOutput(Connection& connection) {
  const uint64_t old_count = connection.unread_packets.packet_count();
  connection.unread_packets.RemoveReadWrites(connection.socket);
  RecordReads(connection.unread_packets, old_count);
  CountUnreadPackets(connection);
}

void StreamHostPort::StoreUnreadCount(size_t offered_count) {
  storage_.port_commits().unread_packet_count.Set(
      connections_.empty() ? 0 : connections_.back().unread_packets.packet_count() + offered_count);
}

std::optional<Bytes> StreamHostPort::ReadFrame(ClassSet readable_classes) {
  while (true) {
    PerClass<Input*> inputs{};
    ClassSet waiting_classes = 0;
    for (Input& input : inputs_) {
      if (input.IsPaused(readable_classes) ||
          (!input.buffer.HasFrame() && (input.remaining_read_size == 0 || !input.is_open()))) {
        continue;
      }
      inputs[input.traffic_class] = &input;
      waiting_classes |= GetClassBit(input.traffic_class);
    }
    if (waiting_classes == 0) return std::nullopt;
    Input& selected = *inputs[scheduler_.Select(waiting_classes)];
    ActivateInput(selected);
    if (!selected.buffer.HasFrame()) {
      ReadInput(selected);
      continue;
    }
    Input* input = inputs_.size() == 1 ? &selected : KeepFragmentOrder(selected);
    if (input == nullptr) continue;
    const Bytes frame = TakeFrames(*input);
    scheduler_.Charge(selected.traffic_class, frame.size(), waiting_classes,
                      classes_.minimum_shares);
    return frame;
  }
}

Bytes StreamHostPort::TakeFrames(Input& input) {
  Bytes stream = input.buffer.stream();
  Bytes frame = input.buffer.TakeFrame();
  input.frame_class = classes_.ClassifyFrame(frame);
  // The frames before the mark can have other permits than those after it.
  if (input.marked_size > 0) {
    stream = stream.first(std::clamp(input.marked_size, kLengthPrefixSize, stream.size()));
  }
  size_t count = CountRunFrames(stream, 2);
  if (count > 1) {
    const FlowKey flow = GetFlowKey(ParseIpFrame(frame).value());
    const size_t max_count = run_policy_.get_max_count(flow, input.frame_class);
    count = CountRunFrames(stream, max_count);
    if (count > 1 && count == max_count)
      input.run_size = count * (kLengthPrefixSize + frame.size());
  }
  input_packet_count_ = count;
  input.marked_size -= std::min(input.marked_size, count * (kLengthPrefixSize + frame.size()));
  if (count == 1) return frame;
  for (size_t index = 1; index < count; ++index) input.buffer.TakeFrame();
  thread_local std::vector<uint8_t> run_buffer;
  return JoinRunFrames(stream, count, run_buffer);
}

bool StreamHostPort::FillInput(Input& input) {
  while (!input.buffer.HasFrame() && input.is_open() && input.remaining_read_size > 0) {
    ActivateInput(input);
    ReadInput(input);
  }
  return input.buffer.HasFrame();
}

// An earlier process, or this one while it had one input, may have taken a part of a datagram.
void StreamHostPort::FindOpenDatagrams() {
  datagrams_.emplace();
  for (Input& input : inputs_) {
    if (!FillInput(input)) continue;
    std::set<uint64_t> unread_hashes;
    for (FrameCursor cursor{input.buffer.stream()}; cursor.FindFrame(), cursor.HasFrame();) {
      const std::optional<IpPacket> fragment = ParseIpv4Fragment(cursor.TakeFrame());
      if (fragment && unread_hashes.insert(FragmentInfo(*fragment).datagram_hash).second &&
          fragment->is_later_fragment()) {
        datagrams_->Reopen(input.traffic_class, *fragment, get_destination_(GetFlowKey(*fragment)),
                           batch_time_);
      }
    }
  }
}

std::vector<uint8_t> StreamHostPort::Input::PeekStream() const {
  std::vector<uint8_t> stream(buffer.stream().begin(), buffer.stream().end());
  if (!is_open()) return stream;
  // That takes a largest datagram with the headers of its fragments.
  stream.resize(buffer.size() + 2 * kMaxFrameSize);
  const ssize_t size =
      recv(connections.front().socket.get(), &stream[buffer.size()], 2 * kMaxFrameSize, MSG_PEEK);
  stream.resize(buffer.size() + std::max<ssize_t>(size, 0));
  return stream;
}

StreamHostPort::Input* StreamHostPort::KeepFragmentOrder(Input& input) {
  std::optional<IpPacket> fragment = ParseIpv4Fragment(input.buffer.PeekFrame());
  if (!datagrams_) {
    if (fragment) FindOpenDatagrams();
    return fragment ? nullptr : &input;
  }
  const auto get_destination = [&] {
    return fragment ? get_destination_(GetFlowKey(*fragment)) : 0;
  };
  const auto find_awaited = [&](const Input& reader) {
    return &GetInput(
        datagrams_->FindAwaitedConnection(reader.traffic_class, *fragment, get_destination()));
  };
  if (fragment && datagrams_->MustDefer(input.traffic_class, *fragment, batch_time_,
                                        [&] { return input.PeekStream(); })) {
    input.is_yielding = true;
    return nullptr;
  }
  Input* source = fragment ? find_awaited(input) : &input;
  if (source != &input) {
    // A pause does not keep back the rest of a datagram that comes next, which has a bounded size.
    const bool has_frame = FillInput(*source);
    fragment = has_frame ? ParseIpv4Fragment(source->buffer.PeekFrame()) : std::nullopt;
    if (!fragment || !datagrams_->IsContinuation(source->traffic_class, *fragment) ||
        find_awaited(*source) != source) {
      input.is_yielding = !datagrams_->Expire(
          source->traffic_class, has_frame || source->GetUnreadSize() > 0, batch_time_);
      return nullptr;
    }
  }
  datagrams_->RecordFrame(source->traffic_class, fragment, get_destination(), batch_time_);
  if (fragment) {
    for (Input& other : inputs_) other.is_yielding = false;
  }
  ActivateInput(*source);
  return source;
}

void StreamHostPort::PeekFrames(TimePoint now, const std::function<void(Bytes)>& visit) {
  // Only a connection that no process has read is known to be at the start of a frame.
  const bool is_unread =
      is_connected_ && connections_.back().entry.id() > storage_.stream_commits().entry_id.Get();
  if (!is_unread || (inputs_.front().is_polled && connections_.size() == 1) ||
      now < next_peek_time_) {
    return;
  }
  next_peek_time_ = now + progress_interval_;
  std::vector<uint8_t> buffer(kReadSize);
  const ssize_t size =
      recv(connections_.back().socket.get(), buffer.data(), buffer.size(), MSG_PEEK);
  FrameCursor cursor{Bytes(buffer).first(std::max<ssize_t>(size, 0))};
  for (cursor.FindFrame(); cursor.HasFrame(); cursor.FindFrame()) visit(cursor.TakeFrame());
}

void StreamHostPort::ReadInput(Input& input) {
  FinishReading();
  Connection& connection = input.connections.front();
  storage_.port_commits().streams[input.traffic_class].entry_id.Set(connection.entry.id());
  mmsghdr& message = input.buffer.PrepareInput(input.run_size);
  const int error = recvmmsg(connection.socket.get(), &message, 1, 0, nullptr) < 0 ? errno : 0;
  input.buffer.CommitInput();
  if (const size_t size = message.msg_len; size > 0) {
    input.read_time = GetMonotonicTime();
    input.entry_id = connection.entry.id();
    const bool is_socket_empty = size < message.msg_hdr.msg_iov->iov_len;
    input.remaining_read_size -=
        is_socket_empty ? input.remaining_read_size : std::min(size, input.remaining_read_size);
  } else if (error == EAGAIN) {
    input.remaining_read_size = 0;
  } else if (error == ECONNRESET) {
    // recvmmsg reports it once, and before the data that preceded it.
    CountUnreadPackets(connection);
  } else {
    input.buffer.FinishStream();
    connection.is_input_finished = true;
    CloseFinishedConnections(input);
  }
}

size_t StreamHostPort::WriteFrames(std::span<const iovec> frames) {
  StoreUnreadCount(CountPrefixedPackets(frames));
  thread_local StreamWrite write;
  size_t frame_count = 0;
  size_t written_size = 0;
  size_t max_count = frames.size();
  if (awaits_read_ && is_connected_)
    max_count = std::min<size_t>(max_count, connections_.back().unread_packets.empty() ? 1 : 0);
  while (is_connected_ && frame_count < max_count) {
    const std::span<const iovec> rest = frames.first(max_count).subspan(frame_count);
    const size_t count = write.Build(is_peer_visible_ ? rest : rest.first(1), max_write_size_);
    const size_t packet_count = GetPrefixedPacketCount(rest[0].iov_base);
    const bool is_written = is_peer_visible_ || packet_count == 1
                                ? WriteAtomically(write.pieces(), write.size(), written_size)
                                : WriteRun(write.pieces(), packet_count, written_size);
    if (!is_written) break;
    written_size += write.size();
    frame_count += count;
  }
  if (frame_count > 0) {
    const size_t packet_size =
        connections_.back().unread_packets.RecordWrite(frames.first(frame_count), written_size);
    if (is_peer_visible_ && packet_size > 0) unread_size_ = unread_size_.value_or(0) + packet_size;
  }
  StoreUnreadCount();
  if (std::exchange(is_reset_, false)) CountUnreadPackets(connections_.back());
  is_output_blocked_ = frame_count < frames.size();
  // Otherwise the first query of each connection would look like a read.
  if (is_output_blocked_ && is_connected_ && !unread_size_) unread_size_ = QueryUnreadSize();
  // A written frame shows progress without a query, for which the kernel walks all Unix sockets.
  // This batch may have waited for a core since poll_time_, so the next one starts the interval.
  if (frame_count > 0)
    next_progress_time_ = poll_time_ + kMaxFirstQueryIntervals * progress_interval_;
  return frame_count;
}

std::optional<uint32_t> StreamHostPort::QueryUnreadSize() const {
  return (is_peer_visible_ ? QueryPeerUnreadSize
                           : QueryUnfinishedWriteSize)(connections_.back().socket);
}

bool StreamHostPort::HasUnreadFrames() const {
  return is_connected_ &&
         connections_.back().unread_packets.SampleSocket(connections_.back().socket) > 0U;
}

bool StreamHostPort::PollReadProgress(TimePoint now) {
  poll_time_ = now;
  next_progress_time_ = std::min(next_progress_time_, now + progress_interval_);
  if (std::exchange(has_read_, false)) return true;
  if (!is_connected_ || !is_output_blocked_ || now < next_progress_time_) return false;
  next_progress_time_ = now + progress_interval_;
  const std::optional<uint32_t> unread_size = QueryUnreadSize();
  if (!unread_size) return false;
  const std::optional<uint64_t> expected_size = std::exchange(unread_size_, unread_size);
  return is_peer_visible_ && expected_size ? unread_size < expected_size
                                           : unread_size != expected_size;
}

bool StreamHostPort::WriteAtomically(std::span<const iovec> pieces, size_t size,
                                     size_t written_size) {
  pieces = JoinSmallPieces(pieces);
  // Frames that waited for their link have left the cache, and the kernel would fetch them one by
  // one.
  for (const iovec& piece :
       pieces.first(written_size > 0 ? 0 : std::min(pieces.size(), kMaxPrefetchedFrameCount))) {
    PrefetchBytes(piece.iov_base, piece.iov_len);
  }
  const msghdr header{.msg_iov = const_cast<iovec*>(pieces.data()), .msg_iovlen = pieces.size()};
  OutputCommit& commit =
      storage_.commits.output.Set({storage_.counters.commits.count.Get(), written_size, {header}});
  if (sendmmsg(connections_.back().socket.get(), &commit.message, 1, MSG_NOSIGNAL) == 1) {
    // The next start finishes the write from msg_len, and the client never gets a damaged stream.
    if (commit.message.msg_len != size) {
      shutdown(connections_.back().socket.get(), SHUT_RDWR);
      throw OperationError(
          fmt::format("the kernel has split a write of {} bytes to {}", size, path_));
    }
    return true;
  }
  HandleWriteError();
  return false;
}

void StreamHostPort::HandleWriteError() {
  is_reset_ = errno == ECONNRESET;
  if (errno == EPIPE || is_reset_) is_connected_ = false;
}

// Linux takes a message while the socket's charge is below SO_SNDBUF, and reports POLLOUT from a
// quarter of that down.
size_t StreamHostPort::ReserveMessages(size_t count, size_t max_size) {
  const FileDescriptor& socket = connections_.back().socket;
  const size_t max_charge = 2 * max_size + kMaxMessageOverhead;
  const size_t min_buffer_size = count * max_charge * 4 / 3;
  if (send_buffer_size_ < min_buffer_size) {
    send_buffer_size_ = SetSendBufferSize(
        socket, std::max(buffer_size_, static_cast<int>(min_buffer_size / 2 + 1)));
  }
  const size_t charge = QueryUnfinishedWriteSize(socket).value_or(send_buffer_size_);
  if (charge >= send_buffer_size_) return 0;
  const size_t available_count = 1 + (send_buffer_size_ - charge - 1) / max_charge;
  if (available_count >= count) return count;
  return charge > send_buffer_size_ / 4 ? 0 : available_count;
}

// A signal can end sendmmsg after any message. So the frames go through read_buffer, from which the
// next process sends the rest, into the room that this one has reserved.
bool StreamHostPort::WriteRun(std::span<const iovec> pieces, size_t frame_count,
                              size_t written_size) {
  // No frame of a run is larger than the first.
  const size_t message_count = ReserveMessages(
      frame_count, GetPrefixedFrameSize(static_cast<const uint8_t*>(pieces[0].iov_base)));
  if (message_count == 0) return false;
  ProcessCommits& commits = storage_.commits;
  OutputCommit& commit = commits.output.Set({storage_.counters.commits.count.Get(), written_size});
  commits.BeginRead();
  uint8_t* end = commits.read_buffer.data();
  for (const iovec& piece : pieces) {
    end = std::copy_n(static_cast<const uint8_t*>(piece.iov_base), piece.iov_len, end);
  }
  StoreInteger<uint32_t>(end, 0);
  std::fill_n(commits.frame_messages.begin(), message_count, mmsghdr{});
  OrderStores();
  commit.frame_message_count = message_count;
  if (SendStoredRun(commits, connections_.back().socket)) return true;
  HandleWriteError();
  if (commits.frame_messages[0].msg_len == 0) return false;
  // The client has closed within the run, and sendmmsg may have taken the ECONNRESET.
  shutdown(connections_.back().socket.get(), SHUT_RDWR);
  is_reset_ = true;
  is_connected_ = false;
  return true;
}

// If that fails, the core counts the run as in_doubt.
void StreamHostPort::FinishInterruptedRun() {
  const OutputCommit& commit = storage_.commits.output.Get();
  if (commit.frame_message_count == 0 || storage_.commits.frame_messages[0].msg_len == 0 ||
      commit.commit_count != storage_.counters.commits.count.Get() ||
      storage_.counters.last_host_write.port != storage_.port) {
    return;
  }
  const FileDescriptor& socket = connections_.back().socket;
  SetSendBufferSize(socket, INT_MAX / 2);
  SendStoredRun(storage_.commits, socket);
  SetSendBufferSize(socket, buffer_size_);
}

}  // namespace suvi
