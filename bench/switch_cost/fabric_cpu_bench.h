#pragma once

#include <vector>

#include "management/topology/topology.h"

namespace suvi {

struct FabricCpuOptions {
  Topology topology;
  // Fractions of the host link rate.
  std::vector<double> loads = {0, 0.6};
  uint32_t flows_per_host = 1000;
  Duration duration{};
};

// For each load, prints the CPU that a fabric's switches use for a permutation, beside that of
// processes that only move the same bytes over the same links and host ports.
void RunFabricCpuBench(const FabricCpuOptions& options);

}  // namespace suvi
