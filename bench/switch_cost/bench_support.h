#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "management/launch/fabric.h"

namespace suvi {

// Returns the user and system time of a process, or of the calling thread if `pid` is zero.
Duration GetCpuTime(pid_t pid);

// A `pid` of zero means the calling thread.
void SetAffinity(pid_t pid, std::span<const int> cpus);

// A fabric in a temporary run directory, stopped on destruction.
class ScopedFabric {
 public:
  // Starts the switches of `machine`. Without `awaits_routes` it waits only for their sockets.
  explicit ScopedFabric(const Topology& topology, MachineAddress machine = kLoopbackAddress,
                        bool awaits_routes = true);
  ScopedFabric(const ScopedFabric&) = delete;
  ScopedFabric& operator=(const ScopedFabric&) = delete;
  ~ScopedFabric();

  const Fabric* operator->() const { return &fabric_; }
  [[nodiscard]] FileDescriptor ConnectHost(HostIndex host) const;

 private:
  std::filesystem::path run_directory_;
  Fabric fabric_;
};

// Sleeps for `duration`. Throws OperationError after SIGINT or SIGTERM, so that destructors stop
// the switches.
void SleepInterruptibly(Duration duration);
void InstallInterruptHandlers();

}  // namespace suvi
