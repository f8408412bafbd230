// Loses chosen records on the links of a simulated fabric, and nothing that travels with them.
#pragma once

#include "core/wire/ack_record.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Returns a datagram filter that removes the records for which `is_lost` returns true. It sees a
// record once on each link, and never one that is sealed or split between datagrams.
DatagramFilter MakeRecordFilter(std::function<bool(SwitchId receiver, Bytes record)> is_lost);

// The same for acknowledgments, which `is_lost` sees only on the link into their ingress ToR.
DatagramFilter MakeReportFilter(std::function<bool(const Ack&)> is_lost);

}  // namespace suvi
