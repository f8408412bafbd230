#include "daemon/io/descriptor_passing.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <stdexcept>

namespace suvi {
namespace {

struct ControlBuffer {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))> bytes{};
};

}  // namespace

bool SendWithDescriptors(const FileDescriptor& socket, Bytes bytes,
                         std::span<const FileDescriptor> descriptors, int flags) {
  if (descriptors.size() > kMaxDescriptorsPerMessage) {
    throw std::logic_error("a message has more than kMaxDescriptorsPerMessage descriptors");
  }
  ControlBuffer buffer;
  iovec piece{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  const size_t size = descriptors.size() * sizeof(int);
  const msghdr header{.msg_iov = &piece,
                      .msg_iovlen = 1,
                      .msg_control = buffer.bytes.data(),
                      .msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(size)};
  auto* control = reinterpret_cast<cmsghdr*>(buffer.bytes.data());
  *control = {.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  for (size_t index = 0; index < descriptors.size(); ++index) {
    const int descriptor = descriptors[index].get();
    std::memcpy(&buffer.bytes[CMSG_LEN(index * sizeof(int))], &descriptor, sizeof(int));
  }
  return TEMP_FAILURE_RETRY(sendmsg(socket.get(), &header, flags | MSG_NOSIGNAL)) ==
         std::ssize(bytes);
}

ReceivedMessage ReceiveWithDescriptors(const FileDescriptor& socket, MutableBytes buffer,
                                       int flags) {
  ControlBuffer control_buffer;
  iovec piece{buffer.data(), buffer.size()};
  msghdr header{.msg_iov = &piece,
                .msg_iovlen = 1,
                .msg_control = control_buffer.bytes.data(),
                .msg_controllen = control_buffer.bytes.size()};
  ReceivedMessage message{
      TEMP_FAILURE_RETRY(recvmsg(socket.get(), &header, flags | MSG_CMSG_CLOEXEC))};
  if (message.size < 0) return message;
  message.has_lost_descriptors = (header.msg_flags & MSG_CTRUNC) != 0;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&header)) {
    for (size_t offset = 0; CMSG_LEN(offset) < control->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(control) + offset, sizeof(int));
      message.descriptors.emplace_back(descriptor);
    }
  }
  return message;
}

bool WaitForInput(const FileDescriptor& descriptor, int timeout_ms) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
}

}  // namespace suvi
