#include "lab/workload/offered_load.h"

#include <cmath>

#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

// The bytes that one host's flows make available in each bin.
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

  // Adds what a link of `link_rate` carries in each bin to `output`.
  void AddDepartures(Rate link_rate, std::vector<LoadBin>& output) const {
    const double capacity = link_rate.bytes_per_second() * bin_seconds_;
    double rate = 0;
    double backlog = 0;
    for (size_t index = 0; index < output.size(); ++index) {
      rate += bins_[index].rate_step;
      backlog += rate + bins_[index].correction;
      const double departed = std::clamp(std::round(backlog), 0.0, capacity);
      output[index].offered_bytes += static_cast<uint64_t>(departed);
      backlog -= departed;
    }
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

}  // namespace

void ComputeOfferedLoad(const Topology& topology, const FlowTable& flows, HostRecords& records) {
  std::vector<std::vector<FlowIndex>> host_flows(topology.addresses.host_count());
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    if (records.senders[flow].scheduled_start != kNoTime) {
      host_flows[flows[flow].source].push_back(flow);
    }
  }
  for (HostIndex host = 0; host < host_flows.size(); ++host) {
    if (host_flows[host].empty()) continue;
    std::vector<LoadBin>& bins = records.rack_load[GetHostLocation(topology, host).rack];
    const Rate link_rate = GetHostLinkRate(topology, host);
    ArrivalCurve curve(bins.size(), records.bin_width);
    for (const FlowIndex flow : host_flows[host]) {
      AddFlow(flows[flow], records.senders[flow].scheduled_start, link_rate, records, curve);
    }
    curve.AddDepartures(link_rate, bins);
  }
}

}  // namespace suvi
