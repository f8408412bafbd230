#include "daemon/state_trust.h"

#include <csignal>

#include "base/errors.h"
#include "base/system_time.h"
#include "base/text_file.h"
#include "core/custody/custody_checksum.h"
#include "daemon/daemon_interface.h"

namespace suvi {
namespace {

SharedValue<TimePoint>* fault_time = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void HandleFaultSignal(int signal_number) {
  fault_time->Set(GetMonotonicTime());
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  static_cast<void>(raise(signal_number));
}

}  // namespace

void RemoveUntrustedState(const std::string& switch_name, ProcessCommits& commits) {
  const auto remove_state = [&](const std::string& reason) {
    PrintWarning("deleting the stored state: " + reason);
    RemoveCustodyFile(".", switch_name);
  };
  // A file system on disk keeps the files, but not in the order of the stores to them.
  const std::string boot_id = ReadTextFile("/proc/sys/kernel/random/boot_id");
  const uint64_t boot_id_hash = HashStoredBytes(boot_id.data(), boot_id.size());
  if (commits.boot_id_hash.Get() != 0 && commits.boot_id_hash.Get() != boot_id_hash) {
    remove_state("it is from another boot");
    commits.BeginRead();
    for (PortCommits& port : commits.ports) port.tap_loss.Set({});
    commits.fault_time = commits.retry_time = {};
  }
  commits.boot_id_hash.Set(boot_id_hash);

  const TimePoint retry_time = commits.retry_time.Get();
  if (commits.fault_time.Get() <= retry_time) return;
  if (retry_time != TimePoint() && commits.fault_time.Get() < retry_time + kRepeatedFaultInterval) {
    remove_state("the switch has aborted or faulted on it twice");
  }
  commits.retry_time.Set(GetMonotonicTime());
}

void RecordFaultSignals(ProcessCommits& commits) {
  fault_time = &commits.fault_time;
  struct sigaction action = {};
  action.sa_handler = HandleFaultSignal;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP}) {
    sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

}  // namespace suvi
