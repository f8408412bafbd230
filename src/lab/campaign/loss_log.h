#pragma once

#include <array>
#include <bitset>
#include <string>
#include <vector>

#include "lab/campaign/outage_history.h"
#include "lab/campaign/packet_ledger.h"

namespace suvi {

// One increase of a ToR's loss counter.
struct LossEvent {
  TimePoint time;
  LossReason reason{};
  // True for `dropped`, whose packets cannot have arrived; false for `unconfirmed`.
  bool is_dropped = false;
  uint64_t packet_count = 0;
  // The ports with so many packets in custody during that batch that full-sized ones would fill
  // their hold buffers.
  std::bitset<kMaxHostsPerRack> full_ports;
};

// When each ToR gave packets up. The counters do not say which, so the check searches for an
// assignment of the missing packets to the events in which each packet has an Exemption.
class LossLog {
 public:
  explicit LossLog(size_t rack_count) : racks_(rack_count) {}

  // Call after each batch and each start of any switch.
  void RecordLosses(const SimulatedSwitch& process, TimePoint now);

  // For the drained fabric. Throws a Violation unless such an assignment covers every missing
  // packet and every `dropped` count, and every event has an exemption for some packet.
  void CheckLosses(const Topology& topology, const OutageHistory& history,
                   const PacketLedger& ledger) const;
  // Returns a line for each event, with times from `time_zero`.
  [[nodiscard]] std::string FormatEvents(const Topology& topology, TimePoint time_zero) const;

 private:
  // The reasons for which a valid packet may be lost.
  static constexpr std::array kExceptions = {LossReason::kIngressCrash, LossReason::kEgressRestart,
                                             LossReason::kHostDisconnected,
                                             LossReason::kHoldTimeout};

  struct RackLog {
    std::vector<LossEvent> events;  // In order of time.
    // By index in kExceptions, and by LossEvent::is_dropped.
    std::array<std::array<uint64_t, 2>, kExceptions.size()> totals{};
    // By host port: the packets that had left custody before the current batch.
    std::array<uint64_t, kMaxHostsPerRack> released_counts{};
  };

  std::vector<RackLog> racks_;
};

}  // namespace suvi
