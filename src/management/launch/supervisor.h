// Starts switches again that died without an operator's command.
#pragma once

#include <vector>

#include "management/launch/fabric.h"
#include "management/launch/running_programs.h"

namespace suvi {

// Follows `suvi apply`. If the new topology cannot be read, it warns and keeps the previous one.
void ReopenFabric(Fabric& fabric);

class Supervisor {
 public:
  // The names of its entries in the action log.
  static constexpr std::string_view kDiedAction = "died";
  static constexpr std::string_view kRespawnAction = "respawn";

  // Both must outlive the supervisor.
  Supervisor(const Fabric& fabric, RunningPrograms& programs);

  // Checks the launcher and each local switch once, and starts the dead ones whose backoff has
  // passed. A failure is written to standard error, and the start is tried again later.
  // It waits for no lock.
  void RespawnDeadProcesses();

 private:
  struct SwitchRecord {
    // The wait before the next start.
    Duration backoff{};
    // Empty until this supervisor has started the switch.
    std::optional<TimePoint> spawn_time;
    // Set from the detection of a death until the next start.
    std::optional<TimePoint> respawn_time;
  };

  bool NeedsRespawn(SwitchId id);
  void RespawnIfDead(SwitchId id);
  void HandleDeadSwitch(SwitchId id, SwitchRecord& record) const;
  void LogEvent(SwitchId id, std::string_view action, Duration backoff = {}) const;

  const Fabric& fabric_;
  RunningPrograms& programs_;
  // Indexed by SwitchId.
  std::vector<SwitchRecord> records_;
};

}  // namespace suvi
