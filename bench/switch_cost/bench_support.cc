#include "bench_support.h"

#include <fmt/core.h>
#include <sched.h>

#include <csignal>

#include "base/system_time.h"
#include "daemon/io/socket_calls.h"
#include "management/launch/lifecycle.h"

namespace suvi {
namespace {

volatile std::sig_atomic_t is_interrupted = 0;

void CheckInterrupt() {
  if (is_interrupted != 0) throw OperationError("interrupted");
}

StartOptions MakeStartOptions(const std::filesystem::path& run_directory, MachineAddress machine,
                              bool awaits_routes) {
  StartOptions options{.run_directory = run_directory,
                       .machine = machine,
                       .on_progress = [](auto...) { CheckInterrupt(); }};
  if (!awaits_routes) options.ready_timeout.reset();
  return options;
}

}  // namespace

Duration GetCpuTime(pid_t pid) {
  clockid_t clock = CLOCK_THREAD_CPUTIME_ID;
  if (pid != 0 && clock_getcpuclockid(pid, &clock) != 0) {
    throw OperationError(fmt::format("process {} has ended", pid));
  }
  timespec time{};
  CheckSystemCall(clock_gettime(clock, &time), "clock_gettime");
  return ToDuration(time);
}

void SetAffinity(pid_t pid, std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  CheckSystemCall(sched_setaffinity(pid, sizeof(set), &set), "sched_setaffinity");
}

ScopedFabric::ScopedFabric(const Topology& topology, MachineAddress machine, bool awaits_routes)
    : run_directory_(std::filesystem::temp_directory_path() /
                     fmt::format("switch-bench-{}-{}", getpid(), machine)),
      fabric_(StartFabric(topology, MakeStartOptions(run_directory_, machine, awaits_routes))) {}

ScopedFabric::~ScopedFabric() {
  StopFabric(run_directory_);
  std::filesystem::remove_all(run_directory_);
}

FileDescriptor ScopedFabric::ConnectHost(HostIndex host) const {
  FileDescriptor connection(CheckSystemCall(socket(AF_UNIX, SOCK_STREAM, 0), "socket"));
  CheckSystemCall(ConnectUnixSocket(connection, fabric_.GetHostSocketPath(host)), "connect");
  return connection;
}

void SleepInterruptibly(Duration duration) {
  const TimePoint end_time = GetMonotonicTime() + duration;
  do {
    SleepUntil(std::min(end_time, GetMonotonicTime() + std::chrono::milliseconds(100)));
    CheckInterrupt();
  } while (GetMonotonicTime() < end_time);
}

void InstallInterruptHandlers() {
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { is_interrupted = 1; });
}

}  // namespace suvi
