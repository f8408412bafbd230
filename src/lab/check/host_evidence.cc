#include "lab/check/host_evidence.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/packet_digest.h"
#include "core/config/values.h"

namespace suvi {
namespace {

std::string FormatFlow(const FlowTable& flows, FlowIndex index) {
  return fmt::format("flow {} from host {} to host {}", Quote(flows.GetId(index)),
                     flows[index].source, flows[index].destination);
}

// Returns the packets in the gaps of each flow that has any.
std::map<FlowIndex, uint32_t> AddGaps(std::span<const RackId> racks, const FlowTable& flows,
                                      const HostRecords& records, HostEvidence& evidence) {
  std::map<FlowIndex, uint32_t> packet_counts;
  for (const SequenceGap& gap : records.gaps) {
    // Such a flow is a violation already, and its gaps may have been filled.
    if (records.receivers[gap.flow].reordered_packets != 0) continue;
    const Flow& flow = flows[gap.flow];
    const Duration start = std::max(flow.start, records.senders[gap.flow].scheduled_start);
    const auto get_earliest_send = [&](uint32_t sequence) {
      return std::max(gap.previous_send, start + flow.GetSendOffset(sequence));
    };
    packet_counts[gap.flow] += gap.packet_count;
    evidence.flow_losses.push_back({FormatFlow(flows, gap.flow), racks[flow.source],
                                    racks[flow.destination], gap.packet_count,
                                    get_earliest_send(gap.first_sequence),
                                    get_earliest_send(gap.first_sequence + gap.packet_count - 1),
                                    gap.resume_time, true, gap.first_sequence > 0});
  }
  return packet_counts;
}

void CheckFlows(const Topology& topology, const FlowTable& flows, const HostRecords& records,
                const FabricEvidence& fabric, HostEvidence& evidence) {
  const std::vector<RackId> racks = ListHostRacks(topology);
  const std::vector<bool> is_local = ListCoveredSwitches(topology, fabric);
  const std::map<FlowIndex, uint32_t> gap_counts = AddGaps(racks, flows, records, evidence);
  evidence.data_packets_to.resize(topology.addresses.rack_count());
  evidence.data_packets_from.resize(topology.addresses.rack_count());
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const SenderRecord& sender = records.senders[index];
    const ReceiverRecord& receiver = records.receivers[index];
    const RackId source = racks[flows[index].source];
    const RackId destination = racks[flows[index].destination];
    evidence.data_packets_to[destination] += sender.sent_packets;
    evidence.data_packets_from[source] += receiver.received_packets;
    if (receiver.reordered_packets != 0 || receiver.duplicated_packets != 0 ||
        receiver.corrupted_packets != 0) {
      evidence.order_violations.Add([&] {
        return fmt::format("{} had {} reordered, {} duplicated and {} corrupted packets",
                           FormatFlow(flows, index), receiver.reordered_packets,
                           receiver.duplicated_packets, receiver.corrupted_packets);
      });
    }

    // What is missing after the last packet that arrived.
    const auto gap = gap_counts.find(index);
    const uint32_t known_count =
        receiver.received_packets + (gap == gap_counts.end() ? 0 : gap->second);
    const bool has_lost_last = is_local[destination] && known_count < sender.sent_packets;
    if (!has_lost_last && (sender.state != FlowState::kIncomplete || gap != gap_counts.end())) {
      continue;
    }
    const Duration first_send = std::max(sender.scheduled_start, sender.first_send);
    const Duration last_send = std::max(sender.scheduled_start, sender.last_send);
    evidence.flow_losses.push_back({FormatFlow(flows, index), source, destination,
                                    has_lost_last ? sender.sent_packets - known_count : 0,
                                    first_send, has_lost_last ? last_send : first_send, last_send});
    if (const auto notice = records.loss_notice_times.find(index);
        notice != records.loss_notice_times.end()) {
      evidence.flow_losses.back().notice_time = notice->second;
    }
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

int64_t GetEntry(std::span<const uint64_t> series, size_t index) {
  return index < series.size() ? static_cast<int64_t>(series[index]) : 0;
}

std::vector<bool> ListCoveredSwitches(const Topology& topology, const FabricEvidence& fabric) {
  std::vector<bool> is_covered(topology.switches.size());
  for (const SwitchId id : fabric.switches) is_covered[id] = true;
  return is_covered;
}

uint64_t CountOtherTraffic(const Evidence& evidence, uint64_t OtherTraffic::*count,
                           std::optional<RackId> rack) {
  uint64_t sum = 0;
  for (const OtherTraffic& traffic : evidence.fabric.other_traffic) {
    if (rack.value_or(traffic.rack) == traffic.rack) sum += traffic.*count;
  }
  return sum;
}

uint64_t CountRunLosses(const Evidence& evidence, RackId rack) {
  uint64_t count = 0;
  for (const LossRecord& loss : evidence.fabric.losses) {
    if (loss.rack == rack) count += loss.packet_count;
  }
  return count - std::min(count, CountOtherTraffic(evidence, &OtherTraffic::given_up, rack));
}

int64_t CountUnreadPackets(const Evidence& evidence, RackId rack) {
  return GetEntry(evidence.hosts.sent_packets, rack) +
         static_cast<int64_t>(CountOtherTraffic(evidence, &OtherTraffic::accepted, rack)) -
         GetEntry(evidence.fabric.accepted_packets, rack);
}

int64_t CountUnreceivedDeliveries(const Evidence& evidence, RackId rack) {
  return GetEntry(evidence.fabric.delivered_packets, rack) -
         static_cast<int64_t>(CountOtherTraffic(evidence, &OtherTraffic::delivered, rack)) -
         GetEntry(evidence.hosts.arrived_packets, rack);
}

int64_t CountMissingDataPackets(const Evidence& evidence) {
  int64_t count = 0;
  for (const SwitchId id : evidence.fabric.switches) {
    count += GetEntry(evidence.hosts.data_packets_to, id) -
             GetEntry(evidence.hosts.data_packets_from, id);
  }
  return count;
}

HostEvidence CollectHostEvidence(const Topology& topology, const FlowTable& flows,
                                 const HostRecords& records, const FabricEvidence& fabric) {
  HostEvidence evidence{.packets = records.GetPacketTotals(),
                        .port_failures = records.port_failures,
                        .longest_delivery_gap = records.GetLongestDeliveryGap(),
                        .lateness = records.lateness};
  CheckFlows(topology, flows, records, fabric, evidence);
  evidence.sent_packets.resize(topology.addresses.rack_count());
  evidence.arrived_packets.resize(topology.addresses.rack_count());
  evidence.foreign_packets.resize(topology.addresses.rack_count());
  evidence.bucket_arrivals.resize(kCounterBucketCount);
  for (const BucketCounts& counts : records.bucket_arrivals) {
    std::ranges::transform(evidence.bucket_arrivals, counts, evidence.bucket_arrivals.begin(),
                           std::plus());
  }
  evidence.bucket_digests = ExtractDigests(evidence.bucket_arrivals);
  evidence.first_ports = records.first_ports;
  evidence.interrupted_flows = records.interrupted_flows;
  for (size_t host = 0; host < records.hosts.size(); ++host) {
    const RackId rack = GetHostLocation(topology, host).rack;
    evidence.sent_packets[rack] += records.hosts[host].sent_packets;
    evidence.arrived_packets[rack] +=
        records.hosts[host].received_packets + records.hosts[host].foreign_packets;
    evidence.foreign_packets[rack] += records.hosts[host].foreign_packets;
    const uint64_t count = records.hosts[host].corrupted_packets;
    if (count == 0) continue;
    evidence.order_violations.Add([&] {
      return fmt::format("host {} received {} corrupted packets of no known flow", host, count);
    });
  }
  for (const std::set<RackId>& racks : records.notified_racks) {
    evidence.notified_racks.emplace_back(racks.begin(), racks.end());
  }
  evidence.presumed_dependency_count = records.presumed_dependency_count;
  evidence.cancelled_flow_count = records.cancelled_flow_count;
  evidence.min_delays = records.min_delays;
  SumLoad(topology, records, evidence);
  return evidence;
}

}  // namespace suvi
