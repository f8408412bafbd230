#include "lab/campaign/loss_log.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/runtime/switch_limits.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

std::string DescribeEvent(const LossEvent& event, TimePoint time_zero) {
  return fmt::format("{} {} as {} at {:.6f} s", event.packet_count,
                     event.is_dropped ? "dropped" : "unconfirmed", GetName(event.reason),
                     ToSeconds(event.time - time_zero));
}

std::bitset<kMaxHostsPerRack> FindFullPorts(const SimulatedSwitch& process,
                                            std::span<const uint64_t> released_counts) {
  const SwitchLimits limits(process.config());
  std::bitset<kMaxHostsPerRack> ports;
  for (size_t port = 0; port < process.config().host_ports.size(); ++port) {
    const uint64_t accepted = process.shared_state().counters().host_ports[port].accepted.Get();
    ports[port] = (accepted - released_counts[port]) * limits.host_mtu >= limits.hold_buffer_size;
  }
  return ports;
}

// Matches one ingress ToR's missing packets to its events by augmenting paths (Kuhn's algorithm).
// A path takes no packet from an event without giving it another, so the `dropped` events, which
// are filled first, stay full.
class LossMatching {
 public:
  LossMatching(const Topology& topology, RackId rack, std::span<const LossEvent> events,
               const OutageHistory& history, const PacketLedger& ledger)
      : name_(topology.switches[rack].name),
        events_(events),
        ledger_(ledger),
        time_zero_(history.time_zero()),
        assigned_packets_(events.size()),
        is_visited_(events.size()) {
    std::vector<TimePoint> next_receipt_times(ledger.flows().size(), kNever);
    std::map<HostIndex, std::vector<TimePoint>> receipt_times;
    for (size_t id = ledger.entries().size(); id-- > 0;) {
      const LedgerEntry& entry = ledger.entries()[id];
      const TestFlow& flow = ledger.flows()[entry.flow];
      if (entry.packet.defect != FrameDefect::kNone || entry.state == PacketState::kUnread ||
          GetHostLocation(topology, flow.source).rack != rack) {
        continue;
      }
      first_send_times_[flow.destination] = entry.send_time;
      if (entry.state == PacketState::kReceived) {
        next_receipt_times[entry.flow] = entry.receipt_time;
        receipt_times[flow.destination].push_back(entry.receipt_time);
      } else {
        unassigned_packets_.push_back({entry.packet.id, GetHostLocation(topology, flow.source).port,
                                       flow.destination, entry.send_time,
                                       next_receipt_times[entry.flow]});
      }
    }
    std::ranges::reverse(unassigned_packets_);
    if (events.empty()) return;
    for (const auto& [host, send_time] : first_send_times_) {
      exemptions_[host] = history.ListExemptions(rack, host, receipt_times[host]);
    }
  }

  void CheckLosses() {
    for (const LossEvent& event : events_) {
      RequireExemption(event, std::ranges::any_of(first_send_times_, [&](const auto& entry) {
                         return IsExempt(event, entry.first, entry.second, event.full_ports.any());
                       }));
    }
    AssignPackets(/*is_dropped_only=*/true);
    AssignPackets(/*is_dropped_only=*/false);
    if (!unassigned_packets_.empty()) {
      const MissingPacket& packet = unassigned_packets_.front();
      throw Violation(fmt::format("lost without an exception: {}, sent at {:.6f} s",
                                  ledger_.DescribePacket(packet.id),
                                  ToSeconds(packet.send_time - time_zero_)));
    }
    for (size_t index = 0; index < events_.size(); ++index) {
      RequireExemption(events_[index], !events_[index].is_dropped || IsFull(index));
    }
  }

 private:
  struct MissingPacket {
    uint32_t id;
    HostPortIndex source_port;
    HostIndex destination;
    TimePoint send_time;
    // Of the next packet of its flow that arrived, which must follow the event; or kNever.
    TimePoint next_receipt_time;
  };

  void RequireExemption(const LossEvent& event, bool is_exempt) const {
    Require(is_exempt, "given up without an exception: {} counts {}", name_,
            DescribeEvent(event, time_zero_));
  }

