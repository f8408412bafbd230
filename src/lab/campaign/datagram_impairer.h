#pragma once

#include <map>

#include "lab/campaign/scenario.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Applies a scenario's DatagramImpairments to a fabric.
class DatagramImpairer {
 public:
  // `fabric` and `scenario` must outlive the object.
  DatagramImpairer(SimulatedFabric& fabric, const Scenario& scenario);
  DatagramImpairer(const DatagramImpairer&) = delete;
  DatagramImpairer& operator=(const DatagramImpairer&) = delete;

  void Start() { is_active_ = has_size_limit_ = true; }
  void Heal() { is_active_ = false; }

 private:
  void FilterDatagram(DatagramTrain& datagram);
  // Returns whether the datagram passes.
  bool PoliceDatagram(const DatagramTrain& datagram);
  void ReplayAndRecord(const DatagramTrain& datagram);
  void DamageDatagram(DatagramTrain& datagram);

  SimulatedFabric& fabric_;
  const DatagramImpairments& impairments_;
  Choices choices_;
  DatagramFilter report_filter_;
  bool is_active_ = false;
  bool has_size_limit_;
  // By receiving switch and port.
  std::map<std::pair<SwitchId, PortIndex>, std::vector<std::vector<uint8_t>>> histories_;
  // The same: when the policer's bucket is full again.
  std::map<std::pair<SwitchId, PortIndex>, TimePoint> refill_times_;
};

}  // namespace suvi
