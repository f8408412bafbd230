// Looks, in each window, for a cold path that the traffic on a hot wire could have taken. Such a
// comparison is exempted by a fault on that traffic's paths, and by a step in the load that can
// cross the hot wire or every cold path. Both must fall in the window or its settling time.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "lab/check/disturbances.h"
#include "lab/check/load_steps.h"
#include "lab/check/machine_faults.h"
#include "lab/check/usable_paths.h"
#include "lab/check/verdicts.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

// A wire with this share of hashed traffic is loaded by flows in fallback.
constexpr double kFallbackShare = 0.5;
// Nothing exempts a wire that breaks the rule in consecutive windows that span this long.
constexpr int kLastingPeriods = 200;
constexpr size_t kLastingWindowCount = (kLastingPeriods - kWindowPeriods) / kBinPeriods + 1;
constexpr double kMinJudgedShare = 0.5;
// Probes alone use less of a wire.
constexpr double kMinDataUtilization = 0.1;

// What all windows share.
struct BalanceContext {
  const Evidence& evidence;
  LoadSteps steps;
  std::vector<Disturbance> disturbances;
  std::vector<WireInterval> unusable_intervals;
  // The topology without faults.
  UsablePaths intact_paths;
};

// In ascending order of severity.
enum class Finding : uint8_t {
  kNotJudged,
  kBalanced,
  // A path that may have been cold has a wire whose load was not recorded.
  kUnobserved,
  kLoadedByFallback,
  kExemptByFault,
  kExemptByStep,
  kViolation,
};

struct LinkWindowResult {
  Finding finding = Finding::kNotJudged;
  uint32_t window = 0;
  double utilization = 0;
  // The traffic behind `finding`.
  SampledTraffic traffic;
  // See BalanceStatistics::undecided_count.
  bool is_undecided = false;
};

struct WindowResult {
  std::vector<std::pair<WireIndex, LinkWindowResult>> hot_wires;
  // The counts of WindowJudge::CountOtherUplinks.
  BalanceStatistics other_uplinks;
};

// Only the run's own hosts record what they offer, so other programs' load can always have stepped.
// Such a possible step prevents a failure, but gives no pass.
bool IsOfferedLoadUnknown(const Evidence& evidence) {
  return evidence.hosts.pair_loads.empty() && !evidence.fabric.other_traffic.empty();
}

// Which wires a cold path may have.
enum class ColdWires : uint8_t { kObserved, kObservedWithoutStep, kAlsoUnobserved };

class WindowJudge {
 public:
  WindowJudge(BalanceContext& context, uint32_t window)
      : context_(context),
        window_(window),
        interval_{window * context.evidence.bin_width(),
                  (window + kWindowBinCount) * context.evidence.bin_width()},
        paths_(context.evidence, context.unusable_intervals, interval_),
        findings_(2 * context.evidence.topology.links.size()) {
    const Duration settling_time = kSettlingPeriods * context.evidence.probe_period();
    for (const Disturbance& disturbance : context.disturbances) {
      if (disturbance.interval.begin < interval_.end &&
          disturbance.interval.end + settling_time > interval_.begin) {
        disturbances_.push_back(disturbance);
      }
    }
  }

  [[nodiscard]] double GetUtilization(WireIndex wire) const {
    return GetBytes(wire) / paths_.GetCapacity(wire);
  }

  LinkWindowResult JudgeHotWire(const HotWindow& hot) {
    LinkWindowResult result{.window = window_, .utilization = GetUtilization(hot.wire)};
    for (const SampledTraffic& traffic : hot.traffic) {
      const bool is_hashed = traffic.is_hashed || hot.fallback_share >= kFallbackShare;
      Finding finding = JudgeTraffic(hot.wire, traffic, is_hashed);
      const bool can_be_violation =
          finding == Finding::kViolation ||
          (finding == Finding::kExemptByStep && IsOfferedLoadUnknown(context_.evidence));
      if (finding >= Finding::kExemptByStep && CanHaveShorterPath(hot.wire, traffic)) {
        result.is_undecided |= can_be_violation && IsOnShortestPath(hot.wire, traffic);
        finding = Finding::kNotJudged;
      }
      result.is_undecided |= can_be_violation && finding == Finding::kExemptByStep;
      if (finding <= result.finding) continue;
      result.finding = finding;
      result.traffic = traffic;
    }
    findings_[hot.wire] = result.finding;
    return result;
  }

