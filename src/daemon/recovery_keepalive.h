#pragma once

#include <functional>
#include <future>
#include <thread>

#include "core/config/switch_config.h"
#include "core/wire/datagram.h"
#include "emulation/shared_state.h"

namespace suvi {

// Sends hellos from a thread while a ToR recovers many packets, so that its neighbors do not remove
// its links if it gets only a part of a core. A neighbor counts eight bursts without a handshake,
// which together cover over five times hold_timeout.
//
// The thread also advances `batch_time`, so that a recovery that is killed is no downtime for the
// next one.
class RecoveryKeepalive {
 public:
  using Sender = std::function<void(PortIndex, const DatagramBatch&)>;

  // With `has_tap_ports`, whose opening waits for the kernel's RTNL lock, a start that recovers few
  // packets gets the same once it has taken an eighth of hold_timeout.
  RecoveryKeepalive(const SwitchConfig& config, SharedState state, Sender send,
                    bool has_tap_ports = false);
  RecoveryKeepalive(const RecoveryKeepalive&) = delete;
  RecoveryKeepalive& operator=(const RecoveryKeepalive&) = delete;
  ~RecoveryKeepalive() { Stop(); }

  // `send` is not called after this returns.
  void Stop();

 private:
  void SendHellos();

  SharedState state_;
  Sender send_;
  // By port.
  std::vector<std::vector<uint8_t>> hellos_;
  std::promise<void> stop_promise_;
  std::thread thread_;
};

}  // namespace suvi
