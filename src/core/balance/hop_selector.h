#pragma once

#include <string_view>

#include "core/balance/elephant_detector.h"
#include "core/balance/flowlet_table.h"
#include "core/balance/policy.h"
#include "core/runtime/path_timing.h"

namespace suvi {

// Gives each data record its next hop: that of its flowlet, the policy's choice for a new flowlet,
// or stable hashing while the table is full or the switch has just started.
class HopSelector {
 public:
  HopSelector(SwitchContext& context, const RouteTable& routes, const std::vector<Link>& links);

  // Creates it at the class's first use.
  Policy& GetPolicy(TrafficClass traffic_class);
  // That of the latest record's class.
  [[nodiscard]] const Policy& policy() const { return *policy_; }

  // For the ingress ToR, which decides where flowlets end, and stamps `record` with the flowlet's
  // id. `next_hops` must not be empty. A retransmission has the `lost_port` of its previous copy.
  HopChoice SelectFirstHop(MutableBytes record, const PortSet& next_hops, PathTiming timing,
                           std::optional<PortIndex> lost_port);
  // For a record that is stamped already.
  [[gnu::noinline]] HopChoice SelectNextHop(RoutedRecord record, const PortSet& candidates);
  // Prepares for one of the two calls above.
  void PrefetchState(RackId rack, uint32_t flow_hash, const PortSet& next_hops) const;

  void EndPeriod();
  // Whether all flows are hashed because the switch has just started.
  [[nodiscard]] bool is_restarting() const { return is_restarting_; }

  // The hop that the flow's next packet would most likely take, and why.
  [[nodiscard]] std::pair<PortIndex, std::string_view> ExplainHop(uint32_t flow_hash, RackId rack,
                                                                  PortSet candidates) const;
  // That of the flow's latest packet; zero without a live flowlet.
  [[nodiscard]] uint8_t GetFlowletId(uint32_t flow_hash) const;

 private:
  enum class FlowletStart : uint8_t { kNone, kAfterIdleGap, kWithoutGap };

  static FlowletStart GetFlowletStart(bool is_live, bool is_new) {
    if (!is_live) return FlowletStart::kAfterIdleGap;
    return is_new ? FlowletStart::kWithoutGap : FlowletStart::kNone;
  }
  [[nodiscard]] bool UsesTable() const;
  bool CheckElephantCut(Flowlet& flowlet, RoutedRecord record);
  HopChoice SelectWithoutTable(RoutedRecord record, PortSet candidates);
  HopChoice HashInFallback(RoutedRecord record, PortSet candidates, FallbackReason reason);
  HopChoice FollowFlowlet(Flowlet& flowlet, FlowletStart start, RoutedRecord record,
                          const PortSet& candidates, Duration idle_timeout);

  SwitchContext& context_;
  const RouteTable& routes_;
  const std::vector<Link>& links_;
  PerClass<std::unique_ptr<Policy>> policies_;
  Policy* policy_;
  FlowletBoundary boundary_;
  // Empty if detectors_ set it.
  std::optional<uint64_t> elephant_threshold_;
  PerClass<ElephantDetector> detectors_;
  // A lookup may grow its storage.
  mutable FlowletTable table_;
  bool is_restarting_ = true;
  bool has_used_table_ = false;
};

}  // namespace suvi