  // Counts the uplinks of `rack` that are not hot, although the rack offers enough to fill them.
  // Call it after JudgeHotWire.
  void CountOtherUplinks(RackId rack, BalanceStatistics& statistics) {
    const Topology& topology = context_.evidence.topology;
    const double offered_bytes = context_.steps.GetOfferedBytes(rack, window_);
    const auto has_undisturbed_load = [&] {
      return !std::ranges::all_of(context_.steps.ListLoadedDestinations(rack, window_),
                                  [&](RackId destination) { return HasFault(rack, destination); });
    };
    std::vector<WireIndex> wires;
    // Then the rack's load has not shown how the other uplinks would share it.
    bool has_hashed_uplink = false;
    for (size_t port = 0; port < topology.switches[rack].links.size(); ++port) {
      const WireIndex wire = GetWire(topology, rack, port);
      has_hashed_uplink |= findings_[wire] == Finding::kLoadedByFallback;
      if (!findings_[wire] && offered_bytes > kHotUtilization * paths_.GetCapacity(wire)) {
        wires.push_back(wire);
      }
    }
    statistics.loaded_count += wires.size();
    // A hot wire is among them if none of its packets was sampled.
    if (std::ranges::any_of(wires, [&](WireIndex wire) {
          return !IsObserved(wire) || GetUtilization(wire) > kHotUtilization;
        })) {
      statistics.unobserved_count += wires.size();
    } else if (!wires.empty() && !has_hashed_uplink && has_undisturbed_load()) {
      statistics.judged_count +=
          std::ranges::count_if(wires, [&](WireIndex wire) { return !HasStep(wire); });
    }
  }

 private:
  [[nodiscard]] double GetBytes(WireIndex wire) const {
    return static_cast<double>(context_.evidence.fabric.link_load.SumBytes(
        wire, size_t{window_} * kBinPeriods, kWindowPeriods));
  }

  [[nodiscard]] bool IsObserved(WireIndex wire) const {
    return interval_.end <= context_.evidence.GetObservationEnd(wire);
  }

  Finding JudgeTraffic(WireIndex wire, const SampledTraffic& traffic, bool is_hashed) {
    const bool has_fault = HasFault(traffic.source, traffic.destination);
    if (!HasColdPath(traffic, ColdWires::kAlsoUnobserved)) {
      return has_fault || HasStep(wire) ? Finding::kNotJudged : Finding::kBalanced;
    }
    if (!HasColdPath(traffic, ColdWires::kObserved)) return Finding::kUnobserved;
    if (is_hashed) return Finding::kLoadedByFallback;
    if (has_fault) return Finding::kExemptByFault;
    if (IsOfferedLoadUnknown(context_.evidence)) return Finding::kExemptByStep;
    return HasStep(wire) || !HasColdPath(traffic, ColdWires::kObservedWithoutStep)
               ? Finding::kExemptByStep
               : Finding::kViolation;
  }

  // Returns the hop count of the shortest path of `traffic` that has `wire`, and otherwise only
  // wires that `is_allowed` accepts.
  template <typename Predicate>
  int MeasurePathThrough(WireIndex wire, const SampledTraffic& traffic, Predicate is_allowed) {
    const Topology& topology = context_.evidence.topology;
    const UsablePaths& paths = context_.intact_paths;
    return paths.ComputeDistances(traffic.source, is_allowed)[GetSender(topology, wire)] + 1 +
           paths.ComputeDistances(GetReceiver(topology, wire), is_allowed)[traffic.destination];
  }

  bool IsOnShortestPath(WireIndex wire, const SampledTraffic& traffic) {
    return MeasurePathThrough(wire, traffic, [&](WireIndex other) {
             return paths_.IsUsable(other);
           }) == paths_.GetDistances(traffic.source)[traffic.destination];
  }

