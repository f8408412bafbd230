// What the maintenance commands have in common: they run one at a time, each of their waits ends
// at a timeout or a stop request, and their drains end with them, even after SIGKILL.
#pragma once

#include <deque>

#include "management/launch/fabric.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/switch_program.h"

namespace suvi {

class Transaction {
 public:
  // Waits for the maintenance lock, and only then opens the fabric. `count_stop_requests` returns
  // how often the user has asked the command to stop.
  Transaction(const std::filesystem::path& run_directory, Duration timeout,
              std::function<int()> count_stop_requests);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  // The result stays valid after SetFabric.
  [[nodiscard]] const Fabric& fabric() const { return fabrics_.back(); }
  void SetFabric(Fabric fabric) { fabrics_.push_back(std::move(fabric)); }
  // Keeps another handle valid for as long as a lease can refer to it.
  const Fabric& RetainFabric(Fabric fabric) { return fabrics_.emplace_front(std::move(fabric)); }
  [[nodiscard]] Duration timeout() const { return timeout_; }
  // Makes the program that the local switch `id` runs, or ran last, its previous one. The command
  // keeps the file open, because the launcher loses its copy if it dies.
  void RetainProgram(SwitchId id);
  [[nodiscard]] PreviousProgram GetPreviousProgram(SwitchId id) const;

  // Returns false after timeout() + `extra_time`. Like all waits here, it throws OperationError
  // after a stop request.
  [[nodiscard]] bool WaitUntil(const std::function<bool()>& condition, Duration extra_time = {});
  // Sleeps for at most timeout().
  void SleepFor(Duration duration);
  // Both throw OperationError after timeout(), or if the fabric was stopped.
  [[nodiscard]] DirectoryLock LockDirectory();
  [[nodiscard]] std::unique_ptr<StartLock> LockStart(const std::string& process_name);
  // Throws OperationError after `suvi down`, as every wait does.
  void RequireFabricUp() const { directory_handle_.RequireDirectory(); }
  // From now on, waits throw only at a second stop request.
  void BeginRollback();

  // Drains switch `id` of `fabric`, or its link to `neighbor`, until EndDrains.
  void LeaseDrain(const Fabric& fabric, SwitchId id,
                  std::optional<SwitchLabel> neighbor = std::nullopt);
  void EndDrains();
  [[nodiscard]] bool has_leases() const { return !leases_.empty(); }
  // Returns the leased parts to service until ResumeDrains, after which the drains count as having
  // expired. No drain check runs meanwhile.
  void SuspendDrains();
  void ResumeDrains();
  [[nodiscard]] bool are_drains_suspended() const { return are_drains_suspended_; }
  // Since EndDrains.
  [[nodiscard]] int suspension_count() const { return suspension_count_; }
  // Calls `check` until the leased drains have not expired during a call. They expire while the
  // command is suspended, and other machines then count on the drained parts again.
  void RunDrainCheck(const std::function<void()>& check);
  // Until EndDrains, ClearDrainChecks or BeginRollback, a wait that finds the drains expired renews
  // them, and first runs `check` as RunDrainCheck does. The wait throws what `check` throws.
  void AddDrainCheck(std::function<void()> check) { drain_checks_.push_back(std::move(check)); }
  void ClearDrainChecks() { drain_checks_.clear(); }
  // Returns the time until which the drains are certain to have been in force since the checks of
  // AddDrainCheck; kNever if there are no checks.
  [[nodiscard]] TimePoint GetDrainDeadline() const;

 private:
  struct Lease {
    SharedState state;
    SwitchLabel label;
    // Not a port, since a handover can renumber those.
    std::optional<SwitchLabel> neighbor;
  };

  bool Poll(Duration duration, const std::function<bool()>& condition);
  void ThrowIfStopRequested();
  void BeginLease(const Lease& lease);
  void RenewLeases();
  void RunDueDrainChecks();
  void SetLeaseEnds(TimePoint time) const;

  Duration timeout_;
  std::function<int()> count_stop_requests_;
  std::filesystem::path directory_;
  // Never held.
  DirectoryLock directory_handle_;
  bool is_rolling_back_ = false;
  FileDescriptor lock_;
  std::deque<Fabric> fabrics_;
  RetainedPrograms previous_programs_;
  std::map<std::string, ProgramId> previous_program_ids_;
  std::vector<Lease> leases_;
  // Doubles at each expiry after the first, so that a slow step fits when it is repeated.
  Duration lease_duration_;
  int expiry_count_ = 0;
  int suspension_count_ = 0;
  bool are_drains_suspended_ = false;
  // Of `leases_`; kNever if there are none.
  TimePoint lease_end_time_ = kNever;
  // The latest in the action log.
  TimePoint logged_lease_end_time_;
  // Since the last drain check began.
  bool has_lease_expired_ = false;
  std::vector<std::function<void()>> drain_checks_;
};

}  // namespace suvi
