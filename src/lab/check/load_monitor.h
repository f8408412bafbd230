// Records each wire's load over time, and the traffic on those that are hot for a balance window.
#pragma once

#include "lab/check/watched_fabric.h"

namespace suvi {

class LoadMonitor {
 public:
  explicit LoadMonitor(const WatchedFabric& fabric);

  void HandleSample(WireIndex wire, Duration time, SampledTraffic traffic);
  // Spreads the bytes sent since the last call evenly over that time. Returns when the next bin
  // ends.
  Duration Poll(Duration now);
  void Finish(FabricEvidence& evidence);

 private:
  struct BinnedSample {
    uint32_t bin;
    SampledTraffic traffic;
  };
  struct WireProgress {
    uint64_t tx_bytes = 0;
    // Those of the current balance window and later.
    std::vector<BinnedSample> samples;
  };

  void AddBytes(Duration now);
  void CloseWindow(uint32_t first_bin);

  const WatchedFabric& fabric_;
  std::vector<WireProgress> wires_;  // Indexed by WireIndex.
  Duration poll_time_{};
  uint32_t next_window_ = 0;
  LinkLoad load_;
  std::vector<HotWindow> hot_windows_;
};

}  // namespace suvi