  // Whether the `traffic` on `wire` can have crossed a link that counts as unusable, on a shorter
  // path than any usable one. The cold path is then not equally long.
  bool CanHaveShorterPath(WireIndex wire, const SampledTraffic& traffic) {
    return paths_.has_unusable_link() &&
           MeasurePathThrough(wire, traffic, [&](WireIndex other) {
             return paths_.IsUsable(other) || GetUtilization(other) >= kMinDataUtilization;
           }) < paths_.GetDistances(traffic.source)[traffic.destination];
  }

  // Whether a shortest path of `traffic` has only cold wires.
  bool HasColdPath(const SampledTraffic& traffic, ColdWires allowed) {
    std::vector<uint16_t>& distances = cold_distances_[{traffic.source, allowed}];
    if (distances.empty()) {
      distances = paths_.ComputeDistances(traffic.source, [&](WireIndex wire) {
        if (!IsObserved(wire)) return allowed == ColdWires::kAlsoUnobserved;
        if (allowed == ColdWires::kAlsoUnobserved) return GetUtilization(wire) < kColdUtilization;
        // The load at each of a wire's rates is not recorded, and traffic cannot wait for a peak.
        return GetBytes(wire) < kColdUtilization * paths_.GetMinCapacity(wire) &&
               !(allowed == ColdWires::kObservedWithoutStep && HasStep(wire));
      });
    }
    const uint16_t distance = distances[traffic.destination];
    return distance != FabricState::kUnreachable &&
           distance == paths_.GetDistances(traffic.source)[traffic.destination];
  }

  // Whether `wire` is on a shortest path of a rack pair whose load stepped. A fault that moved as
  // much load as a step is one for the pairs that it touches.
  bool HasStep(WireIndex wire) {
    if (has_step_.empty()) {
      has_step_.resize(2 * context_.evidence.topology.links.size());
      const auto destinations =
          context_.steps.ListChangedPairs(window_, [&](RackId source, RackId destination) {
            return HasFault(source, destination, context_.steps.GetStepBytes(source));
          });
      paths_.MarkShortestPaths(destinations, has_step_);
      if (!disturbances_.empty()) context_.intact_paths.MarkShortestPaths(destinations, has_step_);
    }
    return has_step_[wire];
  }

  // Whether a disturbance that moved `min_moved_bytes` lies on a path between the racks that is no
  // longer than the shortest usable one.
  bool HasFault(RackId source, RackId destination, double min_moved_bytes = 0) {
    if (disturbances_.empty()) return false;
    const int length = paths_.GetDistances(source)[destination];
    // Without a usable path, any repair can have joined the racks.
    if (length == FabricState::kUnreachable) return true;
    const std::vector<uint16_t>& from_source = context_.intact_paths.GetDistances(source);
    const std::vector<uint16_t>& to_destination = context_.intact_paths.GetDistances(destination);
    return std::ranges::any_of(disturbances_, [&](const Disturbance& disturbance) {
      if (disturbance.moved_bytes < min_moved_bytes) return false;
      const auto [first, second] = disturbance.switches;
      return std::min(from_source[first] + to_destination[second],
                      from_source[second] + to_destination[first]) +
                 (first == second ? 0 : 1) <=
             length;
    });
  }

  BalanceContext& context_;
  uint32_t window_;
  Interval interval_;
  UsablePaths paths_;
  std::vector<Disturbance> disturbances_;
  // Indexed by WireIndex; set for the hot wires.
  std::vector<std::optional<Finding>> findings_;
  // Indexed by WireIndex; empty until needed.
  std::vector<bool> has_step_;
  // Keyed by the arguments of HasColdPath.
  std::map<std::pair<RackId, ColdWires>, std::vector<uint16_t>> cold_distances_;
};

// Counts the link-windows, and applies the rule of kLastingPeriods to each wire's sequence of them.
class BalanceTally {
 public:
  BalanceTally(const Evidence& evidence, size_t window_count, Verdict& verdict,
               BalanceStatistics& statistics)
      : evidence_(evidence), is_judged_(window_count), verdict_(verdict), statistics_(statistics) {}

