// The contract between the switch process and the tools that start it and talk to it.
//
// Command line: suvi-switch RUN_DIRECTORY SWITCH_NAME [--check | --take-over CONFIG_FILE]
//
// A tool creates the switch's config file and initialized state file first. The process stays
// in the foreground, creates its sockets, replacing stale ones, and only then increments
// SwitchCounters::start_count, which therefore signals readiness. On an error it writes one line to
// stderr and exits with status 3. SIGTERM and SIGINT end it at once. It removes only untrusted
// state. With --check it only loads both files, changes nothing, prints kCheckResponse and exits.
// With --take-over it replaces the running process, and CONFIG_FILE then replaces the config file.
//
// Control protocol: one request per connection to the control socket. A request and its response
// are each one JSON object on one line. A request that fails gets {"error": "<message>"}.
//
//   {"command": "inspect"}
//     The SwitchView of core/switch/inspection.h, with the same field names. A Rate field gains the
//     suffix _bps, a Duration field gains _s, and an empty optional is null.
//   {"command": "inspect_map"}
//     The FabricMap: {"switches": [{"label": N, "address": N, "is_drained": B, "rack_count": N,
//     "host_count": N, "sequence": N, "generation": N, "digest": N, "is_changing": B, "links":
//     [NEIGHBOR_LABEL, GRADE, IS_FORMERLY_DRAINED, ...]}, ...]}. A grade is the LinkGrade that this
//     end of the link has flooded. The array is flat, because the switch forwards nothing
//     meanwhile.
//   {"command": "drain_by_proxy", "switches": [{"label": N, "is_drained": B,
//    "links_in_service": [[NEIGHBOR_LABEL, B], ...]}, ...]}
//     Calls FabricMap::FloodDrainsByProxy for each, and responds {"has_changed": B}.
//   {"command": "reconfigure"}
//     Renames the switch's update file to its config file, takes the live fields from it, and
//     responds {"is_applied": true}; or false, if that configuration needs a new process.
//   {"command": "inspect_port", "host_port": N, "needs_space": B}
//     {"is_open": B, "is_tap": B, "has_tap_device": B, "read_size": N, "max_unread_size": N}. The
//     sizes are of the host's frames with their length prefixes: those that the core has taken, and
//     a bound on the rest, including the queue of a TAP device. The optional needs_space calls
//     Ingress::RequestSpace.
//   {"command": "explain_hop", "flow_hash": N, "rack": N}
//     The HopExplanation, in the same form.
//   {"command": "echo", "targets": [[first_rack, port, source_port, rack_count], ...],
//    "start_time_ns": N}
//     Calls RackEcho::Exchange for each rack, and responds {"round_trips_ns": [N or null, ...]}.
//   {"command": "relay_queries", "client_id": N}
//     Responds {}, and then exchanges the records of core/wire/query_record.h.
//   {"command": "hand_over"}
//     Begins the exchange of daemon/handover/handover_channel.h.
//   {"command": "capture", "host_port": N} or {"command": "capture", "link_port": N}
//     Responds {}, and then streams the records of daemon/control/capture_record.h.
//   {"command": "reload_tap", "host_port": N}
//     Opens or closes the port's TAP device, as its TAP file now says, and responds {}.
//   {"command": "list_moves"}
//     FabricMap::ListMoves: {"moves": [{"label": N, "generation": N, "address": N}, ...]}.
//   {"command": "list_former_owners"}
//     Ingress::ListFormerOwners: {"hosts": [[RACK, PORT], ...]}.
//   {"command": "check_removal", "kept_port_count": N}
//     Responds {"obstacle": "<text>"}: why the host ports from N on cannot be removed now without
//     a loss, or an empty text. With N = 0, the packets in the switch's custody count too.
//   {"command": "stop"}
//     Responds {} and exits, unless check_removal finds an obstacle for N = 0.
#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/traffic_class.h"
#include "base/units.h"

