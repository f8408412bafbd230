#include "management/client/control_client.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <system_error>

#include "base/system_time.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

// Throws unless `result`, of a socket call that sets errno, shows progress.
void CheckTransfer(ssize_t result) {
  if (result > 0) return;
  throw OperationError(result < 0 && errno == EAGAIN
                           ? "the switch did not respond before the timeout; it may be paused"
                           : "the switch closed the control connection");
}

}  // namespace

ControlClient::ControlClient(const std::filesystem::path& run_directory, SwitchLabel label,
                             Duration timeout)
    : socket_(CheckSystemCall(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {
  // A timeval of zero would disable the timeout.
  const timespec limit = ToTimespec(std::max<Duration>(timeout, std::chrono::microseconds(1)));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    SetSocketOption(socket_, SOL_SOCKET, option, timeval{limit.tv_sec, limit.tv_nsec / 1000});
  }
  const FileDescriptor directory(CheckSystemCall(
      open(run_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), run_directory.c_str()));
  const std::string name = GetControlSocketName(label);
  if (ConnectUnixSocket(socket_, fmt::format("/proc/self/fd/{}/{}", directory.get(), name)) < 0) {
    const std::string cause = std::generic_category().message(errno);
    throw OperationError(fmt::format("the switch is not running: cannot connect to {}: {}",
                                     (run_directory / name).string(), cause));
  }
}

nlohmann::json ControlClient::SendRequest(const nlohmann::json& request) {
  const std::string request_line = request.dump() + '\n';
  CheckTransfer(TEMP_FAILURE_RETRY(
      send(socket_.get(), request_line.data(), request_line.size(), MSG_NOSIGNAL)));

  // Peeking leaves the records that follow a capture's response in the socket.
  std::string line;
  std::array<char, 16384> buffer;
  while (!line.ends_with('\n')) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), MSG_PEEK));
    CheckTransfer(size);
    const size_t line_end = std::string_view(buffer.data(), size).find('\n');
    const size_t taken_size = line_end == std::string_view::npos ? size : line_end + 1;
    CheckTransfer(recv(socket_.get(), buffer.data(), taken_size, MSG_WAITALL));
    line.append(buffer.data(), taken_size);
  }
  nlohmann::json response = nlohmann::json::parse(line);
  if (response.contains("error")) throw OperationError(response["error"].get<std::string>());
  return response;
}

}  // namespace suvi
