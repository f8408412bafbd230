#include "lab/sim/virtual_cores.h"

#include <gmock/gmock.h>

#include <map>

#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Switch N needs costs_[N] for its batch. With two cores, the even switches share one.
class VirtualCoresTest : public testing::Test, private VirtualCores::Client {
 protected:
  void AddBatch(SwitchId id, Duration cost) {
    costs_[id] = cost;
    cores_.AddBatch(id, now_);
  }
  void RunUntil(Duration time) {
    while (cores_.GetNextTime() < TimePoint(time))
      cores_.Advance(now_ = cores_.GetNextTime(), *this);
    now_ = TimePoint(time);
  }

  VirtualCores cores_{BuildTestClos(), {.core_count = 2, .time_slice = 3ms}};
  TimePoint now_;
  std::map<SwitchId, Duration> start_times_;
  std::map<SwitchId, Duration> end_times_;

 private:
  Duration StartBatch(SwitchId id) override {
    start_times_[id] = now_.time_since_epoch();
    return costs_[id];
  }
  void CompleteBatch(SwitchId id) override { end_times_[id] = now_.time_since_epoch(); }

  std::map<SwitchId, Duration> costs_;
};

TEST_F(VirtualCoresTest, BatchesOfOneCoreTakeTurnsInSlices) {
  AddBatch(0, 7ms);
  AddBatch(1, 5ms);
  AddBatch(2, 1ms);
  RunUntil(1s);
  EXPECT_THAT(start_times_, ElementsAre(Pair(0, 0ms), Pair(1, 0ms), Pair(2, 3ms)));
  EXPECT_THAT(end_times_, ElementsAre(Pair(0, 8ms), Pair(1, 5ms), Pair(2, 4ms)));
  EXPECT_EQ(cores_.busy_time(), 13ms);
}

TEST_F(VirtualCoresTest, PreemptingWorkDelaysTheRunningBatch) {
  AddBatch(0, 2ms);
  RunUntil(1ms);
  cores_.Preempt(2, now_, 500us);
  RunUntil(1s);
  EXPECT_THAT(end_times_, ElementsAre(Pair(0, 2500us)));
}

TEST_F(VirtualCoresTest, RemovedBatchFreesItsCoreAtOnce) {
  AddBatch(0, 2ms);
  AddBatch(2, 2ms);
  RunUntil(1ms);
  cores_.RemoveBatch(0, now_);
  RunUntil(1s);
  EXPECT_THAT(end_times_, ElementsAre(Pair(2, 3ms)));
  EXPECT_EQ(cores_.busy_time(), 3ms);
}

// The packet and its completion notice each pass five switches, at 35 us or more for a wake-up.
TEST(CpuModelTest, OutputWaitsForTheCpuTimeOfItsBatch) {
  FlowTable flows;
  flows.AddFlow({.size_bytes = 1, .destination = 4});
  Topology topology = BuildTestClos({"batch_interval=0"});
  for (TopologyLink& link : topology.links) link.delay = {};
  const auto measure_time = [&](std::optional<CpuModel> cpu) {
    return TestFabric(topology, {.cpu = cpu}).Simulate(flows).run.flows[0].GetCompletionTime();
  };
  EXPECT_GT(measure_time(CpuModel{.core_count = 16}) - measure_time({}), 10 * 35us);
}

TEST(CpuModelTest, FaultsDuringBatchesLoseNothing) {
  const Topology topology = BuildTestClos({"probe_period=10ms", "batch_interval=2ms"});
  TestFabric fabric(topology, {.cpu = CpuModel{.core_count = 1}});
  EXPECT_TRUE(IsLossless(fabric.Simulate(MakeRackMesh(topology, 0.15 * kLinkBps, 400ms), R"(
0.05,pause,tor-0-0,
0.10,kill,agg-1-0,
0.15,resume,tor-0-0,
0.20,restart,spine-0-0,
0.25,restart,agg-1-0,)")));
}

}  // namespace
}  // namespace suvi
