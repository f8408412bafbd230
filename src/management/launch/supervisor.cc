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

// Packets for a ToR that is dead for hold_timeout are given up.
Duration GetNextBackoff(Duration backoff, const Settings& settings) {
  return std::min(std::clamp(2 * backoff, kMinBackoff, kMaxBackoff), settings.hold_timeout / 4);
}

void RunOrWarn(const std::function<void()>& step) try {
  step();
} catch (const std::exception& error) {
  PrintWarningUnlessBlocked(error.what());
}

}  // namespace

void ReopenFabric(Fabric& fabric) try { fabric.Reopen(); } catch (const std::exception& error) {
  // A later topology, or `suvi down`, has removed a switch's files meanwhile.
  if (fabric.IsOutdated() || !exists(fabric.directory() / kManifestFileName)) return;
  PrintWarningUnlessBlocked(
      fmt::format("cannot read the applied topology, so its new switches are not supervised: {}",
                  error.what()));
}

Supervisor::Supervisor(const Fabric& fabric, RunningPrograms& programs)
    : fabric_(fabric), programs_(programs), records_(fabric.topology().switches.size()) {}

void Supervisor::RespawnDeadProcesses() {
  RunOrWarn([&] { Launcher(fabric_.directory()).TryStart(); });
  for (const SwitchId id : fabric_.local_switches()) RunOrWarn([&] { RespawnIfDead(id); });
}

bool Supervisor::NeedsRespawn(SwitchId id) {
  const SwitchProcess process = fabric_.GetProcess(id);
  const bool is_alive = programs_.Update(fabric_.topology().switches[id].name, process);
  // `suvi apply` spawns a new switch itself, once the removed ones have freed their ports.
  if (!is_alive && process.WasSpawned() && !process.IsKeptDead()) return true;
  records_[id].respawn_time.reset();
  return false;
}

void Supervisor::RespawnIfDead(SwitchId id) {
  if (!NeedsRespawn(id)) return;
  // `suvi down` and `suvi fault restart` hold the lock while the switch is dead on purpose.
  StartLock lock(fabric_.directory(), fabric_.topology().switches[id].name);
  if (!lock.TryAcquire()) return lock.ResumeHolder();
  if (lock.IsFabricStopped() || fabric_.IsOutdated() || !NeedsRespawn(id)) return;
  HandleDeadSwitch(id, records_[id]);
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
  RunOrWarn([&] {
    fabric_.LogAction({.time = GetMonotonicTime(),
                       .action = std::string(action),
                       .target = id,
                       .value = ToSeconds(backoff)});
  });
}

}  // namespace suvi
