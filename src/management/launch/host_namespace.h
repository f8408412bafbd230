// Network namespaces attached to host ports by TAP devices. They need root, and iproute2.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "daemon/io/tap_device.h"
#include "management/launch/maintenance/transaction.h"

namespace suvi {

struct NamespaceOptions {
  // Under /run/netns.
  std::optional<std::string> name;
  // A namespace to use in place of a new one: its name, the ID of a process in it, or its file.
  std::optional<std::string> attached_namespace;
  // The port joins the namespace of this host, and is attached if that is.
  std::optional<HostIndex> peer_host;
  // The default is the first of eth0, eth1, ... that is free.
  std::optional<std::string> device_name;
  // See TapRecord.
  std::string attachment_id;
};

// Gives a namespace a device that is the port of `host`, with the host's address and routes. If the
// host has that namespace already, restores what is missing of these. A first call leaves nothing
// behind if it throws.
void AddHostNamespace(const Fabric& fabric, HostIndex host, const NamespaceOptions& options);

// The same for several hosts that share one namespace. options.name is that of the first. If it
// throws, no host has gained a namespace.
void AddSharedNamespace(const Fabric& fabric, std::span<const HostIndex> hosts,
                        NamespaceOptions options);

// Deletes the device of `host` and the name that AddHostNamespace gave its namespace, which ends
// with its last name and process. The port becomes a stream port again. With an `attachment_id`, it
// does nothing unless the port has that attachment.
void DeleteHostNamespace(const Fabric& fabric, HostIndex host,
                         const std::string& attachment_id = "");
// Whether the namespace of `record` is gone, or only the fabric still holds an attached one.
bool HasNamespaceEnded(const TapRecord& record);

// For a command that has taken the device of `record` from a host port. The ToR counts the frames
// that it has not read; `counter` is the device's, opened before. A dead ToR's holders close it.
void FinishDeviceRemoval(const Fabric& fabric, HostLocation location, const TapRecord& record,
                         const FileDescriptor& counter);

// Brings the routes of the local hosts' namespaces to fabric.topology(). A failure
// is only a warning, because the namespace's user may have changed its device. Returns false if the
// route for a prefix that a host loses must wait for the ToRs. The caller then
// reconfigures them, waits for those packets, and calls this again.
bool ReconcileHostNamespaces(const Fabric& fabric);

// Whether `host` has a TAP device and a dead ToR, whose next start would forward its packets.
bool HasTapInputForDeadTor(const Fabric& fabric, HostIndex host);

std::optional<std::string> FindHostNamespace(const Fabric& fabric, HostIndex host);

// Replaces this process with a program in the namespace of `host`, under `host_name`.
void ExecuteInHostNamespace(const Fabric& fabric, HostIndex host, const std::string& host_name,
                            const std::vector<std::string>& program_arguments,
                            mode_t program_umask);

}  // namespace suvi
