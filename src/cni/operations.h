// The operations of the CNI plugin. Its only state is TapRecord::attachment_id, which is written
// before anything is created, so DEL finds whatever an interrupted call has left.
#pragma once

#include "cni/request.h"

namespace suvi {

// Returns what the plugin prints, or null. An exception other than CniError may be transient.
nlohmann::json RunCniRequest(const CniRequest& request);

}  // namespace suvi
