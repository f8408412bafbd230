#include "management/launch/proc_mount.h"

#include <algorithm>
#include <fstream>
#include <string>

#include "base/errors.h"

namespace suvi {

void RequireOwnProcMount() {
  // NSpid has one ID for each PID namespace, from that of the mount down to this process's. The
  // mount of any other namespace has no /proc/self. See proc_pid_status(5).
  std::ifstream status("/proc/self/status");
  bool is_own = status.is_open();
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) is_own = std::ranges::count(line, '\t') == 1;
  }
  if (is_own) return;
  throw OperationError(
      "/proc does not show this PID namespace; mount it here, as with `unshare --pid --fork "
      "--mount-proc` or `nsenter --pid --mount`");
}

}  // namespace suvi
