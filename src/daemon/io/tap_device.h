// Persistent TAP devices, and the files in the run directory that record them.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/ids.h"

namespace suvi {

// Where the TAP device of a host port is. It is written before the device or its namespace is
// created, so that RemoveTapPorts finds whatever an interrupted command left.
struct TapRecord {
  [[nodiscard]] bool is_attached() const { return !attached_path.empty(); }

  // The name that the device was given. The host may have changed it.
  std::string device_name;
  // A name under /run/netns; empty for the switch's own network namespace.
  std::string namespace_name;
  // False for a device that the user created, which outlasts the fabric.
  bool is_owned = true;
  // The file by which the user named a namespace of their own. namespace_name is a second name.
  std::filesystem::path attached_path;
  // The rate to which the device's shaper was last set.
  uint64_t shaper_rate_bps = 0;
  // In a named namespace, once the device exists.
  int device_index = 0;
  // See ReadNamespaceId.
  std::string namespace_id;
  // In the switch's own namespace, which may be created again with the same indexes: a unique
  // alternative name that the ToR has given the device.
  std::string device_alias;
  // If the kernel has allowed it: see AddSentFrameCounter.
  uint32_t sent_counter_id = 0;
};

std::optional<TapRecord> ReadTapRecord(const std::filesystem::path& run_directory, HostIndex host);
// `path` is any file in the run directory. Returns nothing unless it is a record.
std::optional<TapRecord> ReadTapRecordFile(const std::filesystem::path& path);
void WriteTapRecord(const std::filesystem::path& run_directory, HostIndex host,
                    const TapRecord& record);
void RemoveTapRecord(const std::filesystem::path& run_directory, HostIndex host);

// A record is hidden from the ToR while a command removes its device. RemoveTapPorts still sees it.
void HideTapRecord(const std::filesystem::path& run_directory, HostIndex host);
bool HasHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host);
std::optional<TapRecord> ReadHiddenTapRecord(const std::filesystem::path& run_directory,
                                             HostIndex host);
// Does nothing unless the host has only a hidden record.
void RestoreHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host);
void RemoveHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host);

// The file that iproute2 keeps for a named network namespace.
std::filesystem::path GetNamespacePath(const std::string& namespace_name);
// False also for the empty file that an interrupted `ip netns` leaves.
bool IsNamespaceMounted(const std::string& namespace_name);
// Throws std::system_error if the name exists and cannot be removed.
void RemoveNamespaceName(const std::string& namespace_name);

// Returns a value that no other namespace has, and that lasts while the file is open or mounted.
std::string ReadNamespaceId(const FileDescriptor& namespace_file);
// Returns a closed descriptor if the record's namespace has no name, even if another now has that.
FileDescriptor OpenNamespace(const TapRecord& record);
inline bool HasNamespace(const TapRecord& record) { return OpenNamespace(record).is_open(); }
// Returns the namespace of an open TAP device, or a closed descriptor if the device is gone.
FileDescriptor OpenDeviceNamespace(const FileDescriptor& device);
// Removes the name of the record's namespace, unless another namespace has it.
void ReleaseNamespaceName(const TapRecord& record);

// Keeps the calling thread in a network namespace while it exists. `namespace_name` is a name under
// /run/netns or an absolute path. An empty one changes nothing.
class NamespaceScope {
 public:
  explicit NamespaceScope(const std::string& namespace_name);
  // Throws std::system_error with ENOENT if the record has a namespace_name, but not HasNamespace.
  explicit NamespaceScope(const TapRecord& record);
  // A closed `namespace_file` changes nothing.
  explicit NamespaceScope(const FileDescriptor& namespace_file);
  NamespaceScope(const NamespaceScope&) = delete;
  NamespaceScope& operator=(const NamespaceScope&) = delete;
  ~NamespaceScope();

 private:
  void EnterNamespace(const FileDescriptor& namespace_file, const std::string& namespace_name);

  FileDescriptor original_namespace_;
};

// Returns the current name of the record's device in the thread's namespace, if it is there.
std::optional<std::string> FindDeviceName(const TapRecord& record);

// Gives a device in the thread's namespace a new TapRecord::device_alias, and returns that.
std::string AddDeviceAlias(int device_index);

// A TAP host cannot be paused. This is 50 ms of full-size frames at 1 Gbit/s.
inline constexpr int kTapQueueLength = 4096;

// Attaches to a TAP device in the thread's namespace, nonblocking, with a VirtioHeader before each
// frame, and with offload of checksums and TCP segmentation. A missing device is created:
// persistent, up, and with `mtu`.
FileDescriptor OpenTapDevice(const std::string& device_name, uint32_t mtu);

// Deletes the device, which no switch may have open, and its namespace, if they exist.
void RemoveTapDevice(const TapRecord& record);
// Deletes the device if the fabric created it, and otherwise turns its offloads off and deletes
// its PermanentNeighbors and its sent-frame counter.
void ReleaseTapDevice(const TapRecord& record);

}  // namespace suvi