  // Windows must come in ascending order.
  void AddWindow(uint32_t window, const WindowResult& result) {
    for (const auto& [wire, link_result] : result.hot_wires) AddHotWire(wire, link_result);
    statistics_.loaded_count += result.other_uplinks.loaded_count;
    statistics_.unobserved_count += result.other_uplinks.unobserved_count;
    statistics_.judged_count += result.other_uplinks.judged_count;
    if (result.other_uplinks.judged_count > 0) MarkJudged(window);
  }

 private:
  // Consecutive windows in which a wire breaks the rule.
  struct Streak {
    uint32_t end_window = 0;
    size_t window_count = 0;
    // Those that a step or a fault exempts so far.
    std::vector<LinkWindowResult> exempted;
  };

  void AddHotWire(WireIndex wire, const LinkWindowResult& result) {
    ++statistics_.loaded_count;
    if (result.is_undecided) ++statistics_.undecided_count;
    if (result.finding < Finding::kExemptByFault) {
      if (result.finding == Finding::kUnobserved) ++statistics_.unobserved_count;
      if (result.finding == Finding::kLoadedByFallback) ++statistics_.fallback_window_count;
      if (result.finding == Finding::kBalanced) CountJudged(result.window);
      return;
    }
    ++statistics_.violation_count_without_exemptions;
    Streak& streak = streaks_[wire];
    if (streak.end_window != result.window) streak = {};
    streak.end_window = result.window + 1;
    ++streak.window_count;
    if (result.finding != Finding::kViolation) streak.exempted.push_back(result);
    if (streak.window_count >= kLastingWindowCount) {
      for (const LinkWindowResult& exempted : streak.exempted) AddViolation(wire, exempted);
      streak.exempted.clear();
    }
    if (result.finding == Finding::kViolation) AddViolation(wire, result);
  }

  void MarkJudged(uint32_t window) {
    if (!is_judged_[window]) ++statistics_.steady_window_count;
    is_judged_[window] = true;
  }

  void CountJudged(uint32_t window) {
    ++statistics_.judged_count;
    MarkJudged(window);
  }

  void AddViolation(WireIndex wire, const LinkWindowResult& result) {
    CountJudged(result.window);
    verdict_.violations.Add([&] {
      const Topology& topology = evidence_.topology;
      return fmt::format(
          "{} averaged {:.0f}% in the {} periods from {:.3f} s, while its traffic from {} to {} "
          "had an equally short path with every link under {:.0f}%{}",
          FormatWire(topology, wire), 100 * result.utilization, kWindowPeriods,
          ToSeconds(result.window * evidence_.bin_width()),
          topology.switches[result.traffic.source].name,
          topology.switches[result.traffic.destination].name, 100 * kColdUtilization,
          result.finding != Finding::kViolation
              ? fmt::format("; it broke the rule for {} periods in a row", kLastingPeriods)
              : "");
    });
  }

  const Evidence& evidence_;
  std::vector<bool> is_judged_;  // Indexed by window.
  std::map<WireIndex, Streak> streaks_;
  Verdict& verdict_;
  BalanceStatistics& statistics_;
};

void JudgeWindows(const Evidence& evidence, Refutation refutation, Verdict& verdict,
                  BalanceStatistics& statistics) {
  const size_t window_count =
      std::max<int64_t>(evidence.fabric.duration / evidence.bin_width() - kWindowBinCount + 1, 0);
  std::vector<std::vector<const HotWindow*>> hot_windows(window_count);
  for (const HotWindow& hot : evidence.fabric.hot_windows) {
    if (hot.first_bin < window_count) hot_windows[hot.first_bin].push_back(&hot);
  }
  BalanceContext context{evidence, LoadSteps(evidence, window_count), ListDisturbances(evidence),
                         ListUnusableIntervals(evidence, refutation),
                         UsablePaths(evidence, {}, {})};
  // The threads then only read `context`.
  const size_t rack_count = evidence.topology.addresses.rack_count();
  for (size_t rack = 0; rack < rack_count; ++rack) context.intact_paths.GetDistances(rack);

  std::vector<WindowResult> results(window_count);
  const size_t search_size = rack_count * evidence.topology.links.size();
  RunInParallel(window_count * search_size, window_count, [&](size_t window) {
    WindowJudge judge(context, window);
    for (const HotWindow* hot : hot_windows[window]) {
      // The collector compared the bytes with the rate at the window's end.
      if (judge.GetUtilization(hot->wire) <= kHotUtilization) continue;
      results[window].hot_wires.emplace_back(hot->wire, judge.JudgeHotWire(*hot));
    }
    for (size_t rack = 0; rack < rack_count; ++rack) {
      judge.CountOtherUplinks(rack, results[window].other_uplinks);
    }
  });
  BalanceTally tally(evidence, window_count, verdict, statistics);
  for (uint32_t window = 0; window < window_count; ++window) {
    tally.AddWindow(window, results[window]);
  }
}

