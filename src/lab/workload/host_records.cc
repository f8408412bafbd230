#include "lab/workload/host_records.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace suvi {
namespace {

void AddRecord(const ReceiverRecord& other, ReceiverRecord& sum) {
  sum.received_packets += other.received_packets;
  sum.reordered_packets += other.reordered_packets;
  sum.duplicated_packets += other.duplicated_packets;
  sum.corrupted_packets += other.corrupted_packets;
}

void AddRecord(const HostTotals& other, HostTotals& sum) {
  sum.sent_packets += other.sent_packets;
  sum.received_packets += other.received_packets;
  sum.sent_notices += other.sent_notices;
  sum.received_notices += other.received_notices;
  sum.corrupted_packets += other.corrupted_packets;
  sum.foreign_packets += other.foreign_packets;
}

void AddRecord(const LoadBin& other, LoadBin& sum) {
  sum.offered_bytes += other.offered_bytes;
  sum.sent_bytes += other.sent_bytes;
  sum.received_bytes += other.received_bytes;
  sum.longest_delivery_gap = std::max(sum.longest_delivery_gap, other.longest_delivery_gap);
}

template <typename Record>
void AddRecords(const std::vector<Record>& others, std::vector<Record>& sums) {
  sums.resize(std::max(sums.size(), others.size()));
  for (size_t index = 0; index < others.size(); ++index) AddRecord(others[index], sums[index]);
}

}  // namespace

void HostRecords::Merge(const HostRecords& other) {
  if (senders.size() != other.senders.size() || hosts.size() != other.hosts.size() ||
      rack_load.size() != other.rack_load.size() || bin_width != other.bin_width) {
    throw InputError("the records differ in flow count, host count, rack count or bin width");
  }
  const FlowArray<SenderRecord> own_senders = std::exchange(senders, {});
  const FlowArray<ReceiverRecord> own_receivers = std::exchange(receivers, {});
  for (FlowIndex flow = 0; flow < own_senders.size(); ++flow) {
    senders.AddFlow(
        (own_senders[flow].scheduled_start == kNoTime ? other.senders : own_senders)[flow]);
    receivers.AddFlow(own_receivers[flow]);
    AddRecord(other.receivers[flow], receivers[flow]);
  }
  AddRecords(other.hosts, hosts);
  host_loads.insert(host_loads.end(), other.host_loads.begin(), other.host_loads.end());
  for (size_t rack = 0; rack < rack_load.size(); ++rack) {
    AddRecords(other.rack_load[rack], rack_load[rack]);
  }
  gaps.insert(gaps.end(), other.gaps.begin(), other.gaps.end());
  notified_racks.resize(std::max(notified_racks.size(), other.notified_racks.size()));
  for (size_t rack = 0; rack < other.notified_racks.size(); ++rack) {
    notified_racks[rack].insert(other.notified_racks[rack].begin(),
                                other.notified_racks[rack].end());
  }
  bucket_arrivals.insert(bucket_arrivals.end(), other.bucket_arrivals.begin(),
                         other.bucket_arrivals.end());
  interrupted_flows.insert(interrupted_flows.end(), other.interrupted_flows.begin(),
                           other.interrupted_flows.end());
  min_delays.insert(min_delays.end(), other.min_delays.begin(), other.min_delays.end());
  presumed_dependency_count += other.presumed_dependency_count;
  cancelled_flow_count += other.cancelled_flow_count;
  loss_notice_times.insert(other.loss_notice_times.begin(), other.loss_notice_times.end());
  pair_loads.insert(pair_loads.end(), other.pair_loads.begin(), other.pair_loads.end());
  port_failures.insert(port_failures.end(), other.port_failures.begin(), other.port_failures.end());
  std::ranges::stable_sort(port_failures, {}, &PortFailure::time);
  AddLateness(other.lateness);
  duration = std::max(duration, other.duration);
}

void HostRecords::AddLateness(const DurationHistogram& histogram) {
  for (size_t bucket = 0; bucket < DurationHistogram::kBucketCount; ++bucket) {
    lateness.buckets[bucket].Add(histogram.buckets[bucket].Get());
  }
}

PacketTotals HostRecords::GetPacketTotals() const {
  PacketTotals totals;
  for (const HostTotals& host : hosts) {
    totals.sent += host.sent_packets;
    totals.received += host.received_notices;
    totals.corrupted += host.corrupted_packets;
    totals.foreign += host.foreign_packets;
  }
  for (const ReceiverRecord& flow : receivers) {
    totals.received += flow.received_packets;
    totals.reordered += flow.reordered_packets;
    totals.duplicated += flow.duplicated_packets;
    totals.corrupted += flow.corrupted_packets;
  }
  return totals;
}

Duration HostRecords::GetLongestDeliveryGap() const {
  Duration longest{};
  for (const std::vector<LoadBin>& bins : rack_load) {
    for (const LoadBin& bin : bins) longest = std::max(longest, bin.longest_delivery_gap);
  }
  return longest;
}

std::vector<std::vector<FlowIndex>> HostRecords::ListScheduledFlows(const FlowTable& flows,
                                                                    size_t host_count) const {
  std::vector<std::vector<FlowIndex>> host_flows(host_count);
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    if (senders[flow].scheduled_start != kNoTime) host_flows[flows[flow].source].push_back(flow);
  }
  return host_flows;
}

}  // namespace suvi
