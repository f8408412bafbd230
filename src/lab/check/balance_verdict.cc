// Looks, in each steady window, for a cold path that the traffic on a hot wire could have taken.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

#include "lab/check/fabric_state.h"
#include "lab/check/verdicts.h"

namespace suvi {
namespace {

// A change of a rack's offered load by this share of its link rate is a step.
constexpr double kStepShare = 0.1;
// A wire with this share of hashed traffic is loaded by flows in fallback.
constexpr double kFallbackShare = 0.5;

// A link that loses more does not stay up, and counts as failed.
constexpr double kMaxHealthyLossFraction = 0.25;

// Which windows, indexed by their first bins, are judged and which can show a violation.
class WindowSchedule {
 public:
  explicit WindowSchedule(const Evidence& evidence)
      : period_(evidence.probe_period()), bin_width_(kBinPeriods * period_) {
    const int64_t window_count = evidence.fabric.duration / bin_width_ - kWindowBinCount + 1;
    is_steady_.assign(std::max<int64_t>(window_count, 0), true);
    is_loaded_.assign(is_steady_.size(), false);
    if (is_steady_.empty()) return;

    Exclude(Duration::zero(), Duration::zero());
    for (const FaultRecord& record : evidence.fabric.faults) Exclude(record.begin, record.end);
    for (const UnplannedPause& pause : evidence.fabric.unplanned_pauses) {
      Exclude(pause.begin, pause.end);
    }
    for (const DrainChange& drain : evidence.fabric.drains) {
      Exclude(drain.time - bin_width_, drain.time);
    }
    for (const HotWindow& window : evidence.fabric.hot_windows) {
      if (window.first_bin < is_loaded_.size()) is_loaded_[window.first_bin] = true;
    }
    const Topology& topology = evidence.topology;
    for (size_t rack = 0; rack < evidence.hosts.offered_bytes.size(); ++rack) {
      const std::vector<uint32_t>& links = topology.switches[rack].links;
      if (links.empty()) continue;
      const auto get_rate = [&](uint32_t link) { return topology.links[link].rate; };
      const Rate rate = get_rate(std::ranges::min(links, {}, get_rate));
      AddRack(evidence.hosts.offered_bytes[rack], rate.GetBytesIn(kWindowPeriods * period_));
    }
  }

  [[nodiscard]] bool IsSteady(size_t window) const {
    return window < is_steady_.size() && is_steady_[window];
  }
  [[nodiscard]] uint64_t CountLoadedSteadyWindows() const {
    uint64_t count = 0;
    for (size_t window = 0; window < is_steady_.size(); ++window) {
      if (is_steady_[window] && is_loaded_[window]) ++count;
    }
    return count;
  }

 private:
  // Excludes the windows that overlap the time from `begin` to kSettlingPeriods after `end`,
  // except those for which `is_exempt` holds.
  void Exclude(Duration begin, Duration end, const std::function<bool(int64_t)>& is_exempt = {}) {
    const auto count = static_cast<int64_t>(is_steady_.size());
    int64_t window = std::max<int64_t>(begin / bin_width_ - kWindowBinCount + 1, 0);
    for (; window < count && window * bin_width_ < end + kSettlingPeriods * period_; ++window) {
      if (!is_exempt || !is_exempt(window)) is_steady_[window] = false;
    }
  }

  // `capacity` is what one link of the rack carries in a window.
  void AddRack(const std::vector<uint64_t>& offered_bytes, double capacity) {
    std::vector<uint64_t> sums = {0};
    for (const uint64_t bytes : offered_bytes) sums.push_back(sums.back() + bytes);
    const auto get_load = [&](int64_t window) {
      const auto get_sum = [&](int64_t bin) {
        return sums[std::clamp<int64_t>(bin, 0, std::ssize(offered_bytes))];
      };
      return static_cast<double>(get_sum(window + kWindowBinCount) - get_sum(window)) / capacity;
    };
    const auto get_change = [&](int64_t bin) {
      return std::abs(get_load(bin) - get_load(bin - kWindowBinCount));
    };
    // After several steps in one window, the change is largest where there is no step. A window
    // whose bins, and those of the settling time before it, all have the same load is steady.
    // One more bin at each end covers a step within a bin.
    const auto is_flat = [&](int64_t window) {
      const int64_t first_bin = window - kSettlingPeriods / kBinPeriods - 1;
      const int64_t end_bin = window + kWindowBinCount + 1;
      if (first_bin < 0 || end_bin > std::ssize(offered_bytes)) return false;
      const auto [lowest, highest] =
          std::minmax_element(offered_bytes.begin() + first_bin, offered_bytes.begin() + end_bin);
      return static_cast<double>(*highest - *lowest) * kWindowBinCount <= kStepShare * capacity;
    };
    for (int64_t bin = 0; bin <= std::ssize(offered_bytes); ++bin) {
      if (bin < std::ssize(is_loaded_) && get_load(bin) > kHotUtilization) is_loaded_[bin] = true;
      // One step shows in the comparisons of up to 19 bins; it lies where the change is largest.
      const double change = get_change(bin);
      if (bin > 0 && change > kStepShare && change >= get_change(bin - 1) &&
          change >= get_change(bin + 1)) {
        Exclude(bin * bin_width_ - bin_width_ / 2, bin * bin_width_ + bin_width_ / 2, is_flat);
      }
    }
  }

