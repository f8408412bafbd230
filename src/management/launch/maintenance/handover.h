#pragma once

#include "management/launch/maintenance/transaction.h"

namespace suvi {

// The name of a committed handover in the action log.
inline constexpr std::string_view kHandoverAction = "handover";

// Throws OperationError if the switch is paused.
void RequireUnpaused(const std::filesystem::path& directory, const std::string& switch_name);

// Throws OperationError unless the launcher and, if it is used, the installed program can start the
// first of the local switches `ids` with `descriptor_count` descriptors. Also calls
// WaitForHandovers, for those that an earlier command left.
void PrepareHandovers(Transaction& transaction, std::span<const SwitchId> ids,
                      size_t descriptor_count, bool uses_installed_program = true);

// Returns once none of `ids` has a successor. One that does not start in time is cancelled. Throws
// OperationError if its owner has already committed.
void WaitForHandovers(Transaction& transaction, std::span<const SwitchId> ids);

// Replaces the process of the running switch `id` by `program`, which takes over its hosts and its
// packets. Returns when that has started, before it has sessions or routes. `config_file`, in the
// fabric's directory, replaces the switch's config file at the commit; an empty path keeps that.
// It calls `on_poll` until the commit, and `wait_for_start` waits from then on. Throws
// OperationError if the successor does not start in time. No commit begins after it has thrown, or
// after Transaction::GetDrainDeadline. If that passes, the drains are checked again, and another
// successor is spawned.
void HandOverSwitch(Transaction& transaction, SwitchId id, SwitchProgram program,
                    const std::filesystem::path& config_file, const std::function<void()>& on_poll,
                    const WaitFunction& wait_for_start);

// Starts `program` as the dead switch `id`, and returns the time of the spawn once it has opened
// its sockets. It kills the process `failed_pid` first. Returns nothing if another process runs,
// which a supervisor may just have started.
std::optional<TimePoint> StartDeadSwitch(Transaction& transaction, SwitchId id,
                                         SwitchProgram program, pid_t failed_pid = 0);

}  // namespace suvi
