#include <unistd.h>

#include "base/text_file.h"
#include "lab/check/result_files.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// Returns the content of all result files.
std::string SimulateToText(uint64_t seed, size_t thread_count) {
  // With this many racks and this latency, a round has enough work to be run in parallel.
  Topology topology = BuildClos({4, 6, 2, 2, 2, Rate::FromBitsPerSecond(kLinkBps)});
  ApplyTestSettings(topology, {});
  const MachineModel model{
      .datagram_latency = 100us, .duplication_probability = 0.01, .max_delay = 1ms};
  TestFabric fabric(topology, model, seed, thread_count);
  const FlowTable flows = MakeRackMesh(topology, 3e6, 20ms);
  const SimulationResult result =
      fabric.Simulate(flows, "0.01,restart,agg-0-0,\n0.01,set-loss,agg-1-1:spine-1-0,0.1");
  const std::filesystem::path directory =
      testing::TempDir() + "suvi-determinism-" + std::to_string(getpid());
  WriteRunResult(result.run, flows, directory);
  std::string text;
  for (const char* name : {"flows.csv", "summary.json", "evidence.json"}) {
    text += ReadTextFile(directory / name);
  }
  std::filesystem::remove_all(directory);
  return text;
}

TEST(DeterminismTest, ResultFilesDependOnlyOnTheSeed) {
  const std::string first = SimulateToText(7, 1);
  EXPECT_EQ(SimulateToText(7, 3), first);
  EXPECT_NE(SimulateToText(8, 1), first);
}

}  // namespace
}  // namespace suvi