// Whether a window breaks the rule unless a report of loss is true that the arrivals refute at some
// offsets between the clocks.
bool DependsOnClockOffset(const Evidence& evidence) {
  if (ListUnusableIntervals(evidence, Refutation::kAtAnyOffset).size() ==
      ListUnusableIntervals(evidence, Refutation::kAtEveryOffset).size()) {
    return false;
  }
  Verdict verdict;
  BalanceStatistics statistics;
  JudgeWindows(evidence, Refutation::kAtAnyOffset, verdict, statistics);
  return verdict.violations.count > 0 ||
         (IsOfferedLoadUnknown(evidence) && statistics.undecided_count > 0);
}

}  // namespace

Verdict JudgeBalance(const Evidence& evidence, BalanceStatistics& statistics) {
  Verdict verdict;
  if (!HasAllSurvivors(evidence)) {
    verdict.detail = "only some links' loads are known";
    verdict.Decide(false, /*needs_merge=*/true);
    return verdict;
  }
  // A tree has no alternative paths, and a run without samples no traffic between racks.
  if (evidence.topology.links.size() < evidence.topology.switches.size() ||
      evidence.fabric.sample_count == 0) {
    verdict.detail = "no traffic had a choice of paths";
    return verdict;
  }
  JudgeWindows(evidence, Refutation::kAtEveryOffset, verdict, statistics);
  const bool is_undecided = verdict.violations.count == 0 &&
                            (statistics.undecided_count > 0 || DependsOnClockOffset(evidence));
  // A run that needs no exemption is judged wherever it was observed.
  const bool needs_exemption =
      statistics.violation_count_without_exemptions + statistics.fallback_window_count > 0;
  verdict.Decide(!is_undecided &&
                 (needs_exemption ? statistics.GetJudgedShare() : statistics.GetObservedShare()) >=
                     kMinJudgedShare);
  if (statistics.loaded_count == 0) {
    verdict.detail = fmt::format("no load could fill a link for {} periods", kWindowPeriods);
    return verdict;
  }
  verdict.detail = fmt::format(
      "{} of {} loaded link-windows judged; {} times a link was over {:.0f}% with an alternative "
      "path under {:.0f}% ({} with no exemption applied)",
      statistics.judged_count, statistics.loaded_count, verdict.violations.count,
      100 * kHotUtilization, 100 * kColdUtilization, statistics.violation_count_without_exemptions);
  if (const uint64_t observed_count = statistics.loaded_count - statistics.unobserved_count;
      !needs_exemption && observed_count > statistics.judged_count) {
    verdict.detail += fmt::format("; the rule held in all {} that were observed", observed_count);
  }
  if (statistics.fallback_window_count > 0) {
    verdict.detail +=
        fmt::format(", and {} times through flows in fallback", statistics.fallback_window_count);
  }
  if (statistics.unobserved_count > 0) {
    verdict.detail +=
        fmt::format("; {} link-windows were not observed", statistics.unobserved_count);
  }
  if (is_undecided) {
    verdict.detail +=
        IsOfferedLoadUnknown(evidence)
            ? "; undecided because other programs' load may have stepped"
            : "; undecided because a link that counts as lossy or down may have been usable";
  }
  return verdict;
}

}  // namespace suvi
