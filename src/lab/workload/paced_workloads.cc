// Workloads whose load follows a schedule, whatever the fabric does. Their flows form permutations,
// so every host has the same load unless the options have a skew.
#include <fmt/format.h>

#include <cmath>
#include <set>

#include "core/config/values.h"
#include "lab/workload/skewed_hosts.h"

namespace suvi {
namespace {

constexpr double kDefaultLoad = 0.6;
constexpr double kDefaultHighLoad = 0.95;

struct Phase {
  Duration start;
  Duration end;
  double load;
  std::string job_name;
};

// Appends phases of one period each, the last one possibly shorter, that cover [start, end) and
// cycle through `loads`.
void AppendPhases(const WorkloadBuilder& builder, Duration start, Duration end, Duration period,
                  const std::vector<double>& loads, std::vector<Phase>& phases) {
  WorkloadBuilder::CheckFlowCount(ToSeconds(end - start) / ToSeconds(period) *
                                  static_cast<double>(builder.host_count()) *
                                  builder.options.flows_per_host);
  for (size_t index = 0; start < end; start += period, ++index) {
    phases.push_back({start, std::min(start + period, end), loads[index % loads.size()],
                      fmt::format("phase-{}", phases.size())});
  }
}

// Returns WorkloadBuilder::FitFlowSize for `phase`. Only a phase that the duration cuts short may
// have no room for a flow.
std::optional<double> FitPhaseSize(const WorkloadBuilder& builder, std::span<const Phase> phases,
                                   const Phase& phase, std::span<const Flow> pattern,
                                   double fluid_bytes) {
  const std::optional<double> size_bytes = builder.FitFlowSize(pattern, fluid_bytes);
  const Duration length = phase.end - phase.start;
  if (!size_bytes && length >= phases.front().end - phases.front().start) {
    throw InputError(
        fmt::format("flows of one byte in {} exceed a load of {}; use a longer --period or "
                    "--duration, or fewer flows",
                    FormatDuration(length), phase.load));
  }
  return size_bytes;
}

// Adds open_flow_count slow flows that carry at most `load`, and returns their meter. Each sends at
// least three evenly spaced bursts, so it has one before and one after the middle of the run.
// Their packets are made smaller if that many do not fit.
LoadMeter AddOpenFlows(WorkloadBuilder& builder, Duration duration, double load) {
  constexpr double kMinBurstCount = 3;
  const WorkloadOptions& options = builder.options;
  LoadMeter meter = builder.idle_meter;
  if (options.open_flow_count == 0) return meter;

  std::vector<Flow> pattern = builder.DrawPermutation(builder.ListHosts());
  const double flows_per_host =
      std::ceil(options.open_flow_count / static_cast<double>(pattern.size()));
  uint16_t packet_bytes = pattern[0].packet_bytes;
  double burst_count = 0;
  for (;; packet_bytes = packet_bytes * 15 / 16) {
    if (packet_bytes == 0) {
      throw InputError(fmt::format("--open-flows {} do not fit in a load of {} for --duration {}",
                                   options.open_flow_count, load, FormatDuration(duration)));
    }
    for (Flow& flow : pattern) flow.packet_bytes = packet_bytes;
    const double burst_seconds =
        builder.MeasurePattern(pattern).busy_seconds() * packet_bytes * options.burst_packets;
    burst_count = std::floor(load * ToSeconds(duration) / flows_per_host / burst_seconds);
    if (burst_count >= kMinBurstCount) break;
  }

  const double size_bytes = burst_count * options.burst_packets * packet_bytes;
  const JobIndex job = builder.flows.AddJob("open");
  builder.flows.Reserve(builder.flows.size() + options.open_flow_count);
  for (size_t index = 0; index < options.open_flow_count; ++index) {
    if (index % pattern.size() == 0) pattern = builder.DrawPermutation(builder.ListHosts());
    Flow flow = pattern[index % pattern.size()];
    // A host's flows start in equal slices of the burst interval. Independent starts would vary
    // some rack's load enough to count as a step, and no window would be judged for balance.
    const size_t slice = index / pattern.size();
    const double phase = (slice + builder.random.DrawFraction()) / flows_per_host;
    flow.start = FromSeconds(phase * ToSeconds(duration) / burst_count);
    flow.rate_bps = 8 * size_bytes / ToSeconds(duration);
    flow.packet_bytes = packet_bytes;
    flow.burst_packets = options.burst_packets;
    flow.job = job;
    builder.AddFlow(flow, size_bytes);
    meter.AddFlow(builder.flows.flows().back());
  }
  return meter;
}

// Adds flows_per_host rate-limited flows from each of `hosts` for each phase.
void AddPhases(WorkloadBuilder& builder, const std::vector<HostIndex>& hosts,
               const std::vector<Phase>& phases) {
  const Duration duration = phases.back().end;
  const double lowest_load = std::ranges::min(phases, {}, &Phase::load).load;
  const LoadMeter background = AddOpenFlows(builder, duration, lowest_load / 2);
  const size_t rack_count = builder.topology.addresses.rack_count();
  const std::vector<double> rack_weights =
      builder.options.skew ? DrawZipfWeights(builder, rack_count) : std::vector(rack_count, 1.0);
  // A busy rack both sends and receives more.
  const auto get_weight = [&](const Flow& flow) {
    return std::max(rack_weights[builder.GetRack(flow.source)],
                    rack_weights[builder.GetRack(flow.destination)]);
  };
  for (const Phase& phase : phases) {
    std::vector<Flow> pattern;
    for (size_t index = 0; index < builder.options.flows_per_host; ++index) {
      std::ranges::copy(builder.DrawPermutation(hosts), std::back_inserter(pattern));
    }
    LoadMeter meter = builder.idle_meter;
    for (const Flow& flow : pattern) meter.AddPayload(flow, get_weight(flow));
    // Of a flow with the weight 1.
    const double bytes_per_second =
        background.GetHeadroom(meter, phase.load * ToSeconds(duration)) / ToSeconds(duration);
    if (bytes_per_second <= 0) continue;
    const double phase_seconds = ToSeconds(phase.end - phase.start);
    const auto size_bytes =
        FitPhaseSize(builder, phases, phase, pattern, bytes_per_second * phase_seconds);
    if (!size_bytes) continue;
    const JobIndex job = builder.flows.AddJob(phase.job_name);
    for (Flow flow : pattern) {
      // A random offset within one packet interval keeps the flows out of lockstep.
      const double weight = get_weight(flow);
      const double packet_seconds =
          std::min(flow.packet_bytes / (weight * bytes_per_second), phase_seconds);
      flow.start = phase.start + FromSeconds(builder.random.DrawFraction() * packet_seconds);
      flow.rate_bps = 8 * weight * bytes_per_second;
      flow.job = job;
      builder.AddFlow(flow, weight * *size_bytes);
    }
  }
}

void AddSteadyLoad(WorkloadBuilder& builder, const std::vector<HostIndex>& hosts, double load) {
  const Duration duration = builder.GetDuration();
  std::vector<Phase> phases;
  AppendPhases(builder, {}, duration, builder.options.period.value_or(duration), {load}, phases);
  AddPhases(builder, hosts, phases);
}

// Poisson arrivals of flows of 1 to 31 KB that load each of `sources` to about 10%.
void AddSmallFlows(WorkloadBuilder& builder, const std::vector<HostIndex>& sources,
                   const std::vector<HostIndex>& other_hosts) {
  constexpr double kSmallFlowLoad = 0.1;
  const SizeDistribution sizes({{1000, 0}, {31000, 1}});
  const double duration_s = ToSeconds(builder.GetDuration());
  const JobIndex job = builder.flows.AddJob("small");
  for (const HostIndex source : sources) {
    std::vector<HostIndex> destinations = other_hosts;
    std::erase_if(destinations, [&](HostIndex host) {
      return builder.options.is_inter_pod && builder.GetPod(host) == builder.GetPod(source);
    });
    if (destinations.empty()) {
      throw InputError(fmt::format(
          "--inter-pod is impossible: no other pod than that of host {} has two hosts", source));
    }
    const double flow_count = kSmallFlowLoad * duration_s *
                              GetHostLinkRate(builder.topology, source).bytes_per_second() /
                              sizes.GetMean();
    WorkloadBuilder::CheckFlowCount(flow_count * static_cast<double>(sources.size()));
    for (size_t index = 0; static_cast<double>(index) < flow_count; ++index) {
      Flow flow =
          builder.MakeFlow(source, destinations[builder.random.DrawBelow(destinations.size())]);
      flow.start = FromSeconds(builder.random.DrawFraction() * duration_s);
      flow.job = job;
      builder.AddFlow(flow, static_cast<double>(sizes.DrawSize(builder.random)));
    }
  }
}

}  // namespace

void AddUniform(WorkloadBuilder& builder) {
  AddSteadyLoad(builder, builder.ListHosts(), builder.options.load.value_or(kDefaultLoad));
}

void AddStep(WorkloadBuilder& builder) {
  const Duration duration = builder.GetDuration();
  AddPhases(builder, builder.ListHosts(),
            {{{}, duration / 2, builder.options.low_load, "low"},
             {duration / 2, duration, builder.options.load.value_or(kDefaultHighLoad), "high"}});
}

void AddSwing(WorkloadBuilder& builder) {
  const WorkloadOptions& options = builder.options;
  const Duration duration = builder.GetDuration(std::chrono::seconds(12));
  if (options.plateau_duration > duration) {
    throw InputError(fmt::format("--plateau {} exceeds --duration {}",
                                 FormatDuration(options.plateau_duration),
                                 FormatDuration(duration)));
  }
  const Duration period = options.period.value_or(
      std::clamp<Duration>(duration / 4, Duration(1), std::chrono::seconds(3)));
  const std::vector<double> loads = {options.low_load, options.load.value_or(kDefaultHighLoad)};
  const Duration plateau_start = duration - options.plateau_duration;
  std::vector<Phase> phases;
  AppendPhases(builder, {}, plateau_start, period, loads, phases);
  if (plateau_start < duration) {
    phases.push_back({plateau_start, duration, options.plateau_load, "plateau"});
  }
  AddPhases(builder, builder.ListHosts(), phases);
}

void AddBursts(WorkloadBuilder& builder) {
  std::vector<Phase> phases;
  AppendPhases(builder, {}, builder.GetDuration(),
               builder.options.period.value_or(std::chrono::milliseconds(50)),
               {builder.options.load.value_or(kDefaultLoad)}, phases);
  const JobIndex job = builder.flows.AddJob("bursts");
  for (const Phase& phase : phases) {
    const std::vector<Flow> pattern = builder.DrawPermutation(builder.ListHosts());
    const double fluid_bytes = phase.load * ToSeconds(phase.end - phase.start) /
                               builder.MeasurePattern(pattern).busy_seconds();
    const auto size_bytes = FitPhaseSize(builder, phases, phase, pattern, fluid_bytes);
    if (!size_bytes) continue;
    for (Flow flow : pattern) {
      flow.start = phase.start;
      flow.job = job;
      builder.AddFlow(flow, *size_bytes);
    }
  }
}

void AddMixed(WorkloadBuilder& builder) {
  std::vector<HostIndex> small_flow_hosts;
  std::vector<HostIndex> elephant_hosts;
  std::set<uint32_t> pods;
  for (const HostIndex host : builder.ListHosts()) {
    const bool is_first_of_pod = pods.insert(builder.GetPod(host)).second;
    (is_first_of_pod ? small_flow_hosts : elephant_hosts).push_back(host);
  }
  if (elephant_hosts.size() < 2) {
    throw InputError("the mixed workload needs 2 hosts besides the first host of each pod");
  }
  // The small flows come first, so that they do not depend on the elephants' load.
  AddSmallFlows(builder, small_flow_hosts, elephant_hosts);
  AddSteadyLoad(builder, elephant_hosts, builder.options.load.value_or(0.8));
}

}  // namespace suvi
