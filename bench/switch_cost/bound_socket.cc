#include "bound_socket.h"

#include <netinet/udp.h>

#include <algorithm>

#include "core/wire/datagram.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

sockaddr_in MakeLoopbackAddress(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

}  // namespace

BoundSocket::BoundSocket(uint16_t port, uint32_t underlay_mtu)
    : socket_(CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "socket")) {
  const size_t datagram_size =
      std::min(underlay_mtu - kUnderlayHeaderSize, DatagramBatch::kMaxSize);
  const size_t datagram_count =
      std::min(DatagramBatch::kMaxSize / datagram_size, DatagramBatch::kMaxDatagramCount);
  max_send_size_ = datagram_count * datagram_size;
  if (datagram_count > 1) {
    SetSocketOption(socket_, SOL_UDP, UDP_SEGMENT, static_cast<int>(datagram_size));
    SetSocketOption(socket_, SOL_UDP, UDP_GRO, 1);
  }
  SetSocketOption(socket_, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  const sockaddr_in address = MakeLoopbackAddress(port);
  CheckSystemCall(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                  "bind");
}

void BoundSocket::Send(uint16_t port, Bytes bytes) const {
  const sockaddr_in address = MakeLoopbackAddress(port);
  sendto(socket_.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof(address));
}

std::span<const Bytes> BoundSocket::Receive() {
  std::array<iovec, kSlotCount> buffers;
  std::array<mmsghdr, kSlotCount> messages;
  for (size_t index = 0; index < kSlotCount; ++index) {
    buffers[index] = {&memory_.bytes()[index * kSlotSize], kSlotSize};
    messages[index].msg_hdr = {.msg_iov = &buffers[index], .msg_iovlen = 1};
  }
  const size_t count =
      std::max(recvmmsg(socket_.get(), messages.data(), kSlotCount, 0, nullptr), 0);
  for (size_t index = 0; index < count; ++index) {
    received_[index] = memory_.bytes().subspan(index * kSlotSize, messages[index].msg_len);
  }
  return std::span(received_).first(count);
}

}  // namespace suvi
