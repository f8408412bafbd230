#include "daemon/io/link_sockets.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "core/link/size_discovery.h"
#include "core/wire/heartbeat.h"
#include "daemon/io/peer_queue.h"
#include "daemon/io/socket_calls.h"
#include "daemon/io/socket_diagnostics.h"

namespace suvi {
namespace {

constexpr uint32_t kPortIndexOffset = 2;
// In the first byte of the port index.
constexpr uint8_t kDeferrableFlag = 0x80;
// The least that the kernel charges to a receive buffer for one datagram.
constexpr size_t kMinDatagramCharge = 512;

bool IsDirectLink(Endpoint endpoint, Endpoint neighbor) {
  return IsLoopback(endpoint.address) && neighbor.address == endpoint.address;
}

// 127.165.195.127 for 127.0.0.1. The mask is irregular, so that no two addresses of a numbering
// plan differ by it.
Endpoint GetDirectEndpoint(Endpoint endpoint) {
  return {endpoint.address ^ 0xa5c37e, endpoint.port};
}

FileDescriptor OpenUdpSocket(int buffer_size, bool use_offload) {
  FileDescriptor udp_socket(
      CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  SetSocketOption(udp_socket, SOL_SOCKET, SO_RCVBUF, buffer_size);
  SetSocketOption(udp_socket, SOL_SOCKET, SO_SNDBUF, buffer_size);
  SetSocketOption(udp_socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  SetSocketOption(udp_socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  // The kernel refuses a datagram above the route's MTU, and no router fragments one, so that
  // SizeDiscovery sees its loss (RFC 8899, section 4.5).
  SetSocketOption(udp_socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (use_offload) SetSocketOption(udp_socket, SOL_UDP, UDP_GRO, 1);
  return udp_socket;
}

void BindUdpSocket(const FileDescriptor& udp_socket, Endpoint endpoint) {
  const sockaddr_in address = ToSocketAddress(endpoint);
  std::array<char, INET_ADDRSTRLEN> text{};
  inet_ntop(AF_INET, &address.sin_addr, text.data(), text.size());
  const std::string operation = fmt::format("bind UDP {}:{}", text.data(), endpoint.port);
  CheckSystemCall(
      bind(udp_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      operation.c_str());
}

// Includes the kernel's allowance for its own overhead, which doubles the requested size.
size_t GetReceiveBufferSize(const FileDescriptor& udp_socket) {
  int size = 0;
  socklen_t option_size = sizeof(size);
  CheckSystemCall(getsockopt(udp_socket.get(), SOL_SOCKET, SO_RCVBUF, &size, &option_size),
                  "getsockopt");
  return size;
}

// Makes the SO_REUSEPORT group of `udp_socket` select socket `heartbeat_index` for a heartbeat,
// socket 0 for kDeferrableFlag or without `socket_count`, and otherwise socket `1 + port index %
// socket_count`.
void SteerByPortIndex(const FileDescriptor& udp_socket, uint32_t socket_count,
                      uint32_t heartbeat_index) {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kWireVersion << 8 | kHeartbeatKind, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, heartbeat_index),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kPortIndexOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kDeferrableFlag << 8, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, std::max(socket_count, 1U)),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, std::min(socket_count, 1U)),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  SetSocketOption(udp_socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                  sock_fprog{.len = instructions.size(), .filter = instructions.data()});
}

// The same for the sockets of direct links: `port index % socket_count`.
void SteerDirectLinks(const FileDescriptor& udp_socket, uint32_t socket_count) {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kPortIndexOffset),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, socket_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  SetSocketOption(udp_socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                  sock_fprog{.len = instructions.size(), .filter = instructions.data()});
}

// The group's first socket is bound without SO_REUSEPORT, so that an endpoint in use is an error.
FileDescriptor OpenGroupMember(const FileDescriptor& first_socket, Endpoint endpoint,
                               int buffer_size, bool use_offload) {
  FileDescriptor udp_socket = OpenUdpSocket(buffer_size, use_offload);
  SetSocketOption(first_socket, SOL_SOCKET, SO_REUSEPORT, 1);
  SetSocketOption(udp_socket, SOL_SOCKET, SO_REUSEPORT, 1);
  BindUdpSocket(udp_socket, endpoint);
  return udp_socket;
}

bool HasRemoteNeighbor(const SwitchConfig& config) {
  for (size_t port = 0; port < config.ports.size(); ++port) {
    if (config.IsRemote(port)) return true;
  }
  return false;
}

// The part of a receive buffer that holds payload while `port` is saturated. The kernel rounds a
// datagram of up to 16 KB up to a power of two; see journal/switch-process.md.
double GetPayloadFraction(const SwitchConfig& config, const PortConfig& port) {
  constexpr double kMinLargeDatagramSize = 12000;
  const double datagram_size = std::min<double>(config.settings.underlay_mtu.value(),
                                                port.rate.GetBytesIn(config.batch_interval()));
  return datagram_size >= kMinLargeDatagramSize ? 2.0 / 3 : 0.5;
}

struct ReceiveMetadata {
  Duration unix_time{};
  // Zero unless GRO joined several datagrams.
  int segment_size = 0;
  // What the socket had dropped when this datagram arrived, modulo 2^32.
  uint32_t drop_count = 0;
};

ReceiveMetadata ParseControlMessages(msghdr& message) {
  ReceiveMetadata metadata;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof(time));
      metadata.unix_time = ToDuration(time);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
      std::memcpy(&metadata.drop_count, CMSG_DATA(control), sizeof(uint32_t));
    } else if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      std::memcpy(&metadata.segment_size, CMSG_DATA(control), sizeof(int));
    }
  }
  return metadata;
}

