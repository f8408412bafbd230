#include "lab/check/load_steps.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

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

double SumWindow(const PairLoad& pair, int64_t window) {
  const auto get_position = [&](int64_t bin) {
    return pair.offered_bytes.begin() +
           std::clamp<int64_t>(bin - pair.first_bin, 0, std::ssize(pair.offered_bytes));
  };
  return static_cast<double>(
      std::reduce(get_position(window), get_position(window + kWindowBinCount)));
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
      pairs_(evidence.hosts.pair_loads),
      has_step_(window_count, std::vector<bool>(pairs_.size())),
      outgoing_pairs_(evidence.topology.addresses.rack_count()) {
  std::vector<std::vector<PairIndex>> incoming(outgoing_pairs_.size());
  for (PairIndex index = 0; index < pairs_.size(); ++index) {
    outgoing_pairs_[pairs_[index].source].push_back(index);
    incoming[pairs_[index].destination].push_back(index);
  }
  for (size_t source = 0; source < outgoing_pairs_.size(); ++source) {
    const double step_bytes = step_bytes_.emplace_back(ComputeStepBytes(evidence, source));
    const std::vector<PairIndex>& outgoing = outgoing_pairs_[source];
    for (const PairIndex& index : outgoing) {
      const std::vector<uint64_t>& bytes = pairs_[index].offered_bytes;
      // Most pairs of a large fabric offer less than one step in the whole run.
      if (static_cast<double>(std::reduce(bytes.begin(), bytes.end())) <= step_bytes) continue;
      MarkSteps(Series(pairs_[index].first_bin, bytes), {&index, 1}, step_bytes);
    }
    MarkSteps(totals_.emplace_back(SumSeries(outgoing)), outgoing, step_bytes);
  }
  for (size_t rack = 0; rack < incoming.size(); ++rack) {
    MarkSteps(SumSeries(incoming[rack]), incoming[rack], step_bytes_[rack]);
  }
}

std::vector<std::vector<RackId>> LoadSteps::ListChangedPairs(
    size_t window, const std::function<bool(RackId, RackId)>& is_rerouted) const {
  std::vector<bool> is_pair_rerouted(pairs_.size());
  std::vector<double> outgoing_bytes(outgoing_pairs_.size());
  std::vector<double> incoming_bytes(outgoing_pairs_.size());
  for (PairIndex index = 0; index < pairs_.size(); ++index) {
    const PairLoad& pair = pairs_[index];
    if (!is_rerouted(pair.source, pair.destination)) continue;
    const double bytes = SumWindow(pair, static_cast<int64_t>(window));
    is_pair_rerouted[index] = bytes > 0;
    outgoing_bytes[pair.source] += bytes;
    incoming_bytes[pair.destination] += bytes;
  }
  std::vector<std::vector<RackId>> destinations(outgoing_pairs_.size());
  for (PairIndex index = 0; index < pairs_.size(); ++index) {
    const PairLoad& pair = pairs_[index];
    if (has_step_[window][index] ||
        (is_pair_rerouted[index] &&
         (outgoing_bytes[pair.source] > step_bytes_[pair.source] ||
          incoming_bytes[pair.destination] > step_bytes_[pair.destination]))) {
      destinations[pair.source].push_back(pair.destination);
    }
  }
  return destinations;
}

std::vector<RackId> LoadSteps::ListLoadedDestinations(RackId source, size_t window) const {
  std::vector<RackId> destinations;
  for (const PairIndex index : outgoing_pairs_[source]) {
    if (SumWindow(pairs_[index], static_cast<int64_t>(window)) > 0) {
      destinations.push_back(pairs_[index].destination);
    }
  }
  return destinations;
}

double LoadSteps::GetOfferedBytes(RackId source, size_t window) const {
  return totals_[source].SumBytes(static_cast<int64_t>(window), kWindowBinCount);
}

LoadSteps::Series LoadSteps::SumSeries(std::span<const PairIndex> pairs) const {
  // The comparison at the last window's end reads one more window.
  std::vector<uint64_t> bytes(window_count_ + 2 * int64_t{kWindowBinCount});
  for (const PairIndex index : pairs) {
    const PairLoad& pair = pairs_[index];
    const size_t end_bin = std::min(pair.first_bin + pair.offered_bytes.size(), bytes.size());
    for (size_t bin = pair.first_bin; bin < end_bin; ++bin) {
      bytes[bin] += pair.offered_bytes[bin - pair.first_bin];
    }
  }
  return {0, bytes};
}

void LoadSteps::MarkSteps(const Series& total, std::span<const PairIndex> pairs,
                          double step_bytes) {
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
    for (const PairIndex index : pairs) {
      const double pair_change =
          SumWindow(pairs_[index], bin) - SumWindow(pairs_[index], bin - kWindowBinCount);
      if (2 * static_cast<double>(pairs.size()) * pair_change / change < 1) continue;
      for (const int64_t window : windows) has_step_[window][index] = true;
    }
  }
}

}  // namespace suvi
