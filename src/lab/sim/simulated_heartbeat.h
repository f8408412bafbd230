#pragma once

#include <deque>

#include "emulation/emulated_heartbeat.h"
#include "lab/sim/underlay.h"

namespace suvi {

struct BatchEffects;

// The heartbeat thread of one simulated process, and its socket. Times are the fabric's.
class SimulatedHeartbeat : private HeartbeatOutput {
 public:
  // `config` and `model` must outlive the object.
  SimulatedHeartbeat(const SwitchConfig& config, SharedState shared_state,
                     const MachineModel& model, uint64_t seed, TimePoint now, Duration clock_offset)
      : config_(config),
        shared_state_(shared_state),
        model_(model),
        clock_offset_(clock_offset),
        heartbeat_(config, shared_state, *this, seed, now + clock_offset) {}

  [[nodiscard]] HeartbeatState& state() { return heartbeat_.state(); }
  // Queues `train` unless the socket buffer is full.
  void Receive(DatagramTrain train);
  [[nodiscard]] TimePoint GetWakeTime() const;
  void Run(TimePoint now, BatchEffects& effects);

 private:
  // A simulated batch always ends. A switch that hangs is a paused one to its neighbors.
  [[nodiscard]] bool IsSwitchHung() override { return false; }
  // The simulated underlay queues beyond the sending machine.
  [[nodiscard]] bool HasSendBacklog(PortIndex /*port*/) const override { return false; }
  void SendHeartbeats(PortIndex port, Bytes datagrams) override;

  const SwitchConfig& config_;
  SharedState shared_state_;
  const MachineModel& model_;
  Duration clock_offset_;
  EmulatedHeartbeat heartbeat_;
  // By arrival time.
  std::deque<DatagramTrain> inbox_;
  // Of the last run.
  TimePoint now_;
  BatchEffects* effects_ = nullptr;
  // On the switch's clock.
  TimePoint deadline_ = kNever;
};

}  // namespace suvi
