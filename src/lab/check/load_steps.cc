#include "lab/check/load_steps.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace suvi {
namespace {

constexpr double kStepShare = 0.1;
constexpr int kSettlingBinCount = kSettlingPeriods / kBinPeriods;

double ComputeStepBytes(const Evidence& evidence, RackId rack) {
  double bytes = std::numeric_limits<double>::infinity();
  for (const uint32_t link : evidence.topology.switches[rack].links) {
    const Rate rate = evidence.topology.links[link].rate;
    bytes = std::min(bytes, rate.GetBytesIn(kWindowPeriods * evidence.probe_period()));
  }
  return kStepShare * bytes;
}

}  // namespace

LoadSteps::Series::Series(int64_t first_bin, std::span<const uint64_t> bytes)
    : first_bin_(first_bin) {
  for (const uint64_t count : bytes) sums_.push_back(sums_.back() + count);
}

double LoadSteps::Series::SumBytes(int64_t first_bin, int64_t bin_count) const {
  const auto get_sum = [&](int64_t bin) {
    return sums_[std::clamp(bin, first_bin_, end_bin()) - first_bin_];
  };
  return static_cast<double>(get_sum(first_bin + bin_count) - get_sum(first_bin));
}

double LoadSteps::Series::GetChange(int64_t bin) const {
  return SumBytes(bin, kWindowBinCount) - SumBytes(bin - kWindowBinCount, kWindowBinCount);
}

bool LoadSteps::Series::IsLevel(int64_t window, double step_bytes) const {
  double lowest = std::numeric_limits<double>::infinity();
  double highest = 0;
  // One more bin at each end covers a step within a bin.
  for (int64_t bin = window - kSettlingBinCount - 1; bin <= window + kWindowBinCount; ++bin) {
    lowest = std::min(lowest, SumBytes(bin, 1));
    highest = std::max(highest, SumBytes(bin, 1));
  }
  return (highest - lowest) * kWindowBinCount <= step_bytes;
}

LoadSteps::LoadSteps(const Evidence& evidence, size_t window_count)
    : window_count_(static_cast<int64_t>(window_count)),
      pairs_(evidence.topology.addresses.rack_count()) {
  for (const PairLoad& load : evidence.hosts.pair_loads) {
    pairs_[load.source].push_back({load.destination, Series(load.first_bin, load.offered_bytes),
                                   std::vector<bool>(window_count)});
  }
  std::vector<std::vector<Pair*>> incoming(pairs_.size());
  for (size_t source = 0; source < pairs_.size(); ++source) {
    const double step_bytes = step_bytes_.emplace_back(ComputeStepBytes(evidence, source));
    std::vector<Pair*> outgoing;
    for (Pair& pair : pairs_[source]) {
      outgoing.push_back(&pair);
      incoming[pair.destination].push_back(&pair);
      MarkSteps(pair.series, std::span(outgoing).last(1), step_bytes);
    }
    MarkSteps(totals_.emplace_back(SumSeries(outgoing)), outgoing, step_bytes);
  }
  for (size_t rack = 0; rack < incoming.size(); ++rack) {
    MarkSteps(SumSeries(incoming[rack]), incoming[rack], step_bytes_[rack]);
  }
}

std::vector<std::vector<RackId>> LoadSteps::ListChangedPairs(
    size_t window, const std::function<bool(RackId, RackId)>& is_rerouted) const {
  std::vector<std::vector<RackId>> destinations(pairs_.size());
  std::vector<std::pair<RackId, const Pair*>> rerouted;
  std::vector<double> outgoing_bytes(pairs_.size());
  std::vector<double> incoming_bytes(pairs_.size());
  for (size_t source = 0; source < pairs_.size(); ++source) {
    for (const Pair& pair : pairs_[source]) {
      if (pair.has_step[window]) destinations[source].push_back(pair.destination);
      const double bytes = pair.series.SumBytes(static_cast<int64_t>(window), kWindowBinCount);
      if (bytes == 0 || !is_rerouted(source, pair.destination)) continue;
      rerouted.emplace_back(source, &pair);
      outgoing_bytes[source] += bytes;
      incoming_bytes[pair.destination] += bytes;
    }
  }
  for (const auto& [source, pair] : rerouted) {
    if (outgoing_bytes[source] > step_bytes_[source] ||
        incoming_bytes[pair->destination] > step_bytes_[pair->destination]) {
      destinations[source].push_back(pair->destination);
    }
  }
  return destinations;
}

std::vector<RackId> LoadSteps::ListLoadedDestinations(RackId source, size_t window) const {
  std::vector<RackId> destinations;
  for (const Pair& pair : pairs_[source]) {
    if (pair.series.SumBytes(static_cast<int64_t>(window), kWindowBinCount) > 0) {
      destinations.push_back(pair.destination);
    }
  }
  return destinations;
}

double LoadSteps::GetOfferedBytes(RackId source, size_t window) const {
  return totals_[source].SumBytes(static_cast<int64_t>(window), kWindowBinCount);
}

LoadSteps::Series LoadSteps::SumSeries(std::span<Pair* const> pairs) const {
  // The comparison at the last window's end reads one more window.
  std::vector<uint64_t> bytes(window_count_ + 2 * int64_t{kWindowBinCount});
  for (const Pair* pair : pairs) {
    const int64_t end_bin = std::min(pair->series.end_bin(), std::ssize(bytes));
    for (int64_t bin = pair->series.first_bin(); bin < end_bin; ++bin) {
      bytes[bin] += static_cast<uint64_t>(pair->series.SumBytes(bin, 1));
    }
  }
  return {0, bytes};
}

void LoadSteps::MarkSteps(const Series& total, std::span<Pair* const> pairs,
                          double step_bytes) const {
  const int64_t end_bin =
      std::min(total.end_bin() + kWindowBinCount, window_count_ + kWindowBinCount);
  std::vector<int64_t> windows;
  for (int64_t bin = std::max<int64_t>(total.first_bin() - kWindowBinCount, 0); bin < end_bin;
       ++bin) {
    // One step shows in the comparisons of up to 19 bins; it lies where the change is largest.
    const double change = total.GetChange(bin);
    const double size = std::abs(change);
    if (size <= step_bytes || size < std::abs(total.GetChange(bin - 1)) ||
        size < std::abs(total.GetChange(bin + 1))) {
      continue;
    }
    // It lies within half a bin of `bin`, but not before the run. After several steps in one
    // window, the change can be largest where the load is level.
    const int64_t end_window = std::min(bin + kSettlingBinCount + (bin > 0 ? 1 : 0), window_count_);
    windows.clear();
    for (int64_t window = std::max<int64_t>(bin - kWindowBinCount, 0); window < end_window;
         ++window) {
      if (!total.IsLevel(window, step_bytes)) windows.push_back(window);
    }
    for (Pair* pair : pairs) {
      if (2 * static_cast<double>(pairs.size()) * pair->series.GetChange(bin) / change < 1) {
        continue;
      }
      for (const int64_t window : windows) pair->has_step[window] = true;
    }
  }
}

}  // namespace suvi
