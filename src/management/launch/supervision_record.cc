#include "management/launch/supervision_record.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "base/errors.h"
#include "base/text_file.h"
#include "daemon/io/tap_device.h"
#include "management/launch/apply/rollout.h"
#include "management/launch/lifecycle.h"
#include "management/launch/machine.h"
#include "management/launch/switch_program.h"
#include "management/topology/config_json.h"
#include "management/topology/fabric_key.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Holds the topology of the first `suvi up`.
constexpr const char* kRecordFileName = "fabric.supervisor";

// Whether nothing depends on the fabric's files. Another machine's unconfirmed packets can depend
// on the incarnations of the local ToRs.
bool IsUnused(const Fabric& fabric) {
  const auto has_accepted_packets = [&](SwitchId id) {
    return fabric.ReadCounters(id).accepted.Get() > 0;
  };
  const auto has_device = [&](HostIndex host) {
    return ReadTapRecord(fabric.directory(), host).has_value();
  };
  return !HasLiveSwitch(fabric.directory()) &&
         fabric.local_switches().size() == fabric.topology().switches.size() &&
         std::ranges::none_of(fabric.local_switches(), has_accepted_packets) &&
         std::ranges::none_of(fabric.ListLocalHosts(), has_device);
}

}  // namespace

SupervisionRecord::SupervisionRecord(const Topology& file, std::optional<MachineAddress> machine)
    : topology_json_(FormatTopologyJson(file)),
      address_(file.switches[SelectLocalSwitches(file, machine).front()].endpoint.address),
      key_(ComputeFabricKeys(file).front()) {}

bool SupervisionRecord::TryLock(const fs::path& path) {
  record_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return record_.is_open() && flock(record_.get(), LOCK_EX | LOCK_NB) == 0;
}

void SupervisionRecord::Create(const fs::path& directory) {
  WriteTextFile(directory / kRecordFileName, topology_json_);
  if (!TryLock(directory / kRecordFileName)) CheckSystemCall(-1, kRecordFileName);
}

void SupervisionRecord::Remove(const fs::path& directory) {
  fs::remove(directory / kRecordFileName);
}

bool SupervisionRecord::Exists(const fs::path& directory) {
  return fs::exists(directory / kRecordFileName);
}

std::optional<Fabric> SupervisionRecord::ResumeFabric(const fs::path& run_directory) {
  const std::optional<fs::path> directory = FindFabricDirectory(run_directory);
  if (!directory) return std::nullopt;
  // No switch has this name, so the lock only excludes `suvi down`.
  StartLock lock(*directory, "fabric+supervisor");
  lock.Acquire();
  const fs::path path = *directory / kRecordFileName;
  if (lock.IsFabricStopped() || !TryLock(path)) return std::nullopt;

  std::optional<Fabric> fabric = FindIntactFabric(run_directory);
  if (!fabric) return std::nullopt;
  const SwitchConfig config = ReadFirstConfig(*fabric);
  const bool has_same_topology = topology_json_ == ReadTextFile(path) ||
                                 topology_json_ == FormatTopologyJson(fabric->ReadAppliedFile());
  if (!has_same_topology || config.key != key_ || config.endpoint.address != address_) {
    if (IsUnused(*fabric)) return std::nullopt;
    PrintWarning(
        "resuming the fabric of a supervisor that died, whose topology, key or machine differs; "
        "change it with `suvi apply`, or with `suvi down` and `suvi up`");
  }
  // The previous supervisor may have died before it had spawned all switches.
  for (const SwitchId id : fabric->local_switches()) fabric->GetProcess(id).MarkSpawned();
  RecordInstallation(*directory);
  Launcher(*directory).ReplaceContext();
  return fabric;
}

}  // namespace suvi
