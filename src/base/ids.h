// Identifiers, and the limits that their widths on the wire impose.
#pragma once

#include <cstddef>
#include <cstdint>

namespace suvi {

// Index into the topology's switches. ToRs come first, so a ToR's SwitchId is also its RackId.
using SwitchId = uint16_t;
using RackId = uint16_t;
// Names a switch in visited lists and in the name of its control socket, and stays the same when
// the topology changes. A ToR's label is its RackId; other labels are at least kMaxRackCount.
using SwitchLabel = uint16_t;
// Index into one switch's switch-to-switch links.
using PortIndex = uint8_t;
// Index into one ToR's host ports.
using HostPortIndex = uint8_t;
// Fabric-wide host number: racks in order, then host ports in order.
using HostIndex = uint32_t;
// IPv4 address in host byte order.
using Ipv4Address = uint32_t;
// The IPv4 address of a machine that runs switches, in host byte order. Hosts never see it.
using MachineAddress = uint32_t;
// Random and nonzero for each start of a ToR; compared only for equality.
using Incarnation = uint32_t;

inline constexpr size_t kMaxSwitchCount = 8192;
inline constexpr size_t kMaxRackCount = 4096;
// A PortIndex must also hold the count, and a value for no port.
inline constexpr size_t kMaxLinksPerSwitch = 254;
inline constexpr size_t kMaxHostsPerRack = 128;
// Of the shortest paths in a topology file.
inline constexpr size_t kMaxTopologyHopCount = 15;
// Of a path through all switches, which may be the only one that failures leave.
inline constexpr size_t kMaxHopCount = kMaxSwitchCount - 1;
inline constexpr size_t kMaxHostMtu = 9216;

}  // namespace suvi
