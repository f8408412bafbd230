#pragma once

#include "management/topology/topology.h"
#include "management/topology/yaml_value.h"

namespace suvi {

// Reads the names and prefixes under the key `hosts` of `root`. The hosts must have addresses.
void ReadHosts(Topology& topology, const YamlMap& root);
// Reads the key `servers`. Call it after ReadHosts.
void ReadServers(Topology& topology, const YamlMap& root);

}  // namespace suvi
