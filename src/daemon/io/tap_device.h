// Persistent TAP devices. Most calls wait for the kernel's RTNL lock, and throw std::system_error.
#pragma once

#include "base/units.h"
#include "daemon/io/bpf_packet_fields.h"
#include "daemon/io/network_namespace.h"
#include "daemon/io/tap_queue_layout.h"

namespace suvi {

struct DeviceLocation {
  // Closed for the calling thread's namespace.
  FileDescriptor namespace_file;
  // Zero if the device was not found.
  int index = 0;
};

// Finds the device only where the record says, and by more than its name. Takes no RTNL lock.
DeviceLocation FindRecordedDevice(const TapRecord& record);
// Also finds a `taps` device that has moved to another namespace, or else by its name.
DeviceLocation FindDevice(const TapRecord& record);
// Finds the device of a descriptor. Without CAP_NET_ADMIN, that works only in the own namespace.
DeviceLocation LocateOpenDevice(const FileDescriptor& queue);
// Whether any process has a TAP device of the thread's namespace open.
bool HasCarrier(int device_index);
// Returns the current name of a named namespace's device. The thread must be in that namespace.
std::optional<std::string> FindDeviceName(const TapRecord& record);

// What stays the same while a device is open.
struct TapProperties {
  // Of the TapRecord.
  uint64_t creation_id = 0;
  uint64_t device_id = 0;
  // The fabric has created the device, so its senders can be paused; see tap_qdiscs.h.
  bool is_owned = false;
  bool has_backpressure = false;
  bool has_hook_programs = false;
  bool has_counter = false;
};

// Its queues are nonblocking, have a VirtioHeader before each frame, and offload checksums and TCP
// segmentation.
struct TapDevice {
  std::vector<FileDescriptor> queues;
  // See tap_programs.h. Closed if the kernel refuses eBPF; the device then has one queue.
  FileDescriptor counter;
  TapProperties properties;
  DeviceLocation location;
};

struct TapSettings {
  uint32_t mtu = 0;
  Rate link_rate;
  HostAddresses host;
  ClassPlan classes;
};

// Gives a multi-queue device the steering program for `classes`.
void ReplaceSteeringProgram(const TapDevice& device, const HostAddresses& host,
                            const ClassPlan& classes);

// Creates or takes over the device record.device_name in the thread's namespace, up, and completes
// `record` and writes it to `run_directory`. An interrupted call leaves no new device. Only one
// queue is open.
TapDevice CreateTapDevice(const std::filesystem::path& run_directory, HostIndex host,
                          TapRecord& record, const TapSettings& settings);
// Opens all queues of the record's device. It creates a missing `taps` device, and otherwise
// returns no queue for a missing one: only `suvi netns add` can give that an address.
TapDevice OpenTapDevice(const std::filesystem::path& run_directory, HostIndex host,
                        TapRecord record, const TapSettings& settings);

// Deletes a device that the fabric has created, if it exists. Its descriptors report POLLERR.
void DeleteTapDevice(const TapRecord& record);
// Deletes the device and its namespace's name if the fabric created it. Otherwise no process may
// have it open, and this turns its offloads off and deletes its PermanentNeighbors, qdisc and
// programs.
void ReleaseTapDevice(const TapRecord& record);

}  // namespace suvi
