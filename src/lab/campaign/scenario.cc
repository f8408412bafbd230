#include "lab/campaign/scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/config/values.h"
#include "lab/campaign/choices.h"
#include "management/topology/clos.h"
#include "management/topology/fault_file.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Only ratios matter, so every scenario has the same period.
constexpr Duration kPeriod = 1ms;

Rate DrawRate(Choices& choices) {
  return Rate::FromBitsPerSecond(choices.Pick({50e6, 100e6, 100e6, 400e6, 1e9}));
}

Duration DrawDelay(Choices& choices) { return choices.Pick<Duration>({0us, 20us, 100us, 700us}); }

Topology GenerateClos(Choices& choices) {
  ClosShape shape;
  shape.pods = choices.DrawBetween(1, 3);
  shape.tors_per_pod = choices.DrawBetween(1, shape.pods == 1 ? 4 : 2);
  shape.aggs_per_pod = choices.DrawBetween(1, shape.pods == 3 ? 2 : 3);
  shape.spines_per_plane = choices.DrawBetween(1, 2);
  shape.hosts_per_rack = choices.DrawBetween(1, 3);
  shape.link_rate = DrawRate(choices);
  shape.spine_link_rate = DrawRate(choices);
  shape.host_link_rate = DrawRate(choices);
  shape.link_delay = DrawDelay(choices);
  return BuildClos(shape);
}

// A random tree with extra links, in which ToRs carry transit traffic too.
Topology GenerateGraph(Choices& choices) {
  Topology topology;
  const uint32_t rack_count = choices.DrawBetween(2, 4);
  const uint32_t switch_count = rack_count + choices.DrawBelow(6);
  std::vector<SwitchId> order;
  for (uint32_t id = 0; id < switch_count; ++id) {
    const size_t host_count = id < rack_count ? choices.DrawBetween(1, 3) : 0;
    AddSwitch(topology, fmt::format("s{}", id), host_count, DrawRate(choices));
    order.insert(order.begin() + choices.DrawBelow(id + 1), id);
  }
  const auto add_link = [&](SwitchId first, SwitchId second) {
    if (first == second || FindLink(topology, first, second)) return;
    const Rate rate = DrawRate(choices);
    AddLink(topology, first, second, rate, DrawDelay(choices));
  };
  for (size_t index = 1; index < switch_count; ++index) {
    add_link(order[index], order[choices.DrawBelow(index)]);
  }
  for (uint32_t count = choices.DrawBelow(2 * switch_count); count > 0; --count) {
    const SwitchId first = choices.DrawBelow(switch_count);
    add_link(first, choices.DrawBelow(switch_count));
  }
  AssignHostAddresses(topology);
  return topology;
}

Settings GenerateSettings(Choices& choices) {
  Settings settings;
  if (choices.DrawChance(0.5)) {
    settings.policy = static_cast<PolicyKind>(choices.DrawBelow(kEnumNames<PolicyKind>.size()));
  }
  settings.probe_period = kPeriod;
  settings.batch_interval = choices.Pick<Duration>({0us, 100us, 250us, 500us});
  // No scenario lasts long enough for the default to expire.
  settings.hold_timeout = choices.Pick<Duration>({15ms, 40ms, 60s, 60s});
  if (choices.DrawChance(0.2)) settings.flowlet_gap = choices.DrawLogUniform(1us, 10ms);
  settings.flowlet_table_size = choices.Pick({1, 2, 7, 64, 1024});
  if (choices.DrawChance(0.5)) {
    settings.elephant_threshold = choices.Pick<uint64_t>({0, 3000, kInfiniteBytes});
  }
  settings.elephant_flowlet_packets = choices.DrawBetween(1, 4);
  settings.host_mtu = choices.Pick({576, 1500, 1500, 1500, 9000});
  settings.underlay_mtu = choices.Pick({576, 1500, 1500, 9000, 65535});
  settings.udp_offload = choices.DrawChance(0.5);
  for (auto* buffer : {&settings.ingress_buffer, &settings.egress_buffer, &settings.hold_buffer,
                       &settings.transit_buffer}) {
    if (choices.DrawChance(0.5)) *buffer = choices.Pick({1, 2, 3, 8, 32});
  }
  if (choices.DrawChance(0.2)) settings.queue_target = choices.DrawLogUniform(10us, 10ms);
  if (choices.DrawChance(0.2)) settings.reorder_window = choices.DrawLogUniform(10us, 10ms);
  settings.wire_sample_interval = 1;
  return settings;
}

