#pragma once

#include "daemon/daemon_interface.h"

namespace suvi {

// One request to a running switch. `run_directory` may be longer than a socket address allows.
class ControlClient {
 public:
  // `timeout` limits each wait for the switch. Throws OperationError if the switch is not running.
  ControlClient(const std::filesystem::path& run_directory, SwitchLabel label,
                Duration timeout = std::chrono::seconds(5));

  // Returns the response. Throws OperationError on a timeout, as for a paused switch, or if the
  // response is an error.
  nlohmann::json SendRequest(const nlohmann::json& request);

  // The connection, positioned after the response.
  [[nodiscard]] const FileDescriptor& connection() const { return socket_; }

 private:
  FileDescriptor socket_;
};

}  // namespace suvi
