#include "daemon/holder/accept_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>

#include <csignal>

#include "daemon/hang_detector.h"
#include "daemon/io/descriptor_passing.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

// Of 1 ms each, while the user's other processes have too many descriptors in queues.
constexpr int kMaxSendAttempts = 5000;
constexpr std::array<uint8_t, 1> kToken{};

struct ChildContext {
  const FileDescriptor& listener;
  const FileDescriptor& parent_socket;
  const std::array<const FileDescriptor*, kHolderCount>& channels;
  Bytes message;
  unsigned lock_descriptor;
  std::array<bool, kHolderCount>& is_held;
};

// It shares the memory of threads that can be killed in malloc, so it only makes system calls.
int RunChild(void* argument) {
  const auto& context = *static_cast<ChildContext*>(argument);
  if (const FileDescriptor socket = AcceptConnection(context.listener); socket.is_open()) {
    for (int count = 0; count < kMaxSendAttempts; ++count) {
      if (SendWithDescriptors(context.parent_socket, kToken, {&socket, 1}, MSG_DONTWAIT) ||
          errno != ETOOMANYREFS) {
        break;
      }
      usleep(1000);
    }
    for (size_t index = 0; index < kHolderCount; ++index) {
      const FileDescriptor* channel = context.channels[index];
      context.is_held[index] =
          channel != nullptr &&
          SendWithDescriptors(*channel, context.message, {&socket, 1}, MSG_DONTWAIT);
    }
  }
  // An exit could release the lock before the UDP ports.
  close_range(0, context.lock_descriptor - 1, 0);
  close_range(context.lock_descriptor + 1, ~0U, 0);
  return 0;
}

FileDescriptor ReceiveDescriptor(const FileDescriptor& socket) {
  std::array<uint8_t, kToken.size()> buffer{};
  ReceivedMessage message = ReceiveWithDescriptors(socket, buffer, MSG_DONTWAIT);
  return message.descriptors.empty() ? FileDescriptor() : std::move(message.descriptors[0]);
}

}  // namespace

std::optional<AcceptResult> AcceptInChildProcess(
    const FileDescriptor& listener, const std::array<const FileDescriptor*, kHolderCount>& channels,
    Bytes message, const std::filesystem::path& lock_path) {
  const FileDescriptor lock_file(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<int, 2> pair{-1, -1};
  socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, pair.data());
  const FileDescriptor sender(pair[0]);
  const FileDescriptor receiver(pair[1]);
  // The listener takes the way that the connection must take.
  if (flock(lock_file.get(), LOCK_SH | LOCK_NB) != 0 ||
      !SendWithDescriptors(sender, kToken, {&listener, 1}, MSG_DONTWAIT) ||
      !ReceiveDescriptor(receiver).is_open()) {
    return std::nullopt;
  }
  AcceptResult result;
  ChildContext context{
      listener, sender, channels, message, static_cast<unsigned>(lock_file.get()), result.is_held};
  if (!RunChildProcess(RunChild, &context)) return std::nullopt;
  result.socket = ReceiveDescriptor(receiver);
  return result;
}

void WaitForAcceptProcess(const std::filesystem::path& lock_path) {
  const FileDescriptor lock_file(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC));
  TEMP_FAILURE_RETRY(flock(lock_file.get(), LOCK_EX));
}

}  // namespace suvi