  Duration period_;
  Duration bin_width_;
  std::vector<bool> is_steady_;
  // A link was hot, or some rack offered enough to make one hot.
  std::vector<bool> is_loaded_;
};

// Finds the paths that were cold during `period_count` periods without a fault.
class ColdPathFinder {
 public:
  ColdPathFinder(const Evidence& evidence, uint32_t first_bin, int period_count)
      : state_(evidence.topology), has_cold_path_(evidence.topology.addresses.rack_count()) {
    const FabricEvidence& fabric = evidence.fabric;
    const Duration begin = first_bin * kBinPeriods * evidence.probe_period();
    for (const FaultRecord& record : fabric.faults) {
      if (record.end <= begin) state_.Apply(record.fault);
    }
    is_drained_.resize(fabric.link_load.bytes.size());
    for (const DrainChange& drain : fabric.drains) {
      if (drain.time <= begin) is_drained_[drain.wire] = drain.is_drained;
    }
    for (WireIndex wire = 0; wire < fabric.link_load.bytes.size(); ++wire) {
      const auto bytes = fabric.link_load.SumBytes(wire, first_bin * kBinPeriods, period_count);
      const Rate rate = Rate::FromBitsPerSecond(state_.GetLink(wire).rate_bps);
      common_loss_fraction_ = std::min(common_loss_fraction_, state_.GetLink(wire).loss_fraction);
      utilizations_.push_back(static_cast<double>(bytes) /
                              rate.GetBytesIn(period_count * evidence.probe_period()));
    }
  }

  [[nodiscard]] double GetUtilization(WireIndex wire) const { return utilizations_[wire]; }

  // Whether a shortest path between the racks has only cold wires. A failing or drained link is no
  // alternative.
  bool HasColdPath(const SampledTraffic& traffic) {
    std::vector<bool>& has_cold_path = has_cold_path_[traffic.source];
    if (has_cold_path.empty()) has_cold_path = FindColdPaths(traffic.source);
    return has_cold_path[traffic.destination];
  }

 private:
  // Indexed by destination.
  [[nodiscard]] std::vector<bool> FindColdPaths(RackId source) const {
    const auto cold = state_.ComputeDistances(source, [&](WireIndex wire) {
      return utilizations_[wire] < kColdUtilization &&
             state_.GetLink(wire).loss_fraction <=
                 std::max(common_loss_fraction_, kMaxHealthyLossFraction) &&
             !is_drained_[wire] && !is_drained_[wire ^ 1];
    });
    // In a busy fabric the search above ends at once, and this one is not needed.
    std::vector<uint8_t> shortest;
    std::vector<bool> has_cold_path(has_cold_path_.size());
    for (size_t rack = 0; rack < has_cold_path.size(); ++rack) {
      if (cold[rack] == FabricState::kUnreachable) continue;
      if (rack != source && shortest.empty()) shortest = state_.ComputeDistances(source);
      has_cold_path[rack] = rack == source || cold[rack] == shortest[rack];
    }
    return has_cold_path;
  }

  FabricState state_;
  // Loss that every link has is no reason to avoid one.
  double common_loss_fraction_ = 1;
  // Indexed by WireIndex.
  std::vector<double> utilizations_;
  std::vector<bool> is_drained_;
  // Indexed by source, then by destination; empty until needed.
  std::vector<std::vector<bool>> has_cold_path_;
};

// A rack that offers nothing sends only its backlog. That load steps whenever a backlogged flow
// ends, which the schedule does not show. Around such an end, the traffic therefore counts only if
// it was on the hot wire after its alternative had been cold for the settling time.
class BacklogFilter {
 public:
  explicit BacklogFilter(const Evidence& evidence) : evidence_(evidence) {}

  // `first_bin` starts a steady window, so the settling time before it exists and has no fault.
  // It must not decrease from call to call.
  bool IsUnsettled(uint32_t first_bin, const SampledTraffic& traffic) {
    if (traffic.bin_mask == 0) return false;
    if (!HasEndingFlow(first_bin) || HasOfferedLoad(first_bin, traffic.source)) return false;
    finders_.erase(finders_.begin(), finders_.lower_bound(first_bin));
    for (uint32_t index = 0; index < kWindowBinCount; ++index) {
      if ((traffic.bin_mask >> index & 1) != 0 &&
          GetFinder(first_bin + index).HasColdPath(traffic)) {
        return false;
      }
    }
    return true;
  }

