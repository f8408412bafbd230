#pragma once

#include <functional>

#include "core/config/address_plan.h"
#include "core/wire/flow_hash.h"

namespace suvi {

// Has one result for all flows to one host.
using DestinationFunction = std::function<size_t(const FlowKey& flow)>;

// `addresses` must outlive the result.
inline DestinationFunction MakeDestinationFunction(const AddressPlan& addresses) {
  return [&addresses](const FlowKey& flow) -> size_t {
    const std::optional<HostLocation> owner = addresses.FindOwner(flow.destination);
    return owner ? addresses.GetHostIndex(*owner) : addresses.host_count();
  };
}

}  // namespace suvi
