#pragma once

#include "lab/campaign/packet_ledger.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Connected hosts that read every frame, and show it to `ledger` unless that is null.
class DrainingHosts : public HostDriver {
 public:
  explicit DrainingHosts(SimulatedFabric& fabric, PacketLedger* ledger = nullptr)
      : fabric_(fabric), ledger_(ledger) {
    for (HostIndex host = 0; host < fabric.topology().addresses.host_count(); ++host) {
      connections_.push_back(fabric.ConnectHost(host));
    }
    fabric.AttachHosts(*this);
  }

  void Send(HostIndex host, Bytes frame) {
    connections_[host]->to_switch.WriteFrame(frame);
    fabric_.WakeHost(host);
  }

  TimePoint RunHost(HostIndex host, TimePoint now) override {
    while (const auto frame = connections_[host]->to_host.ReadFrame()) {
      if (ledger_ != nullptr) ledger_->RecordReceipt(host, *frame, now);
    }
    return kNever;
  }

 private:
  SimulatedFabric& fabric_;
  PacketLedger* ledger_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;
};

}  // namespace suvi