// Whether `batch` is one datagram of up to `max_size` bytes that can take kDeferrableFlag. Other
// wire versions must be able to read a hello.
bool IsRoutineProbe(const DatagramBatch& batch, size_t max_size) {
  if (!batch.is_deferrable || batch.size > std::min(max_size, batch.datagram_size)) return false;
  const iovec& header = batch.pieces.front();
  return batch.size > kPortIndexOffset &&
         !IsHello({static_cast<const uint8_t*>(header.iov_base), header.iov_len});
}

// Returns how many datagrams the kernel accepted, or nothing if the route cannot segment: its MTU
// is smaller, or it has no checksum offload.
std::optional<size_t> SendSegmented(int udp_socket, sockaddr_in& destination,
                                    const DatagramBatch& batch, int flags) {
  const auto segment_size = static_cast<uint16_t>(batch.datagram_size);
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(segment_size))> storage{};
  msghdr message = MakeMessage(destination, batch.pieces);
  message.msg_control = storage.data();
  message.msg_controllen = storage.size();
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_len = CMSG_LEN(sizeof(segment_size));
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
  if (sendmsg(udp_socket, &message, flags) >= 0) return batch.GetDatagramCount();
  if (errno == EIO || errno == EINVAL || errno == EMSGSIZE) return std::nullopt;
  return 0;
}

// Returns how many datagrams the kernel accepted.
size_t SendSeparately(int udp_socket, sockaddr_in& destination, const DatagramBatch& batch,
                      int flags) {
  std::array<mmsghdr, DatagramBatch::kMaxDatagramCount> messages;
  unsigned message_count = 0;
  ForEachDatagram(batch, [&](const DatagramBatch& datagram) {
    messages.at(message_count++).msg_hdr = MakeMessage(destination, datagram.pieces);
  });
  // sendmmsg stops at the first error. A retry would meet the same full buffer or missing route.
  return std::max(sendmmsg(udp_socket, messages.data(), message_count, flags), 0);
}

