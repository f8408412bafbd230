#include "lab/sim/underlay_delay.h"

#include <algorithm>
#include <cmath>

namespace suvi {
namespace {

double GetLogUniformMean(double minimum, double maximum) {
  return (maximum - minimum) / std::log(maximum / minimum);
}

}  // namespace

MachineInput::MachineInput(const DelayQuantiles& quantiles, uint64_t seed)
    : random_(seed),
      constant_delay_(std::max((4 * quantiles.p50 - quantiles.p99) / 3, Duration::zero())),
      bounds_{ToSeconds(quantiles.p50 - constant_delay_),
              ToSeconds(quantiles.p99 - constant_delay_),
              ToSeconds(quantiles.longest - constant_delay_)} {
  const auto [p50, p99, longest] = bounds_;
  const double medium_mean = GetLogUniformMean(p50, p99);
  const double long_mean = GetLogUniformMean(p99, longest);
  const double long_share = 0.01 / (1 - p99 / long_mean);
  const double medium_share = (0.5 - long_share * (1 - p50 / long_mean)) / (1 - p50 / medium_mean);
  const double short_rate = (1 - medium_share - long_share) / (p50 / 2);
  const double total_rate = short_rate + medium_share / medium_mean + long_share / long_mean;
  short_probability_ = short_rate / total_rate;
  long_probability_ = long_share / long_mean / total_rate;
}

Duration MachineInput::DrawStall() {
  const double kind = random_.DrawFraction();
  const double fraction = random_.DrawFraction();
  if (kind < short_probability_) return FromSeconds(bounds_[0] * fraction);
  const size_t index = kind < 1 - long_probability_ ? 0 : 1;
  return FromSeconds(bounds_[index] * std::pow(bounds_[index + 1] / bounds_[index], fraction));
}

TimePoint MachineInput::GetArrivalTime(TimePoint send_time) {
  if (stall_end_ == TimePoint()) stall_end_ = send_time;
  while (stall_end_ < send_time) stall_end_ += DrawStall();
  return stall_end_ + constant_delay_;
}

std::vector<DelayQuantiles> InterpolateMachines(const DelayProfile& profile, size_t machine_count) {
  const double median_rank = std::max(2.0, std::ceil(machine_count / 2.0));
  std::vector<DelayQuantiles> machines;
  for (size_t rank = 1; rank <= machine_count; ++rank) {
    const double weight = std::max(0.0, 1 - std::log(rank) / std::log(median_rank));
    const auto interpolate = [&](Duration DelayQuantiles::*quantile) {
      return FromSeconds(std::pow(ToSeconds(profile.median_machine.*quantile), 1 - weight) *
                         std::pow(ToSeconds(profile.worst_machine.*quantile), weight));
    };
    machines.push_back({interpolate(&DelayQuantiles::p50), interpolate(&DelayQuantiles::p99),
                        interpolate(&DelayQuantiles::longest)});
  }
  return machines;
}

UnderlayDelay::UnderlayDelay(const Topology& topology, const DelayProfile& profile, uint64_t seed) {
  std::vector<MachineAddress> machines = ListMachines(topology);
  std::ranges::sort(machines, {},
                    [seed](MachineAddress address) { return MixBits(seed + address); });
  for (const TopologySwitch& entry : topology.switches) {
    machine_indexes_.push_back(std::ranges::find(machines, entry.endpoint.address) -
                               machines.begin());
  }
  Random random(seed);
  for (const DelayQuantiles& quantiles : InterpolateMachines(profile, machines.size())) {
    inputs_.emplace_back(quantiles, random());
  }
}

TimePoint UnderlayDelay::GetArrivalTime(SwitchId source, SwitchId destination,
                                        TimePoint send_time) {
  const size_t machine_index = machine_indexes_[destination];
  return machine_index == machine_indexes_[source]
             ? send_time
             : inputs_[machine_index].GetArrivalTime(send_time);
}

}  // namespace suvi
