#include "daemon/handover/handover_channel.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/system_time.h"
#include "daemon/io/descriptor_passing.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr uint8_t kStateMessage = 'S';
constexpr uint8_t kReadyMessage = 'R';
constexpr uint8_t kDescriptorMessage = 'D';
constexpr uint8_t kCommitMessage = 'C';

bool SendMessage(const FileDescriptor& socket, uint8_t kind,
                 std::span<const FileDescriptor> descriptors = {}) {
  return SendWithDescriptors(socket, {&kind, 1}, descriptors);
}

// Returns the kind, or zero if there is no message, and appends its descriptors to `descriptors`.
uint8_t ReceiveMessage(const FileDescriptor& socket, std::deque<FileDescriptor>& descriptors) {
  uint8_t kind = 0;
  ReceivedMessage message = ReceiveWithDescriptors(socket, {&kind, 1});
  if (message.size != 1) return 0;
  if (kind != kReadyMessage && message.has_lost_descriptors) {
    throw OperationError(
        "cannot receive the descriptors of the running switch: RLIMIT_NOFILE or a security module "
        "denies them");
  }
  std::ranges::move(message.descriptors, std::back_inserter(descriptors));
  return kind;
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

}  // namespace

bool IsPermitValid(const std::string& permit_path) {
  struct stat status {};
  return stat(permit_path.c_str(), &status) == 0 &&
         GetMonotonicTime() < TimePoint(ToDuration(status.st_mtim));
}

bool OfferState(const FileDescriptor& socket, ProcessState state, const std::string& permit_path,
                Duration ready_timeout) {
  if (!SendMessage(socket, kStateMessage, std::array{WriteStateFile(state)})) return false;
  if (!WaitForReadyMessage(socket, ready_timeout)) return false;

  std::vector<FileDescriptor> descriptors;
  for (HostIoState& port : state.host_ports) {
    std::ranges::move(port.descriptors, std::back_inserter(descriptors));
  }
  for (std::span rest(descriptors); !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxDescriptorsPerMessage);
    if (!SendMessage(socket, kDescriptorMessage, rest.first(count))) return false;
    rest = rest.subspan(count);
  }
  // The kernel discards the descriptors that a limit or a security module denies the successor.
  if (!descriptors.empty() && !WaitForReadyMessage(socket, ready_timeout / 2)) return false;
  return IsPermitValid(permit_path) && unlink(permit_path.c_str()) == 0 &&
         SendMessage(socket, kCommitMessage);
}

std::optional<ProcessState> RequestState(
    const std::string& control_socket_path, Duration ready_timeout,
    const std::function<void(const ProcessState&)>& check_state) {
  const FileDescriptor socket(
      CheckSystemCall(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  CheckSystemCall(ConnectUnixSocket(socket, control_socket_path), "connect to the running switch");
  // Any later message proves that the pid had not been reused.
  const FileDescriptor owner = OpenPeerProcess(socket);
  const std::string request =
      nlohmann::json{{"command", "hand_over"}, {"ready_timeout_ns", ready_timeout.count()}}.dump() +
      '\n';
  send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);

  std::deque<FileDescriptor> descriptors;
  uint8_t kind = ReceiveMessage(socket, descriptors);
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
