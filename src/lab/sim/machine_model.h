#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "lab/sim/cpu_model.h"
#include "management/topology/topology.h"

namespace suvi {

// A process that gets a fraction of a core in long slices: it runs for `run_time` at the start of
// each `period`, and for one batch if run_time is zero. Equal duty cycles stall together.
struct DutyCycle {
  // Returns the first instant, from `time` on, at which the process can run.
  [[nodiscard]] TimePoint GetNextRunTime(TimePoint time) const;

  // Zero for a process that always runs.
  Duration period{};
  Duration run_time{};
  // Periods begin this long after the multiples of `period`.
  Duration phase{};
};

// The one-way delay of the datagrams that reach one machine, above its minimum.
struct DelayQuantiles {
  Duration p50{};
  Duration p99{};
  Duration longest{};
};

struct DelayProfile {
  DelayQuantiles median_machine;
  DelayQuantiles worst_machine;
};

// What a machine can send to other machines. Against both rates, each datagram counts as so many
// more bytes that machine_datagrams_per_second empty ones use all of machine_rate.
struct UnderlayLimits {
  Rate machine_rate;
  double machine_datagrams_per_second = 0;
  // To any one other machine.
  Rate pair_rate;
};

// How the machines and the network under a simulated fabric behave. The defaults describe an idle
// machine's loopback interface. Link rate, delay, loss and cuts are not here: the switches' own
// emulated wires apply them.
struct MachineModel {
  // Set by MakeNetworkModel. It cannot change after the start.
  bool is_ideal = false;
  // Without it, batches take no time.
  std::optional<CpuModel> cpu;

  // From a sender's batch to the receiver's socket. Must be positive unless is_ideal is set.
  Duration datagram_latency = std::chrono::microseconds(10);
  // Each wake-up is late by up to this fraction of batch_interval, which prevents lockstep.
  double wake_jitter_fraction = 0.1;
  // Unread bytes for each link; more are lost. By default, one probe period at the link's rate and
  // at least stock Debian's limit.
  std::optional<size_t> socket_buffer_bytes;
  // Unread bytes in each direction of a host port. Must hold the largest frame.
  size_t stream_buffer_bytes = 212'992;

  // Each switch's clock is ahead by up to this much, drawn anew at each start.
  Duration max_clock_offset{};

  // Probabilities for each datagram. One that is delayed is overtaken by later ones.
  double loss_probability = 0;
  double duplication_probability = 0;
  double delay_probability = 0;
  // Delays of delayed datagrams and of duplicates are log-uniform from max_delay / 1,000 to this.
  Duration max_delay{};

  // The probability that a switch stalls after a batch, for a time drawn like a delay.
  double stall_probability = 0;
  Duration max_stall{};
  // By SwitchId. A switch without an entry always runs.
  std::vector<DutyCycle> duty_cycles;
  // Stalls and duty cycles delay only the batches, as a wait for a core does. Otherwise they stop
  // the heartbeats too, as a CPU quota or a stall of the machine does.
  bool heartbeats_preempt = false;

  // Datagrams between switches of different addresses are sealed, or else carry a checksum as with
  // `key_file: none`. It cannot change after the start.
  bool has_fabric_key = true;
  // Added, in order, to the datagrams between switches of different addresses.
  std::optional<DelayProfile> underlay_delay;
  std::optional<UnderlayLimits> underlay_limits;
};

// Returns the model without any machine: only the topology's links take time. batch_interval must
// be zero; see emulation/ideal_driver.h.
MachineModel MakeNetworkModel();

// Returns for how long a stall or a delay that began under `model` can last.
Duration GetLongestLateness(const MachineModel& model);

enum class SlicePhases : uint8_t { kUnrelated, kEqual };

// Gives `duty_cycle` to each switch whose name matches the shell pattern `name_pattern`, such as
// "agg-*". Throws InputError if none matches, or unless run_time is less than period.
void SetDutyCycle(MachineModel& model, const Topology& topology, std::string_view name_pattern,
                  DutyCycle duty_cycle, SlicePhases phases = SlicePhases::kUnrelated);

// Parses "P50,P99,LONGEST". Throws InputError unless each is at least 1.05 times the one before.
DelayQuantiles ParseDelayQuantiles(std::string_view text);
// Parses "MACHINE_RATE,DATAGRAMS_PER_SECOND,PAIR_RATE". Throws InputError unless all are positive.
UnderlayLimits ParseUnderlayLimits(std::string_view text);

}  // namespace suvi
