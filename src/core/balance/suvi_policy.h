#pragma once

#include "core/balance/congestion_estimator.h"
#include "core/balance/hop_exclusion.h"
#include "core/balance/policy.h"

namespace suvi {

// The best hop for a rack is the one furthest below its share of that rack's traffic.
//
// A hop's share is its path capacity, times a multiplier, divided by its path load. The multiplier
// moves away from hops that are more loaded than the mean by a bounded step each load interval.
// Always taking the least loaded hop oscillates at any probe rate (Fischer and Vöcking, PODC 2005);
// bounded steps converge.
class SuviPolicy : public Policy {
 public:
  SuviPolicy(SwitchContext& context, const RouteTable& routes, const std::vector<Link>& links);

  [[nodiscard]] FlowletBoundary boundary() const override { return FlowletBoundary::kPathDelayGap; }
  [[nodiscard]] bool splits_elephants() const override { return true; }
  void RecordRoundTrip(RackId rack, PortIndex port, Duration round_trip) override {
    estimator_.RecordRoundTrip(rack, port, round_trip);
  }
  PortIndex ChooseHop(RackId rack, uint32_t flow_hash, PortSet candidates,
                      bool follows_idle_gap) override;
  void RecordPacket(RackId rack, PortIndex port, size_t size) override;
  void PrefetchState(RackId rack) const override;
  [[nodiscard]] double GetShare(RackId rack, PortIndex port, PortSet next_hops) const override;

 private:
  struct HopState {
    float multiplier;
    float share;
    // How far the hop is below its share, in full-size packets.
    float credit;
    // A copy, which saves a cache miss in the probe vector for each hop of each update.
    float capacity_bps;
  };

  struct RackState {
    HopExclusion exclusion;
    // Of the route that the hops were last adjusted to.
    PortSet next_hops;
    float capacity_bps = 0;
    uint32_t route_version = 0;
    // Of the last update of the shares.
    uint32_t load_interval_index = 0;
    // New flowlets since then.
    uint32_t choice_count = 0;
  };

  [[nodiscard]] HopState* GetHops(RackId rack) const {
    return reinterpret_cast<HopState*>(hop_memory_.bytes().data()) + rack * links_.size();
  }
  // Returns the rack's hops with shares that are current. Racks without traffic cost nothing.
  HopState* RefreshHops(RackId rack);
  void FollowRoute(RackId rack, HopState* hops);
  // `is_sparse` says that the rack's last packet was several load intervals ago.
  void UpdateShares(RackId rack, HopState* hops, bool is_sparse);
  void UpdateMultipliers(RackId rack, HopState* hops, const Congestion& congestion);

  SwitchContext& context_;
  const RouteTable& routes_;
  const std::vector<Link>& links_;
  CongestionEstimator estimator_;
  float packets_per_byte_;
  // Like HopState::credit, over all racks. Without it, whole flowlets for different racks collide.
  std::array<float, kMaxLinksPerSwitch> port_credits_{};
  // Packets that new whole flowlets are expected to send. Without them, flowlets that start
  // together all take the port that has the most credit.
  std::array<float, kMaxLinksPerSwitch> port_reservations_{};
  std::vector<RackState> racks_;
  MemoryMap hop_memory_;
};

}  // namespace suvi
