#include "lab/check/host_evidence.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/config/values.h"
#include "lab/check/outage_log.h"

namespace suvi {
namespace {

// Returns what is missing of a flow whose source is local; empty if nothing is.
std::string DescribeLoss(const SenderRecord& sender, const ReceiverRecord& receiver,
                         bool is_destination_local) {
  if (is_destination_local && receiver.received_packets < sender.sent_packets) {
    return fmt::format("lost {} of {} packets", sender.sent_packets - receiver.received_packets,
                       sender.sent_packets);
  }
  return sender.state == FlowState::kIncomplete ? "did not complete" : "";
}

void CheckFlows(const Topology& topology, const FlowTable& flows, const HostRecords& records,
                const FabricEvidence& fabric, HostEvidence& evidence) {
  const std::vector<RackId> racks = ListHostRacks(topology);
  const std::vector<bool> is_local = ListCoveredSwitches(topology, fabric);
  OutageLog outages(topology, fabric);
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const Flow& flow = flows[index];
    const SenderRecord& sender = records.senders[index];
    const ReceiverRecord& receiver = records.receivers[index];
    const auto format_flow = [&] {
      return fmt::format("flow {} from host {} to host {}", Quote(flows.GetId(index)), flow.source,
                         flow.destination);
    };
    if (receiver.reordered_packets != 0 || receiver.duplicated_packets != 0 ||
        receiver.corrupted_packets != 0) {
      evidence.order_violations.Add([&] {
        return fmt::format("{} had {} reordered, {} duplicated and {} corrupted packets",
                           format_flow(), receiver.reordered_packets, receiver.duplicated_packets,
                           receiver.corrupted_packets);
      });
    }

    const RackId destination = racks[flow.destination];
    const std::string loss = DescribeLoss(sender, receiver, is_local[destination]);
    if (loss.empty()) continue;
    const Interval sends = sender.sent_packets == 0
                               ? Interval{sender.scheduled_start, sender.scheduled_start}
                               : Interval{sender.first_send, sender.last_send};
    if (outages.IsLossAllowed(racks[flow.source], destination, sends)) {
      ++evidence.excused_flow_count;
      continue;
    }
    evidence.order_violations.Add([&] {
      return fmt::format(
          "{}, sent from {:.6f} s to {:.6f} s, {}, without a crash of its ToRs or an outage of "
          "hold_timeout",
          format_flow(), ToSeconds(sends.begin), ToSeconds(sends.end), loss);
    });
  }
}

void SumLoad(const Topology& topology, const HostRecords& records, HostEvidence& evidence) {
  const Duration width = kBinPeriods * topology.settings.probe_period.value();
  evidence.offered_bytes.resize(topology.addresses.rack_count());
  for (size_t rack = 0; rack < records.rack_load.size(); ++rack) {
    for (size_t index = 0; index < records.rack_load[rack].size(); ++index) {
      const auto add = [&](std::vector<uint64_t>& series, uint64_t bytes) {
        if (bytes == 0) return;
        const size_t bin = index * records.bin_width / width;
        series.resize(std::max(series.size(), bin + 1));
        series[bin] += bytes;
      };
      add(evidence.offered_bytes[rack], records.rack_load[rack][index].offered_bytes);
      add(evidence.received_bytes, records.rack_load[rack][index].received_bytes);
    }
  }
}

}  // namespace

std::vector<bool> ListCoveredSwitches(const Topology& topology, const FabricEvidence& fabric) {
  std::vector<bool> is_covered(topology.switches.size());
  for (const SwitchId id : fabric.switches) is_covered[id] = true;
  return is_covered;
}

HostEvidence CollectHostEvidence(const Topology& topology, const FlowTable& flows,
                                 const HostRecords& records, const FabricEvidence& fabric) {
  HostEvidence evidence{.packets = records.GetPacketTotals(),
                        .port_failures = records.port_failures,
                        .longest_delivery_gap = records.GetLongestDeliveryGap(),
                        .lateness = records.lateness};
  CheckFlows(topology, flows, records, fabric, evidence);
  for (size_t host = 0; host < records.hosts.size(); ++host) {
    const uint64_t count = records.hosts[host].corrupted_packets;
    if (count == 0) continue;
    evidence.order_violations.Add([&] {
      return fmt::format("host {} received {} corrupted packets of no known flow", host, count);
    });
  }
  SumLoad(topology, records, evidence);
  evidence.pair_loads = records.pair_loads;
  return evidence;
}

}  // namespace suvi
