// Three-way replication: each write goes from a client to three replicas at once.
#include <cmath>
#include <numeric>

#include "lab/workload/workload_builder.h"

namespace suvi {
namespace {

constexpr size_t kReplicaCount = 3;
// The client, then the replicas.
using WriteHosts = std::vector<HostIndex>;

// Draws hosts from racks with Zipf weights.
class SkewedHosts {
 public:
  explicit SkewedHosts(WorkloadBuilder& builder) : builder_(builder) {
    std::vector<double> rack_weights(builder.topology.addresses.rack_count());
    for (size_t rank = 0; rank < rack_weights.size(); ++rank) {
      rack_weights[rank] = std::pow(static_cast<double>(rank + 1), -builder.options.skew);
    }
    builder.Shuffle(rack_weights);
    double total = 0;
    for (HostIndex host = 0; host < builder.host_count(); ++host) {
      cumulative_weights_.push_back(total += rack_weights[builder.GetRack(host)]);
    }
  }

  // The hosts are in different racks if there are enough racks, and otherwise only different.
  void DrawWrite(WriteHosts& hosts) {
    const bool has_enough_racks = builder_.topology.addresses.rack_count() > kReplicaCount;
    hosts.clear();
    while (hosts.size() < std::min(kReplicaCount + 1, builder_.host_count())) {
      const double weight = builder_.random.DrawFraction() * cumulative_weights_.back();
      const HostIndex host =
          std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
      const bool is_taken = std::ranges::any_of(hosts, [&](HostIndex other) {
        return has_enough_racks ? builder_.GetRack(other) == builder_.GetRack(host) : other == host;
      });
      if (!is_taken) hosts.push_back(host);
    }
  }

 private:
  WorkloadBuilder& builder_;
  std::vector<double> cumulative_weights_;
};

// Returns the number of writes of `mean_size` that keep the busiest resource busy for
// `limit_seconds`, from a sample.
double EstimateWriteCount(WorkloadBuilder& builder, SkewedHosts& skewed_hosts, double mean_size,
                          double limit_seconds) {
  const size_t sample_count = 20 * builder.host_count();
  LoadMeter meter = builder.idle_meter;
  WriteHosts hosts;
  for (size_t write = 0; write < sample_count; ++write) {
    skewed_hosts.DrawWrite(hosts);
    for (const HostIndex replica : std::span(hosts).subspan(1)) {
      Flow flow = builder.MakeFlow(hosts[0], replica);
      flow.size_bytes = static_cast<uint64_t>(mean_size);
      meter.AddFlow(flow);
    }
  }
  return static_cast<double>(sample_count) * limit_seconds / meter.busy_seconds();
}

}  // namespace

// Adds writes until the busiest resource has the requested load, and cuts a flow that would exceed
// it. With a heavy tail the first few writes can get there, so there are also at least as many
// writes as the mean size implies. Uniform start times are a Poisson process, given their number.
void AddStorage(WorkloadBuilder& builder) {
  const SizeDistribution sizes =
      builder.options.distribution.value_or(SizeDistribution::GetBuiltIn("storage"));
  const double duration_s = ToSeconds(builder.GetDuration());
  const double limit_seconds = builder.options.load.value_or(0.5) * duration_s;
  SkewedHosts skewed_hosts(builder);
  const double min_write_count =
      EstimateWriteCount(builder, skewed_hosts, sizes.GetMean(), limit_seconds);
  WorkloadBuilder::CheckFlowCount(min_write_count * kReplicaCount);

  const JobIndex job = builder.flows.AddJob("storage");
  LoadMeter meter = builder.idle_meter;
  WriteHosts hosts;
  bool is_full = false;
  for (size_t write = 0; !is_full || static_cast<double>(write) < min_write_count; ++write) {
    skewed_hosts.DrawWrite(hosts);
    const Duration start = FromSeconds(builder.random.DrawFraction() * duration_s);
    const auto drawn_size = static_cast<double>(sizes.DrawSize(builder.random));
    for (const HostIndex replica : std::span(hosts).subspan(1)) {
      Flow flow = builder.MakeFlow(hosts[0], replica);
      flow.start = start;
      flow.job = job;
      const double headroom = meter.GetPayloadHeadroom(flow, limit_seconds);
      is_full |= headroom <= drawn_size;
      if (headroom < 1) continue;
      builder.AddFlow(flow, std::min(drawn_size, headroom));
      meter.AddFlow(builder.flows.flows().back());
    }
  }
}

}  // namespace suvi
