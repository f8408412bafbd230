#pragma once

#include "base/random.h"
#include "management/topology/switch_labels.h"

namespace suvi {

// The source routes of one command's queries. They come from the topology and from what the
// responses tell about links, and not from the switches' map, which may be what is wrong. A route
// begins at a *gateway*: a local switch to which the command is connected.
class QueryRoutes {
 public:
  struct Route {
    std::vector<SwitchId> switches;
    // Indexes into Topology::links.
    std::vector<uint32_t> links;
  };

  // Both arguments must outlive the object.
  QueryRoutes(const Topology& topology, const SwitchLabels& labels);

  void SetGateway(SwitchId id, bool is_connected);
  // Replaces the previous report of the switch `id`.
  void SetDownNeighbors(SwitchId id, std::span<const SwitchLabel> neighbors);
  // Presumes the gateways' links to be up again. A request that finds one down crosses no link.
  void ForgetGatewayReports();
  // One end runs a file without the link.
  void RemoveLink(uint32_t link);
  // Each timeout makes the links of `route` one hop longer, until a response has crossed them.
  void RecordTimeout(const Route& route);
  void RecordResponse(std::span<const uint32_t> links);

  // Whether a route to `id` has no link that is known to be down.
  bool IsReachable(SwitchId id);
  // Returns a random one of the best routes, which has a link that is down only if all have one. It
  // is empty without a gateway.
  Route DrawRoute(SwitchId id, Random& random);

 private:
  using Cost = uint64_t;
  static constexpr Cost kDownCost = Cost{1} << 32;
  static constexpr Cost kNoRoute = UINT64_MAX;

  struct LinkState {
    [[nodiscard]] Cost GetCost() const {
      return 1 + timeout_count + (is_down[0] || is_down[1] || is_removed ? kDownCost : 0);
    }

    // As each end has reported.
    std::array<bool, 2> is_down{};
    bool is_removed = false;
    uint32_t timeout_count = 0;
  };

  [[nodiscard]] SwitchId GetFarEnd(uint32_t link, SwitchId id) const {
    const auto [first, second] = topology_.links[link].switches;
    return first == id ? second : first;
  }
  void UpdateCosts();

  const Topology& topology_;
  const SwitchLabels& labels_;
  std::vector<LinkState> links_;
  // These two are by SwitchId.
  std::vector<bool> is_gateway_;
  std::vector<Cost> costs_;
  bool are_costs_outdated_ = true;
};

}  // namespace suvi
