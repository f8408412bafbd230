#pragma once

#include "base/random.h"
#include "core/link/heartbeat_agent.h"
#include "emulation/delay_line.h"
#include "emulation/shared_state.h"

namespace suvi {

class HeartbeatOutput {
 public:
  virtual ~HeartbeatOutput() = default;

  // These two are as in HeartbeatPorts.
  [[nodiscard]] virtual bool IsSwitchHung() = 0;
  [[nodiscard]] virtual bool HasSendBacklog(PortIndex port) const = 0;
  // `datagrams` has up to DatagramBatch::kMaxDatagramCount heartbeats.
  virtual void SendHeartbeats(PortIndex port, Bytes datagrams) = 0;
};

// A HeartbeatAgent behind the cuts, loss and delay of a switch's emulated wires: what the daemon
// and the simulator drive beside an EmulatedSwitch, in the same way as the agent itself.
class EmulatedHeartbeat final : private HeartbeatPorts {
 public:
  // `seed` must differ for each start. `config` and `output` must outlive the object.
  EmulatedHeartbeat(const SwitchConfig& config, SharedState shared_state, HeartbeatOutput& output,
                    uint64_t seed, TimePoint now);

  // For the EmulatedSwitch.
  [[nodiscard]] HeartbeatState& state() { return state_; }
  [[nodiscard]] TimePoint GetWakeTime() const { return state_.wake_time.Get(); }

  void BeginRun(TimePoint now);
  void HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time);
  TimePoint FinishRun();
  [[nodiscard]] bool AreLocalNeighborsTimely() const { return agent_.AreLocalNeighborsTimely(); }

 private:
  [[nodiscard]] bool IsSwitchHung() override { return output_.IsSwitchHung(); }
  [[nodiscard]] bool HasSendBacklog(PortIndex port) const override {
    return output_.HasSendBacklog(port);
  }
  [[nodiscard]] Rate GetLinkRate(PortIndex port) const override;
  void SendHeartbeat(PortIndex port, const HeartbeatBytes& bytes, size_t copy_count) override;
  // Writes the checker's evidence.
  void RecordArrivals(PortIndex port);

  SharedState shared_state_;
  HeartbeatOutput& output_;
  Random random_;
  HeartbeatState state_;
  HeartbeatAgent agent_;
  // The incoming direction of the wires.
  DelayLine datagrams_;
  Duration lookahead_;
  // In configured periods, which the checker uses.
  Duration dead_interval_;
  TimePoint now_;
};

}  // namespace suvi
