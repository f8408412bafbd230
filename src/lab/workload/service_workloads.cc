// What shares the hosts of a training job: checkpoints, a storage rebuild and RPCs.
#include <cmath>

#include "lab/workload/load_meter.h"
#include "lab/workload/skewed_hosts.h"

namespace suvi {
namespace {

// AF11, CS1 and CS5.
constexpr uint8_t kCheckpointDscp = 10;
constexpr uint8_t kRebuildDscp = 8;
constexpr uint8_t kRpcDscp = 40;

constexpr double kMaxObjectBytes = 4 << 20;
constexpr size_t kMinObjectsPerChain = 4;
constexpr size_t kCheckpointChainCount = 4;
constexpr size_t kRebuildChainCount = 8;

struct ChainObject {
  Flow flow;
  double size_bytes;
  bool is_first;
};

// Fills one direction of the link of each of `hosts` for the duration, with objects in
// `chain_count` chains. Each object follows the one before it, and has its own peer. With a load,
// the objects shrink until the busiest resource has that load.
void AddObjectChains(WorkloadBuilder& builder, std::span<const HostIndex> hosts, size_t chain_count,
                     bool is_inbound, const std::string& job_name) {
  SkewedHosts peers(builder);
  const JobIndex job = builder.flows.AddJob(job_name);
  const double busy_seconds = builder.load.value_or(1) * ToSeconds(builder.GetDuration());
  std::vector<ChainObject> objects;
  LoadMeter meter = builder.idle_meter;
  for (const HostIndex host : hosts) {
    const double chain_bytes =
        busy_seconds * builder.GetPayloadRate(host) / static_cast<double>(chain_count);
    const double object_count =
        std::max<double>(std::ceil(chain_bytes / kMaxObjectBytes), kMinObjectsPerChain);
    WorkloadBuilder::CheckFlowCount(object_count * static_cast<double>(chain_count * hosts.size()));
    for (size_t chain = 0; chain < chain_count; ++chain) {
      for (size_t object = 0; static_cast<double>(object) < object_count; ++object) {
        const HostIndex peer = peers.DrawPeer(host);
        Flow flow = is_inbound ? builder.MakeFlow(peer, host) : builder.MakeFlow(host, peer);
        flow.job = job;
        objects.push_back({flow, chain_bytes / object_count, object == 0});
        meter.AddPayload(flow, objects.back().size_bytes);
      }
    }
  }
  const double scale = builder.load ? busy_seconds / meter.busy_seconds() : 1;
  std::vector<Dependency> after;
  for (const ChainObject& object : objects) {
    if (object.is_first) after.clear();
    after = {{builder.AddFlow(object.flow, scale * object.size_bytes, after)}};
  }
}

double DrawLogUniform(Random& random, double minimum, double maximum) {
  return minimum * std::pow(maximum / minimum, random.DrawFraction());
}

}  // namespace

void AddCheckpoint(WorkloadBuilder& builder) {
  builder.SetDefaultDscp(kCheckpointDscp);
  AddObjectChains(builder, builder.client_hosts, kCheckpointChainCount, /*is_inbound=*/false,
                  "checkpoint");
}

void AddRebuild(WorkloadBuilder& builder) {
  builder.SetDefaultDscp(kRebuildDscp);
  const std::vector<HostIndex>& clients = builder.client_hosts;
  const RackId rack = builder.GetRack(clients[builder.random.DrawBelow(clients.size())]);
  std::vector<HostIndex> hosts = builder.ListHosts();
  std::erase_if(hosts, [&](HostIndex host) { return builder.GetRack(host) != rack; });
  AddObjectChains(builder, hosts, kRebuildChainCount, /*is_inbound=*/true, "rebuild");
}

// Uniform start times are a Poisson process, given their number.
void AddRpc(WorkloadBuilder& builder) {
  constexpr double kDefaultLoad = 0.02;
  constexpr double kMinBytes = 100;
  constexpr double kMaxRequestBytes = 1000;
  constexpr double kMaxResponseBytes = 16'000;
  builder.SetDefaultDscp(kRpcDscp);
  SkewedHosts servers(builder);
  const std::vector<HostIndex>& clients = builder.client_hosts;
  const double duration_s = ToSeconds(builder.GetDuration());
  const double limit_seconds = builder.load.value_or(kDefaultLoad) * duration_s;
  // If every client's link had that load, in responses of the largest size.
  WorkloadBuilder::CheckFlowCount(limit_seconds * builder.GetPayloadRate(clients.front()) *
                                  static_cast<double>(clients.size()) / kMaxResponseBytes);
  const JobIndex job = builder.flows.AddJob("rpc");
  LoadMeter meter = builder.idle_meter;
  do {
    const HostIndex client = clients[builder.random.DrawBelow(clients.size())];
    Flow request = builder.MakeFlow(client, servers.DrawPeer(client));
    Flow response = builder.MakeFlow(request.destination, client);
    request.job = response.job = job;
    request.start = FromSeconds(builder.random.DrawFraction() * duration_s);
    const Dependency after{
        builder.AddFlow(request, DrawLogUniform(builder.random, kMinBytes, kMaxRequestBytes))};
    builder.AddFlow(response, DrawLogUniform(builder.random, kMinBytes, kMaxResponseBytes),
                    {&after, 1});
    for (const Flow& flow : builder.flows.flows().last(2)) meter.AddFlow(flow);
  } while (meter.busy_seconds() < limit_seconds);
}

}  // namespace suvi
