#include "lab/report/flow_cause.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/config/values.h"

namespace suvi {
namespace {

// Up to this slowdown, the flow's own bytes explain its time.
constexpr double kMaxSlowdownOfSize = 1.1;
// Faults are named if together they held the flow for this share of its delay. Less is within what
// the same flow varies by between runs. See journal/wait-samples.md.
constexpr double kMinFaultShare = 0.35;
// A fault takes part only if it held the flow for this share of the longest fault's time.
constexpr double kMinShareOfLongestFault = 0.35;

constexpr const char* kNoSamplesText = "the result is from a release without wait samples";

std::string DescribeFault(const Incident& fault) {
  const bool has_microseconds = fault.begin < std::chrono::milliseconds(10) &&
                                fault.begin % std::chrono::milliseconds(1) != Duration::zero();
  return fmt::format("{} at {:.{}f} s", fault.action, ToSeconds(fault.begin),
                     has_microseconds ? 6 : 3);
}

// Returns the faults that explain `delay`, which is the sum of `parts`.
std::set<const Incident*> SelectNamedFaults(const DelayParts& parts, Duration delay) {
  std::map<const Incident*, double> times_s;
  double longest_s = 0;
  for (const auto& [key, time] : parts) {
    if (key.fault == nullptr || time <= Duration::zero()) continue;
    longest_s = std::max(longest_s, times_s[key.fault] += ToSeconds(time));
  }
  std::set<const Incident*> faults;
  double total_s = 0;
  for (const auto& [fault, time_s] : times_s) {
    if (time_s < kMinShareOfLongestFault * longest_s) continue;
    faults.insert(fault);
    total_s += time_s;
  }
  if (total_s < kMinFaultShare * ToSeconds(delay)) faults.clear();
  return faults;
}

// The time of one kind of site, or of one fault.
struct PartGroup {
  Duration time{};
  DelayParts parts;
};

}  // namespace

CauseFinder::CauseFinder(const RunResult& result, std::span<const Incident> incidents)
    : evidence_(result.evidence), analyzer_(result, incidents) {}

FlowCause CauseFinder::ExplainFlow(const IdentifiedFlow& flow) {
  const FlowResult& result = *flow.result;
  if (result.start == kNoTime) return {.detail = "the run ended before it could start"};
  if (!evidence_.fabric.has_wait_samples) return {.detail = kNoSamplesText};
  if (result.is_completed()) {
    return DescribeParts(analyzer_.DivideDelay(result, flow.id), result.ideal_time, result);
  }
  if (const Incident* fault = analyzer_.FindLossFault(result, flow.id)) {
    return {CauseKind::kFault, DescribeFault(*fault)};
  }
  return {.detail = "no logged fault stopped its ToRs, separated them, or lost its packets"};
}

FlowCause CauseFinder::ExplainJob(const JobResult& job, std::span<const IdentifiedFlow> flows) {
  if (!evidence_.fabric.has_wait_samples) return {.detail = kNoSamplesText};
  if (flows.empty()) return {};
  DelayParts parts;
  Duration ideal_time{};
  Duration other_time = job.finish - job.start;
  for (const IdentifiedFlow& flow : flows) {
    for (const auto& [key, time] : analyzer_.DivideDelay(*flow.result, flow.id)) parts[key] += time;
    ideal_time += flow.result->ideal_time;
    other_time -= flow.result->GetCompletionTime();
  }
  const auto get_delay = [](const IdentifiedFlow& flow) {
    return flow.result->GetCompletionTime() - flow.result->ideal_time;
  };
  FlowCause cause =
      DescribeParts(parts, ideal_time, *std::ranges::max_element(flows, {}, get_delay)->result);
  if (other_time > Duration::zero()) {
    cause.parts.push_back(
        {CauseKind::kOtherFlows, other_time, "before and between the flows that were examined"});
    std::ranges::stable_sort(cause.parts, std::greater(), &TimePart::time);
  }
  return cause;
}

FlowCause CauseFinder::DescribeParts(const DelayParts& parts, Duration ideal_time,
                                     const FlowResult& flow) const {
  Duration delay{};
  for (const auto& [key, time] : parts) delay += time;
  const std::set<const Incident*> faults = SelectNamedFaults(parts, delay);
  const bool is_slow = ToSeconds(ideal_time + delay) > kMaxSlowdownOfSize * ToSeconds(ideal_time);
  std::map<std::pair<CauseKind, const Incident*>, PartGroup> groups;
  for (const auto& [key, time] : parts) {
    if (time <= Duration::zero()) continue;
    const bool is_named = is_slow && faults.contains(key.fault);
    PartGroup& group =
        groups[{is_named ? CauseKind::kFault : key.site.kind, is_named ? key.fault : nullptr}];
    group.time += time;
    group.parts[is_named ? key : DelayKey{key.site}] += time;
  }

  FlowCause cause{CauseKind::kSize, "within 10% of its time alone on the fabric"};
  for (const auto& [key, group] : groups) {
    const auto& [main_key, main_time] =
        *std::ranges::max_element(group.parts, {}, &DelayParts::value_type::second);
    std::string detail = DescribeSite(main_key.site, flow);
    if (key.second != nullptr) {
      constexpr auto kSuffixes = std::to_array<std::string_view>(
          {"", ", at a hop with less capacity", ", with the backlog"});
      detail = fmt::format("{}; {}{}", DescribeFault(*key.second), detail,
                           kSuffixes[static_cast<size_t>(main_key.attribution)]);
    }
    const double main_percent = 100 * ToSeconds(main_time) / ToSeconds(group.time);
    if (main_percent < 99) detail += fmt::format(" ({:.0f}% of these waits)", main_percent);
    cause.parts.push_back({key.first, group.time, std::move(detail)});
  }
  if (is_slow && !cause.parts.empty()) {
    const TimePart& main_part = *std::ranges::max_element(
        cause.parts, {},
        [](const TimePart& part) { return std::pair(part.kind == CauseKind::kFault, part.time); });
    cause.kind = main_part.kind;
    cause.detail = main_part.detail;
    if (faults.size() > 1) cause.detail += fmt::format("; one of {} faults", faults.size());
  }
  cause.parts.push_back({CauseKind::kSize, ideal_time, "its time alone on the fabric"});
  std::ranges::stable_sort(cause.parts, std::greater(), &TimePart::time);
  return cause;
}

std::string CauseFinder::DescribeSite(const WaitSite& site, const FlowResult& flow) const {
  const Topology& topology = evidence_.topology;
  const auto format_switch = [&] { return topology.switches[site.location].name; };
  const auto format_wire = [&] { return FormatWire(topology, site.location); };
  const auto format_machine = [&](SwitchId id) {
    return FormatIpv4Address(GetMachine(topology, id));
  };
  const auto get_rack = [&] { return GetHostLocation(topology, site.location).rack; };
  const auto describe = [&]() -> std::string {
    if (site.kind == CauseKind::kShortWaits) return "in waits too short to be sampled";
    switch (site.wait_kind) {
      case WaitKind::kPortPause:
        return fmt::format("the buffer of host {} at its ToR was full", site.location);
      case WaitKind::kSourceLink: {
        if (site.kind == CauseKind::kSlowMachine) {
          return fmt::format("host {} on machine {} sent late", site.location,
                             format_machine(get_rack()));
        }
        const SourceLoad load = analyzer_.MeasureSourceLoad(flow);
        if (site.location != flow.source || load.flow_count == 0) {
          return fmt::format("behind other frames on the link of host {}", site.location);
        }
        return fmt::format("host {} sent {} other flow{}; its link was about {:.0f}% busy",
                           site.location, load.flow_count, load.flow_count == 1 ? "" : "s",
                           100 * load.utilization);
      }
      case WaitKind::kIngress:
        if (site.kind == CauseKind::kNoRoute) return "no path led to the destination";
        return "for the window at " + topology.switches[get_rack()].name;
      case WaitKind::kRetransmission:
        return topology.switches[get_rack()].name + " resent copies that were lost or late";
      case WaitKind::kSwitch:
        return site.kind == CauseKind::kBatching
                   ? "for the next batch of " + format_switch()
                   : fmt::format("in the sockets of {} on machine {}, which did not run",
                                 format_switch(), format_machine(site.location));
      case WaitKind::kNoRoute:
        return "without a route at " + format_switch();
      case WaitKind::kLinkQueue:
        return format_wire() + " was full";
      case WaitKind::kLinkDelay:
        return "in the added delay of " + format_wire();
      case WaitKind::kUnderlay:
        return fmt::format("on {}, between machines {} and {}", format_wire(),
                           format_machine(GetSender(topology, site.location)),
                           format_machine(GetReceiver(topology, site.location)));
      case WaitKind::kLinkLoss:
        return "copies were lost on " + format_wire();
      case WaitKind::kQueueDiscard:
        return fmt::format("the queue of {} discarded copies", format_wire());
      case WaitKind::kResequencing:
        return "for earlier packets at " + format_switch();
      default:
        return fmt::format("host {} received at the rate of its link", site.location);
    }
  };
  return fmt::format("{}{}{}", site.is_notice ? "its completion notice: " : "",
                     site.is_behind_pause ? "other flows paused the port: " : "", describe());
}

}  // namespace suvi
