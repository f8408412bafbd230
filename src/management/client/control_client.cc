#include "management/client/control_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <system_error>

#include "base/system_time.h"
#include "daemon/io/socket_calls.h"

namespace suvi {

void ControlClient::CheckTransfer(ssize_t result) const {
  if (result > 0) return;
  if (result < 0 && errno == EAGAIN) {
    throw OperationError(server_name_ + " did not respond before the timeout; it may be paused");
  }
  throw ControlConnectionError(server_name_ + " closed the control connection");
}

ControlClient::ControlClient(const std::filesystem::path& run_directory,
                             const std::string& socket_name, std::string server_name,
                             Duration timeout)
    : server_name_(std::move(server_name)),
      socket_(CheckSystemCall(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {
  // A timeval of zero would disable the timeout.
  const timespec limit = ToTimespec(std::max<Duration>(timeout, std::chrono::microseconds(1)));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    SetSocketOption(socket_, SOL_SOCKET, option, timeval{limit.tv_sec, limit.tv_nsec / 1000});
  }
  if (ConnectUnixSocket(socket_, run_directory, socket_name) < 0) {
    const std::string cause = std::generic_category().message(errno);
    throw ControlConnectionError(fmt::format("{} is not running: cannot connect to {}: {}",
                                             server_name_, (run_directory / socket_name).string(),
                                             cause));
  }
}

nlohmann::json ControlClient::SendRequest(const nlohmann::json& request) {
  WriteRequest(request);
  return ReadResponse();
}

void ControlClient::WriteRequest(const nlohmann::json& request) {
  const std::string request_line = request.dump() + '\n';
  CheckTransfer(TEMP_FAILURE_RETRY(
      send(socket_.get(), request_line.data(), request_line.size(), MSG_NOSIGNAL)));
}

nlohmann::json ControlClient::ReadResponse() {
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
