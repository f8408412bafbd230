// The summary says when the network between machines set the pace.
#include <nlohmann/json.hpp>

#include "lab/check/summary.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

// Runs one job that needs 20 periods at the link rate, with this constant delay between machines.
nlohmann::ordered_json SummarizeJob(Duration underlay_delay, double rate_bps,
                                    std::string_view fault_rows = "") {
  Topology topology = BuildTestClos();
  PlaceOnMachines(topology, 4);
  TestFabric fabric(topology);
  fabric.model().datagram_latency = underlay_delay;
  FlowTable flows;
  Flow flow = MakeFlow(0, 4, rate_bps, rate_bps > kLinkBps ? 20ms : 200ms);
  flow.job = flows.AddJob("step");
  flows.AddFlow(flow);
  return BuildSummary(fabric.Simulate(flows, fault_rows).run);
}

TEST(UnderlayReportTest, SlowUnderlayThatDelaysAJobSetsThePace) {
  const auto summary = SummarizeJob(1ms, 2 * kLinkBps);
  EXPECT_EQ(summary["underlay_limited"], true);
  EXPECT_NEAR(summary["underlay"]["round_trip_s"], 2e-3, 0.3e-3);
}

TEST(UnderlayReportTest, SlowUnderlayThatKeepsUpDoesNot) {
  EXPECT_EQ(SummarizeJob(1ms, 0.1 * kLinkBps)["underlay_limited"], false);
}

TEST(UnderlayReportTest, LongBatchesAfterAFallbackOfThePeriodAreNoPauses) {
  Topology topology = BuildTestClos({"batch_interval=500us", "max_probe_period=24ms"});
  PlaceOnMachines(topology, topology.switches.size());
  TestFabric fabric(topology);
  fabric.model().datagram_latency = 8ms;
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 0.5 * kLinkBps, 1000ms));
  EXPECT_EQ(fabric.Simulate(flows, "").run.evidence.fabric.unplanned_pauses.size(), 0);
}

TEST(UnderlayReportTest, SlowEmulatedLinksAreNoUnderlay) {
  const auto summary = SummarizeJob(
      10us, 2 * kLinkBps, "0,set-delay,tor-0-0:agg-0-0,2ms\n0,set-delay,tor-0-0:agg-0-1,2ms\n");
  EXPECT_GT(summary["jobs"][0]["duration_s"],
            1.2 * summary["jobs"][0]["lower_bound_s"].get<double>());
  EXPECT_EQ(summary["underlay_limited"], false);
}

}  // namespace
}  // namespace suvi
