// The files in the run directory that record the TAP devices of host ports.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/ids.h"

namespace suvi {

inline constexpr std::string_view kDeviceAliasPrefix = "suvi-";

// Where the TAP device of a host port is. It is written before the device or its namespace is
// created, so that RemoveTapPorts finds whatever an interrupted command left.
struct TapRecord {
  [[nodiscard]] bool is_attached() const { return !attached_path.empty(); }
  // Differs for each device that the port has had, and each time that it is given one.
  [[nodiscard]] uint64_t GetDeviceId() const { return creation_id + sent_counter_id; }

  // The name that the device was given. The host may have changed it.
  std::string device_name;
  // A name under /run/netns; empty for the switch's own network namespace.
  std::string namespace_name;
  // False for a device that the user created, which outlasts the fabric.
  bool is_owned = true;
  // The file by which the user named a namespace of their own. namespace_name is a second name.
  std::filesystem::path attached_path;
  // Random: of the record of a `taps` device, and of the device of a named namespace.
  uint64_t creation_id = 0;
  // In a named namespace, once the device exists.
  int device_index = 0;
  // See ReadNamespaceId.
  std::string namespace_id;
  // A unique alternative name of the device. Unlike its name and its
  // index, that stays the same in another namespace.
  std::string device_alias;
  // See tap_programs.h.
  bool has_hook_programs = false;
  uint32_t sent_counter_id = 0;
  // Identifies the CNI attachment that has the port; empty for other ports.
  std::string attachment_id;
  // Where the record was read. It is not stored.
  std::filesystem::path run_directory;
};

std::optional<TapRecord> ReadTapRecord(const std::filesystem::path& run_directory, HostIndex host);
// `path` is any file in the run directory. Returns nothing unless it is a record.
std::optional<TapRecord> ReadTapRecordFile(const std::filesystem::path& path);
// Includes hidden records.
std::map<HostIndex, TapRecord> ListTapRecords(const std::filesystem::path& run_directory);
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

// Returns a value for TapRecord::creation_id.
uint64_t DrawCreationId();
std::string FormatDeviceAlias(uint64_t creation_id);

// For a new directory. Until ClearNoTapRecords or WriteTapRecord, no read then looks up a missing
// name, which takes the directory's lock on a tmpfs; see journal/fabric-start.md.
void MarkNoTapRecords(const std::filesystem::path& run_directory);
void ClearNoTapRecords(const std::filesystem::path& run_directory);

}  // namespace suvi
