#include "lab/check/clock_skew.h"

#include <map>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

// Returns the most by which any clock can be ahead of the first machine's, or else behind it.
Duration ComputeMaxOffset(const Evidence& evidence, bool is_ahead) {
  const Topology& topology = evidence.topology;
  std::map<MachineAddress, Duration> offsets;
  for (const SwitchId id : evidence.fabric.switches) {
    offsets.emplace(GetMachine(topology, id), offsets.empty() ? Duration() : kOpenEnd);
  }
  // Any chain of machines gives a valid bound, and long ones give poor bounds.
  constexpr int kMaxChainLength = 8;
  for (int length = 0; length < kMaxChainLength; ++length) {
    for (const auto& [source, destination, delay] : evidence.hosts.min_delays) {
      const auto from = offsets.find(GetMachine(topology, is_ahead ? source : destination));
      const auto to = offsets.find(GetMachine(topology, is_ahead ? destination : source));
      if (from == offsets.end() || to == offsets.end() || from->second > kClockSkewBound) continue;
      const Duration offset = from->second + std::clamp(delay, -kClockSkewBound, kOpenEnd);
      to->second = std::min(to->second, offset);
    }
  }
  Duration max_offset{};
  for (const auto& [address, offset] : offsets) max_offset = std::max(max_offset, offset);
  return std::min(max_offset, kClockSkewBound);
}

}  // namespace

Duration ComputeClockSkewBound(const Evidence& evidence) {
  // NTP changes the frequency of each of two clocks by at most 500 ppm.
  const Duration drift = evidence.fabric.duration / 1000;
  return std::min(ComputeMaxOffset(evidence, true) + ComputeMaxOffset(evidence, false) + drift,
                  kClockSkewBound);
}

}  // namespace suvi
