#pragma once

#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Connected hosts that read and ignore every frame.
class DrainingHosts : public HostDriver {
 public:
  explicit DrainingHosts(SimulatedFabric& fabric) : fabric_(fabric) {
    for (HostIndex host = 0; host < fabric.topology().addresses.host_count(); ++host) {
      connections_.push_back(fabric.ConnectHost(host));
    }
    fabric.AttachHosts(*this);
  }

  void Send(HostIndex host, Bytes frame) {
    connections_[host]->to_switch.WriteFrame(frame);
    fabric_.WakeHost(host);
  }

  TimePoint RunHost(HostIndex host, TimePoint /*now*/) override {
    while (connections_[host]->to_host.ReadFrame()) continue;
    return kNever;
  }

 private:
  SimulatedFabric& fabric_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;
};

}  // namespace suvi
