#pragma once

#include "lab/sim/simulated_fabric.h"
#include "lab/workload/traffic_session.h"

namespace suvi {

// Attaches the traffic hosts to a simulated fabric. Time zero of `flows` is the fabric's current
// time. A host reconnects as soon as its ToR runs again.
class TrafficDriver : public HostDriver {
 public:
  // `fabric` and `flows` must outlive the driver.
  TrafficDriver(SimulatedFabric& fabric, const FlowTable& flows, uint64_t run_id);
  ~TrafficDriver() override { fabric_.DetachHosts(); }

  TrafficSession& session() { return session_; }

  TimePoint RunHost(HostIndex index, TimePoint now) override;
  [[nodiscard]] bool AreRacksIndependent() const override { return !has_dependencies_; }

 private:
  SimulatedFabric& fabric_;
  TrafficSession session_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;  // By HostIndex.
  size_t max_write_size_;
  bool has_dependencies_ = false;
};

}  // namespace suvi
