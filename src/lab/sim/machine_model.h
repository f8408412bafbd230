#pragma once

#include <optional>

#include "base/units.h"

namespace suvi {

// How the machines and the network under a simulated fabric behave. The defaults describe an idle
// machine's loopback interface. Link rate, delay, loss and cuts are not here: the switches' own
// emulated wires apply them.
struct MachineModel {
  // From a sender's batch to the receiver's socket. Must be positive.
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
};

}  // namespace suvi
