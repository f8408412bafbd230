#include "core/balance/policy.h"

#include "core/balance/suvi_policy.h"

namespace suvi {
namespace {

class EcmpPolicy : public Policy {
 public:
  explicit EcmpPolicy(SwitchId switch_id) : switch_id_(switch_id) {}

  [[nodiscard]] FlowletBoundary boundary() const override { return FlowletBoundary::kNone; }
  PortIndex ChooseHop(RackId /*rack*/, uint32_t flow_hash, const PortSet& candidates,
                      bool /*follows_idle_gap*/) override {
    return HashToHop(switch_id_, flow_hash, candidates);
  }

 private:
  SwitchId switch_id_;
};

// A uniformly random hop: for each flowlet in LetFlow (NSDI 2017), for each packet in spraying.
class RandomPolicy : public Policy {
 public:
  RandomPolicy(Random& random, FlowletBoundary boundary) : random_(random), boundary_(boundary) {}

  [[nodiscard]] FlowletBoundary boundary() const override { return boundary_; }
  PortIndex ChooseHop(RackId /*rack*/, uint32_t /*flow_hash*/, const PortSet& candidates,
                      bool /*follows_idle_gap*/) override {
    return DrawHop(random_, candidates);
  }

 private:
  Random& random_;
  FlowletBoundary boundary_;
};

// HULA (SOSR 2016): every new flowlet takes the hop whose best path is least loaded. Unlike the
// paper's listing, the best load can rise as well as fall, and flows do not share table entries.
// Ties are broken at random: on an idle fabric all paths tie, and keeping one best hop would send
// every flow of a training step over it.
class HulaPolicy : public Policy {
 public:
  HulaPolicy(Random& random, const RouteTable& routes) : random_(random), routes_(routes) {}

  [[nodiscard]] FlowletBoundary boundary() const override { return FlowletBoundary::kRoundTripGap; }

  PortIndex ChooseHop(RackId rack, uint32_t /*flow_hash*/, const PortSet& candidates,
                      bool /*follows_idle_gap*/) override {
    return DrawHop(random_, FindBestHops(rack, candidates));
  }

  [[nodiscard]] double GetShare(RackId rack, PortIndex port, PortSet next_hops) const override {
    const PortSet best = FindBestHops(rack, next_hops);
    return best.contains(port) ? Policy::GetShare(rack, port, best) : 0;
  }

 private:
  [[nodiscard]] PortSet FindBestHops(RackId rack, PortSet candidates) const {
    PortSet best;
    uint8_t best_level = UINT8_MAX;
    for (const PortIndex port : candidates) {
      const uint8_t level = QuantizeLoad(routes_.GetPathLoad(rack, port));
      if (level < best_level) best = {};
      if (level <= best_level) best.Insert(port);
      best_level = std::min(best_level, level);
    }
    return best;
  }

  Random& random_;
  const RouteTable& routes_;
};

}  // namespace

std::unique_ptr<Policy> CreatePolicy(SwitchContext& context, const RouteTable& routes,
                                     const std::vector<Link>& links, TrafficClass traffic_class) {
  switch (context.config.settings.policy) {
    case PolicyKind::kEcmp:
      return std::make_unique<EcmpPolicy>(context.config.id);
    case PolicyKind::kLetflow:
      return std::make_unique<RandomPolicy>(context.random, FlowletBoundary::kRoundTripGap);
    case PolicyKind::kSpray:
      return std::make_unique<RandomPolicy>(context.random, FlowletBoundary::kEveryPacket);
    case PolicyKind::kHula:
      return std::make_unique<HulaPolicy>(context.random, routes);
    case PolicyKind::kSuvi:
      break;
  }
  return std::make_unique<SuviPolicy>(context, routes, links, traffic_class);
}

PortIndex DrawHopByCapacity(Random& random, const RouteTable& routes, RackId rack,
                            PortSet candidates) {
  const double fraction = random.DrawFraction();
  if (!candidates.has_several()) return candidates.front();
  std::array<double, kMaxLinksPerSwitch> cumulative_bps;
  double total_bps = 0;
  for (const PortIndex port : candidates) {
    total_bps += routes.GetPathCapacity(rack, port);
    cumulative_bps[port] = total_bps;
  }
  for (const PortIndex port : candidates) {
    if (fraction * total_bps < cumulative_bps[port]) return port;
  }
  return candidates.front();
}

PortIndex HashToHop(SwitchId switch_id, uint32_t flow_hash, PortSet candidates) {
  PortIndex best = 0;
  uint64_t best_weight = 0;
  for (const PortIndex port : candidates) {
    const uint64_t weight = MixBits(uint64_t{flow_hash} << 32 | uint64_t{switch_id} << 8 | port);
    if (weight < best_weight) continue;
    best_weight = weight;
    best = port;
  }
  return best;
}

}  // namespace suvi
