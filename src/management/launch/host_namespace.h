// Network namespaces attached to host ports by TAP devices. They need root, and iproute2.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/io/tap_device.h"
#include "management/launch/transaction.h"

namespace suvi {

struct NamespaceOptions {
  // Under /run/netns.
  std::optional<std::string> name;
  // A namespace to use in place of a new one: its name, the ID of a process in it, or its file.
  std::optional<std::string> attached_namespace;
};

// Gives a namespace a device that is the port of `host`, with the host's address and routes. If the
// host has that namespace already, restores what is missing of these. A first call leaves nothing
// behind if it throws.
void AddHostNamespace(const Fabric& fabric, HostIndex host, const NamespaceOptions& options);

// Deletes the namespace of `host`, whose port becomes a stream port again. An attached namespace
// loses only the device and the name that AddHostNamespace gave it.
void DeleteHostNamespace(const Fabric& fabric, HostIndex host);

// For a command that has taken the device of `record` from a host port. The ToR counts the frames
// that it has not read; `counter` is the device's, opened before. A dead ToR's holders close it.
void FinishDeviceRemoval(const Fabric& fabric, HostLocation location, const TapRecord& record,
                         const FileDescriptor& counter);

// Brings the routes of the local hosts' namespaces to fabric.topology(). A failure
// is only a warning, because the namespace's user may have changed its device. Returns false if the
// route for a prefix that a host loses must wait for the ToRs. The caller then
// reconfigures them, calls WaitForAcceptedPackets, and calls this again.
bool ReconcileHostNamespaces(const Fabric& fabric);
// Waits until each local ToR has confirmed or given up as many packets as it has accepted so far,
// for at most hold_timeout and the timeout of `transaction`.
void WaitForAcceptedPackets(Transaction& transaction);

// Whether `host` has a TAP device and a dead ToR, whose next start would forward its packets.
bool HasTapInputForDeadTor(const Fabric& fabric, HostIndex host);

std::optional<std::string> FindHostNamespace(const Fabric& fabric, HostIndex host);

// Replaces this process with a program in the namespace of `host`, under its host name.
void ExecuteInHostNamespace(const Fabric& fabric, HostIndex host,
                            const std::vector<std::string>& program_arguments,
                            mode_t program_umask);

}  // namespace suvi
