#pragma once

#include "cni/request.h"
#include "management/launch/fabric.h"

namespace suvi {

// Returns a local host for the container of `request` that has no stream client, no `taps` device
// and no namespace, or else only that of a container that has ended without a DEL. A container's
// ports are on one server if they can be. Throws CniError if there is no such host.
HostIndex ChooseFreeHost(const Fabric& fabric, const CniRequest& request);

}  // namespace suvi
