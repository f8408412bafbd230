#include "lab/workload/offered_load.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "lab/workload/load_meter.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

// The bytes that one host's flows to one rack make available in each bin.
class ArrivalCurve {
 public:
  ArrivalCurve(size_t bin_count, Duration bin_width)
      : bins_(bin_count + 1), bin_seconds_(ToSeconds(bin_width)) {}

  // Spreads `byte_count` evenly over `duration_s` from `start` on.
  void AddBytes(Duration start, double duration_s, double byte_count) {
    const double first = ToSeconds(start) / bin_seconds_;
    const double length = std::max(duration_s / bin_seconds_, kMinLength);
    AddRateStep(first, byte_count / length);
    AddRateStep(first + length, -byte_count / length);
  }

  // Must be called for each `index` in ascending order.
  double TakeArrivals(size_t index) {
    rate_ += bins_[index].rate_step;
    return rate_ + bins_[index].correction;
  }

 private:
  // In bins. It keeps the rate of a very short flow within the precision of the sums.
  static constexpr double kMinLength = 1e-3;

  struct Bin {
    double rate_step = 0;
    // For steps that fall inside the bin.
    double correction = 0;
  };

  void AddRateStep(double position, double bytes_per_bin) {
    if (position >= static_cast<double>(bins_.size())) return;
    Bin& bin = bins_[static_cast<size_t>(position)];
    bin.rate_step += bytes_per_bin;
    bin.correction -= bytes_per_bin * (position - std::floor(position));
  }

  std::vector<Bin> bins_;
  double bin_seconds_;
  double rate_ = 0;
};

// A flow whose bursts are more than a bin apart is added burst by burst, and any other as a fluid.
void AddFlow(const Flow& flow, Duration start, Rate link_rate, const HostRecords& records,
             ArrivalCurve& curve) {
  const uint64_t packet_count = flow.GetPacketCount();
  const auto frame_bytes = static_cast<double>(flow.GetFrameBytes());
  if (flow.GetSendOffset(flow.burst_packets) <= records.bin_width) {
    const double rate_seconds =
        flow.rate_bps == 0 ? 0 : 8 * static_cast<double>(flow.size_bytes) / flow.rate_bps;
    curve.AddBytes(start, std::max(frame_bytes / link_rate.bytes_per_second(), rate_seconds),
                   frame_bytes);
    return;
  }
  const double burst_bytes = flow.burst_packets * (flow.packet_bytes + double{kFrameHeaderBytes});
  double remaining_bytes = frame_bytes;
  for (uint64_t sequence = 0; sequence < packet_count; sequence += flow.burst_packets) {
    const Duration time = start + flow.GetSendOffset(sequence);
    if (time > records.duration) return;
    curve.AddBytes(time, 0, std::min(burst_bytes, remaining_bytes));
    remaining_bytes -= burst_bytes;
  }
}

// Returns the most bytes that one backlog sends when all share `capacity` round-robin.
double ComputeFairShare(std::vector<double> backlogs, double capacity) {
  if (std::reduce(backlogs.begin(), backlogs.end()) <= capacity) return capacity;
  std::ranges::sort(backlogs);
  for (size_t index = 0; index < backlogs.size(); ++index) {
    const double share = capacity / static_cast<double>(backlogs.size() - index);
    if (backlogs[index] >= share) return share;
    capacity -= backlogs[index];
  }
  return backlogs.back();
}

// Keyed by the destination rack, and indexed by bin.
using DestinationLoads = std::map<RackId, std::vector<uint64_t>>;

// Keyed by the destination rack.
using ArrivalCurves = std::map<RackId, ArrivalCurve>;

// Adds what a host link sends of the `curves` of one class, and subtracts it from `capacities`, the
// bytes that the higher classes leave in each bin.
void AddDepartures(ArrivalCurves& curves, std::vector<double>& capacities,
                   DestinationLoads& loads) {
  struct Queue {
    ArrivalCurve& curve;
    std::vector<uint64_t>& departures;
  };
  std::vector<Queue> queues;
  for (auto& [destination, curve] : curves) {
    queues.push_back({curve, loads.try_emplace(destination, capacities.size()).first->second});
  }
  std::vector<double> backlogs(queues.size());
  for (size_t bin = 0; bin < capacities.size() && !queues.empty(); ++bin) {
    for (size_t index = 0; index < queues.size(); ++index) {
      backlogs[index] += queues[index].curve.TakeArrivals(bin);
    }
    const double share = ComputeFairShare(backlogs, std::max(capacities[bin], 0.0));
    for (size_t index = 0; index < queues.size(); ++index) {
      const double departed = std::clamp(std::round(backlogs[index]), 0.0, share);
      queues[index].departures[bin] += static_cast<uint64_t>(departed);
      backlogs[index] -= departed;
      capacities[bin] -= departed;
    }
  }
}

std::vector<PairLoad> RecordLoads(RackId source, const DestinationLoads& loads,
                                  std::span<LoadBin> rack_bins) {
  std::vector<PairLoad> pair_loads;
  for (const auto& [destination, bytes] : loads) {
    for (size_t bin = 0; bin < bytes.size(); ++bin) rack_bins[bin].offered_bytes += bytes[bin];
    const auto first = std::ranges::find_if(bytes, std::identity());
    if (destination == source || first == bytes.end()) continue;
    const auto end = std::find_if(bytes.rbegin(), bytes.rend(), std::identity()).base();
    pair_loads.push_back(
        {source, destination, static_cast<uint32_t>(first - bytes.begin()), {first, end}});
  }
  return pair_loads;
}

}  // namespace

void ComputeOfferedLoad(const Topology& topology, const FlowTable& flows, HostRecords& records) {
  const std::vector<RackId> racks = ListHostRacks(topology);
  const auto host_flows = records.ListScheduledFlows(flows, racks.size());
  std::vector<std::vector<PairLoad>> pair_loads(topology.addresses.rack_count());
  RunInParallel(flows.size(), pair_loads.size(), [&](size_t rack) {
    const size_t bin_count = records.rack_load[rack].size();
    DestinationLoads loads;
    for (const HostIndex host : ListRackHosts(topology.addresses, rack)) {
      if (host_flows[host].empty()) continue;
      const Rate link_rate = GetHostLinkRate(topology, host);
      PerClass<ArrivalCurves> class_curves;
      for (const FlowIndex flow : host_flows[host]) {
        ArrivalCurves& curves = class_curves[records.senders[flow].traffic_class];
        const auto curve =
            curves.try_emplace(racks[flows[flow].destination], bin_count, records.bin_width).first;
        AddFlow(flows[flow], records.senders[flow].scheduled_start, link_rate, records,
                curve->second);
      }
      std::vector<double> capacities(bin_count, link_rate.GetBytesIn(records.bin_width));
      for (ArrivalCurves& curves : class_curves) AddDepartures(curves, capacities, loads);
    }
    pair_loads[rack] = RecordLoads(rack, loads, records.rack_load[rack]);
  });
  for (std::vector<PairLoad>& loads : pair_loads) {
    std::ranges::move(loads, std::back_inserter(records.pair_loads));
  }
}

}  // namespace suvi
