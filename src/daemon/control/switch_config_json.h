// The file from which a switch process reads its configuration.
#pragma once

#include <string>
#include <string_view>

#include "core/config/switch_config.h"

namespace suvi {

// The text contains the fabric key. ParseSwitchConfigJson throws InputError.
std::string FormatSwitchConfigJson(const SwitchConfig& config);
SwitchConfig ParseSwitchConfigJson(std::string_view text);

// Whether CopyLiveFields turns `running` into `next`.
bool DiffersOnlyInLiveFields(SwitchConfig running, const SwitchConfig& next);

}  // namespace suvi
