// The handovers of `suvi apply`, which drains no switch before it replaces the process.
#include <gtest/gtest-spi.h>

#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"

namespace suvi {
namespace {

// Replaces each process of a fabric at 70% load, ToRs last, and watches it as a rollout does.
// Returns the longest time in which a host receives nothing, in probe periods.
double MeasureLongestGap(uint64_t seed) {
  TestFabric fabric(BuildTestClos({"batch_interval=500us"}), {}, seed);
  const Topology& topology = fabric.topology();
  const size_t host_count = topology.addresses.host_count();
  FlowTable flows;
  for (HostIndex host = 0; host < host_count; ++host)
    flows.AddFlow(MakeFlow(host, (host + 4) % host_count, 0.7 * kLinkBps, 10s));
  const TrafficDriver hosts(fabric, flows, seed);
  fabric.RunFor(100ms);

  std::vector<uint64_t> packet_counts(host_count);
  std::vector<TimePoint> receive_times(host_count, fabric.now());
  Duration longest_gap{};
  fabric.SetBatchObserver([&](const SimulatedSwitch& process) {
    for (HostIndex host = 0; host < host_count; ++host) {
      const HostLocation location = GetHostLocation(topology, host);
      if (location.rack != process.config().id) continue;
      uint64_t count = 0;
      for (const auto& entry : process.shared_state().counters().host_classes[location.port])
        count += entry.received.packets.Get();
      longest_gap = std::max(longest_gap, fabric.now() - receive_times[host]);
      if (std::exchange(packet_counts[host], count) != count) receive_times[host] = fabric.now();
    }
  });
  for (SwitchId id = topology.switches.size(); id-- > 0;) {
    const SimulatedSwitch& process = fabric.switches()[id];
    fabric.HandOver(id);
    const auto are_links_up = [&] {
      return std::ranges::all_of(
          std::span(process.shared_state().counters().links).first(process.config().ports.size()),
          [](const LinkCounters& link) { return link.is_up.Get() != 0; });
    };
    EXPECT_TRUE(fabric.WaitUntil(are_links_up, 100 * kProbePeriod));
    fabric.RunFor(10 * kProbePeriod + process.config().probe_round_trip);
  }
  fabric.RunFor(30 * kProbePeriod);
  return ToSeconds(longest_gap) / ToSeconds(kProbePeriod);
}

TEST(KnownIssueTest, ConsecutiveHandoversUnderLoadPauseNoHostForTenPeriods) {
  double longest_gap = 0;
  // About two seeds in three exceed the bound.
  for (uint64_t seed = 1; seed <= 20 && longest_gap <= 10; ++seed)
    longest_gap = std::max(longest_gap, MeasureLongestGap(seed));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest_gap, 10), "longest_gap");
}

}  // namespace
}  // namespace suvi
