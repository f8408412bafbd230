// Small fabrics and flows for tests in virtual time.
#pragma once

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "lab/sim/simulation.h"

namespace suvi {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

inline constexpr Duration kProbePeriod = 1ms;
inline constexpr Duration kBatchInterval = 100us;
inline constexpr double kLinkBps = 100e6;

// Measured between 96 virtual machines, each of which sent 100 datagrams of 8 KB every 11.2 ms.
inline constexpr DelayProfile kHeavyTailedDelays = {.median_machine = {3300us, 33ms, 126ms},
                                                    .worst_machine = {27ms, 258ms, 587ms}};

// Three pods of two racks, two planes of two spines, and kLinkBps on every link. Each rack has two
// hosts, so host 4 is the first of tor-1-0. `settings` are as for --set.
Topology BuildTestClos(const std::vector<std::string>& settings = {});
// Sets kProbePeriod and kBatchInterval, and then `settings`.
void ApplyTestSettings(Topology& topology, const std::vector<std::string>& settings);

// Spreads the switches over `machine_count` addresses.
void PlaceOnMachines(Topology& topology, size_t machine_count);

// A flow of `rate_bps` payload that lasts `duration`; a `rate_bps` above the link's is gapless.
Flow MakeFlow(HostIndex source, HostIndex destination, double rate_bps, Duration duration,
              Duration start = {});
// One flow from the first host of each rack to the second host of each other rack.
FlowTable MakeRackMesh(const Topology& topology, double rate_bps, Duration duration);

class TestFabric : public SimulatedFabric {
 public:
  explicit TestFabric(Topology topology, const MachineModel& model = {}, uint64_t seed = 1,
                      size_t thread_count = 1);

  // `fault_rows` are rows of a fault file.
  SimulationResult Simulate(const FlowTable& flows, std::string_view fault_rows = "");
  void Inject(std::string_view action, std::string_view target, std::string_view value = "");

  // From now on, the switches that match `name_pattern` run only for `run_time` in every `period`.
  void SetSlow(std::string_view name_pattern, Duration period, Duration run_time = {},
               SlicePhases phases = SlicePhases::kUnrelated) {
    SetDutyCycle(model(), topology(), name_pattern, {period, run_time}, phases);
  }

  [[nodiscard]] const SimulatedSwitch& GetSwitch(std::string_view name) const;
  [[nodiscard]] const SwitchCounters& GetCounters(std::string_view name) const {
    return GetSwitch(name).shared_state().counters();
  }
  // `link` is "A:B", for the direction from A to B.
  [[nodiscard]] const WireCounters& GetWire(std::string_view link) const;
  [[nodiscard]] const LinkCounters& GetLink(std::string_view link) const;
  [[nodiscard]] uint64_t CountSessionResets() const;

 private:
  [[nodiscard]] std::pair<SharedState, PortIndex> GetPort(std::string_view link) const;
};

// No promise is broken, every flow completed, and every packet arrived once and in order.
testing::AssertionResult IsLossless(const SimulationResult& result);

}  // namespace suvi
