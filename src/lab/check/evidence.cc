#include "lab/check/evidence.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>

#include "base/errors.h"
#include "lab/check/flow_sampler.h"

namespace suvi {
namespace {

template <typename Operation>
void CombineSums(SwitchTotals& totals, const SwitchTotals& other, Operation operation) {
  for (uint64_t SwitchTotals::*field : {&SwitchTotals::accepted,
                                        &SwitchTotals::accepted_bytes,
                                        &SwitchTotals::confirmed,
                                        &SwitchTotals::delivered,
                                        &SwitchTotals::initial_in_custody,
                                        &SwitchTotals::final_in_custody,
                                        &SwitchTotals::paused_in_custody,
                                        &SwitchTotals::retransmitted,
                                        &SwitchTotals::retransmitted_bytes,
                                        &SwitchTotals::ingress_flowlets,
                                        &SwitchTotals::split_flowlets,
                                        &SwitchTotals::resequenced,
                                        &SwitchTotals::probe_bytes,
                                        &SwitchTotals::link_down_count,
                                        &SwitchTotals::late_time_ns,
                                        &SwitchTotals::suspicion_count,
                                        &SwitchTotals::session_reset_count,
                                        &SwitchTotals::flowlet_packets,
                                        &SwitchTotals::flowlet_bytes,
                                        &SwitchTotals::split_flowlet_bytes,
                                        &SwitchTotals::first_hop_choices}) {
    totals.*field = operation(totals.*field, other.*field);
  }
  const auto combine = [&](std::span<Counter> counters, std::span<const Counter> operands) {
    for (size_t index = 0; index < counters.size(); ++index) {
      counters[index].Set(operation(counters[index].Get(), operands[index].Get()));
    }
  };
  combine(totals.dropped.counters, other.dropped.counters);
  combine(totals.unconfirmed.counters, other.unconfirmed.counters);
  combine(totals.refused.counters, other.refused.counters);
  combine(totals.discarded.counters, other.discarded.counters);
  combine(totals.hashed_packets.counters, other.hashed_packets.counters);
  combine(totals.resequencing_wait.buckets, other.resequencing_wait.buckets);
  combine(totals.lateness.buckets, other.lateness.buckets);
}

template <typename Element>
void Append(std::vector<Element>& elements, const std::vector<Element>& others) {
  elements.insert(elements.end(), others.begin(), others.end());
}

void AddSeries(std::vector<uint64_t>& series, const std::vector<uint64_t>& other) {
  series.resize(std::max(series.size(), other.size()));
  std::transform(other.begin(), other.end(), series.begin(), series.begin(), std::plus());
}

// Every machine logs every scheduled fault; the merged record spans all their times.
void MergeFaults(std::vector<FaultRecord>& records, const std::vector<FaultRecord>& others) {
  const auto get_key = [](const FaultRecord& record) {
    const Fault& fault = record.fault;
    return std::tie(fault.time, fault.action, fault.target, fault.peer, fault.value,
                    record.is_inferred);
  };
  const auto own_count = static_cast<ptrdiff_t>(records.size());
  for (const FaultRecord& other : others) {
    const auto own_end = records.begin() + own_count;
    const auto match = std::find_if(records.begin(), own_end, [&](const FaultRecord& record) {
      return get_key(record) == get_key(other);
    });
    if (match == own_end) {
      records.push_back(other);
    } else {
      match->begin = std::min(match->begin, other.begin);
      match->end = std::max(match->end, other.end);
      match->prior_silence = std::max(match->prior_silence, other.prior_silence);
      match->lead_time = std::min(match->lead_time, other.lead_time);
    }
  }
  std::ranges::stable_sort(records, {}, [](const FaultRecord& record) {
    return std::pair(!record.preceded_run, record.fault.time);
  });
}

void MergeLinkLoad(LinkLoad& load, LinkLoad other) {
  if (load.bin_periods != other.bin_periods) {
    load.Coarsen();
    other.Coarsen();
  }
  for (size_t wire = 0; wire < load.bytes.size(); ++wire) {
    if (load.bytes[wire].empty()) load.bytes[wire] = std::move(other.bytes[wire]);
  }
}

void MergeFabric(FabricEvidence& fabric, FabricEvidence other) {
  fabric.duration = std::max(fabric.duration, other.duration);
  fabric.active_duration = std::max(fabric.active_duration, other.active_duration);
  MergeFaults(fabric.faults, other.faults);
  Append(fabric.unplanned_pauses, other.unplanned_pauses);
  std::ranges::sort(fabric.unplanned_pauses, {}, &UnplannedPause::begin);
  Append(fabric.drains, other.drains);
  std::ranges::stable_sort(fabric.drains, {}, &DrainChange::time);
  fabric.longest_silence = std::max(fabric.longest_silence, other.longest_silence);
  Append(fabric.link_delays, other.link_delays);
  fabric.has_wait_samples &= other.has_wait_samples;
  Append(fabric.waits, other.waits);
  Append(fabric.class_loads, other.class_loads);
  Append(fabric.inversions, other.inversions);
  SortInversions(fabric.inversions);
  Append(fabric.largest_flows, other.largest_flows);
  KeepLargestFlows(fabric.largest_flows, kMaxSampledFlowCount);
  fabric.sample_count += other.sample_count;
  fabric.missed_sample_count += other.missed_sample_count;
  fabric.max_hop_count = std::max(fabric.max_hop_count, other.max_hop_count);
  fabric.loops.Merge(other.loops);
  Append(fabric.failovers, other.failovers);
  Append(fabric.remote_sends, other.remote_sends);
  Append(fabric.sparse_remote_sends, other.sparse_remote_sends);
  fabric.fallback_comparison_count += other.fallback_comparison_count;
  fabric.longest_restart_fallback =
      std::max(fabric.longest_restart_fallback, other.longest_restart_fallback);
  fabric.fallback_violations.Merge(other.fallback_violations);
  MergeLinkLoad(fabric.link_load, std::move(other.link_load));
  std::ranges::move(other.hot_windows, std::back_inserter(fabric.hot_windows));
  fabric.totals.Merge(other.totals);
  Append(fabric.losses, other.losses);
  Append(fabric.input_loss_racks, other.input_loss_racks);
  Append(fabric.input_losses, other.input_losses);
  Append(fabric.unexpected_arrivals, other.unexpected_arrivals);
  Append(fabric.switch_snapshots, other.switch_snapshots);
  std::ranges::stable_sort(fabric.switch_snapshots, {},
                           [](const SwitchSnapshot& snapshot) { return snapshot.time.end; });
  fabric.initial_delivered_custody += other.initial_delivered_custody;
  fabric.peak_undelivered_confirmations =
      std::max(fabric.peak_undelivered_confirmations, other.peak_undelivered_confirmations);
  Append(fabric.other_traffic, other.other_traffic);
  fabric.added_rack_packets += other.added_rack_packets;
  Append(fabric.custody_racks, other.custody_racks);
  fabric.topology_change_time = std::min(fabric.topology_change_time, other.topology_change_time);
  fabric.unknown_switch_time = std::min(fabric.unknown_switch_time, other.unknown_switch_time);
  fabric.underlay_delay = std::max(fabric.underlay_delay, other.underlay_delay);
  fabric.underlay_loss_fraction =
      std::max(fabric.underlay_loss_fraction, other.underlay_loss_fraction);
  Append(fabric.remote_silences, other.remote_silences);
  Append(fabric.lossy_intervals, other.lossy_intervals);
  Append(fabric.machines, other.machines);
  std::ranges::stable_sort(fabric.machines, {}, &MachineEvidence::address);
  Append(fabric.arrival_logs, other.arrival_logs);
  AddSeries(fabric.delivered_packets, other.delivered_packets);
  AddSeries(fabric.accepted_packets, other.accepted_packets);
  AddSeries(fabric.initial_custody_packets, other.initial_custody_packets);
  AddSeries(fabric.bucket_confirmations, other.bucket_confirmations);
  AddSeries(fabric.bucket_digests, other.bucket_digests);
}

void MergeHosts(HostEvidence& hosts, const HostEvidence& other) {
  for (uint64_t PacketTotals::*field :
       {&PacketTotals::sent, &PacketTotals::received, &PacketTotals::reordered,
        &PacketTotals::duplicated, &PacketTotals::corrupted, &PacketTotals::foreign}) {
    hosts.packets.*field += other.packets.*field;
  }
  Append(hosts.port_failures, other.port_failures);
  hosts.order_violations.Merge(other.order_violations);
  Append(hosts.flow_losses, other.flow_losses);
  AddSeries(hosts.arrived_packets, other.arrived_packets);
  AddSeries(hosts.foreign_packets, other.foreign_packets);
  AddSeries(hosts.bucket_arrivals, other.bucket_arrivals);
  AddSeries(hosts.bucket_digests, other.bucket_digests);
  Append(hosts.interrupted_flows, other.interrupted_flows);
  AddSeries(hosts.bucket_wiped_flows, other.bucket_wiped_flows);
  AddSeries(hosts.bucket_incomplete_flows, other.bucket_incomplete_flows);
  AddSeries(hosts.sent_packets, other.sent_packets);
  AddSeries(hosts.data_packets_to, other.data_packets_to);
  AddSeries(hosts.data_packets_from, other.data_packets_from);
  hosts.notified_racks.resize(std::max(hosts.notified_racks.size(), other.notified_racks.size()));
  for (size_t rack = 0; rack < other.notified_racks.size(); ++rack) {
    Append(hosts.notified_racks[rack], other.notified_racks[rack]);
  }
  hosts.presumed_dependency_count += other.presumed_dependency_count;
  hosts.cancelled_flow_count += other.cancelled_flow_count;
  Append(hosts.min_delays, other.min_delays);
  hosts.flow_count += other.flow_count;
  hosts.offer_end = std::max(hosts.offer_end, other.offer_end);
  Append(hosts.host_loads, other.host_loads);
  hosts.excused_flow_count += other.excused_flow_count;
  hosts.longest_delivery_gap = std::max(hosts.longest_delivery_gap, other.longest_delivery_gap);
  for (size_t bucket = 0; bucket < DurationHistogram::kBucketCount; ++bucket) {
    hosts.lateness.buckets[bucket].Add(other.lateness.buckets[bucket].Get());
  }
  for (size_t rack = 0; rack < hosts.offered_bytes.size(); ++rack) {
    AddSeries(hosts.offered_bytes[rack], other.offered_bytes[rack]);
  }
  AddSeries(hosts.received_bytes, other.received_bytes);
  Append(hosts.pair_loads, other.pair_loads);
}

}  // namespace

void Violations::Merge(const Violations& other) {
  count += other.count;
  Append(examples, other.examples);
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

uint64_t LinkLoad::SumBytes(WireIndex wire, size_t first_period, size_t period_count) const {
  const std::vector<uint32_t>& series = bytes[wire];
  const auto find_bin = [&](size_t period) {
    return series.begin() + static_cast<ptrdiff_t>(std::min(period / bin_periods, series.size()));
  };
  return std::accumulate(find_bin(first_period), find_bin(first_period + period_count),
                         uint64_t{0});
}

void LinkLoad::Coarsen() {
  for (WireIndex wire = 0; wire < bytes.size(); ++wire) {
    std::vector<uint32_t> series;
    for (size_t period = 0; period < bytes[wire].size() * bin_periods; period += kBinPeriods) {
      series.push_back(std::min<uint64_t>(SumBytes(wire, period, kBinPeriods), UINT32_MAX));
    }
    bytes[wire] = std::move(series);
  }
  bin_periods = kBinPeriods;
}

void SwitchTotals::Merge(const SwitchTotals& other) {
  CombineSums(*this, other, std::plus());
  peak_flowlet_entries = std::max(peak_flowlet_entries, other.peak_flowlet_entries);
  max_probe_share = std::max(max_probe_share, other.max_probe_share);
  max_late_share = std::max(max_late_share, other.max_late_share);
}

void SwitchTotals::Subtract(const SwitchTotals& earlier) {
  CombineSums(*this, earlier, std::minus());
}

double FabricEvidence::GetMeanLateShare() const {
  const double total_ns =
      static_cast<double>(active_duration.count()) * static_cast<double>(switches.size());
  return total_ns == 0 ? 0 : static_cast<double>(totals.late_time_ns) / total_ns;
}

Duration GetLatenessThreshold(const Settings& settings) {
  constexpr Duration kSchedulerNoise = std::chrono::milliseconds(1);
  // Slow probes do not make a long wait for a core harmless to the traffic.
  constexpr Duration kLongWait = std::chrono::milliseconds(10);
  const Duration limit = std::max(kLongWait, 4 * settings.batch_interval.value());
  return std::clamp(settings.probe_period.value() / 2, kSchedulerNoise, limit);
}

Duration SumDurations(const DurationHistogram& histogram, Duration minimum, Duration maximum) {
  Duration sum{};
  for (size_t bucket = 1; bucket < DurationHistogram::kBucketCount; ++bucket) {
    const uint64_t count = histogram.buckets[bucket].Get();
    if (count == 0) continue;
    const Duration middle =
        (DurationHistogram::GetUpperBound(bucket - 1) + DurationHistogram::GetUpperBound(bucket)) /
        2;
    if (middle > minimum && middle <= maximum) sum += middle * count;
  }
  return sum;
}

void Evidence::Merge(Evidence other) {
  if (info.run_id != other.info.run_id ||
      topology.switches.size() != other.topology.switches.size() ||
      topology.links.size() != other.topology.links.size() ||
      topology.addresses.rack_count() != other.topology.addresses.rack_count()) {
    throw InputError("the results belong to different runs or topologies");
  }
  parts = ListParts();
  Append(parts, other.ListParts());
  Append(fabric.switches, other.fabric.switches);
  std::ranges::sort(fabric.switches);
  if (const auto repeated = std::ranges::adjacent_find(fabric.switches);
      repeated != fabric.switches.end()) {
    throw InputError(fmt::format("two results cover switch {}", topology.switches[*repeated].name));
  }
  MergeFabric(fabric, std::move(other.fabric));
  MergeHosts(hosts, other.hosts);
  is_merged = true;
}

std::vector<EvidencePart> Evidence::ListParts() const {
  if (!parts.empty()) return parts;
  const SwitchId first = fabric.switches.empty() ? 0 : fabric.switches.front();
  return {{topology.switches[first].endpoint.address, topology.settings,
           fabric.totals.peak_flowlet_entries, fabric.duration}};
}

const Settings& Evidence::GetSettings(MachineAddress machine) const {
  const auto part = std::ranges::find(parts, machine, &EvidencePart::address);
  return part == parts.end() ? topology.settings : part->settings;
}

std::pair<Duration, Duration> Evidence::GetHoldTimeoutRange(RackId rack, Interval interval) const {
  const Duration initial = GetSettings(topology.switches[rack].endpoint.address).hold_timeout;
  std::pair range(initial, initial);
  for (const SwitchSnapshot& snapshot : fabric.switch_snapshots) {
    if (snapshot.label != rack || snapshot.time.begin > interval.end) continue;
    if (snapshot.time.end <= interval.begin) range = {kOpenEnd, Duration::zero()};
    range = {std::min(range.first, snapshot.min_hold_timeout),
             std::max(range.second, snapshot.max_hold_timeout)};
  }
  return range;
}

Duration Evidence::GetObservationEnd(WireIndex wire) const {
  const Duration width = fabric.link_load.bin_periods * probe_period();
  const Duration end = std::ssize(fabric.link_load.bytes[wire]) * width;
  // The last bin of a series that ends early can be incomplete.
  return end >= fabric.duration ? fabric.duration : std::max(end - width, Duration::zero());
}

}  // namespace suvi
