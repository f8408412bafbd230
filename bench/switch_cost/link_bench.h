#pragma once

#include "core/config/settings.h"

namespace suvi {

// Prints the rate and the delay that hosts measure across links of several configurations.
void RunLinkBench(Duration duration, uint16_t base_port, const Settings& settings);

}  // namespace suvi
