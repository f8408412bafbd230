// The steps of a rollout that keep a change of host ports from losing their frames.
#pragma once

#include "management/launch/maintenance/transaction.h"

namespace suvi {

// Counts the frames that the dead switch `name` has read from `port`, and not yet accepted.
uint64_t CountStoredFrames(const std::filesystem::path& directory, const std::string& name,
                           size_t port);

// Counts what removing the host ports from `kept_port_count` on would delete from the files of the
// dead switch `name`: their input, and with the last port also the packets in custody.
uint64_t CountStoredPackets(const std::filesystem::path& directory, const std::string& name,
                            size_t kept_port_count);
// Throws OperationError unless that count is zero, and none of those ports has a client.
void RequireUnusedDeadPorts(const std::filesystem::path& directory, const std::string& name,
                            size_t kept_port_count);

// Returns once the switch that has `config` would lose nothing with its host ports from
// `kept_port_count` on. Throws OperationError at the timeout, or at once if it is dead or paused.
void WaitForUnusedPorts(Transaction& transaction, const SwitchConfig& config,
                        size_t kept_port_count);

// Clears what removed hosts have left in the state of the ToR `id`, from `first_port` on. Its
// running process must lack those ports.
void ResetUnusedPorts(const Fabric& fabric, SwitchId id, size_t first_port);

// Gives `tap.host` its TAP device unless it has one. `config` is the present one of its ToR.
void AddListedTap(const Transaction& transaction, const SwitchConfig& config, const TapPort& tap);
// Undoes AddListedTap, after the port's frames have been read.
void RemoveListedTap(Transaction& transaction, const SwitchConfig& config, HostIndex host);

// Throws OperationError if `tor` could not open a host port from `first_port` on.
void RequireOpenPorts(Transaction& transaction, const SwitchConfig& tor, size_t first_port);

}  // namespace suvi
