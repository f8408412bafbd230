// The part of a switch's configuration that can change while its process runs.
#pragma once

#include "core/config/switch_config.h"

namespace suvi {

// Writes no other field of `running`, so other threads may read those meanwhile. A link keeps its
// endpoint unless both that and the next one are on other machines, since the two kinds of link
// have other sockets and headers. Ports are matched by index.
void CopyLiveFields(const SwitchConfig& next, SwitchConfig& running);

}  // namespace suvi