  [[nodiscard]] bool IsFull(size_t index) const {
    return assigned_packets_[index].size() == events_[index].packet_count;
  }

  [[nodiscard]] bool IsExempt(const LossEvent& event, HostIndex destination, TimePoint send_time,
                              bool is_buffer_full) const {
    return std::ranges::any_of(exemptions_.at(destination), [&](const Exemption& exemption) {
      return exemption.CoversLoss(event.reason, send_time - time_zero_, event.time - time_zero_,
                                  is_buffer_full);
    });
  }

  void AssignPackets(bool is_dropped_only) {
    is_visited_.assign(events_.size(), false);
    for (const MissingPacket& packet : std::exchange(unassigned_packets_, {})) {
      // No path leads through the events that a failed search has visited, until one succeeds.
      if (AssignPacket(packet, is_dropped_only)) {
        is_visited_.assign(events_.size(), false);
      } else {
        unassigned_packets_.push_back(packet);
      }
    }
  }

  bool AssignPacket(const MissingPacket& packet, bool is_dropped_only) {
    std::vector<size_t> full_indexes;
    for (size_t index = 0; index < events_.size(); ++index) {
      const LossEvent& event = events_[index];
      if (is_visited_[index] || (is_dropped_only && !event.is_dropped) ||
          event.time > packet.next_receipt_time ||
          !IsExempt(event, packet.destination, packet.send_time,
                    event.full_ports[packet.source_port])) {
        continue;
      }
      if (!IsFull(index)) {
        assigned_packets_[index].push_back(packet);
        return true;
      }
      is_visited_[index] = true;
      full_indexes.push_back(index);
    }
    for (const size_t index : full_indexes) {
      for (MissingPacket& other : assigned_packets_[index]) {
        if (!AssignPacket(other, is_dropped_only)) continue;
        other = packet;
        return true;
      }
    }
    return false;
  }

  const std::string& name_;
  std::span<const LossEvent> events_;
  const PacketLedger& ledger_;
  TimePoint time_zero_;
  // Both by destination.
  std::map<HostIndex, std::vector<Exemption>> exemptions_;
  std::map<HostIndex, TimePoint> first_send_times_;
  std::vector<MissingPacket> unassigned_packets_;
  // Both by index in events_.
  std::vector<std::vector<MissingPacket>> assigned_packets_;
  std::vector<bool> is_visited_;
};

}  // namespace

void LossLog::RecordLosses(const SimulatedSwitch& process, TimePoint now) {
  if (!process.config().is_tor()) return;
  const SwitchCounters& counters = process.shared_state().counters();
  RackLog& log = racks_[process.config().id];
  for (size_t index = 0; index < kExceptions.size(); ++index) {
    const LossReason reason = kExceptions[index];
    for (const bool is_dropped : {false, true}) {
      const uint64_t total = (is_dropped ? counters.dropped : counters.unconfirmed)[reason].Get();
      uint64_t& logged_total = log.totals[index][is_dropped ? 1 : 0];
      if (total <= logged_total) continue;
      log.events.push_back({now, reason, is_dropped, total - std::exchange(logged_total, total),
                            FindFullPorts(process, log.released_counts)});
    }
  }
  for (size_t port = 0; port < process.config().host_ports.size(); ++port) {
    const HostPortCounters& port_counters = counters.host_ports[port];
    log.released_counts[port] = port_counters.accepted.Get() - port_counters.GetInCustody();
  }
}

void LossLog::CheckLosses(const Topology& topology, const OutageHistory& history,
                          const PacketLedger& ledger) const {
  for (size_t rack = 0; rack < racks_.size(); ++rack) {
    LossMatching(topology, rack, racks_[rack].events, history, ledger).CheckLosses();
  }
}

std::string LossLog::FormatEvents(const Topology& topology, TimePoint time_zero) const {
  std::string text;
  for (size_t rack = 0; rack < racks_.size(); ++rack) {
    for (const LossEvent& event : racks_[rack].events) {
      text += fmt::format("{} counts {}\n", topology.switches[rack].name,
                          DescribeEvent(event, time_zero));
    }
  }
  return text;
}

}  // namespace suvi
