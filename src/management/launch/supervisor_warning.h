#pragma once

#include <poll.h>
#include <unistd.h>

#include <string>

#include "base/errors.h"

namespace suvi {

// A reader of standard error that has stopped must not delay a respawn.
inline void PrintWarningUnlessBlocked(const std::string& message) {
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&request, 1, 0) > 0) PrintWarning(message);
}

}  // namespace suvi