MachineModel GenerateModel(Choices& choices, const Settings& settings) {
  MachineModel model;
  model.wake_jitter_fraction = choices.Pick({0.0, 0.1, 0.5});
  if (choices.DrawChance(0.2)) model.socket_buffer_bytes = choices.Pick({3000, 20'000});
  // The largest frame is one byte over the MTU, with its Ethernet header and its length.
  const size_t largest_write = settings.host_mtu + 1 + 14 + 4;
  model.stream_buffer_bytes = largest_write * choices.Pick({1, 2, 10, 100});
  if (choices.DrawChance(0.5)) model.max_clock_offset = 100'000s;
  if (choices.DrawChance(0.3)) model.loss_probability = choices.DrawLogUniform(0.001, 0.3);
  if (choices.DrawChance(0.3)) model.duplication_probability = choices.DrawLogUniform(0.001, 0.3);
  if (choices.DrawChance(0.3)) model.delay_probability = choices.DrawLogUniform(0.001, 0.3);
  model.max_delay = choices.Pick<Duration>({1ms, 10ms, 100ms});
  if (choices.DrawChance(0.3)) model.stall_probability = choices.DrawLogUniform(0.001, 0.1);
  model.max_stall = choices.Pick<Duration>({3ms, 30ms});
  return model;
}

TrafficMix GenerateTraffic(Choices& choices) {
  TrafficMix traffic;
  traffic.packet_count = std::lround(choices.DrawLogUniform(20, 1500));
  traffic.max_burst_packets = choices.Pick({1, 8, 100});
  traffic.flows_per_host = choices.Pick({1, 3, 30});
  traffic.incast_fraction = choices.Pick({0.0, 0.5, 1.0});
  traffic.fragment_fraction = choices.Pick({0.0, 0.05, 0.4});
  traffic.odd_frame_fraction = choices.Pick({0.0, 0.1});
  traffic.read_limit = choices.Pick({0, 0, 0, 3});
  // Rarely, because it is slow: enough packets on one channel to fill its window of sequences.
  if (choices.DrawChance(0.02)) {
    traffic.packet_count = traffic.max_burst_packets = 12'000;
    traffic.has_only_small_packets = true;
    traffic.read_limit = 0;
  }
  return traffic;
}

// Returns a fault of the kind `action`, and the one that undoes it.
std::array<Fault, 2> GenerateFaultPair(Choices& choices, const Topology& topology,
                                       FaultAction action) {
  Fault fault{.action = action};
  if (!fault.is_link_fault()) {
    fault.target = choices.DrawBelow(topology.switches.size());
    const FaultAction start = choices.Pick({FaultAction::kRestart, FaultAction::kWipe});
    return {fault, Fault{.action = action == FaultAction::kPause ? FaultAction::kResume : start,
                         .target = fault.target}};
  }
  const TopologyLink& link = topology.links[choices.DrawBelow(topology.links.size())];
  const size_t end = choices.DrawBelow(2);
  fault.target = link.switches[end];
  fault.peer = link.switches[1 - end];
  Fault undo = fault;
  if (action == FaultAction::kSetRate) {
    undo.value = link.rate.bits_per_second();
    fault.value = std::round(undo.value * choices.DrawLogUniform(0.01, 2));
  } else if (action == FaultAction::kSetDelay) {
    undo.value = ToSeconds(link.delay);
    fault.value = ToSeconds(choices.DrawLogUniform(100us, 20ms));
  } else if (action == FaultAction::kSetLoss) {
    fault.value = choices.DrawLogUniform(0.01, 1);
  } else {
    undo.action = FaultAction::kHeal;
  }
  return {fault, undo};
}

std::vector<Fault> GenerateFaults(Choices& choices, const Topology& topology, Duration duration) {
  std::vector<FaultAction> actions;
  for (const FaultAction action :
       {FaultAction::kKill, FaultAction::kRestart, FaultAction::kPause, FaultAction::kCut,
        FaultAction::kCutOneWay, FaultAction::kSetRate, FaultAction::kSetDelay,
        FaultAction::kSetLoss}) {
    if (choices.DrawChance(0.5)) actions.push_back(action);
  }
  const bool can_crash_tor = choices.DrawChance(0.6);
  std::vector<Fault> faults;
  for (int count = actions.empty() ? 0 : choices.Pick({1, 3, 8, 25}); count > 0; --count) {
    const FaultAction action = actions[choices.DrawBelow(actions.size())];
    auto [fault, undo] = GenerateFaultPair(choices, topology, action);
    const bool is_crash = action == FaultAction::kKill || action == FaultAction::kRestart;
    if (is_crash && fault.target < topology.addresses.rack_count() && !can_crash_tor) continue;
    fault.time = choices.DrawUniform(duration);
    undo.time = std::min(fault.time + choices.DrawLogUniform(200us, duration), duration);
    faults.push_back(fault);
    faults.push_back(undo);
  }
  std::stable_sort(faults.begin(), faults.end(),
                   [](const Fault& left, const Fault& right) { return left.time < right.time; });
  return faults;
}

std::vector<HostOutage> GenerateOutages(Choices& choices, size_t host_count, Duration duration) {
  const double disconnect_probability = choices.Pick({0.0, 0.5, 1.0});
  std::vector<HostOutage> outages(choices.Pick({0, 0, 1, 5}));
  for (HostOutage& outage : outages) {
    outage.host = choices.DrawChance(0.3) ? 0 : choices.DrawBelow(host_count);
    outage.begin = choices.DrawUniform(duration);
    outage.end = std::min(outage.begin + choices.DrawLogUniform(10us, 10 * duration), duration);
    outage.is_disconnected = choices.DrawChance(disconnect_probability);
  }
  return outages;
}

}  // namespace

Scenario GenerateScenario(uint64_t seed) {
  Choices choices(seed);
  Scenario scenario;
  scenario.seed = seed;
  scenario.topology = choices.DrawChance(0.5) ? GenerateClos(choices) : GenerateGraph(choices);
  scenario.topology.settings = GenerateSettings(choices);
  scenario.model = GenerateModel(choices, scenario.topology.settings);
  scenario.traffic = GenerateTraffic(choices);
  if (choices.DrawChance(0.2)) scenario.warm_up = choices.DrawUniform(10 * kPeriod);
  scenario.duration = kPeriod * choices.Pick({20, 50, 120});
  scenario.faults = GenerateFaults(choices, scenario.topology, scenario.duration);
  scenario.outages =
      GenerateOutages(choices, scenario.topology.addresses.host_count(), scenario.duration);
  return scenario;
}

std::string FormatScenario(const Scenario& scenario) {
  const MachineModel& model = scenario.model;
  const TrafficMix& traffic = scenario.traffic;
  std::string text = FormatTopology(scenario.topology);
  text += fmt::format(
      "underlay: loss {:.3f}, duplication {:.3f}, delay {:.3f} up to {}, socket buffer {}\n"
      "machines: stall {:.3f} up to {}, clock offset up to {}, stream buffer {}\n"
      "traffic: {} packets in {}, bursts up to {}, {} flows per host, incast {}, fragments {}, "
      "odd frames {}, read limit {}, warm-up {}\n",
      model.loss_probability, model.duplication_probability, model.delay_probability,
      FormatDuration(model.max_delay),
      model.socket_buffer_bytes ? FormatSize(*model.socket_buffer_bytes) : "auto",
      model.stall_probability, FormatDuration(model.max_stall),
      FormatDuration(model.max_clock_offset), FormatSize(model.stream_buffer_bytes),
      traffic.packet_count, FormatDuration(scenario.duration), traffic.max_burst_packets,
      traffic.flows_per_host, traffic.incast_fraction, traffic.fragment_fraction,
      traffic.odd_frame_fraction, traffic.read_limit,
      scenario.warm_up ? FormatDuration(*scenario.warm_up) : "until convergence");
  for (const HostOutage& outage : scenario.outages) {
    text += fmt::format("host {} {} from {} to {}\n", outage.host,
                        outage.is_disconnected ? "is disconnected" : "does not read",
                        FormatDuration(outage.begin), FormatDuration(outage.end));
  }
  return text + FormatFaultFile(scenario.faults, scenario.topology);
}

}  // namespace suvi
