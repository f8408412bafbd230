// `suvi apply` in a simulated fabric: its switches change between two topologies one at a time.
#pragma once

#include "lab/campaign/choices.h"
#include "lab/campaign/packet_ledger.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Returns the configurations of `topology`, whose switches are among those of `fabric`, with the
// SwitchIds by which `fabric` delivers datagrams.
std::vector<SwitchConfig> MakeSimulatedConfigs(const SimulatedFabric& fabric,
                                               const Topology& topology);

class TopologyChanges {
 public:
  // Draws a second topology, with other rates and with fewer racks, hosts, switches or links. All
  // arguments must outlive the object, and `fabric` must be healthy and hold no packet.
  TopologyChanges(SimulatedFabric& fabric, const PacketLedger& ledger, Choices& choices);

  // Applies the second topology to some or all switches and rolls it back, in random orders, a few
  // times. `run_traffic` is called after each switch. At the end, all have the first topology.
  void Run(const std::function<void()>& run_traffic);
  // For the drained fabric. Throws a Violation unless each packet that was lost since the
  // construction is counted, and was for a removed host or timed out in a removed rack.
  void CheckLosses() const;
  // False if hold_timeout is far longer than any Run.
  [[nodiscard]] bool CanTimeOut() const {
    return second_.settings.hold_timeout < std::chrono::seconds(10);
  }
  // The second topology, and the steps so far.
  [[nodiscard]] const std::string& log() const { return log_; }

 private:
  void ChangeSwitches(bool is_rollback, double fraction, const std::function<void()>& run_traffic);
  void DrainRemovedLinks(bool is_drained);
  void ChangeSwitch(SwitchId id, bool is_rollback);

  SimulatedFabric& fabric_;
  const PacketLedger& ledger_;
  Choices& choices_;
  const Topology second_;
  const size_t first_packet_id_;
  // All by SwitchId. A switch that the second topology lacks has no second configuration.
  std::vector<SwitchConfig> first_configs_;
  std::vector<std::optional<SwitchConfig>> second_configs_;
  std::vector<bool> is_changed_;
  // By RackId, at the construction.
  std::vector<uint64_t> dropped_counts_;
  std::vector<uint64_t> unconfirmed_counts_;
  std::string log_;
};

}  // namespace suvi
