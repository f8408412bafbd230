// One randomized test of the fabric, derived entirely from a seed.
#pragma once

#include <string>
#include <vector>

#include "emulation/fault.h"
#include "lab/campaign/choices.h"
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

// A graceful restart. If it is not committed, its successor has died or timed out.
struct Handover {
  Duration time{};
  SwitchId target = 0;
  bool is_committed = true;
};

// Packets of a flow of their own, at equal intervals from `begin` on, beside the TrafficMix.
struct PacketSeries {
  HostIndex source = 0;
  HostIndex destination = 0;
  Duration begin{};
  Duration duration{};
  uint32_t packet_count = 1;
};

struct TrafficMix {
  // Sent by all hosts together during Scenario::duration, in bursts of one flow each.
  uint32_t packet_count = 0;
  uint32_t max_burst_packets = 1;
  uint32_t flows_per_host = 1;
  bool has_only_small_packets = false;
  // The probability that a packet in a burst has the size and headers of the one before it.
  double repeat_fraction = 0;
  // The probability that a flow goes to host 0.
  double incast_fraction = 0;
  // The probabilities that a packet is an IP fragment, or a frame that the ToR must
  // refuse, drop or answer itself.
  double fragment_fraction = 0;
  double odd_frame_fraction = 0;
  // The most frames that a host reads in one probe period; 0 for no limit.
  uint32_t read_limit = 0;
};

enum class ReportClass : uint8_t {
  kAny,
  kRequest,
  kRefusal,
  kHostBlocked,
  kHostDisconnected,
  kWithGaps,
  kWithoutArrivals,
};
template <>
inline constexpr auto kEnumNames<ReportClass> =
    std::to_array<std::string_view>({"any", "request", "refusal", "host_blocked",
                                     "host_disconnected", "with_gaps", "without_arrivals"});

struct DatagramImpairments {
  // Probabilities for each datagram between two addresses. A damaged one has changed bits, or is
  // truncated or extended. A replay is any earlier datagram of the link, of any session.
  double damage_probability = 0;
  double replay_probability = 0;
  // Larger datagrams between two addresses vanish. Unlike the rest, this is never healed.
  size_t max_datagram_size = SIZE_MAX;
  bool has_size_limit_from_start = false;
  // Between two addresses, each link's datagrams pass a policer with a burst of this many bytes,
  // which drops the end of a larger burst. It is never healed either.
  std::optional<size_t> policer_burst_size;
  // For each report of this class that is not sealed.
  double report_loss_probability = 0;
  ReportClass lost_report_class = ReportClass::kAny;
};

// The harsher variants make a rare part of the default scenarios certain.
enum class ScenarioVariant : uint8_t {
  kDefault,
  // Some switches are slow, and hold_timeout is 15 or 40 periods.
  kShortHold,
  // The check on slow machines runs three times.
  kSlowChecks,
  // The topology changes.
  kApply,
  // ToRs are killed many times.
  kCrashes,
  // Sequences of faults that leave a ToR with outdated knowledge of another; see stale_state.h.
  kStaleState,
  // Also runs a larger fabric at three times the capacity of its cores; see overload_check.h.
  kOverload,
  // Some switches are slow, but send their heartbeats on time.
  kLateBatches,
  // Instead of the faults and traffic: machines are replaced, and return; see move_check.h.
  kMoves,
  // The same seed of one of several other variants, with half of the flows on IPv6.
  kIpv6,
  // The same, but hosts repeat their packets' headers, and the ToRs make runs of them, however slow
  // the links are. Every fourth seed has IPv6.
  kRuns,
  // Switches and hosts get no CPU time for up to five times hold_timeout, beside crashes.
  kStarvation,
  // As kRuns, between machines with a policer that takes less than a run, and with many fragments.
  kShallowQueues,
};
template <>
inline constexpr auto kEnumNames<ScenarioVariant> = std::to_array<std::string_view>(
    {"default", "short-hold", "slow-checks", "apply", "crashes", "stale-state", "overload",
     "late-batches", "moves", "ipv6", "runs", "starvation", "shallow-queues"});

struct Scenario {
  uint64_t seed = 0;
  Topology topology;
  MachineModel model;
  DatagramImpairments impairments;
  TrafficMix traffic;
  std::vector<PacketSeries> packet_series;
  // If not zero, all switches pause first, so that their uptime reaches this during the faults.
  Duration uptime_wrap{};
  // If not zero, all switches pause for this long after healing, with packets in flight.
  Duration long_pause{};
  // Time zero follows the start of the switches by this much, or is their convergence if empty.
  std::optional<Duration> warm_up;
  // Faults, outages and traffic lie between time zero and this. Everything is healed then.
  Duration duration{};
  std::vector<Fault> faults;  // In order of time.
  std::vector<HostOutage> outages;
  std::vector<Handover> handovers;  // In order of time.
  // How often the check on slow machines runs; if empty, once in some scenarios.
  std::optional<int> slow_check_count;
  // At the end, another topology is applied and rolled back under traffic.
  bool has_topology_changes = false;
  bool has_overload_check = false;
  bool has_moves = false;
};

// Each kind of fault is switched on in only some scenarios, so that none masks the others.
Scenario GenerateScenario(uint64_t seed, ScenarioVariant variant = ScenarioVariant::kDefault);
// The same on one machine, without duty cycles, DatagramImpairments, wraps, handovers or
// repeated crashes.
Scenario GenerateBaseScenario(uint64_t seed, bool has_ipv6 = false);

// Returns duty cycles of 3 to 100 probe periods for some switches, by SwitchId.
std::vector<DutyCycle> GenerateDutyCycles(Choices& choices, size_t switch_count);
std::string FormatDutyCycles(const Topology& topology, std::span<const DutyCycle> cycles);

// Returns the topology, settings, machine model, faults and outages as text.
std::string FormatScenario(const Scenario& scenario);

}  // namespace suvi
