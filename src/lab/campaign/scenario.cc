#include "lab/campaign/scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/config/values.h"
#include "lab/campaign/stale_state.h"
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

void AddMachines(Choices& choices, Scenario& scenario) {
  constexpr MachineAddress kFirstAddress = 0xc0000201;  // 192.0.2.1, reserved by RFC 5737.
  const uint32_t machine_count = choices.Pick({2, 3, 20});
  for (TopologySwitch& entry : scenario.topology.switches) {
    entry.endpoint.address = kFirstAddress + choices.DrawBelow(machine_count);
  }
  scenario.model.has_fabric_key = choices.DrawChance(0.5);
  if (choices.DrawChance(0.4)) {
    // Measured between 96 virtual machines, in units of their probe period.
    scenario.model.underlay_delay = {.median_machine = {300us, 3ms, 11ms},
                                     .worst_machine = {2400us, 23ms, 52ms}};
  }
  DatagramImpairments& impairments = scenario.impairments;
  if (choices.DrawChance(0.4)) impairments.damage_probability = choices.DrawLogUniform(0.003, 0.3);
  if (choices.DrawChance(0.4)) impairments.replay_probability = choices.DrawLogUniform(0.01, 1);
  if (choices.DrawChance(0.3)) {
    impairments.max_datagram_size = choices.Pick({548, 1252, 1372, 1471, 4000});
    impairments.has_size_limit_from_start = choices.DrawChance(0.5);
  }
}

// Returns a time at which a counter of nanoseconds, microseconds or probe periods wraps or changes
// its sign.
Duration DrawWrapTime(Choices& choices) {
  const int64_t count = int64_t{1} << choices.Pick({31, 32});
  return choices.Pick<Duration>(
      {Duration(count), count * 1us, count * 1us, (count >> 16) * kPeriod});
}

void AddWraps(Choices& choices, Scenario& scenario) {
  if (choices.DrawChance(0.5)) {
    scenario.uptime_wrap = DrawWrapTime(choices);
  } else {
    scenario.long_pause = DrawWrapTime(choices) - 3 * kPeriod + choices.DrawUniform(6 * kPeriod);
  }
  // Sessions and packets must outlive the pause.
  scenario.topology.settings.hold_timeout = std::chrono::hours(24);
}

