#include "lab/campaign/class_isolation_check.h"

#include "lab/campaign/distances.h"
#include "lab/campaign/violation.h"
#include "lab/sim/simulation.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

// By class.
constexpr PerClass<uint8_t> kDscpValues = {46, 34, 0, 8};
constexpr Duration kRunDuration = 60ms;
// Four flows of this size overfill the ingress buffers, and outlast kRunDuration at 100 Mbit/s.
constexpr uint64_t kLowFlowSize = 300'000;
constexpr uint32_t kIngressBuffer = 48;
constexpr int kLowFlowCount = 4;
// On each link: the packet that is being sent, and one of the low class's minimum share.
constexpr int kPacketsPerLink = 2;
// For the read-ahead at both hosts' ports, and for batches that the load postpones.
constexpr int kExtraPeriods = 2;

Rate GetLowestRate(const Topology& topology) {
  Rate rate = topology.switches[0].host_ports[0].rate;
  for (const TopologyLink& link : topology.links) rate = std::min(rate, link.rate);
  for (const TopologySwitch& entry : topology.switches) {
    for (const HostPortConfig& port : entry.host_ports) rate = std::min(rate, port.rate);
  }
  return rate;
}

}  // namespace

void CheckClassIsolation(const Scenario& scenario) {
  Choices choices(MixBits(scenario.seed) + 4);
  if (!choices.DrawChance(0.05)) return;
  Topology topology = scenario.topology;
  topology.settings = {.policy = topology.settings.policy,
                       .probe_period = topology.settings.probe_period,
                       .batch_interval = topology.settings.batch_interval,
                       .underlay_mtu = topology.settings.underlay_mtu,
                       .ingress_buffer = kIngressBuffer};
  const auto draw_host = [&] { return choices.DrawBelow(topology.addresses.host_count()); };
  const HostIndex source = draw_host();
  const HostIndex destination = draw_host();
  const TrafficClass high_class = choices.DrawBelow(kBulkClass);
  const TrafficClass low_class = choices.DrawBetween(high_class + 1, kBulkClass);

  FlowTable flows;
  for (Duration start = 5ms; start < kRunDuration; start += 3ms) {
    flows.AddFlow({.start = start,
                   .size_bytes = 100,
                   .source = source,
                   .destination = destination,
                   .dscp = kDscpValues[high_class]});
  }
  const size_t high_flow_count = flows.size();
  const auto measure_time = [&] {
    SimulatedFabric fabric(topology, {}, scenario.seed);
    Duration longest{};
    for (const FlowResult& flow : SimulateRun(fabric, flows, {}, /*run_id=*/1).run.flows) {
      Require(flow.finish != kNoTime, "class isolation: flow {} is incomplete", flow.index);
      if (flow.index < high_flow_count) longest = std::max(longest, flow.GetCompletionTime());
    }
    return longest;
  };
  const Duration idle_time = measure_time();
  for (int index = 0; index < kLowFlowCount; ++index) {
    flows.AddFlow(
        {.size_bytes = kLowFlowSize,
         .source = index < kLowFlowCount / 2 ? source : static_cast<HostIndex>(draw_host()),
         .destination = destination,
         .dscp = kDscpValues[low_class]});
  }
  const Duration extra_time = measure_time() - idle_time;

  const Distances distances = ComputeDistances(topology, GetHostLocation(topology, source).rack,
                                               [](SwitchId, PortIndex) { return true; });
  const int link_count = distances[GetHostLocation(topology, destination).rack].value() + 2;
  const Duration bound = kExtraPeriods * topology.settings.probe_period.value() +
                         GetLowestRate(topology).GetTransferTime(link_count * kPacketsPerLink *
                                                                 topology.settings.host_mtu);
  Require(extra_time <= bound,
          "class isolation: {} traffic delayed {} packets from host {} to host {} by {:.2f} ms",
          kTrafficClassNames[low_class], kTrafficClassNames[high_class], source, destination,
          1e3 * ToSeconds(extra_time));
}

}  // namespace suvi
