// Switch processes in virtual time that find each other by machine address, as real ones do. Unlike
// in a SimulatedFabric, one switch can therefore run on several machines at once.
#pragma once

#include <list>
#include <set>

#include "lab/sim/simulated_switch.h"

namespace suvi {

class InstanceNetwork {
 public:
  // Both arguments must outlive the object. All instances have the SwitchIds of `topology`.
  InstanceNetwork(const Topology& topology, const MachineModel& model, uint64_t seed)
      : model_(model), underlay_(topology, model, ~seed), random_(seed) {}

  [[nodiscard]] TimePoint now() const { return now_; }
  [[nodiscard]] std::list<SimulatedSwitch>& instances() { return instances_; }
  // Returns the newest one, or null.
  [[nodiscard]] SimulatedSwitch* FindInstance(SwitchId id, MachineAddress machine);

  // An earlier instance at the same machine must be dead, and stay so.
  SimulatedSwitch& StartInstance(const SwitchConfig& config, TopologyRevision revision);
  // No datagram passes between one of `machines` and any other.
  void SetPartition(std::set<MachineAddress> machines) {
    separated_machines_ = std::move(machines);
  }
  // The instances may be changed between calls.
  void RunFor(Duration duration);

 private:
  // Returns the instance that has got it, or null.
  SimulatedSwitch* DeliverTrain(SimulatedSwitch& source, DatagramTrain train);

  const MachineModel& model_;
  Underlay underlay_;
  Random random_;
  // Not zero, which a switch may use for "never happened".
  TimePoint now_{std::chrono::seconds(1000)};
  std::list<SimulatedSwitch> instances_;
  std::set<MachineAddress> separated_machines_;
};

}  // namespace suvi
