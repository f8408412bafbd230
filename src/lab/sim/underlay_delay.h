// Heavy-tailed, order-preserving delays between machines.
//
// A machine's network input alternates between stalling and delivering all that has accumulated,
// like a tunnel process that runs now and then. All links into a machine therefore share its delay
// spikes. A stall is short (uniform up to p50), medium (log-uniform from p50 to p99) or long
// (log-uniform from p99 to the longest). A datagram waits longer than x with probability
// E[max(stall - x, 0)] / E[stall], which is linear in the three kinds' shares of the time, so the
// two quantiles determine the shares. journal/slow-machines.md has the fit.
#pragma once

#include <array>
#include <vector>

#include "base/random.h"
#include "lab/sim/machine_model.h"

namespace suvi {

class MachineInput {
 public:
  MachineInput(const DelayQuantiles& quantiles, uint64_t seed);

  // `send_time` must not decrease between calls.
  TimePoint GetArrivalTime(TimePoint send_time);

 private:
  Duration DrawStall();

  Random random_;
  // Stalls alone cannot give a p99 under about 3.5 times the p50. A constant delay makes up for it.
  Duration constant_delay_;
  // p50, p99 and the longest delay without constant_delay_, in seconds.
  std::array<double, 3> bounds_{};
  double short_probability_ = 0;
  double long_probability_ = 0;
  TimePoint stall_end_;
};

// Returns the quantiles of each machine, the worst first. The better half equals the median
// machine, and each halving of the rank from there multiplies the delays by the same factor.
std::vector<DelayQuantiles> InterpolateMachines(const DelayProfile& profile, size_t machine_count);

class UnderlayDelay {
 public:
  // Each distinct address of a switch is a machine; `seed` ranks them.
  UnderlayDelay(const Topology& topology, const DelayProfile& profile, uint64_t seed);

  // `send_time` must not decrease between calls.
  TimePoint GetArrivalTime(SwitchId source, SwitchId destination, TimePoint send_time);

 private:
  std::vector<size_t> machine_indexes_;  // By SwitchId.
  std::vector<MachineInput> inputs_;
};

}  // namespace suvi
