#include "daemon/holder/holder_protocol.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "daemon/io/descriptor_passing.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

// In the machine's byte order. The text follows.
struct Header {
  uint64_t id;
  uint32_t port;
  uint32_t kind;
};

constexpr size_t kMaxMessageSize = 4096;

}  // namespace

std::vector<uint8_t> EncodeHolderMessage(const HolderMessage& message) {
  const Header header{message.id, message.port, static_cast<uint32_t>(message.kind)};
  std::vector<uint8_t> bytes(sizeof header + message.text.size());
  if (bytes.size() > kMaxMessageSize) {
    throw std::logic_error("a holder message is longer than kMaxMessageSize");
  }
  std::memcpy(bytes.data(), &header, sizeof header);
  std::ranges::copy(message.text, bytes.begin() + sizeof header);
  return bytes;
}

bool SendHolderMessage(const FileDescriptor& socket, const HolderMessage& message) {
  return SendWithDescriptors(socket, EncodeHolderMessage(message), message.descriptors,
                             MSG_DONTWAIT);
}

// Without privileges, RLIMIT_NOFILE also bounds the descriptors that a user has in queues.
bool IsCongestionError(int error) { return error == EAGAIN || error == ETOOMANYREFS; }

ReceiveStatus ReceiveHolderMessage(const FileDescriptor& socket, HolderMessage& message) {
  for (std::array<uint8_t, kMaxMessageSize> buffer;;) {
    ReceivedMessage received = ReceiveWithDescriptors(socket, buffer, MSG_DONTWAIT);
    if (received.size < 0 && errno == EAGAIN) return ReceiveStatus::kEmpty;
    if (received.size <= 0) return ReceiveStatus::kClosed;
    if (received.has_lost_descriptors) {
      PrintWarning("RLIMIT_NOFILE or a security module denies the descriptors of a host port");
      continue;
    }
    Header header{};
    if (received.size < static_cast<ssize_t>(sizeof header)) continue;
    std::memcpy(&header, buffer.data(), sizeof header);
    if (header.kind > static_cast<uint32_t>(HolderMessageKind::kEnd) ||
        header.port >= kMaxHostsPerRack) {
      continue;
    }
    message = {static_cast<HolderMessageKind>(header.kind), static_cast<HostPortIndex>(header.port),
               header.id,
               std::string(buffer.begin() + sizeof header, buffer.begin() + received.size),
               std::move(received.descriptors)};
    return ReceiveStatus::kReceived;
  }
}

FileDescriptor ConnectDatagramSocket(const std::filesystem::path& directory,
                                     const std::string& name) {
  FileDescriptor result(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!result.is_open() || ConnectUnixSocket(result, directory, name) != 0) return {};
  return result;
}

FileDescriptor OpenHolderChannel(const std::filesystem::path& directory, size_t holder_index,
                                 HolderMessage request) {
  const FileDescriptor socket = ConnectDatagramSocket(directory, GetHolderSocketName(holder_index));
  std::array<int, 2> ends{};
  if (!socket.is_open() ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return {};
  }
  FileDescriptor channel(ends[0]);
  request.descriptors.emplace_back(ends[1]);
  return SendHolderMessage(socket, request) ? std::move(channel) : FileDescriptor();
}

}  // namespace suvi
