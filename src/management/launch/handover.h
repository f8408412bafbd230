#pragma once

#include "management/launch/fabric.h"

namespace suvi {

// The name of a committed handover in the action log.
inline constexpr std::string_view kHandoverAction = "handover";

// Replaces the process of the running switch `id` by `program`, which takes over its hosts and its
// packets. Returns when that has started, before it has sessions or routes. `config_file`, in the
// fabric's directory, replaces the switch's config file at the commit; an empty path keeps that.
// Throws OperationError if the successor does not start within `timeout`. Unless one of the two
// processes was killed, the previous one then still runs.
void HandOverSwitch(const Fabric& fabric, SwitchId id, Duration timeout,
                    const std::filesystem::path& config_file = {},
                    const std::filesystem::path& program = GetSwitchProgramPath());

}  // namespace suvi