// A pause around a handover stands for a slow or paused process on either side of the commit, and
// a crash for the death of the owner.
void AddHandovers(Choices& choices, Scenario& scenario) {
  const Topology& topology = scenario.topology;
  const double crash_probability = choices.Pick({0.0, 0.0, 0.3});
  for (int count = choices.Pick({1, 3, 10}); count > 0; --count) {
    const Duration time = choices.DrawUniform(scenario.duration);
    const SwitchId target = choices.DrawBelow(
        choices.DrawChance(0.8) ? topology.addresses.rack_count() : topology.switches.size());
    scenario.handovers.push_back({time, target, choices.DrawChance(0.8)});
    const auto add_fault = [&](FaultAction action, int direction) {
      const Duration fault_time = time + direction * choices.DrawLogUniform(1us, 10 * kPeriod);
      scenario.faults.push_back(
          {.time = std::clamp(fault_time, Duration::zero(), scenario.duration),
           .action = action,
           .target = target});
    };
    if (choices.DrawChance(0.5)) {
      add_fault(FaultAction::kPause, -1);
      add_fault(FaultAction::kResume, 1);
    }
    if (choices.DrawChance(crash_probability))
      add_fault(FaultAction::kRestart, choices.Pick({-1, 1}));
  }
  std::ranges::stable_sort(scenario.handovers, {}, &Handover::time);
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

// In most of these scenarios no ToR is wiped, so that no crash exempts a loss.
void AddCrashes(Choices& choices, Scenario& scenario) {
  const double wipe_probability = choices.Pick({0.0, 0.0, 0.0, 0.3});
  for (Fault& fault : scenario.faults) {
    if (fault.action == FaultAction::kWipe && wipe_probability == 0) {
      fault.action = FaultAction::kRestart;
    }
  }
  for (int count = choices.Pick({2, 6, 20}); count > 0; --count) {
    const Duration time = choices.DrawUniform(scenario.duration);
    const SwitchId target = choices.DrawBelow(scenario.topology.addresses.rack_count());
    scenario.faults.push_back({time, FaultAction::kKill, target});
    scenario.faults.push_back(
        {std::min(time + choices.DrawLogUniform(200us, 30 * kPeriod), scenario.duration),
         choices.DrawChance(wipe_probability) ? FaultAction::kWipe : FaultAction::kRestart,
         target});
  }
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

// Most of these scenarios have no other fault and the default hold buffer, so that nothing exempts
// a loss.
void AddStarvation(Choices& choices, Scenario& scenario) {
  Settings& settings = scenario.topology.settings;
  settings.hold_timeout = kPeriod * choices.Pick({15, 15, 40});
  if (choices.DrawChance(0.7)) {
    settings.hold_buffer.reset();
    scenario.faults.clear();
    scenario.outages.clear();
  }
  scenario.duration = std::max(scenario.duration, 6 * settings.hold_timeout);
  const auto draw_interval = [&] {
    const Duration begin = choices.DrawUniform(scenario.duration);
    const Duration end = begin + choices.DrawUniform(5 * settings.hold_timeout);
    return std::pair(begin, std::min(end, scenario.duration));
  };
  for (int count = choices.Pick({1, 3, 8}); count > 0; --count) {
    const auto [begin, end] = draw_interval();
    // Switches that share a core starve together.
    for (int group_size = choices.Pick({1, 1, 3}); group_size > 0; --group_size) {
      const SwitchId target = choices.DrawBelow(scenario.topology.switches.size());
      scenario.faults.push_back({begin, FaultAction::kPause, target});
      scenario.faults.push_back({end, FaultAction::kResume, target});
    }
  }
  for (int count = choices.Pick({0, 1, 4}); count > 0; --count) {
    const auto [begin, end] = draw_interval();
    scenario.outages.push_back(
        {static_cast<HostIndex>(choices.DrawBelow(scenario.topology.addresses.host_count())), begin,
         end});
  }
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

std::string FormatImpairments(const Scenario& scenario) {
  const DatagramImpairments& impairments = scenario.impairments;
  return fmt::format(
      "between machines: sealed {}, delay profile {}, damage {:.3f}, replay {:.3f}, size limit {} "
      "from {}, policer burst {}\n"
      "reports: loss {:.3f} of class {}; uptime wrap at {}, long pause {}\nslow: {}\n",
      scenario.model.has_fabric_key, scenario.model.underlay_delay.has_value(),
      impairments.damage_probability, impairments.replay_probability,
      static_cast<int>(impairments.max_datagram_size),
      impairments.has_size_limit_from_start ? "the start" : "time zero",
      impairments.policer_burst_size ? FormatSize(*impairments.policer_burst_size) : "none",
      impairments.report_loss_probability, GetName(impairments.lost_report_class),
      FormatDuration(scenario.uptime_wrap), FormatDuration(scenario.long_pause),
      FormatDutyCycles(scenario.topology, scenario.model.duty_cycles));
}

void AddShallowQueues(Choices& choices, Scenario& scenario) {
  if (ListMachines(scenario.topology).size() == 1) AddMachines(choices, scenario);
  Settings& settings = scenario.topology.settings;
  settings.underlay_mtu = std::min<uint32_t>(settings.underlay_mtu.value(), 1500);
  settings.max_run_packets = choices.Pick({21, 63});
  // The path carries single packets.
  scenario.impairments.policer_burst_size = (settings.host_mtu + 1500) * choices.Pick({1, 2, 4, 8});
  scenario.traffic.fragment_fraction = choices.Pick({0.05, 0.4});
}

void AddRuns(Choices& choices, Scenario& scenario) {
  scenario.topology.settings.max_run_packets = choices.Pick({2, 4, 8, 21, 63});
  scenario.traffic.repeat_fraction = choices.Pick({0.7, 0.95});
  scenario.traffic.max_burst_packets = std::max(scenario.traffic.max_burst_packets, 30U);
  scenario.model.stream_buffer_bytes *= choices.Pick({1, 30, 30});
}

}  // namespace

std::string FormatDutyCycles(const Topology& topology, std::span<const DutyCycle> cycles) {
  std::vector<std::string> entries;
  for (size_t id = 0; id < cycles.size(); ++id) {
    if (cycles[id].period == Duration::zero()) continue;
    entries.push_back(fmt::format("{}={}/{}", topology.switches[id].name,
                                  FormatDuration(cycles[id].run_time),
                                  FormatDuration(cycles[id].period)));
  }
  return fmt::format("[{}]", fmt::join(entries, " "));
}

std::vector<DutyCycle> GenerateDutyCycles(Choices& choices, size_t switch_count) {
  const double slow_fraction = choices.Pick({0.2, 0.5, 1.0});
  const double group_fraction = choices.Pick({0.0, 0.5, 1.0});
  const auto draw_duty_cycle = [&] {
    DutyCycle cycle{.period = kPeriod * choices.Pick({3, 6, 6, 6, 6, 12, 12, 12, 30, 100})};
    cycle.run_time = cycle.period * choices.Pick({0, 0, 1, 10}) / 20;
    cycle.phase = choices.DrawUniform(cycle.period);
    return cycle;
  };
  const DutyCycle group_cycle = draw_duty_cycle();
  std::vector<DutyCycle> cycles(switch_count);
  for (DutyCycle& cycle : cycles) {
    if (!choices.DrawChance(slow_fraction)) continue;
    cycle = choices.DrawChance(group_fraction) ? group_cycle : draw_duty_cycle();
  }
  return cycles;
}

Scenario GenerateScenario(uint64_t seed, ScenarioVariant variant) {
  const bool has_shallow_queues = variant == ScenarioVariant::kShallowQueues;
  const bool has_runs = variant == ScenarioVariant::kRuns || has_shallow_queues;
  const bool has_ipv6 = variant == ScenarioVariant::kIpv6 || (has_runs && seed % 4 == 0);
  if (has_ipv6 || has_runs) {
    using enum ScenarioVariant;
    variant = Choices(MixBits(seed) + 6)
                  .Pick({kDefault, kDefault, kDefault, kShortHold, kApply, kCrashes, kStaleState,
                         kLateBatches});
  }
  const bool has_short_hold = variant == ScenarioVariant::kShortHold;
  Scenario scenario = GenerateBaseScenario(seed, has_ipv6);
  Choices choices(MixBits(~seed));
  if (variant == ScenarioVariant::kMoves) {
    scenario.has_moves = true;
    scenario.model.has_fabric_key = choices.DrawChance(0.5);
    scenario.faults.clear();
    scenario.outages.clear();
    return scenario;
  }
  const bool has_stale_state = variant == ScenarioVariant::kStaleState;
  if (has_stale_state) AddStaleStateFaults(choices, scenario);
  scenario.has_overload_check = variant == ScenarioVariant::kOverload;
  if (variant == ScenarioVariant::kSlowChecks) scenario.slow_check_count = 3;
  if (has_short_hold) scenario.topology.settings.hold_timeout = kPeriod * choices.Pick({15, 40});
  const bool has_starvation = variant == ScenarioVariant::kStarvation;
  if (has_starvation) AddStarvation(choices, scenario);
  scenario.model.heartbeats_preempt = variant == ScenarioVariant::kLateBatches;
  if (choices.DrawChance(0.25) || has_short_hold || scenario.model.heartbeats_preempt) {
    scenario.model.duty_cycles = GenerateDutyCycles(choices, scenario.topology.switches.size());
  }
  if (choices.DrawChance(0.35)) AddMachines(choices, scenario);
  if (choices.DrawChance(0.25)) {
    scenario.impairments.report_loss_probability = choices.Pick({0.1, 0.5, 0.9, 1.0});
    scenario.impairments.lost_report_class =
        static_cast<ReportClass>(choices.DrawBelow(kEnumNames<ReportClass>.size()));
  }
  if (choices.DrawChance(0.1) && !has_short_hold && !has_stale_state && !has_starvation)
    AddWraps(choices, scenario);
  if (choices.DrawChance(0.3)) AddHandovers(choices, scenario);
  scenario.has_topology_changes = choices.DrawChance(0.2) || variant == ScenarioVariant::kApply;
  if (choices.DrawChance(0.25) || variant == ScenarioVariant::kCrashes) {
    AddCrashes(choices, scenario);
  }
  if (choices.DrawChance(0.5)) scenario.topology.settings.send_groups = 2;
  if (has_runs) AddRuns(choices, scenario);
  if (has_shallow_queues) AddShallowQueues(choices, scenario);
  return scenario;
}

Scenario GenerateBaseScenario(uint64_t seed, bool has_ipv6) {
  Choices choices(seed);
  Scenario scenario;
  scenario.seed = seed;
  scenario.topology = choices.DrawChance(0.5) ? GenerateClos(choices) : GenerateGraph(choices);
  scenario.topology.settings = GenerateSettings(choices);
  if (has_ipv6) {
    AssignIpv6Addresses(scenario.topology, ParseNetwork6("fd00:5::/48"));
    scenario.topology.settings.host_mtu =
        std::max<uint32_t>(scenario.topology.settings.host_mtu, 1280);
  }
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
      "machines: stall {:.3f} up to {}, heartbeats preempt {}, clock offset up to {}, stream "
      "buffer {}\n"
      "traffic: {} packets in {}, bursts up to {}, {} flows per host, incast {}, fragments {}, "
      "odd frames {}, read limit {}, warm-up {}\n",
      model.loss_probability, model.duplication_probability, model.delay_probability,
      FormatDuration(model.max_delay),
      model.socket_buffer_bytes ? FormatSize(*model.socket_buffer_bytes) : "auto",
      model.stall_probability, FormatDuration(model.max_stall), model.heartbeats_preempt,
      FormatDuration(model.max_clock_offset), FormatSize(model.stream_buffer_bytes),
      traffic.packet_count, FormatDuration(scenario.duration), traffic.max_burst_packets,
      traffic.flows_per_host, traffic.incast_fraction, traffic.fragment_fraction,
      traffic.odd_frame_fraction, traffic.read_limit,
      scenario.warm_up ? FormatDuration(*scenario.warm_up) : "until convergence");
  text += FormatImpairments(scenario);
  for (const HostOutage& outage : scenario.outages) {
    text += fmt::format("host {} {} from {} to {}\n", outage.host,
                        outage.is_disconnected ? "is disconnected" : "does not read",
                        FormatDuration(outage.begin), FormatDuration(outage.end));
  }
  for (const PacketSeries& series : scenario.packet_series) {
    text += fmt::format("host {} sends {} packets to host {} from {} to {}\n", series.source,
                        series.packet_count, series.destination, FormatDuration(series.begin),
                        FormatDuration(series.begin + series.duration));
  }
  for (const Handover& handover : scenario.handovers) {
    text +=
        fmt::format("handover of {} {} at {}\n", scenario.topology.switches[handover.target].name,
                    handover.is_committed ? "commits" : "aborts", FormatDuration(handover.time));
  }
  return text + FormatFaultFile(scenario.faults, scenario.topology);
}

}  // namespace suvi
