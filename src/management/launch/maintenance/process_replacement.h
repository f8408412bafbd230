// Replaces one switch's process, watches the new one, and returns to the previous program if it
// fails. A supervisor still starts a switch that dies meanwhile, and the command reads that death
// from the action log.
//
// A new process is killed only on evidence that it hangs or is isolated, which is measured by a
// ProcessClock, and never for a --timeout or a lack of CPU time.
#pragma once

#include <map>
#include <set>

#include "daemon/io/process_clock.h"
#include "management/launch/maintenance/transaction.h"

namespace suvi {

// Returns the neighbors whose links the last process of the local switch `id` has reported up.
std::vector<SwitchId> ListUpNeighbors(const Fabric& fabric, SwitchId id);
// Returns those of `neighbors` whose link is down, unless a local fault explains that.
std::vector<SwitchId> ListLostNeighbors(const Fabric& fabric, SwitchId id,
                                        std::vector<SwitchId> neighbors);

// Each wait throws OperationError if the new process dies, and kills it first if it hangs.
class ProcessReplacement {
 public:
  ProcessReplacement(Transaction& transaction, SwitchId id);

  // Changes the configuration of the dead switch, and starts nothing. Returns false, and changes
  // nothing, if the switch has been started meanwhile.
  [[nodiscard]] bool ConfigureDeadSwitch(const SwitchConfig& config) const;
  // Makes the program that the switch runs its SwitchProgram::kPrevious.
  void RetainProgram() { transaction_.RetainProgram(id_); }
  // Returns when `program` has opened its sockets, after a handover unless the switch is dead. A
  // null `config` keeps the configuration.
  void StartProcess(SwitchProgram program, const SwitchConfig* config = nullptr);
  // The link to `neighbor` need not return, because that has moved and may start later.
  void ForgetNeighbor(SwitchId neighbor) { std::erase(previous_neighbors_, neighbor); }
  // Waits for the links that the previous process had, of those that the stored topology has.
  void WaitForLinks();
  void WaitForEndOfFallback();
  // Returns when the process has run a batch `duration` after `start_time`, or is paused.
  void WatchProcess(Duration duration, TimePoint start_time = GetMonotonicTime());
  // Replaces a process that has failed, or may fail at any time, by the previous program.
  void StartPreviousProgram(const SwitchConfig* config = nullptr);
  // Call it after a failure; it begins the transaction's rollback. Returns a clause for the error
  // message that says what the switch now runs, or an empty text if its process was not replaced.
  std::string RestorePreviousProgram(const SwitchConfig* config = nullptr);

 private:
  [[nodiscard]] std::filesystem::path WriteNextConfig(const SwitchConfig& config) const;
  [[nodiscard]] bool IsPaused() const;
  // Whether the switch has no link, although it had one that should still work.
  [[nodiscard]] bool IsIsolated() const;
  [[nodiscard]] bool WaitUntil(const std::function<bool()>& condition, Duration extra_time = {});
  // Throws OperationError if the process has died since start_time_.
  void RequireNoDeath();
  void KillIfHung();
  [[nodiscard]] bool RunsPreviousProgram() const;
  // Returns the switch to service if the transaction has drained it, and the other paths have
  // failed.
  void EndDrainOfLastPath();
  // Returns the remote ones of `neighbors` whose links are lost, and that no other path reaches.
  std::vector<SwitchId> WaitForReachableNeighbors(std::vector<SwitchId> neighbors);
  // Returns whether one of `neighbors` gets its link within GetLinkTimeout.
  bool WaitForAnyLink(const std::vector<SwitchId>& neighbors);
  // For a ProcessClock.
  [[nodiscard]] Duration GetLinkTimeout() const;

  Transaction& transaction_;
  const Fabric& fabric_;
  SwitchId id_;
  const std::string& name_;
  SwitchProcess process_;
  SharedState state_;
  pid_t previous_pid_;
  bool has_started_installed_program_ = false;
  TimePoint start_time_ = GetMonotonicTime();
  // The action log had no death when this process was first seen.
  pid_t checked_pid_ = 0;
  // A process that has had no link for GetLinkTimeout.
  pid_t isolated_pid_ = 0;
  std::vector<SwitchId> previous_neighbors_;

  Duration hang_timeout_;
  ProcessClock hang_clock_;
  // By hang_clock_, since `batch_time_`.
  Duration time_without_batch_{};
  TimePoint batch_time_;
  TimePoint path_check_time_ = GetMonotonicTime();
};

// When each switch's process was replaced.
using ReplacementTimes = std::map<SwitchId, TimePoint>;

// Returns the switches that a supervisor has found dead since their replacement.
std::set<SwitchId> ListLoggedDeaths(const Fabric& fabric, const ReplacementTimes& times);
// Throws OperationError if a replaced switch has died since, other than by `suvi fault`: a
// faulty program can outlast the watch of its replacement.
void RequireRunningProcesses(Transaction& transaction, const ReplacementTimes& times);

}  // namespace suvi
