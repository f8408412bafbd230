#pragma once

#include <string>

#include "daemon/custody_file.h"
#include "daemon/handover/process_state.h"

namespace suvi {

// The result must never be closed, because closing any descriptor of a file releases its locks.
int OpenLockFile(const std::string& switch_name);
// Throws if another process owns the switch. Only the owner may write to its files.
void LockAsOwner(int lock_file);

// Throws OperationError if this process could not map the pools for `config`, as under `ulimit -v`.
// A successor calls it first, because a failure after the commit is a crash of the switch.
void RequireAddressSpace(const SwitchConfig& config, size_t stored_packet_count);

// Makes this process the owner of the running switch `config.name`, and `config_file` its config
// file. Throws, and leaves the owner running, if the state does not fit `config`. The working
// directory must be the run directory.
ProcessState TakeOverSwitch(const SwitchConfig& config, const std::string& config_file,
                            int lock_file, CustodyFile* memory);
// Lets the next handover begin. Call it once the switch has opened its sockets.
void FinishTakeOver(int lock_file);

}  // namespace suvi
