#include "management/launch/supervisor.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "base/errors.h"
#include "base/system_time.h"
#include "core/config/values.h"
#include "management/launch/supervisor_warning.h"

namespace suvi {
namespace {

// The first start follows a death at once. While a switch keeps dying within kStableUptime of its
// start, the backoff doubles from the minimum to the maximum.
constexpr Duration kStableUptime = std::chrono::seconds(2);
constexpr Duration kMinBackoff = std::chrono::milliseconds(100);
constexpr Duration kMaxBackoff = std::chrono::seconds(10);

// Packets for and from a ToR that is down for hold_timeout are given up.
Duration GetNextBackoff(Duration backoff, const Settings& settings) {
  return std::min(std::clamp(2 * backoff, kMinBackoff, kMaxBackoff), settings.hold_timeout / 4);
}

// `suvi apply` spawns a new switch itself, once the removed ones have freed their ports.
bool MayRespawn(const SwitchProcess& process) {
  return process.WasSpawned() && !process.IsKeptDead() && !process.IsUnderMaintenance();
}

}  // namespace

void ReopenFabric(Fabric& fabric) try { fabric.Reopen(); } catch (const std::exception& error) {
  PrintWarningUnlessBlocked(
      fmt::format("cannot read the applied topology, so its new switches are not supervised: {}",
                  error.what()));
}

Supervisor::Supervisor(const Fabric& fabric, const DirectoryLock& lock, RunningPrograms& programs)
    : fabric_(fabric),
      lock_(lock),
      programs_(programs),
      records_(fabric.topology().switches.size()) {}

void Supervisor::RespawnDeadProcesses() {
  const Launcher launcher(fabric_.directory());
  RespawnIf([&] { return !launcher.IsAlive(); }, [&] { launcher.Start(); });
  for (const SwitchId id : fabric_.local_switches()) {
    const auto is_dead = [&] {
      const SwitchProcess process = fabric_.GetProcess(id);
      const bool is_alive = programs_.Update(fabric_.topology().switches[id].name, process);
      if (!is_alive && MayRespawn(process)) return true;
      records_[id].respawn_time.reset();
      return false;
    };
    RespawnIf(is_dead, [&] { HandleDeadSwitch(id, records_[id]); });
  }
}

void Supervisor::RespawnIf(const std::function<bool()>& is_dead,
                           const std::function<void()>& respawn) const {
  try {
    if (!is_dead()) return;
    // `suvi down` and `suvi fault restart` hold the lock while a process is dead on purpose.
    lock_.AcquireShared();
    if (!lock_.IsDirectoryRemoved() && !fabric_.IsOutdated() && is_dead()) respawn();
  } catch (const std::exception& error) {
    PrintWarningUnlessBlocked(error.what());
  }
  lock_.Release();
}

void Supervisor::HandleDeadSwitch(SwitchId id, SwitchRecord& record) const {
  const TimePoint now = GetMonotonicTime();
  const SwitchProcess process = fabric_.GetProcess(id);
  if (!record.respawn_time) {
    const bool was_stable = !record.spawn_time || now - *record.spawn_time >= kStableUptime;
    record.backoff =
        was_stable ? Duration::zero() : GetNextBackoff(record.backoff, fabric_.topology().settings);
    record.respawn_time = now + record.backoff;
    const std::string log_line = process.ReadLastLogLine();
    PrintWarningUnlessBlocked(fmt::format(
        "{} died, and starts again in {}{}{}", fabric_.topology().switches[id].name,
        FormatDuration(record.backoff), log_line.empty() ? "" : "; its log ends with: ", log_line));
    if (!was_stable) programs_.PublishProgram(fabric_.topology().switches[id].name, process);
    LogEvent(id, kDiedAction, record.backoff);
  }
  if (now < *record.respawn_time) return;
  record.respawn_time.reset();
  record.spawn_time = now;
  LogEvent(id, kRespawnAction);
  ClearGauges(fabric_.GetSharedState(id).counters());
  programs_.Spawn(fabric_.topology().switches[id].name, process, fabric_.MakeSpawnOptions(id));
  // `suvi fault kill` takes no lock, so it may have found no process just before this start.
  if (process.IsKeptDead()) process.SendSignal(SIGKILL);
}

// A full file system must not keep a switch from starting.
void Supervisor::LogEvent(SwitchId id, std::string_view action, Duration backoff) const {
  try {
    fabric_.LogAction({.time = GetMonotonicTime(),
                       .action = std::string(action),
                       .target = id,
                       .value = ToSeconds(backoff)});
  } catch (const std::exception& error) {
    PrintWarningUnlessBlocked(error.what());
  }
}

}  // namespace suvi