namespace suvi {

// In the response to inspect_map.
inline constexpr size_t kMapValuesPerLink = 3;

inline constexpr const char* kSwitchProgramName = "suvi-switch";
inline constexpr const char* kHolderProcessName = "suvi-holder";
inline constexpr const char* kCheckOption = "--check";
inline constexpr const char* kTakeOverOption = "--take-over";
inline constexpr const char* kCheckResponse = "can start\n";

// Each process starts with a POSIX lock on one byte of the switch's lock file. A successor
// locks the owner's byte at the commit, and unlocks its own once it has started. The file holds the
// last owner's pid_t.
inline constexpr const char* kLockExtension = ".lock";
inline constexpr off_t kOwnerLockOffset = 0;
inline constexpr off_t kSuccessorLockOffset = 1;

inline constexpr const char* kLogExtension = ".log";
// The file exists while no supervisor may restart the switch.
inline constexpr const char* kKeptDeadExtension = ".killed";
inline constexpr const char* kActionLogFileName = "actions.jsonl";

// Of one echo request.
inline constexpr size_t kMaxEchoTargetCount = 1024;

// File names within the run directory. Sockets are named by number, so that their names are short.
// The bytes of a ConfiguredGraph, which all switches map. It is replaced, and never changed.
// `up` holds an exclusive flock on it until all its switches have their control sockets, and they
// wait for that. Otherwise the first ones would flood the links of the last ones as removed, and
// take the CPU time that those need to start.
inline constexpr const char* kGraphFileName = "fabric.graph";

inline std::string GetConfigFileName(const std::string& switch_name) {
  return switch_name + ".json";
}
inline std::string GetUpdateFileName(const std::string& switch_name) {
  return switch_name + ".update";
}
inline std::string GetStateFileName(const std::string& switch_name) {
  return switch_name + ".state";
}
inline std::string GetCustodyFileName(const std::string& switch_name) {
  return switch_name + ".custody";
}
// A tool creates this empty file to permit one handover. The owner deletes it to commit, and the
// tool to cancel, so exactly one of the two succeeds.
inline std::string GetPermitFileName(const std::string& switch_name) {
  return switch_name + ".permit";
}
inline std::string GetInputFileName(const std::string& switch_name, size_t port) {
  return switch_name + "." + std::to_string(port) + ".input";
}
// See KeptFrames.
inline std::filesystem::path GetKeptFramesPath(std::filesystem::path input_path) {
  return input_path.replace_extension(".output");
}
// For the input of a stream port's connections with `traffic_class`.
inline std::filesystem::path GetClassInputPath(std::filesystem::path input_path,
                                               TrafficClass traffic_class) {
  if (traffic_class == kDefaultClass) return input_path;
  return input_path.replace_extension(std::string(kTrafficClassNames[traffic_class]) + ".input");
}
inline std::string GetControlSocketName(SwitchLabel label) {
  return "c" + std::to_string(label) + ".sock";
}
inline std::string GetHostSocketName(HostIndex host) {
  return "h" + std::to_string(host) + ".sock";
}

// Makes the next process of the switch, which must be dead, start without packets or channels.
inline void RemoveCustodyFile(const std::filesystem::path& run_directory,
                              const std::string& switch_name) {
  std::filesystem::remove(run_directory / GetCustodyFileName(switch_name));
  for (size_t port = 0; port < kMaxHostsPerRack; ++port) {
    std::filesystem::remove(GetKeptFramesPath(run_directory / GetInputFileName(switch_name, port)));
    for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
      std::filesystem::remove(
          GetClassInputPath(run_directory / GetInputFileName(switch_name, port), traffic_class));
    }
  }
}

// Makes `host` a TAP port. Call it before the host's ToR first starts. The ToR creates the device
// unless it exists.
void RecordTapPort(const std::filesystem::path& run_directory, HostIndex host,
                   const std::string& device_name);

// Deletes the TAP devices and network namespaces that were created for the fabric in
// `run_directory`. Call it after its switches have ended and before the directory is removed.
void RemoveTapPorts(const std::filesystem::path& run_directory);

}  // namespace suvi
