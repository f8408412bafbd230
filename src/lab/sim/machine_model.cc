#include "lab/sim/machine_model.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include "base/random.h"
#include "core/config/values.h"

namespace suvi {

TimePoint DutyCycle::GetNextRunTime(TimePoint time) const {
  if (period == Duration::zero()) return time;
  const Duration offset = (time.time_since_epoch() + period - phase % period) % period;
  return offset <= run_time ? time : time - offset + period;
}

MachineModel MakeNetworkModel() {
  return {.is_ideal = true,
          .datagram_latency = {},
          .wake_jitter_fraction = 0,
          .stream_buffer_bytes = SIZE_MAX};
}

Duration GetLongestLateness(const MachineModel& model) {
  Duration gap{};
  for (const DutyCycle& cycle : model.duty_cycles) gap = std::max(gap, cycle.period);
  if (model.stall_probability > 0) gap += model.max_stall;
  return gap + model.underlay_delay.value_or(DelayProfile{}).worst_machine.longest;
}

void SetDutyCycle(MachineModel& model, const Topology& topology, std::string_view name_pattern,
                  DutyCycle duty_cycle, SlicePhases phases) {
  if (duty_cycle.run_time >= duty_cycle.period) {
    throw InputError(fmt::format("the run time {} must be less than the period {}",
                                 FormatDuration(duty_cycle.run_time),
                                 FormatDuration(duty_cycle.period)));
  }
  const std::string pattern(name_pattern);
  model.duty_cycles.resize(topology.switches.size());
  bool has_match = false;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    if (fnmatch(pattern.c_str(), topology.switches[id].name.c_str(), FNM_CASEFOLD) != 0) continue;
    if (phases == SlicePhases::kUnrelated) {
      duty_cycle.phase = Duration(MixBits(id + 1) % duty_cycle.period.count());
    }
    model.duty_cycles[id] = duty_cycle;
    has_match = true;
  }
  if (!has_match) throw InputError(fmt::format("no switch matches {}", Quote(name_pattern)));
}

DelayQuantiles ParseDelayQuantiles(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  if (fields.size() != 3) {
    throw InputError(fmt::format("expected P50,P99,LONGEST, got {}", Quote(text)));
  }
  const DelayQuantiles quantiles{ParseLinkDelay(fields[0]), ParseLinkDelay(fields[1]),
                                 ParseLinkDelay(fields[2])};
  constexpr double kMinRatio = 1.05;
  if (quantiles.p50 < std::chrono::microseconds(10) || quantiles.p99 < quantiles.p50 * kMinRatio ||
      quantiles.longest < quantiles.p99 * kMinRatio) {
    throw InputError(fmt::format(
        "in {}, P50 must be at least 10us, and each later value at least {} times the one before",
        Quote(text), kMinRatio));
  }
  return quantiles;
}

UnderlayLimits ParseUnderlayLimits(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  if (fields.size() != 3) {
    throw InputError(
        fmt::format("expected MACHINE_RATE,DATAGRAMS_PER_SECOND,PAIR_RATE, got {}", Quote(text)));
  }
  return {ParseRate(fields[0]), static_cast<double>(ParseInteger(fields[1], 1, UINT32_MAX)),
          ParseRate(fields[2])};
}

}  // namespace suvi