 private:
  static constexpr uint32_t kSettlingBinCount = kSettlingPeriods / kBinPeriods;

  static bool HasNonzeroBin(const std::vector<uint64_t>& series, size_t first_bin, size_t end_bin) {
    for (size_t bin = first_bin; bin < std::min(end_bin, series.size()); ++bin) {
      if (series[bin] > 0) return true;
    }
    return false;
  }
  [[nodiscard]] bool HasOfferedLoad(size_t first_bin, RackId rack) const {
    return HasNonzeroBin(evidence_.hosts.offered_bytes[rack], first_bin,
                         first_bin + kWindowBinCount);
  }
  [[nodiscard]] bool HasEndingFlow(size_t first_bin) const {
    return HasNonzeroBin(evidence_.hosts.ending_flows, first_bin - kSettlingBinCount,
                         first_bin + kWindowBinCount);
  }

  ColdPathFinder& GetFinder(uint32_t end_bin) {
    const uint32_t first_bin = end_bin - kSettlingBinCount;
    return finders_.try_emplace(end_bin, evidence_, first_bin, kSettlingPeriods).first->second;
  }

  const Evidence& evidence_;
  // Each covers the settling time that ends at its key. Building one visits every wire.
  std::map<uint32_t, ColdPathFinder> finders_;
};

void CheckHotWindow(const Evidence& evidence, const HotWindow& window, ColdPathFinder& finder,
                    BacklogFilter& backlog, Violations& violations, BalanceFigures& figures) {
  bool is_loaded_by_fallback = false;
  for (const SampledTraffic& traffic : window.traffic) {
    if (!finder.HasColdPath(traffic) || backlog.IsUnsettled(window.first_bin, traffic)) continue;
    if (traffic.is_hashed || window.fallback_share >= kFallbackShare) {
      is_loaded_by_fallback = true;
      continue;
    }
    violations.Add([&] {
      const Topology& topology = evidence.topology;
      return fmt::format(
          "{} averaged {:.0f}% in the {} periods from {:.3f} s, while its traffic from {} to {} "
          "had an equally short path with every link under {:.0f}%",
          FormatWire(topology, window.wire), 100 * finder.GetUtilization(window.wire),
          kWindowPeriods, ToSeconds(window.first_bin * kBinPeriods * evidence.probe_period()),
          topology.switches[traffic.source].name, topology.switches[traffic.destination].name,
          100 * kColdUtilization);
    });
    return;
  }
  if (is_loaded_by_fallback) ++figures.fallback_window_count;
}

}  // namespace

Verdict JudgeBalance(const Evidence& evidence, BalanceFigures& figures) {
  Verdict verdict;
  if (!evidence.is_complete()) {
    verdict.detail = "paths need every machine's result; merge them with suvi report";
    return verdict;
  }
  const WindowSchedule schedule(evidence);
  std::map<uint32_t, std::vector<const HotWindow*>> windows_by_bin;
  for (const HotWindow& window : evidence.fabric.hot_windows) {
    if (schedule.IsSteady(window.first_bin)) windows_by_bin[window.first_bin].push_back(&window);
  }
  BacklogFilter backlog(evidence);
  for (const auto& [first_bin, windows] : windows_by_bin) {
    ColdPathFinder finder(evidence, first_bin, kWindowPeriods);
    for (const HotWindow* window : windows) {
      CheckHotWindow(evidence, *window, finder, backlog, verdict.violations, figures);
    }
  }

  figures.steady_window_count = schedule.CountLoadedSteadyWindows();
  // A tree has no alternative paths, and a run without samples no traffic between racks.
  const bool has_choice = evidence.topology.links.size() >= evidence.topology.switches.size() &&
                          evidence.fabric.sample_count > 0;
  verdict.Decide(has_choice && figures.steady_window_count > 0);
  if (verdict.outcome == Outcome::kNotExercised) {
    verdict.detail =
        has_choice ? fmt::format("no load that could fill a link was steady for over {} periods",
                                 kSettlingPeriods + kWindowPeriods)
                   : "no traffic had a choice of paths";
    return verdict;
  }
  verdict.detail = fmt::format(
      "{} steady windows; {} times a link was over {:.0f}% with an alternative path under {:.0f}%",
      figures.steady_window_count, verdict.violations.count, 100 * kHotUtilization,
      100 * kColdUtilization);
  if (figures.fallback_window_count > 0) {
    verdict.detail +=
        fmt::format(", and {} times through flows in fallback", figures.fallback_window_count);
  }
  return verdict;
}

}  // namespace suvi
