#pragma once

#include "management/launch/fabric.h"

namespace suvi {

// Moves this process to new UTS and mount namespaces, in which it has the host name `name`, and
// in which /etc/hosts lists every host and server of the fabric and the machine's other names. No
// file of the machine changes.
void AssumeHostIdentity(const Fabric& fabric, const std::string& name);

// Gives the /etc/hosts of all such processes the names of fabric.topology().
void UpdateHostsFiles(const Fabric& fabric);

}  // namespace suvi
