#include "lab/check/load_statistics.h"

#include <algorithm>
#include <numeric>

#include "lab/workload/load_meter.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

// The width of the bins of `sum` must be a multiple of that of `part`.
void AddSeries(ByteSeries& sum, Duration part_width, std::span<const uint64_t> part) {
  for (int64_t index = 0; index < std::ssize(part); ++index) {
    const size_t bin = index * part_width / sum.bin_width;
    sum.bytes.resize(std::max(sum.bytes.size(), bin + 1));
    sum.bytes[bin] += part[index];
  }
}

// Returns the bytes that arrived by `end`. The bin of `end` counts whole, because its bytes are not
// evenly spread. But a long backlog makes the bins wide, so the rate that continues in the next bin
// is subtracted for the time after `end`, if that matters.
double SumBytesUntil(const ByteSeries& series, Duration end) {
  constexpr double kMaxExcessShare = 0.03;
  const Duration bin_end = ((end - Duration(1)) / series.bin_width + 1) * series.bin_width;
  const double byte_count = series.SumBytes({}, bin_end);
  const double excess_count =
      std::min(series.SumBytes(end, bin_end), series.SumBytes(bin_end, 2 * bin_end - end));
  return excess_count > kMaxExcessShare * byte_count ? byte_count - excess_count : byte_count;
}

}  // namespace

Duration ComputeOfferEnd(const Topology& topology, const FlowTable& flows,
                         const HostRecords& records) {
  const auto host_flows = records.ListScheduledFlows(flows, topology.addresses.host_count());
  std::vector<Duration> ends(host_flows.size());
  RunInParallel(flows.size(), host_flows.size(), [&](size_t host) {
    std::vector<std::pair<Duration, FlowIndex>> starts;
    for (const FlowIndex index : host_flows[host]) {
      starts.emplace_back(records.senders[index].scheduled_start, index);
    }
    std::ranges::sort(starts);
    const Rate link_rate = GetHostLinkRate(topology, host);
    // When the host's link has carried the flows that started so far.
    Duration idle_time{};
    Duration end{};
    for (const auto& [start, index] : starts) {
      const Flow& flow = flows[index];
      idle_time = std::max(idle_time, start) +
                  link_rate.GetTransferTime(static_cast<double>(flow.GetFrameBytes()));
      end = std::max({end, idle_time, start + flow.GetSendOffset(flow.GetPacketCount() - 1)});
    }
    ends[host] = end;
  });
  return ends.empty() ? Duration::zero() : std::ranges::max(ends);
}

Duration GetOfferEnd(const Evidence& evidence) {
  const Duration bins_end = std::ssize(SumOfferedBytes(evidence).bytes) * evidence.bin_width();
  const Duration end = evidence.hosts.offer_end;
  return std::min(end > Duration::zero() ? end : bins_end, evidence.fabric.duration);
}

ByteSeries SumOfferedBytes(const Evidence& evidence) {
  ByteSeries sum{.bin_width = evidence.bin_width()};
  for (const std::vector<uint64_t>& part : evidence.hosts.offered_bytes) {
    AddSeries(sum, sum.bin_width, part);
  }
  return sum;
}

ByteSeries SumReceivedBytes(const Evidence& evidence) {
  const std::vector<HostLoad>& loads = evidence.hosts.host_loads;
  ByteSeries sum;
  for (const HostLoad& load : loads) {
    sum.bin_width = std::max(sum.bin_width, load.received.bin_width);
  }
  if (loads.empty() || sum.bin_width >= evidence.bin_width()) {
    return {evidence.bin_width(), evidence.hosts.received_bytes};
  }
  for (const HostLoad& load : loads) AddSeries(sum, load.received.bin_width, load.received.bytes);
  return sum;
}

LoadStatistics ComputeLoadStatistics(const Evidence& evidence) {
  const Duration end = GetOfferEnd(evidence);
  if (end <= Duration::zero()) return {};
  const std::vector<uint64_t> offered = SumOfferedBytes(evidence).bytes;
  const auto get_peak = [&](const std::vector<uint64_t>& bins, double mean_bps) {
    const double bytes = bins.empty() ? 0 : static_cast<double>(std::ranges::max(bins));
    return std::max(8 * bytes / ToSeconds(evidence.bin_width()), mean_bps);
  };
  const double offered_bps = 8 * std::reduce(offered.begin(), offered.end(), 0.0) / ToSeconds(end);
  const double achieved_bps = 8 * SumBytesUntil(SumReceivedBytes(evidence), end) / ToSeconds(end);
  return {offered_bps, achieved_bps, get_peak(offered, offered_bps),
          get_peak(evidence.hosts.received_bytes, achieved_bps)};
}

}  // namespace suvi