// As SendSeparately, but limited only by the interface's MTU. The kernel keeps a path MTU for 10
// minutes, and one below 576 would block the link for that long after the path has recovered.
size_t SendIgnoringPathMtu(const FileDescriptor& udp_socket, sockaddr_in& destination,
                           const DatagramBatch& batch, int flags) {
  SetSocketOption(udp_socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  const size_t sent_count = SendSeparately(udp_socket.get(), destination, batch, flags);
  SetSocketOption(udp_socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  return sent_count;
}

}  // namespace

LinkSockets::LinkSockets(const SwitchConfig& config,
                         ReasonCounters<IgnoreReason>& ignored_datagrams, int max_buffer_size,
                         UnixClock get_unix_time)
    : config_(config),
      ignored_datagrams_(ignored_datagrams),
      get_unix_time_(get_unix_time),
      neighbor_endpoints_(config.ports.size()),
      previous_receive_time_(GetMonotonicTime()) {
  UpdateNeighbors([] {});
  OpenSockets(max_buffer_size);
  for (size_t port = 0; port < config.ports.size() && !local_queue_; ++port) {
    if (!config.IsRemote(port))
      local_queue_.emplace(GetSendSocket(port), ignored_datagrams[IgnoreReason::kSendRefused]);
  }
  if (config.arp_retry_interval > Duration::zero() && HasRemoteNeighbor(config))
    carrier_watch_.emplace(config);
}

void LinkSockets::UpdateNeighbors(const std::function<void()>& change_config) {
  // CarrierWatch reads the endpoints in `config_`.
  const std::lock_guard lock(carrier_mutex_);
  change_config();
  for (size_t port = 0; port < neighbor_endpoints_.size(); ++port) {
    const Endpoint endpoint = config_.ports[port].neighbor_endpoint;
    neighbor_endpoints_[port].Set(uint64_t{endpoint.address} << 16 | endpoint.port);
  }
}

void LinkSockets::OpenSockets(int max_buffer_size) {
  // A switch that is later than the dead interval discards what it received anyway.
  double required_size = 0;
  double charged_size = 0;
  for (const PortConfig& port : config_.ports) {
    const double size = port.rate.GetBytesIn(kDeadIntervalPeriods * config_.probe_period());
    required_size += size;
    charged_size += size / GetPayloadFraction(config_, port);
  }
  // The floor covers links whose rate is raised later, and the charge for small datagrams.
  const int buffer_size =
      static_cast<int>(std::min<double>(std::max(required_size, 4e6), max_buffer_size));

  sockets_.push_back({OpenUdpSocket(buffer_size, config_.settings.udp_offload)});
  BindUdpSocket(sockets_[0].descriptor, config_.endpoint);
  const size_t granted_size = GetReceiveBufferSize(sockets_[0].descriptor);
  max_receive_call_count_ = granted_size / (kMinDatagramCharge * kReceiveSlotCount) + 1;

  const size_t port_count = std::max<size_t>(config_.ports.size(), 1);
  receive_socket_count_ =
      static_cast<size_t>(std::clamp(std::ceil(charged_size / static_cast<double>(granted_size)),
                                     1.0, static_cast<double>(port_count)));
  const bool has_remote_neighbor = HasRemoteNeighbor(config_);
  if (std::ranges::any_of(config_.ports, [&](const PortConfig& port) {
        return IsDirectLink(config_.endpoint, port.neighbor_endpoint);
      })) {
    OpenDirectSockets(receive_socket_count_, buffer_size);
    if (!has_remote_neighbor) receive_socket_count_ = 0;
  }
  const size_t count =
      has_remote_neighbor ? port_count : std::max<size_t>(receive_socket_count_, 1);
  const auto add_to_group = [&] {
    return OpenGroupMember(sockets_[0].descriptor, config_.endpoint, buffer_size,
                           config_.settings.udp_offload);
  };
  while (sockets_.size() < 1 + count) sockets_.push_back({add_to_group()});
  // Until the last socket is bound, the kernel spreads heartbeats over the others, which only
  // loses them. In the other order, the heartbeats' socket could take records.
  SteerByPortIndex(sockets_[0].descriptor, receive_socket_count_, sockets_.size());
  heartbeat_socket_ = add_to_group();
  for (Socket& socket : std::span(sockets_).first(1 + receive_socket_count_))
    receive_sockets_.push_back(&socket);
  for (Socket& socket : direct_sockets_) receive_sockets_.push_back(&socket);
}

void LinkSockets::OpenDirectSockets(size_t count, int buffer_size) {
  const Endpoint endpoint = GetDirectEndpoint(config_.endpoint);
  const bool use_offload = config_.settings.udp_offload;
  direct_sockets_.push_back({OpenUdpSocket(buffer_size, use_offload)});
  BindUdpSocket(direct_sockets_[0].descriptor, endpoint);
  while (direct_sockets_.size() < count) {
    direct_sockets_.push_back(
        {OpenGroupMember(direct_sockets_[0].descriptor, endpoint, buffer_size, use_offload)});
  }
  if (count > 1) SteerDirectLinks(direct_sockets_[0].descriptor, count);
}

msghdr LinkSockets::MakeReceiveMessage(ReceiveSlot& slot) {
  return {.msg_name = &slot.source,
          .msg_namelen = sizeof(slot.source),
          .msg_iov = &slot.buffer,
          .msg_iovlen = 1,
          .msg_control = slot.control.data(),
          .msg_controllen = slot.control.size()};
}

void LinkSockets::AddToPoll(PollSet& poll_set) {
  poll_set.AddDeferrable(sockets_[0].descriptor, sockets_[0].events);
  for (Socket* socket : std::span(receive_sockets_).subspan(1)) {
    poll_set.Add(socket->descriptor, POLLIN, socket->events);
  }
}

bool LinkSockets::HasInput() const {
  return std::ranges::any_of(receive_sockets_,
                             [](const Socket* socket) { return socket->events != 0; });
}

void LinkSockets::ReceiveDatagrams(TimePoint now, ReceiveArena& arena,
                                   const DatagramHandler& handler,
                                   const ProgressHandler& on_progress) {
  // In this order, a stall between the two readings makes datagrams seem older, so none is skipped.
  const Duration elapsed = GetMonotonicTime() - now;
  const Duration unix_now = get_unix_time_() - elapsed;
  // The sockets take turns, so that records of one age arrive together.
  for (size_t call = 0; call < max_receive_call_count_ && HasInput(); ++call) {
    for (Socket* socket : receive_sockets_) {
      if (socket->events != 0 && !ReadSocket(*socket, now, unix_now, arena, handler, on_progress))
        socket->events = 0;
    }
  }
  previous_receive_time_ = now;
}

bool LinkSockets::ReadSocket(Socket& socket, TimePoint now, Duration unix_now, ReceiveArena& arena,
                             const DatagramHandler& handler, const ProgressHandler& on_progress) {
  for (size_t index = 0; index < kReceiveSlotCount; ++index) {
    const MutableBytes buffer = arena.GetBuffer(index);
    slots_[index].buffer = {buffer.data(), buffer.size()};
    messages_[index].msg_hdr = MakeReceiveMessage(slots_[index]);
  }
  const int count =
      recvmmsg(socket.descriptor.get(), messages_.data(), kReceiveSlotCount, 0, nullptr);
  const TimePoint read_time = std::max(now, GetMonotonicTime());
  on_progress(read_time);
  Duration age{};
  for (int index = 0; index < count; ++index) {
    const ReceiveMetadata metadata = ParseControlMessages(messages_[index].msg_hdr);
    if (const auto increase = static_cast<int32_t>(metadata.drop_count - socket.drop_count);
        increase > 0) {
      socket.drop_count = metadata.drop_count;
      ignored_datagrams_[IgnoreReason::kSocketOverflow].Add(increase);
    }
    // Kernel timestamps follow the wall clock. The previous batch drained the socket, which
    // bounds the error after a step of that clock.
    age = unix_now - metadata.unix_time;
    const TimePoint arrival_time = std::clamp(now - age, previous_receive_time_, read_time);
    MutableBytes rest(static_cast<uint8_t*>(slots_[index].buffer.iov_base),
                      messages_[index].msg_len);
    const size_t segment_size = metadata.segment_size > 0 ? metadata.segment_size : rest.size();
    do {
      const MutableBytes datagram = rest.first(std::min(segment_size, rest.size()));
      if (datagram.size() > kPortIndexOffset) datagram[kPortIndexOffset] &= ~kDeferrableFlag;
      DispatchDatagram(datagram, slots_[index].source, arrival_time, handler);
      rest = rest.subspan(datagram.size());
    } while (!rest.empty());
  }
  if (count < static_cast<int>(kReceiveSlotCount)) return false;
  // Datagrams that arrive during the batch can wait for the next one. A timestamp in the future
  // precedes a backward step of the wall clock, so that datagram may be of any age.
  return age >= Duration::zero() || unix_now - age > get_unix_time_();
}

std::optional<PortIndex> LinkSockets::FindPort(Bytes datagram, const sockaddr_in& source) const {
  const Endpoint endpoint{ntohl(source.sin_addr.s_addr), ntohs(source.sin_port)};
  if (datagram.size() >= kPortIndexOffset + 2) {
    const size_t port = datagram[kPortIndexOffset] << 8 | datagram[kPortIndexOffset + 1];
    if (port < neighbor_endpoints_.size() && GetNeighborEndpoint(port) == endpoint) return port;
  }
  // The neighbor may have another version of the topology, in which this link has another index.
  for (size_t port = 0; port < neighbor_endpoints_.size(); ++port) {
    if (GetNeighborEndpoint(port) == endpoint) return port;
  }
  return std::nullopt;
}

void LinkSockets::AnswerStrayHello(Bytes datagram, const sockaddr_in& source) {
  if (!stray_hello_handler_ || !IsHello(datagram)) return;
  const auto reply = stray_hello_handler_(datagram, ntohl(source.sin_addr.s_addr));
  if (!reply) return;
  // The probe socket sends nothing else, so a reply that waits for ARP delays no link.
  sendto(sockets_[0].descriptor.get(), reply->data(), reply->size(), 0,
         reinterpret_cast<const sockaddr*>(&source), sizeof source);
}

void LinkSockets::DispatchDatagram(Bytes datagram, const sockaddr_in& source,
                                   TimePoint arrival_time, const DatagramHandler& handler) {
  const std::optional<PortIndex> port = FindPort(datagram, source);
  if (!port) {
    ignored_datagrams_[IgnoreReason::kSource].Add();
    AnswerStrayHello(datagram, source);
  } else if (datagram.size() < kPortIndexOffset + 2) {
    ignored_datagrams_[IgnoreReason::kMalformed].Add();
  } else if (!IsHeartbeat(datagram)) {
    handler(*port, datagram, arrival_time);
  }
}

std::vector<int> LinkSockets::ListHeartbeatDescriptors() const {
  std::vector<int> descriptors = {heartbeat_socket_.get()};
  for (const Socket& socket : sockets_) descriptors.push_back(socket.descriptor.get());
  if (carrier_watch_)
    std::ranges::copy(carrier_watch_->GetDescriptors(), std::back_inserter(descriptors));
  return descriptors;
}

size_t LinkSockets::ReceiveHeartbeats(TimePoint deadline, const DatagramHandler& handler) {
  constexpr size_t kSlotCount = 8;
  // Each holds the most that GRO joins.
  std::array<std::array<uint8_t, 2 * DatagramBatch::kMaxDatagramCount * kHeartbeatSize>, kSlotCount>
      buffers;
  std::array<ReceiveSlot, kSlotCount> slots;
  std::array<mmsghdr, kSlotCount> messages;
  const TimePoint earliest_time = heartbeat_receive_time_;
  size_t foreign_count = 0;
  int count = kSlotCount;
  for (size_t call = 0; call < max_receive_call_count_ && count == kSlotCount; ++call) {
    for (size_t index = 0; index < kSlotCount; ++index) {
      slots[index].buffer = {buffers[index].data(), buffers[index].size()};
      messages[index].msg_hdr = MakeReceiveMessage(slots[index]);
    }
    count = recvmmsg(heartbeat_socket_.get(), messages.data(), kSlotCount, 0, nullptr);
    const TimePoint now = GetMonotonicTime();
    const Duration unix_now = get_unix_time_();
    heartbeat_receive_time_ = now;
    for (int index = 0; index < count; ++index) {
      const ReceiveMetadata metadata = ParseControlMessages(messages[index].msg_hdr);
      const TimePoint arrival_time =
          std::clamp(now - (unix_now - metadata.unix_time), earliest_time, now);
      // The datagrams that GRO has joined are copies, or else the last one is the newest.
      const Bytes bytes = Bytes(buffers[index]).first(messages[index].msg_len);
      const Bytes datagram =
          metadata.segment_size == kHeartbeatSize ? bytes.last(kHeartbeatSize) : bytes;
      if (const auto port = FindPort(datagram, slots[index].source)) {
        handler(*port, datagram, arrival_time);
      } else {
        ++foreign_count;
      }
    }
    if (now >= deadline) break;
  }
  return foreign_count;
}

void LinkSockets::SendHeartbeats(PortIndex port, Bytes datagrams) {
  if (!HasCarrier(port, /*may_wait=*/false)) return;
  std::array<iovec, DatagramBatch::kMaxDatagramCount> pieces;
  const size_t count = datagrams.size() / kHeartbeatSize;
  for (size_t index = 0; index < count; ++index) {
    pieces.at(index) = {const_cast<uint8_t*>(&datagrams[index * kHeartbeatSize]), kHeartbeatSize};
  }
  const int udp_socket = GetSendSocket(port).get();
  sockaddr_in destination = ToSocketAddress(GetNeighborEndpoint(port));
  const iovec whole{pieces[0].iov_base, datagrams.size()};
  if (count == 1 || !config_.settings.udp_offload ||
      !SendSegmented(udp_socket, destination, {{&whole, 1}, datagrams.size(), kHeartbeatSize}, 0)) {
    SendSeparately(udp_socket, destination,
                   {std::span(pieces).first(count), datagrams.size(), kHeartbeatSize}, 0);
  }
}

bool LinkSockets::HasSendBacklog(PortIndex port) const {
  // The kernel charges the socket about 1 KB for a small datagram, until the device has sent it.
  constexpr uint32_t kMaxQueuedSize = 4096;
  return QueryUnfinishedWriteSize(GetSendSocket(port)).value_or(0) > kMaxQueuedSize;
}

bool LinkSockets::HasCarrier(PortIndex port, bool may_wait) {
  if (!carrier_watch_ || GetNeighborEndpoint(port).address == config_.endpoint.address) return true;
  const auto lock = may_wait ? std::unique_lock(carrier_mutex_)
                             : std::unique_lock(carrier_mutex_, std::try_to_lock);
  return !lock || carrier_watch_->CanSend(port, GetMonotonicTime());
}

void LinkSockets::SendDatagrams(PortIndex port, DatagramBatch batch, bool is_link_up) {
  if (!HasCarrier(port, /*may_wait=*/true)) {
    return ignored_datagrams_[IgnoreReason::kSendRefused].Add(batch.GetDatagramCount());
  }
  const bool is_probe = IsRoutineProbe(batch, probe_buffer_.size());
  iovec probe{};
  if (is_probe) {
    probe = CopyPieces(batch.pieces, probe_buffer_.data());
    probe_buffer_[kPortIndexOffset] |= kDeferrableFlag;
    batch.pieces = {&probe, 1};
  }
  const Endpoint neighbor = GetNeighborEndpoint(port);
  const bool is_direct = !is_probe && IsDirectLink(config_.endpoint, neighbor);
  sockaddr_in destination = ToSocketAddress(is_direct ? GetDirectEndpoint(neighbor) : neighbor);
  if (neighbor.address == config_.endpoint.address) {
    if (batch.size <= std::min(batch.datagram_size, SendQueue::kMaxDatagramSize))
      return local_queue_->Push(destination, batch);
    local_queue_->Flush();
  }
  const int flags = is_link_up ? MSG_CONFIRM : 0;
  const FileDescriptor& descriptor = GetSendSocket(port);
  const int udp_socket = descriptor.get();
  std::optional<size_t> sent_count;
  if (batch.size <= batch.datagram_size) {
    const msghdr message = MakeMessage(destination, batch.pieces);
    if (sendmsg(udp_socket, &message, flags) >= 0) return;
    sent_count = 0;
  } else if (config_.settings.udp_offload) {
    sent_count = SendSegmented(udp_socket, destination, batch, flags);
  }
  if (!sent_count) sent_count = SendSeparately(udp_socket, destination, batch, flags);
  if (sent_count == 0 && errno == EMSGSIZE && batch.datagram_size <= SizeDiscovery::kMinSize) {
    sent_count = SendIgnoringPathMtu(descriptor, destination, batch, flags);
  }
  ignored_datagrams_[IgnoreReason::kSendRefused].Add(batch.GetDatagramCount() - *sent_count);
}

bool LinkSockets::IsNeighborGone(PortIndex port) const {
  const Endpoint neighbor = GetNeighborEndpoint(port);
  if (neighbor.address != config_.endpoint.address && !IsLoopback(neighbor.address)) return false;
  return IsUdpPeerMissing(ToSocketAddress(config_.endpoint), ToSocketAddress(neighbor));
}

}  // namespace suvi
