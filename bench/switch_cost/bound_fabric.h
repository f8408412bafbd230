#pragma once

#include <sched.h>
#include <sys/types.h>

#include <vector>

#include "base/file_descriptor.h"
#include "management/topology/topology.h"

namespace suvi {

// What one real switch did.
struct BoundSwitchPlan {
  cpu_set_t cpus{};
  // Indexed by PortIndex.
  std::vector<double> link_bytes_per_second;
};

// One process per switch that does socket work only. In each tick it drains its UDP socket, sends
// each link's planned bytes, and returns to each host what that host sent. The processes are killed
// on destruction.
class BoundFabric {
 public:
  // `plans` is indexed by SwitchId. The calling process must have one thread.
  BoundFabric(const Topology& topology, const std::vector<BoundSwitchPlan>& plans, Duration tick);
  BoundFabric(const BoundFabric&) = delete;
  BoundFabric& operator=(const BoundFabric&) = delete;
  ~BoundFabric();

  [[nodiscard]] const std::vector<pid_t>& pids() const { return pids_; }
  FileDescriptor TakeHostConnection(HostIndex host) { return std::move(host_connections_[host]); }

 private:
  std::vector<pid_t> pids_;
  std::vector<FileDescriptor> host_connections_;
};

}  // namespace suvi
