#include "lab/check/class_monitor.h"

#include <numeric>

#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

// A wait can also be for a batch, and for what the link was given ahead of its time. This many
// batch intervals and full frames of each are not counted.
constexpr int kExemptIntervalCount = 4;
// The lower classes' minimum shares are granted in bursts, and the counters lack some headers.
constexpr double kMaxWaitRatio = 1.5;
constexpr size_t kEthernetHeaderBytes = kFrameHeaderBytes - kPacketHeaderBytes;

uint64_t GetFrameBytes(const HostClassCounters::Direction& counters) {
  return counters.bytes.Get() + kEthernetHeaderBytes * counters.packets.Get();
}

}  // namespace

ClassMonitor::ClassMonitor(const WatchedFabric& fabric) : fabric_(fabric) {
  for (HostIndex host = 0; host < fabric.topology.addresses.host_count(); ++host) {
    const HostLocation location = GetHostLocation(fabric.topology, host);
    if (!fabric.states[location.rack]) continue;
    hosts_.push_back(location);
    links_.try_emplace({WaitKind::kSourceLink, host});
    links_.try_emplace({WaitKind::kDestinationLink, host});
  }
  for (const WireIndex wire : fabric.wires) links_.try_emplace({WaitKind::kLinkQueue, wire});
  for (auto& [link, state] : links_) state.bytes = state.initial_bytes = ReadBytes(link);
  delivered_bytes_ = ReadDeliveredBytes();
  for (ByteSeries& load : loads_) load.bin_width = fabric.probe_period();
}

PerClass<uint64_t> ClassMonitor::ReadBytes(Link link) const {
  const auto [kind, location] = link;
  PerClass<uint64_t> bytes{};
  if (kind == WaitKind::kLinkQueue) {
    std::ranges::transform(
        fabric_.GetLinkCounters(location).classes, bytes.begin(),
        [](const LinkClassCounters& counters) { return counters.tx_bytes.Get(); });
    return bytes;
  }
  const auto [rack, port] = GetHostLocation(fabric_.topology, location);
  std::ranges::transform(
      fabric_.states[rack]->counters().host_classes[port], bytes.begin(),
      [is_source = kind == WaitKind::kSourceLink](const HostClassCounters& counters) {
        return GetFrameBytes(is_source ? counters.sent : counters.received);
      });
  return bytes;
}

PerClass<uint64_t> ClassMonitor::ReadDeliveredBytes() const {
  PerClass<uint64_t> bytes{};
  for (const auto& [rack, port] : hosts_) {
    const auto& classes = fabric_.states[rack]->counters().host_classes[port];
    for (size_t index = 0; index < kTrafficClassCount; ++index) {
      bytes[index] += GetFrameBytes(classes[index].received);
    }
  }
  return bytes;
}

void ClassMonitor::PollLoad(Duration now) {
  if (now <= poll_time_) return;
  const PerClass<uint64_t> totals = ReadDeliveredBytes();
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    // A port that `suvi apply` removes takes its counters with it.
    const uint64_t gain = totals[index] - std::min(totals[index], delivered_bytes_[index]);
    if (gain > 0) loads_[index].SpreadBytes(poll_time_, now, gain);
  }
  delivered_bytes_ = totals;
  poll_time_ = now;
}

Rate ClassMonitor::GetRate(Link link) const {
  return link.first == WaitKind::kLinkQueue ? fabric_.topology.links[link.second / 2].rate
                                            : GetHostLinkRate(fabric_.topology, link.second);
}

void ClassMonitor::HandleWait(const WaitSpan& span) {
  const auto entry = links_.find(
      {span.kind, span.kind == WaitKind::kDestinationLink ? span.destination : span.location});
  if (entry == links_.end()) return;
  const Settings& settings = fabric_.topology.settings;
  const Duration exempt_time =
      kExemptIntervalCount *
      (settings.batch_interval.value() + GetRate(entry->first).GetTransferTime(settings.host_mtu));
  Waits& waits = entry->second.waits[span.traffic_class];
  waits.total +=
      std::max(span.end - std::max(span.begin + exempt_time, waits.last_end), Duration::zero());
  waits.last_end = std::max(waits.last_end, span.end);
}

void ClassMonitor::PollLinks() {
  for (auto& [link, state] : links_) state.bytes = ReadBytes(link);
}

bool ClassMonitor::HasFault(Link link, const FabricEvidence& evidence) const {
  const Topology& topology = fabric_.topology;
  std::array<SwitchId, 2> ends{};
  if (link.first == WaitKind::kLinkQueue) {
    ends = topology.links[link.second / 2].switches;
  } else {
    ends.fill(GetHostLocation(topology, link.second).rack);
  }
  const auto is_end = [&](SwitchId id) { return id == ends[0] || id == ends[1]; };
  return std::ranges::any_of(evidence.unplanned_pauses, is_end, &UnplannedPause::switch_id) ||
         std::ranges::any_of(evidence.faults, [&](const FaultRecord& record) {
           return is_end(record.fault.target) &&
                  (!record.fault.is_link_fault() || is_end(record.fault.peer));
         });
}

void ClassMonitor::Finish(FabricEvidence& evidence) {
  PollLoad(evidence.duration);
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    if (!loads_[index].bytes.empty()) {
      evidence.class_loads.push_back({static_cast<TrafficClass>(index), std::move(loads_[index])});
    }
  }
  if (evidence.topology_change_time != kOpenEnd) return;
  const MinimumShares& shares = fabric_.topology.classes.minimum_shares;
  for (const auto& [link, state] : links_) {
    PerClass<Duration> busy_times{};
    for (size_t index = 0; index < kTrafficClassCount; ++index) {
      busy_times[index] = GetRate(link).GetTransferTime(
          static_cast<double>(state.bytes[index] - state.initial_bytes[index]));
    }
    for (TrafficClass index = 0; index + 1U < kTrafficClassCount; ++index) {
      const Duration wait_time = state.waits[index].total;
      const Duration own_time = std::reduce(busy_times.begin(), busy_times.begin() + index + 1);
      const Duration lower_time = std::reduce(busy_times.begin() + index + 1, busy_times.end());
      const double own_share =
          1 - std::accumulate(shares.begin() + index + 1, shares.end(), 0.0) / 100;
      const double excess_s =
          own_share * ToSeconds(wait_time) - kMaxWaitRatio * ToSeconds(own_time);
      if (excess_s > 0 && ToSeconds(lower_time) >= excess_s && !HasFault(link, evidence)) {
        evidence.inversions.push_back(
            {link.first, link.second, index, wait_time, own_time, lower_time});
      }
    }
  }
  SortInversions(evidence.inversions);
}

}  // namespace suvi
