#include "management/launch/supervisor.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "base/errors.h"
#include "base/system_time.h"
#include "core/config/values.h"

namespace suvi {
namespace {

// The first start follows a death at once. While a switch keeps dying within kStableUptime of its
// start, the backoff doubles from the minimum to the maximum.
constexpr Duration kStableUptime = std::chrono::seconds(2);
constexpr Duration kMinBackoff = std::chrono::milliseconds(100);
constexpr Duration kMaxBackoff = std::chrono::seconds(10);

bool NeedsRespawn(const SwitchProcess& process) {
  return !process.IsAlive() && !process.IsKeptDead() && !process.IsUnderMaintenance();
}

}  // namespace

Supervisor::Supervisor(const Fabric& fabric, const DirectoryLock& lock)
    : fabric_(fabric), lock_(lock), records_(fabric.topology().switches.size()) {}

void Supervisor::RespawnDeadSwitches() {
  for (const SwitchId id : fabric_.local_switches()) {
    try {
      if (NeedsRespawn(fabric_.GetProcess(id))) {
        // `suvi down` and `suvi fault restart` hold the lock while a switch is dead on purpose.
        lock_.Acquire();
        if (!lock_.IsDirectoryRemoved() && !fabric_.IsOutdated() &&
            NeedsRespawn(fabric_.GetProcess(id))) {
          HandleDeadSwitch(id, records_[id]);
        }
        lock_.Release();
      } else {
        records_[id].respawn_time.reset();
      }
    } catch (const std::exception& error) {
      lock_.Release();
      PrintWarning(error.what());
    }
  }
}

void Supervisor::HandleDeadSwitch(SwitchId id, SwitchRecord& record) const {
  const TimePoint now = GetMonotonicTime();
  const SwitchProcess process = fabric_.GetProcess(id);
  if (!record.respawn_time) {
    const bool was_stable = !record.spawn_time || now - *record.spawn_time >= kStableUptime;
    record.backoff =
        was_stable ? Duration::zero() : std::clamp(2 * record.backoff, kMinBackoff, kMaxBackoff);
    record.respawn_time = now + record.backoff;
    const std::string log_line = process.ReadLastLogLine();
    PrintWarning(fmt::format("{} died, and starts again in {}{}{}",
                             fabric_.topology().switches[id].name, FormatDuration(record.backoff),
                             log_line.empty() ? "" : "; its log ends with: ", log_line));
    LogEvent(id, kDiedAction, record.backoff);
  }
  if (now < *record.respawn_time) return;
  record.respawn_time.reset();
  record.spawn_time = now;
  LogEvent(id, kRespawnAction);
  fabric_.SpawnSwitch(id, /*creates_session=*/true);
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
    PrintWarning(error.what());
  }
}

}  // namespace suvi
