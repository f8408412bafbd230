// Three-way replication: each write goes from a client to three replicas at once.
#include "lab/workload/skewed_hosts.h"

namespace suvi {
namespace {

constexpr size_t kReplicaCount = 3;
// The client, then the replicas.
using WriteHosts = std::vector<HostIndex>;

// The hosts are in different racks if there are enough racks, and otherwise only different.
void DrawWrite(const WorkloadBuilder& builder, SkewedHosts& skewed_hosts, WriteHosts& hosts) {
  const bool has_enough_racks = builder.topology.addresses.rack_count() > kReplicaCount;
  hosts.clear();
  while (hosts.size() < std::min(kReplicaCount + 1, builder.host_count())) {
    const HostIndex host = skewed_hosts.DrawHost();
    const bool is_taken = std::ranges::any_of(hosts, [&](HostIndex other) {
      return has_enough_racks ? builder.GetRack(other) == builder.GetRack(host) : other == host;
    });
    if (!is_taken) hosts.push_back(host);
  }
}

// Returns the number of writes of `mean_size` that keep the busiest resource busy for
// `limit_seconds`, from a sample.
double EstimateWriteCount(WorkloadBuilder& builder, SkewedHosts& skewed_hosts, double mean_size,
                          double limit_seconds) {
  const size_t sample_count = 20 * builder.host_count();
  LoadMeter meter = builder.idle_meter;
  WriteHosts hosts;
  for (size_t write = 0; write < sample_count; ++write) {
    DrawWrite(builder, skewed_hosts, hosts);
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
    DrawWrite(builder, skewed_hosts, hosts);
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
