#pragma once

#include "base/errors.h"
#include "daemon/daemon_interface.h"

namespace suvi {

// The server has refused or closed the connection. It may have executed the request.
class ControlConnectionError : public OperationError {
 public:
  using OperationError::OperationError;
};

// The switch had no process when the request was due.
class DeadSwitchError : public OperationError {
 public:
  using OperationError::OperationError;
};

// One request to a running switch. `run_directory` may be longer than a socket address allows.
class ControlClient {
 public:
  // `timeout` limits each wait for the switch. Throws OperationError if the switch is not running.
  ControlClient(const std::filesystem::path& run_directory, SwitchLabel label,
                Duration timeout = std::chrono::seconds(5))
      : ControlClient(run_directory, GetControlSocketName(label), "the switch", timeout) {}
  // For another server of the same protocol. `server_name` is for error messages.
  ControlClient(const std::filesystem::path& run_directory, const std::string& socket_name,
                std::string server_name, Duration timeout);

  // Returns the response. Throws OperationError on a timeout, as for a paused switch, or if the
  // response is an error.
  nlohmann::json SendRequest(const nlohmann::json& request);
  // Its two halves, for a caller that asks many switches at once.
  void WriteRequest(const nlohmann::json& request);
  nlohmann::json ReadResponse();

  // The connection, positioned after the response.
  [[nodiscard]] const FileDescriptor& connection() const { return socket_; }

 private:
  // Throws unless `result`, of a socket call that sets errno, shows progress.
  void CheckTransfer(ssize_t result) const;

  std::string server_name_;
  FileDescriptor socket_;
};

}  // namespace suvi
