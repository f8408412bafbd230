// Starts and stops this machine's switches.
#pragma once

#include <functional>
#include <string_view>

#include "management/launch/fabric.h"

namespace suvi {

struct StartOptions {
  std::filesystem::path run_directory;
  // Selects the switches with this address. Optional if all switches have the same address.
  std::optional<MachineAddress> machine;
  // How long the switches may take to become ready; if empty, only their sockets are awaited.
  std::optional<Duration> ready_timeout = std::chrono::seconds(60);
  // Whether to pin switches where they far outnumber the processors; see journal/cpu-pinning.md.
  bool allows_pinning = true;
  // Called at least every 100 ms, with a phase such as "starting". It may throw to cancel the
  // start.
  std::function<void(std::string_view phase, size_t done_count, size_t total_count)> on_progress;
  // Called under the DirectoryLock, when the fabric's files exist and no switch has started.
  std::function<void(const std::filesystem::path& directory)> on_created;
};

// Returns nothing if the fabric's files are incomplete, as after an interrupted start or stop.
std::optional<Fabric> FindIntactFabric(const std::filesystem::path& run_directory);
bool HasLiveSwitch(const std::filesystem::path& directory);
// Counts the packets in the custody of local ToRs, dead ones included.
uint64_t CountHeldPackets(const Fabric& fabric);

// Resolves the automatic settings of `topology`, starts its local switches in the background, and
// waits until each has all its links up, has routes to every rack, and has left restart fallback.
// If it throws, it leaves no process or file behind.
Fabric StartFabric(Topology topology, const StartOptions& options);

// Kills the switches, paused ones too, and removes their files, including those of an interrupted
// start. Returns the number of processes killed; 0 if no fabric is up.
size_t StopFabric(const std::filesystem::path& run_directory);

// Reports readiness to systemd, if that started this process, and respawns switches that die.
// Returns when another process has stopped the fabric, or stops it when `should_stop` returns true.
void SuperviseFabric(Fabric fabric, const std::filesystem::path& run_directory,
                     const std::function<bool()>& should_stop);

}  // namespace suvi
