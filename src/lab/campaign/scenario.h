// One randomized test of the fabric, derived entirely from a seed.
#pragma once

#include <string>
#include <vector>

#include "emulation/fault.h"
#include "lab/sim/machine_model.h"
#include "management/topology/topology.h"

namespace suvi {

// A time in which a host does not read its port, or is disconnected.
struct HostOutage {
  HostIndex host = 0;
  Duration begin{};
  Duration end{};
  bool is_disconnected = false;
};

struct TrafficMix {
  // Sent by all hosts together during Scenario::duration, in bursts of one flow each.
  uint32_t packet_count = 0;
  uint32_t max_burst_packets = 1;
  uint32_t flows_per_host = 1;
  bool has_only_small_packets = false;
  // The probability that a flow goes to host 0.
  double incast_fraction = 0;
  // The probabilities that a packet is an IP fragment, or a frame that the ToR must
  // refuse, drop or answer itself.
  double fragment_fraction = 0;
  double odd_frame_fraction = 0;
  // The most frames that a host reads in one probe period; 0 for no limit.
  uint32_t read_limit = 0;
};

struct Scenario {
  uint64_t seed = 0;
  Topology topology;
  MachineModel model;
  TrafficMix traffic;
  // Time zero follows the start of the switches by this much, or is their convergence if empty.
  std::optional<Duration> warm_up;
  // Faults, outages and traffic lie between time zero and this. Everything is healed then.
  Duration duration{};
  std::vector<Fault> faults;  // In order of time.
  std::vector<HostOutage> outages;
};

// Each kind of trouble is switched on in only some scenarios, so that none masks the others.
Scenario GenerateScenario(uint64_t seed);

// Returns the topology, settings, machine model, faults and outages as text.
std::string FormatScenario(const Scenario& scenario);

}  // namespace suvi
