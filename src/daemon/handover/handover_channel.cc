#include "daemon/handover/handover_channel.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/system_time.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr char kStateMessage = 'S';
constexpr char kReadyMessage = 'R';
constexpr char kDescriptorMessage = 'D';
constexpr char kCommitMessage = 'C';
// SCM_MAX_FD; see unix(7).
constexpr size_t kMaxDescriptorCount = 253;

// One byte, and room for descriptors.
struct Message {
  Message() = default;
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;

  char kind = 0;
  iovec piece{&kind, 1};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> control{};
  msghdr header{.msg_iov = &piece,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

bool SendMessage(const FileDescriptor& socket, char kind, std::span<const int> descriptors = {}) {
  Message message;
  message.kind = kind;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()),
              .cmsg_level = SOL_SOCKET,
              .cmsg_type = SCM_RIGHTS};
  std::ranges::copy(std::as_bytes(descriptors), reinterpret_cast<std::byte*>(CMSG_DATA(control)));
  message.header.msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(descriptors.size_bytes());
  return TEMP_FAILURE_RETRY(sendmsg(socket.get(), &message.header, MSG_NOSIGNAL)) == 1;
}

// Returns the kind, or zero if there is no message, and appends its descriptors to `descriptors`.
char ReceiveMessage(const FileDescriptor& socket, std::deque<FileDescriptor>& descriptors) {
  Message message;
  if (TEMP_FAILURE_RETRY(recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC)) != 1) return 0;
  if (message.kind != kReadyMessage && (message.header.msg_flags & MSG_CTRUNC) != 0) {
    throw OperationError(
        "cannot receive the descriptors of the running switch: RLIMIT_NOFILE or a security module "
        "denies them");
  }
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
    for (size_t offset = 0; CMSG_LEN(offset) < control->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(control) + offset, sizeof(int));
      descriptors.emplace_back(descriptor);
    }
  }
  return message.kind;
}

void WaitForInput(const FileDescriptor& descriptor, int timeout_ms) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms));
}

bool WaitForReadyMessage(const FileDescriptor& socket, Duration timeout) {
  WaitForInput(socket, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  std::deque<FileDescriptor> unexpected_descriptors;
  return ReceiveMessage(socket, unexpected_descriptors) == kReadyMessage;
}

// The first byte of the error response has been read.
[[noreturn]] void ThrowErrorResponse(const FileDescriptor& socket) {
  std::string response = "{";
  for (char byte = 0; recv(socket.get(), &byte, 1, 0) == 1;) response += byte;
  throw OperationError("the running switch refuses the handover: " +
                       nlohmann::json::parse(response).at("error").get<std::string>());
}

FileDescriptor OpenPeerProcess(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  CheckSystemCall(getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size),
                  "getsockopt");
  return FileDescriptor(
      CheckSystemCall(static_cast<int>(syscall(SYS_pidfd_open, credentials.pid, 0)), "pidfd_open"));
}

bool ConsumePermit(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 &&
         GetMonotonicTime() < TimePoint(ToDuration(status.st_mtim)) && unlink(path.c_str()) == 0;
}

}  // namespace

bool OfferState(const FileDescriptor& socket, const ProcessState& state,
                const std::string& permit_path) {
  if (!SendMessage(socket, kStateMessage, std::array{WriteStateFile(state).get()})) return false;
  if (!WaitForReadyMessage(socket, kReadyTimeout)) return false;

  std::vector<int> descriptors;
  for (const HostIoState& port : state.host_ports) {
    for (const FileDescriptor& descriptor : port.descriptors)
      descriptors.push_back(descriptor.get());
  }
  for (std::span rest(descriptors); !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxDescriptorCount);
    if (!SendMessage(socket, kDescriptorMessage, rest.first(count))) return false;
    rest = rest.subspan(count);
  }
  // The kernel discards the descriptors that a limit or a security module denies the successor.
  if (!descriptors.empty() && !WaitForReadyMessage(socket, kReadyTimeout / 2)) return false;
  return ConsumePermit(permit_path) && SendMessage(socket, kCommitMessage);
}

std::optional<ProcessState> RequestState(
    const std::string& control_socket_path,
    const std::function<void(const ProcessState&)>& check_state) {
  const FileDescriptor socket(
      CheckSystemCall(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  CheckSystemCall(ConnectUnixSocket(socket, control_socket_path), "connect to the running switch");
  // Any later message proves that the pid had not been reused.
  const FileDescriptor owner = OpenPeerProcess(socket);
  const std::string request = nlohmann::json{{"command", "hand_over"}}.dump() + '\n';
  send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);

  std::deque<FileDescriptor> descriptors;
  char kind = ReceiveMessage(socket, descriptors);
  if (kind == '{') ThrowErrorResponse(socket);
  if (kind != kStateMessage || descriptors.empty()) return std::nullopt;
  ProcessState state = ReadStateFile(descriptors.front());
  descriptors.clear();
  check_state(state);
  // A lack of descriptors must fail now, and not after the commit.
  for (const HostIoState& port : state.host_ports) {
    for (size_t count = port.descriptors.size(); count > 0; --count) {
      descriptors.push_back(DuplicateDescriptor(socket));
    }
  }
  const size_t expected_count = descriptors.size();
  descriptors.clear();

  SendMessage(socket, kReadyMessage);
  while ((kind = ReceiveMessage(socket, descriptors)) == kDescriptorMessage) {
    if (descriptors.size() == expected_count) SendMessage(socket, kReadyMessage);
  }
  if (kind != kCommitMessage) return std::nullopt;
  size_t index = 0;
  for (HostIoState& port : state.host_ports) {
    for (FileDescriptor& descriptor : port.descriptors)
      descriptor = std::move(descriptors.at(index++));
  }
  // A former owner that is paused before its exit would keep the UDP endpoint.
  syscall(SYS_pidfd_send_signal, owner.get(), SIGKILL, nullptr, 0);
  WaitForInput(owner, -1);
  return state;
}

}  // namespace suvi
