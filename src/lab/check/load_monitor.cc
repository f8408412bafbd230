#include "lab/check/load_monitor.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// Bins are single probe periods while the fabric and the run are within both limits.
constexpr size_t kMaxFineWireCount = 1024;
constexpr size_t kMaxFineCellCount = 2'000'000;
// One source and destination with a cold path makes a violation, so a few of them are enough.
constexpr size_t kMaxHotTrafficCount = 24;

void AddTraffic(const SampledTraffic& traffic, std::vector<SampledTraffic>& list) {
  if (list.size() < kMaxHotTrafficCount && std::ranges::find(list, traffic) == list.end()) {
    list.push_back(traffic);
  }
}

}  // namespace

LoadMonitor::LoadMonitor(const WatchedFabric& fabric)
    : fabric_(fabric), wires_(2 * fabric.topology.links.size()) {
  load_.bin_periods = wires_.size() <= kMaxFineWireCount ? 1 : kBinPeriods;
  load_.bytes.resize(wires_.size());
  for (const WireIndex wire : fabric.wires) {
    wires_[wire].tx_bytes = fabric.GetCounters(wire).tx_bytes.Get();
  }
}

void LoadMonitor::HandleSample(WireIndex wire, Duration time, SampledTraffic traffic) {
  const auto bin = std::max(time, Duration::zero()) / (kBinPeriods * fabric_.probe_period());
  wires_[wire].samples.push_back({static_cast<uint32_t>(bin), traffic});
}

Duration LoadMonitor::Poll(Duration now) {
  const Duration period = fabric_.probe_period();
  if (load_.bin_periods == 1 && now / period * wires_.size() > kMaxFineCellCount) load_.Coarsen();
  if (now > poll_time_) AddBytes(now);
  while ((next_window_ * kBinPeriods + kWindowPeriods) * period <= now) CloseWindow(next_window_++);
  const Duration width = load_.bin_periods * period;
  return (poll_time_ / width + 1) * width;
}

void LoadMonitor::Finish(FabricEvidence& evidence) {
  evidence.link_load = std::move(load_);
  evidence.hot_windows = std::move(hot_windows_);
}

void LoadMonitor::AddBytes(Duration now) {
  const Duration width = load_.bin_periods * fabric_.probe_period();
  const size_t first_bin = poll_time_ / width;
  const size_t end_bin = (now + width - Duration(1)) / width;
  // The share of the interval that has passed at the end of each bin.
  std::vector<double> shares;
  for (size_t bin = first_bin; bin < end_bin; ++bin) {
    const Duration bin_end = std::min<Duration>((bin + 1) * width, now);
    shares.push_back(ToSeconds(bin_end - poll_time_) / ToSeconds(now - poll_time_));
  }
  for (const WireIndex wire : fabric_.wires) {
    const uint64_t total = fabric_.GetCounters(wire).tx_bytes.Get();
    const uint64_t added = total - std::exchange(wires_[wire].tx_bytes, total);
    std::vector<uint32_t>& series = load_.bytes[wire];
    series.resize(end_bin);
    uint64_t assigned = 0;
    for (size_t bin = first_bin; bin < end_bin; ++bin) {
      const auto due = static_cast<uint64_t>(static_cast<double>(added) * shares[bin - first_bin]);
      series[bin] = std::min<uint64_t>(series[bin] + due - assigned, UINT32_MAX);
      assigned = due;
    }
  }
  poll_time_ = now;
}

void LoadMonitor::CloseWindow(uint32_t first_bin) {
  const Duration length = kWindowPeriods * fabric_.probe_period();
  for (const WireIndex wire : fabric_.wires) {
    std::vector<BinnedSample>& samples = wires_[wire].samples;
    std::erase_if(samples, [&](const BinnedSample& sample) { return sample.bin < first_bin; });
    const double capacity =
        Rate::FromBitsPerSecond(fabric_.GetControl(wire).rate_bps.Get()).GetBytesIn(length);
    const uint64_t bytes = load_.SumBytes(wire, first_bin * kBinPeriods, kWindowPeriods);
    if (static_cast<double>(bytes) <= kHotUtilization * capacity) continue;

    HotWindow window{.wire = wire, .first_bin = first_bin};
    double sample_count = 0;
    for (const BinnedSample& sample : samples) {
      if (sample.bin >= first_bin + kWindowBinCount) continue;
      ++sample_count;
      if (sample.traffic.is_hashed) ++window.fallback_share;
      AddTraffic(sample.traffic, window.traffic);
    }
    if (sample_count == 0) continue;
    window.fallback_share /= sample_count;
    hot_windows_.push_back(std::move(window));
  }
}

}  // namespace suvi
