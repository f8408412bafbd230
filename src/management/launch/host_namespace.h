// Network namespaces attached to host ports by TAP devices. They need root, and iproute2.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/launch/fabric.h"

namespace suvi {

// Creates a namespace whose interface eth0 is the port of `host`, with the host's address and a
// default route. Does nothing if the host has that namespace already, and leaves nothing behind if
// it throws.
void AddHostNamespace(const Fabric& fabric, HostIndex host, const std::optional<std::string>& name);

// Deletes the namespace of `host`, whose port becomes a stream port again.
void DeleteHostNamespace(const Fabric& fabric, HostIndex host);

std::optional<std::string> FindHostNamespace(const Fabric& fabric, HostIndex host);

// Replaces this process with a program in the namespace of `host`.
void ExecuteInHostNamespace(const Fabric& fabric, HostIndex host,
                            const std::vector<std::string>& program_arguments);

}  // namespace suvi
