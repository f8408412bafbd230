#pragma once

#include <string>

#include "daemon/handover/process_state.h"

namespace suvi {

// Makes this process the owner of the running switch `config.name`, and `config_file` its config
// file. Throws, and leaves the owner running, if the state does not fit `config`. The working
// directory must be the run directory.
ProcessState TakeOverSwitch(const SwitchConfig& config, const std::string& config_file);

}  // namespace suvi
