// The fabric as the fault log leaves it. It knows nothing of the switches' own routes.
#pragma once

#include <string>
#include <vector>

#include "lab/check/evidence.h"

namespace suvi {

inline WireIndex GetWire(const Topology& topology, SwitchId sender, size_t port) {
  const uint32_t link = topology.switches[sender].links[port];
  return 2 * link + (topology.links[link].switches[0] == sender ? 0 : 1);
}
inline SwitchId GetSender(const Topology& topology, WireIndex wire) {
  return topology.links[wire / 2].switches[wire % 2];
}
inline SwitchId GetReceiver(const Topology& topology, WireIndex wire) {
  return GetSender(topology, wire ^ 1);
}
inline PortIndex GetSenderPort(const Topology& topology, WireIndex wire) {
  return topology.links[wire / 2].ports[wire % 2];
}
inline MachineAddress GetMachine(const Topology& topology, SwitchId id) {
  return topology.switches[id].endpoint.address;
}
inline bool IsBetweenMachines(const Topology& topology, WireIndex wire) {
  return GetMachine(topology, GetSender(topology, wire)) !=
         GetMachine(topology, GetReceiver(topology, wire));
}
// Returns "A:B".
std::string FormatWire(const Topology& topology, WireIndex wire);

inline bool IsStart(FaultAction action) {
  return action == FaultAction::kRestart || action == FaultAction::kWipe;
}

inline bool IsRepair(const Fault& fault) {
  return IsStart(fault.action) || fault.action == FaultAction::kResume ||
         fault.action == FaultAction::kHeal ||
         (fault.action == FaultAction::kSetLoss && fault.value < 1);
}

enum class SwitchStatus : uint8_t { kRunning, kPaused, kDead };

struct LinkStatus {
  bool operator==(const LinkStatus&) const = default;

  // In either direction: a session needs both.
  bool is_cut = false;
  double rate_bps = 0;
  double loss_fraction = 0;
  Duration delay{};
};

class FabricState {
 public:
  static constexpr uint16_t kUnreachable = UINT16_MAX;

  // Starts without faults. `topology` must outlive the state.
  explicit FabricState(const Topology& topology);

  bool operator==(const FabricState&) const = default;

  void Apply(const Fault& fault);
  void CutLink(WireIndex wire) { links_[wire / 2].is_cut = true; }

  [[nodiscard]] const Topology& topology() const { return *topology_; }
  [[nodiscard]] SwitchStatus GetStatus(SwitchId id) const { return switches_[id]; }
  [[nodiscard]] bool IsRunning(SwitchId id) const {
    return switches_[id] == SwitchStatus::kRunning;
  }
  [[nodiscard]] const LinkStatus& GetLink(WireIndex wire) const { return links_[wire / 2]; }
  // Whether the wire's link carries datagrams between two running switches.
  [[nodiscard]] bool IsAlive(WireIndex wire) const {
    const LinkStatus& link = GetLink(wire);
    return !link.is_cut && link.loss_fraction < 1 && IsRunning(GetSender(*topology_, wire)) &&
           IsRunning(GetReceiver(*topology_, wire));
  }

  // Returns each switch's hop count from `source`, over the live wires that `is_allowed` accepts.
  template <typename Predicate>
  [[nodiscard]] std::vector<uint16_t> ComputeDistances(SwitchId source,
                                                       Predicate is_allowed) const {
    std::vector<uint16_t> distances(switches_.size(), kUnreachable);
    if (!IsRunning(source)) return distances;
    std::vector<SwitchId> queue = {source};
    distances[source] = 0;
    for (size_t head = 0; head < queue.size(); ++head) {
      const SwitchId id = queue[head];
      for (size_t port = 0; port < topology_->switches[id].links.size(); ++port) {
        const WireIndex wire = GetWire(*topology_, id, port);
        const SwitchId neighbor = GetReceiver(*topology_, wire);
        if (distances[neighbor] != kUnreachable || !IsAlive(wire) || !is_allowed(wire)) continue;
        distances[neighbor] = distances[id] + 1;
        queue.push_back(neighbor);
      }
    }
    return distances;
  }
  [[nodiscard]] std::vector<uint16_t> ComputeDistances(SwitchId source) const {
    return ComputeDistances(source, [](WireIndex) { return true; });
  }
  // Whether a path to `rack` begins with `wire`, and does not return to its sender.
  [[nodiscard]] bool HasPath(WireIndex wire, RackId rack) const;

 private:
  const Topology* topology_;
  std::vector<SwitchStatus> switches_;
  std::vector<LinkStatus> links_;
};

// Leaves out the faults that changed nothing, such as a `heal` of an intact link.
std::vector<FaultRecord> ListEffectiveFaults(const Topology& topology,
                                             std::span<const FaultRecord> faults);

}  // namespace suvi
