#include "bound_fabric.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/random.h"
#include "base/system_time.h"
#include "bound_socket.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr size_t kBufferSize = 256 << 10;

[[noreturn]] void RunBoundSwitch(const Topology& topology, SwitchId id, const BoundSwitchPlan& plan,
                                 Duration tick, BoundSocket& socket,
                                 const std::vector<FileDescriptor>& host_ports) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, 1000);
  sched_setaffinity(0, sizeof(plan.cpus), &plan.cpus);
  std::vector<pollfd> descriptors;
  descriptors.reserve(host_ports.size());
  for (const FileDescriptor& port : host_ports) descriptors.push_back({port.get(), POLLIN});
  std::vector<uint16_t> neighbor_ports;
  for (size_t port = 0; port < plan.link_bytes_per_second.size(); ++port) {
    neighbor_ports.push_back(topology.switches[GetNeighbor(topology, id, port)].endpoint.port);
  }
  std::vector<uint8_t> buffer(kBufferSize);

  // As in a switch, the interval counts from the actual start of the previous tick.
  TimePoint previous_time = GetMonotonicTime() + tick * Random(id).DrawBelow(1000) / 1000;
  while (true) {
    SleepUntil(previous_time + tick);
    const TimePoint now = GetMonotonicTime();
    const double seconds = ToSeconds(now - std::exchange(previous_time, now));
    while (socket.Receive().size() == BoundSocket::kSlotCount) continue;
    if (!descriptors.empty()) poll(descriptors.data(), descriptors.size(), 0);
    for (const pollfd& descriptor : descriptors) {
      if (descriptor.revents == 0) continue;
      const ssize_t size = recv(descriptor.fd, buffer.data(), buffer.size(), 0);
      if (size > 0) send(descriptor.fd, buffer.data(), size, MSG_NOSIGNAL);
    }
    for (size_t port = 0; port < neighbor_ports.size(); ++port) {
      for (auto rest = static_cast<size_t>(plan.link_bytes_per_second[port] * seconds); rest > 0;) {
        const size_t size = std::min(rest, socket.max_send_size());
        socket.Send(neighbor_ports[port], Bytes(buffer).first(size));
        rest -= size;
      }
    }
  }
}

}  // namespace

BoundFabric::BoundFabric(const Topology& topology, const std::vector<BoundSwitchPlan>& plans,
                         Duration tick) {
  for (size_t id = 0; id < plans.size(); ++id) {
    BoundSocket socket(topology.switches[id].endpoint.port, topology.settings.underlay_mtu.value());
    std::vector<FileDescriptor> host_ports;
    while (host_ports.size() < topology.switches[id].host_ports.size()) {
      std::array<int, 2> pair{};
      CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()), "socketpair");
      host_connections_.emplace_back(pair[0]);
      SetSocketOption(host_ports.emplace_back(pair[1]), SOL_SOCKET, SO_SNDBUF, int{kBufferSize});
    }
    const pid_t pid = CheckSystemCall(fork(), "fork");
    if (pid == 0) RunBoundSwitch(topology, id, plans[id], tick, socket, host_ports);
    pids_.push_back(pid);
  }
}

BoundFabric::~BoundFabric() {
  for (const pid_t pid : pids_) kill(pid, SIGKILL);
  for (const pid_t pid : pids_) waitpid(pid, nullptr, 0);
}

}  // namespace suvi
