// What a changed topology file means for a fabric that is running.
#pragma once

#include "management/topology/resolve.h"

namespace suvi {

struct TopologyChange {
  // The file's topology, with resolved settings and the values that `kept_values` describes.
  Topology target;
  // One line for each difference between the running topology and `target`.
  std::vector<std::string> differences;
  // One line for each kind of value in which `target` differs from the file.
  std::vector<std::string> kept_values;
};

// `suvi generate` derives endpoints and probe_period from the set of switches. So if `file` has
// another set, the running values are kept, as they are while later files repeat the values of
// `previous_file`. With the same set, a switch moves if `file` gives it another machine. The result
// depends only on the arguments, so machines that apply the same files agree on it. `core_count` is
// as for ResolveSettings.
//
// Throws OperationError, with the reason, if the change renumbers a host or needs `suvi down`.
TopologyChange PlanTopologyChange(const Topology& running, const Topology& previous_file,
                                  const Topology& file,
                                  double core_count = kAssumedCoresPerMachine);

// Throws OperationError if a host that both have differs in its ToR, addresses or TAP device.
void RequireSameHosts(const Topology& running, const Topology& file);

// Returns TopologyRevision::digest. It covers the file's `generation`, the resolved settings, the
// classes, and the switches, endpoints, links, hosts and prefixes in any order.
uint32_t ComputeTopologyDigest(const Topology& topology);

// Returns the switches of `topology` that `other` has on another machine.
std::vector<SwitchId> ListMovedSwitches(const Topology& topology, const Topology& other);

// Returns the indexes of the links of `topology` whose ends `other` does not join.
std::vector<uint32_t> ListMissingLinks(const Topology& topology, const Topology& other);

}  // namespace suvi
