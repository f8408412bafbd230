// Source routing for a network namespace with several host ports, each of which takes only its own
// source addresses. The main table decides whether a packet enters the fabric, and its source
// decides by which port:
//
//   from all     lookup main suppress_ifgroup kPortDeviceGroup    The namespace's own routes
//   from SOURCE  lookup GetPortTable(device)                      One default route
//   from all     lookup main                                      A socket that has no source yet
//
// Each address family has these rules. All functions act on the calling thread's namespace, and
// throw std::system_error.
#pragma once

#include <set>

#include "base/ip_address.h"

namespace suvi {

// The device group of ports that have rules: "SV" in ASCII.
inline constexpr uint32_t kPortDeviceGroup = 0x5356;
inline constexpr uint32_t kFirstPortTable = 1'000'000;

constexpr uint32_t GetPortTable(int device_index) { return kFirstPortTable + device_index; }

// Gives the device's table exactly these sources, and touches no rule that stays.
void SetSourceRules(int device_index, const std::set<IpPrefix>& sources);
// Makes each lookup with one of `sources` fail, until the next call or the device's deletion. This
// rule precedes the others, and also serves a namespace with one port.
void SetBlockedSources(int device_index, const std::set<IpPrefix>& sources);
// Removes the rules of deleted devices, and with the last of them the rule for the main table.
void RemoveUnusedSourceRules();

}  // namespace suvi
