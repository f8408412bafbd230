#pragma once

#include <memory>

#include "core/link/link.h"
#include "core/routing/route_table.h"

namespace suvi {

// Where a policy ends flowlets.
enum class FlowletBoundary : uint8_t {
  kNone,         // A flow stays on its hashed path.
  kEveryPacket,  // No flowlet state is kept.
  kRoundTripGap,
  kPathDelayGap,
};

// The load balancer of one traffic class. It decides where flowlets end and which hop they take,
// and nothing else.
class Policy {
 public:
  virtual ~Policy() = default;

  [[nodiscard]] virtual FlowletBoundary boundary() const = 0;
  // Applies while elephant_threshold is auto.
  [[nodiscard]] virtual bool splits_elephants() const { return false; }

  // At an ingress ToR: a packet that left by `port` was reported as received after `round_trip`.
  virtual void RecordRoundTrip(RackId /*rack*/, PortIndex /*port*/, Duration /*round_trip*/) {}

  // Chooses the hop of a new flowlet among several usable next hops for `rack`. One that
  // `follows_idle_gap` stays whole for a while, and any other is a small part of an elephant or a
  // retransmission.
  virtual PortIndex ChooseHop(RackId rack, uint32_t flow_hash, const PortSet& candidates,
                              bool follows_idle_gap) = 0;
  // For each packet whose flowlet's `chosen_port` has a backlog. The flowlet continues on the
  // result.
  [[nodiscard]] virtual PortIndex AvoidLongQueue(RackId /*rack*/, PortIndex chosen_port,
                                                 PortSet /*candidates*/) const {
    return chosen_port;
  }
  // Tells the policy of each packet that is sent to one of several next hops.
  virtual void RecordPacket(RackId /*rack*/, PortIndex /*port*/, size_t /*size*/) {}
  // Prepares for the three calls above.
  virtual void PrefetchState(RackId /*rack*/, const PortSet& /*next_hops*/) const {}

  // The fraction of new flowlets for `rack` that `port` gets.
  [[nodiscard]] virtual double GetShare(RackId /*rack*/, PortIndex /*port*/,
                                        PortSet next_hops) const {
    return 1.0 / static_cast<double>(next_hops.size());
  }
};

std::unique_ptr<Policy> CreatePolicy(SwitchContext& context, const RouteTable& routes,
                                     const std::vector<Link>& links, TrafficClass traffic_class);

// Rendezvous hashing: a flow's hop depends only on the switch and on the set of candidates, and
// changes only if that hop leaves the set or a preferred one joins it.
PortIndex HashToHop(SwitchId switch_id, uint32_t flow_hash, PortSet candidates);

inline PortIndex DrawHop(Random& random, PortSet candidates) {
  return candidates.GetNth(random.DrawBelow(candidates.size()));
}

// Draws each of `candidates` in proportion to the capacity of its paths to `rack`.
PortIndex DrawHopByCapacity(Random& random, const RouteTable& routes, RackId rack,
                            PortSet candidates);

}  // namespace suvi
