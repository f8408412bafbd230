#pragma once

#include <pthread.h>

#include <atomic>

#include "daemon/hang_detector.h"
#include "daemon/heartbeat_budget.h"
#include "daemon/io/link_sockets.h"
#include "emulation/emulated_heartbeat.h"

namespace suvi {

// Drives a switch's EmulatedHeartbeat in a thread that preempts the batches, as far as the process
// may ask for that and a HeartbeatBudget permits; see journal/heartbeat.md. The thread that runs
// the batches constructs it, and makes all calls.
//
// The batches postpone a timer in each probe period, so the thread of a healthy switch never wakes.
class HeartbeatThread final : private HeartbeatOutput {
 public:
  // `config` and `sockets` must outlive the object. Until the thread exists, and if it cannot
  // be created, RecordProgress does its work.
  HeartbeatThread(const SwitchConfig& config, SharedState state, LinkSockets& sockets,
                  uint64_t seed);
  HeartbeatThread(const HeartbeatThread&) = delete;
  HeartbeatThread& operator=(const HeartbeatThread&) = delete;
  ~HeartbeatThread() override;

  [[nodiscard]] HeartbeatState& state() { return heartbeat_.state(); }

  // Until then, the thread runs in every probe period.
  void FinishStart() { is_starting_ = false; }
  // Call it after each bounded piece of work. Until the first call, the switch counts as alive.
  void RecordProgress(TimePoint now) {
    hang_detector_.RecordProgress(now);
    if (!thread_ && now >= run_time_ + state().probe_period.Get()) RunAgent(now);
  }
  // The next batch is due at `deadline`.
  void FinishBatch(TimePoint deadline);

 private:
  [[nodiscard]] bool HasCarriedData() const;
  void StartThread();
  // Call it after a period's probes.
  void ScheduleThread(TimePoint now);
  // While threads share a table, each system call counts references to its descriptors.
  void SeparateDescriptors();
  void Run();
  // Returns the next deadline.
  TimePoint RunAgent(TimePoint now);
  // Returns at `deadline` or at the wake timer, and without a deadline also on input.
  void Wait(TimePoint deadline);
  // From that time without a probe, even a suspended thread runs at that interval, so that no
  // neighbor removes its link.
  [[nodiscard]] TimePoint GetKeepaliveTime();
  [[nodiscard]] Duration GetKeepaliveInterval();
  // A neighbor's session will soon expire, unless the thread reads its keepalive.
  [[nodiscard]] bool IsSessionExpiring();
  // Under a CPU quota, even a thread that only waits for a core costs time. So it sleeps until the
  // batches have paid for a run, or a keepalive is due.
  void WaitWhileSuspended();
  [[nodiscard]] HeartbeatBudget::Usage MeasureUsage() const;

  [[nodiscard]] bool IsSwitchHung() override;
  [[nodiscard]] bool HasSendBacklog(PortIndex port) const override {
    return sockets_.HasSendBacklog(port);
  }
  void SendHeartbeats(PortIndex port, Bytes datagrams) override {
    sockets_.SendHeartbeats(port, datagrams);
  }

  SharedState shared_state_;
  LinkSockets& sockets_;
  EmulatedHeartbeat heartbeat_;
  HangDetector hang_detector_;
  // The batches set the first, and the thread the second.
  FileDescriptor wake_timer_;
  FileDescriptor deadline_timer_;
  // As the batches last found it.
  TimePoint late_time_;
  // When the batches' setting of wake_timer_ expires.
  SharedTime wake_time_;
  // Of the last RunAgent.
  TimePoint run_time_;
  // As in HeartbeatBudget::Usage. The batches write it.
  Counter timely_period_count_;
  // As in HeartbeatBudget, and zero unless the heartbeats are suspended. The thread writes it.
  SharedValue<Duration> paid_cpu_time_;

  std::atomic<bool> is_starting_ = true;
  std::atomic<bool> is_stopping_ = false;
  // When to create the thread at the latest; kNever after the attempt.
  TimePoint creation_time_ = kNever;
  std::optional<pthread_t> thread_;
};

}  // namespace suvi
