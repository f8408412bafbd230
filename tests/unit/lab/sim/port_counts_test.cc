// The counts by port and by flow bucket agree with the totals and with the hosts.
#include <numeric>

#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

TEST(PortCountsTest, PartsAddUpToTheTotalsAfterEachKindOfLoss) {
  FlowTable flows;
  for (HostIndex host = 0; host < 8; ++host) {
    flows.AddFlow({.size_bytes = 200'000, .source = host, .destination = host < 4 ? 4U : 0U});
  }
  for (const char* faults :
       {"", "0.02,restart,tor-0-0,\n", "0.02,wipe,tor-0-0,\n", "0.02,cut,tor-0-0:agg-0-0,\n"}) {
    SCOPED_TRACE(faults);
    Topology topology = BuildClos({.pods = 1,
                                   .tors_per_pod = 2,
                                   .aggs_per_pod = 1,
                                   .spines_per_plane = 0,
                                   .hosts_per_rack = 4,
                                   .link_rate = Rate::FromBitsPerSecond(100e6)});
    ApplyTestSettings(topology, {"hold_timeout=100ms"});
    TestFabric fabric(std::move(topology));
    const RunResult run = fabric.Simulate(flows, faults).run;
    EXPECT_FALSE(run.HasBrokenPromise());
    EXPECT_EQ(run.verdicts[Promise::kAccounting].outcome, Outcome::kPass);
    for (const SimulatedSwitch& process : fabric.switches()) {
      const SwitchCounters& counters = process.shared_state().counters();
      const auto sum_ports = [&](Counter HostPortCounters::*part) {
        uint64_t sum = 0;
        for (const HostPortCounters& port : counters.host_ports) sum += (port.*part).Get();
        return sum;
      };
      EXPECT_EQ(sum_ports(&HostPortCounters::accepted), counters.accepted.Get());
      EXPECT_EQ(sum_ports(&HostPortCounters::confirmed), counters.confirmed.Get());
      EXPECT_EQ(sum_ports(&HostPortCounters::delivered), counters.delivered.Get());
      EXPECT_EQ(sum_ports(&HostPortCounters::given_up),
                counters.dropped.GetTotal() + counters.unconfirmed.GetTotal());
    }
    const std::vector<uint64_t>& buckets = run.evidence.fabric.bucket_confirmations;
    EXPECT_EQ(std::reduce(buckets.begin(), buckets.end()), run.evidence.fabric.totals.confirmed);
    EXPECT_GE(std::ranges::count_if(buckets, [](uint64_t count) { return count > 0; }), 8);
    if (*faults == 0) {
      EXPECT_EQ(buckets, run.evidence.hosts.bucket_arrivals);
      EXPECT_EQ(run.evidence.fabric.bucket_digests, run.evidence.hosts.bucket_digests);
    }
  }
}

}  // namespace
}  // namespace suvi
