#pragma once

#include "core/config/settings.h"

namespace suvi {

// Prints the CPU time of the two ends of one loaded link: within one machine address, and between
// two addresses with a checksum and sealed.
void RunSealingBench(Duration duration, uint16_t base_port, const Settings& settings);

}  // namespace suvi
