// The `classes` key of a topology file.
#pragma once

#include "management/topology/topology.h"
#include "management/topology/yaml_value.h"

namespace suvi {

// Call after ReadHosts, since rules can name hosts.
void ReadClasses(Topology& topology, const YamlMap& root);

// Returns the entry of `traffic_class` as a YAML map on one line. It names the hosts of
// `addresses` by their indexes.
std::string FormatClass(const ClassPlan& plan, TrafficClass traffic_class,
                        const AddressPlan& addresses = {});
// Returns nothing for the default plan.
std::string FormatClassesSection(const ClassPlan& plan, const AddressPlan& addresses);

}  // namespace suvi
