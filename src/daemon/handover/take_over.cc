#include "daemon/handover/take_over.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "base/system_time.h"
#include "base/text_file.h"
#include "core/custody/anonymous_custody_memory.h"
#include "core/runtime/switch_context.h"
#include "core/wire/ip_packet.h"
#include "daemon/daemon_interface.h"
#include "daemon/handover/handover_channel.h"
#include "daemon/io/link_sockets.h"
#include "daemon/io/process_lock.h"
#include "emulation/emulated_switch.h"

namespace suvi {
namespace {

// Tries what could fail after the commit.
void CheckState(const SwitchConfig& config, CustodyFile* memory, const ProcessState& state) {
  for (const HostPortIndex port : state.used_ports) {
    if (port < config.host_ports.size()) continue;
    throw OperationError(
        fmt::format("refusing to remove hosts: host port {} of {} has a client or unread frames",
                    port, config.name));
  }
  if (memory != nullptr && !state.connections.empty() && !memory->IsOpenElsewhere()) {
    throw OperationError(
        fmt::format("{} was replaced or deleted, so only the running process has the stored "
                    "packets; `suvi fault restart` discards them",
                    GetCustodyFileName(config.name)));
  }
  EmulatedSwitch::CheckInheritedState(config, {.memory = memory, .connections = state.connections});
  if (state.endpoint.address != config.endpoint.address ||
      state.endpoint.port != config.endpoint.port) {
    ReasonCounters<IgnoreReason> ignored_datagrams;
    const LinkSockets sockets(config, ignored_datagrams);
  }
}

void SetLock(int lock_file, struct flock lock) {
  CheckSystemCall(fcntl(lock_file, F_SETLK, &lock), "change the switch's lock");
}

}  // namespace

int OpenLockFile(const std::string& switch_name) {
  const std::string path = switch_name + kLockExtension;
  return CheckSystemCall(open(path.c_str(), O_RDWR | O_CREAT, 0600), path.c_str());
}

void LockAsOwner(int lock_file) {
  SetLock(lock_file, {.l_type = F_WRLCK, .l_start = kOwnerLockOffset, .l_len = 1});
  RecordPid(lock_file);
}

void RequireAddressSpace(const SwitchConfig& config, size_t stored_packet_count) try {
  // The packet pools take nearly all. The margin is for the tables, and for the heap.
  constexpr size_t kMarginSize = 16 << 20;
  AnonymousCustodyMemory memory(kMarginSize + stored_packet_count * sizeof(Packet));
  SwitchCounters counters{};
  const SwitchContext context(config, counters, /*seed=*/0, &memory, GetMonotonicTime());
} catch (const std::exception& error) {
  throw OperationError(fmt::format("cannot map the buffers of {}: {}", config.name, error.what()));
}

ProcessState TakeOverSwitch(const SwitchConfig& config, const std::string& config_file,
                            int lock_file, CustodyFile* memory) {
  const std::string owner_config_file = GetConfigFileName(config.name);
  const SwitchLabel owner_label =
      nlohmann::json::parse(ReadTextFile(owner_config_file)).at("label");
  // Full ports give up their packets for a ToR that is stopped for hold_timeout.
  const Duration max_ready_timeout = std::max(kReadyTimeout, config.settings.hold_timeout / 3);
  for (Duration ready_timeout = kReadyTimeout; IsPermitValid(GetPermitFileName(config.name));) {
    const TimePoint request_time = GetMonotonicTime();
    std::optional<ProcessState> state = RequestState(
        GetControlSocketName(owner_label), ready_timeout,
        [&](const ProcessState& offered_state) { CheckState(config, memory, offered_state); });
    if (state) {
      LockAsOwner(lock_file);
      std::filesystem::rename(config_file, owner_config_file);
      return std::move(*state);
    }
    const Duration attempt_time = GetMonotonicTime() - request_time;
    // The owner forwards for at least as long as the attempt has stopped it.
    std::this_thread::sleep_for(std::min(attempt_time, ready_timeout));
    ready_timeout = std::clamp(2 * attempt_time, ready_timeout, max_ready_timeout);
  }
  throw OperationError("the handover timed out; is the machine overloaded?");
}

void FinishTakeOver(int lock_file) {
  SetLock(lock_file, {.l_type = F_UNLCK, .l_start = kSuccessorLockOffset, .l_len = 1});
}

}  // namespace suvi
