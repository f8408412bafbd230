// A fabric under steady load, for tests that measure its links while the flows run.
#pragma once

#include <fmt/format.h>

#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/topology_file.h"

namespace suvi {

// `text` has the switches and links of a topology file. Rates default to kLinkBps.
inline Topology BuildTestGraph(std::string_view text,
                               const std::vector<std::string>& settings = {}) {
  Topology topology = ParseTopology(
      fmt::format("defaults: {{link_rate: 100Mbit, host_link_rate: 100Mbit}}\n{}", text),
      "graph.yaml");
  ApplyTestSettings(topology, settings);
  return topology;
}

struct SteadyFlow {
  HostIndex source;
  HostIndex destination;
  // The payload's fraction of kLinkBps.
  double load;
  uint8_t dscp = 0;
};

class SteadyFabric : public TestFabric {
 public:
  SteadyFabric(Topology topology, const std::vector<SteadyFlow>& flows, uint64_t seed = 1)
      : TestFabric(std::move(topology), {}, seed), flows_(MakeFlowTable(flows)) {}

  // Runs for `duration`, and returns the fraction of kLinkBps that each of `links` carries.
  std::vector<double> MeasureLoads(const std::vector<std::string>& links, Duration duration) {
    std::vector<double> loads(links.size());
    const auto add_counters = [&](double sign) {
      for (size_t index = 0; index < links.size(); ++index) {
        loads[index] += sign * static_cast<double>(GetWire(links[index]).tx_bytes.Get()) /
                        Rate::FromBitsPerSecond(kLinkBps).GetBytesIn(duration);
      }
    };
    add_counters(-1);
    RunFor(duration);
    add_counters(1);
    return loads;
  }

  // Runs for `duration`, and returns the data packets that `link` carries in that time.
  uint64_t CountPackets(std::string_view link, Duration duration) {
    const Counter& counter = GetWire(link).tx_data_packets;
    const uint64_t old_count = counter.Get();
    RunFor(duration);
    return counter.Get() - old_count;
  }

 private:
  static FlowTable MakeFlowTable(const std::vector<SteadyFlow>& flows) {
    FlowTable table;
    for (const SteadyFlow& flow : flows) {
      Flow entry = MakeFlow(flow.source, flow.destination, flow.load * kLinkBps, 10s);
      entry.dscp = flow.dscp;
      table.AddFlow(entry);
    }
    return table;
  }

  const FlowTable flows_;
  TrafficDriver traffic_{*this, flows_, 1};
};

}  // namespace suvi
