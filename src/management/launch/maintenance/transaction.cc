#include "management/launch/maintenance/transaction.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/errors.h"
#include "core/config/values.h"
#include "management/launch/wait_until.h"

namespace suvi {
namespace {

constexpr const char* kLockFileName = "fabric.transaction";
// Each wait renews the leases at least every 50 ms. A drain that expires during a stall of the
// command is checked again.
constexpr std::chrono::seconds kLeaseDuration{2};

[[noreturn]] void ThrowLockTimeout(Duration timeout) {
  throw OperationError("another command is still changing this fabric after " +
                       FormatDuration(timeout));
}

}  // namespace

Transaction::Transaction(const std::filesystem::path& run_directory, Duration timeout,
                         std::function<int()> count_stop_requests)
    : timeout_(timeout),
      count_stop_requests_(std::move(count_stop_requests)),
      directory_(Fabric::GetDirectory(run_directory)),
      directory_handle_(directory_, std::defer_lock),
      lease_duration_(kLeaseDuration) {
  const std::filesystem::path path = directory_ / kLockFileName;
  lock_ = FileDescriptor(
      CheckSystemCall(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600), path.c_str()));
  if (!WaitUntil([&] { return flock(lock_.get(), LOCK_EX | LOCK_NB) == 0; })) {
    ThrowLockTimeout(timeout_);
  }
  SetFabric(Fabric::Open(run_directory));
  // Any lease is now that of a killed command.
  for (const SwitchId id : fabric().local_switches()) {
    const SharedState state = fabric().GetSharedState(id);
    state.is_drained().SetLeaseEnd({});
    for (size_t port = 0; port < state.port_count(); ++port) {
      state.GetWireControl(port).is_drained.SetLeaseEnd({});
    }
  }
  fabric().LogChange({.kind = ChangeKind::kRelease});
}

Transaction::~Transaction() { EndDrains(); }

bool Transaction::WaitUntil(const std::function<bool()>& condition, Duration extra_time) {
  return Poll(timeout_ + extra_time, condition);
}

void Transaction::SleepFor(Duration duration) {
  Poll(std::min(duration, timeout_), [] { return false; });
}

DirectoryLock Transaction::LockDirectory() {
  DirectoryLock lock(fabric().directory(), std::defer_lock);
  if (!lock.Acquire([&](const auto& is_held) { return WaitUntil(is_held); })) {
    ThrowLockTimeout(timeout_);
  }
  // Like each wait, this handles stop requests and expired drains.
  SleepFor(Duration::zero());
  return lock;
}

std::unique_ptr<StartLock> Transaction::LockStart(const std::string& process_name) {
  auto lock = std::make_unique<StartLock>(directory_, process_name);
  if (!WaitUntil([&] { return lock->TryAcquire(); })) ThrowLockTimeout(timeout_);
  lock->RequireFabric();
  return lock;
}

void Transaction::RetainProgram(SwitchId id) {
  const std::string& name = fabric().topology().switches[id].name;
  const SwitchProcess process = fabric().GetProcess(id);
  previous_program_ids_[name] = process.ReadOwnerProgramId();
  previous_programs_.Record(name, process.OpenProgram());
}

PreviousProgram Transaction::GetPreviousProgram(SwitchId id) const {
  const auto entry = previous_program_ids_.find(fabric().topology().switches[id].name);
  if (entry == previous_program_ids_.end()) return {};
  return {entry->second, previous_programs_.FindPath(entry->second)};
}

bool Transaction::Poll(Duration duration, const std::function<bool()>& condition) {
  return suvi::WaitUntil(duration, [&] {
    ThrowIfStopRequested();
    RequireFabricUp();
    RenewLeases();
    RunDueDrainChecks();
    return condition();
  });
}

void Transaction::RenewLeases() {
  if (are_drains_suspended_) return;
  const TimePoint end_time = GetMonotonicTime() + lease_duration_;
  SetLeaseEnds(end_time);
  if (leases_.empty()) return;
  // The log dates the expiry of a killed command's leases at most this much too early.
  if (end_time - logged_lease_end_time_ > lease_duration_ / 8) {
    fabric().LogChange({.kind = ChangeKind::kRenewal, .lease_end = end_time});
    logged_lease_end_time_ = end_time;
  }
  // The clock is read after the stores, since a suspension can precede them.
  if (GetMonotonicTime() < std::exchange(lease_end_time_, end_time)) return;
  has_lease_expired_ = true;
  if (++expiry_count_ > 1) lease_duration_ *= 2;
}

TimePoint Transaction::GetDrainDeadline() const {
  if (drain_checks_.empty()) return kNever;
  return has_lease_expired_ ? TimePoint() : lease_end_time_;
}

void Transaction::RunDueDrainChecks() {
  if (are_drains_suspended_ || GetMonotonicTime() < GetDrainDeadline()) return;
  // The waits of a check must not start another. After a failure, none is left.
  auto checks = std::exchange(drain_checks_, {});
  RunDrainCheck([&] {
    for (const auto& check : checks) check();
  });
  drain_checks_ = std::move(checks);
}

void Transaction::RunDrainCheck(const std::function<void()>& check) {
  // A check can itself outlast kLeaseDuration, if several switches do not answer it.
  do {
    RenewLeases();
    has_lease_expired_ = false;
    check();
    RenewLeases();
  } while (has_lease_expired_);
}

void Transaction::BeginRollback() {
  is_rolling_back_ = true;
  ClearDrainChecks();
}

void Transaction::ThrowIfStopRequested() {
  if (count_stop_requests_() > (is_rolling_back_ ? 1 : 0)) throw OperationError("interrupted");
}

void Transaction::LeaseDrain(const Fabric& fabric, SwitchId id,
                             std::optional<SwitchLabel> neighbor) {
  BeginLease({fabric.GetSharedState(id), fabric.labels().GetLabel(id), neighbor});
}

void Transaction::BeginLease(const Lease& lease) {
  fabric().ApplyChange({.kind = ChangeKind::kLease, .target = lease.label, .peer = lease.neighbor},
                       [&] {
                         leases_.push_back(lease);
                         RenewLeases();
                       });
}

void Transaction::SuspendDrains() {
  if (leases_.empty() || std::exchange(are_drains_suspended_, true)) return;
  ++suspension_count_;
  SetLeaseEnds({});
  fabric().LogChange({.kind = ChangeKind::kRelease});
  logged_lease_end_time_ = {};
}

void Transaction::ResumeDrains() {
  if (!std::exchange(are_drains_suspended_, false)) return;
  lease_end_time_ = kNever;
  for (const Lease& lease : std::exchange(leases_, {})) BeginLease(lease);
  has_lease_expired_ = true;
}

void Transaction::EndDrains() {
  SetLeaseEnds({});
  if (!leases_.empty()) fabric().LogChange({.kind = ChangeKind::kRelease});
  leases_.clear();
  logged_lease_end_time_ = {};
  lease_duration_ = kLeaseDuration;
  expiry_count_ = 0;
  suspension_count_ = 0;
  are_drains_suspended_ = false;
  lease_end_time_ = kNever;
  has_lease_expired_ = false;
  ClearDrainChecks();
}

void Transaction::SetLeaseEnds(TimePoint time) const {
  for (const auto& [state, label, neighbor] : leases_) {
    if (!neighbor) {
      state.is_drained().SetLeaseEnd(time);
    } else if (const std::optional<PortIndex> port = state.FindPort(*neighbor)) {
      state.GetWireControl(*port).is_drained.SetLeaseEnd(time);
    }
  }
}

}  // namespace suvi
