#include "lab/workload/traffic_session.h"

#include <malloc.h>

#include "lab/workload/offered_load.h"
#include "lab/workload/parallel_tasks.h"
#include "lab/workload/traffic_context.h"

namespace suvi {
namespace {

constexpr int kProbePeriodsPerBin = 10;

HostPlacement PlaceHosts(const AddressPlan& addresses, const FlowTable& flows,
                         const TrafficOptions& options) {
  HostPlacement placement{.local_machine = options.local_machine};
  placement.host_machines.resize(addresses.host_count());
  uint32_t last_machine = options.local_machine;
  for (size_t rack = 0; rack < addresses.rack_count(); ++rack) {
    const uint32_t machine =
        options.rack_machines.empty() ? options.local_machine : options.rack_machines[rack];
    for (const HostIndex host : ListRackHosts(addresses, rack))
      placement.host_machines[host] = machine;
    last_machine = std::max(last_machine, machine);
  }
  std::vector<bool> is_active(addresses.host_count());
  for (const Flow& flow : flows.flows())
    is_active[flow.source] = is_active[flow.destination] = true;
  placement.active_hosts.resize(last_machine + 1);
  for (HostIndex host = 0; host < is_active.size(); ++host) {
    if (is_active[host]) placement.active_hosts[placement.host_machines[host]].push_back(host);
  }
  return placement;
}

// Longer than a failover, so that a query is rare while the fabric keeps its promises.
Duration GetQueryInterval(const Settings& settings) {
  return std::max(20 * settings.probe_period.value(),
                  std::min<Duration>(settings.hold_timeout / 5, std::chrono::seconds(1)));
}

void ReleaseFlows(TrafficContext& context, std::span<const FlowIndex> flows, Duration now) {
  std::vector<HostIndex> hosts_to_wake;
  for (const FlowIndex flow : flows) {
    const Flow& row = context.flows[flow];
    HostSharedState& host = context.shared_states[row.source];
    const std::scoped_lock lock(host.mutex);
    context.records.senders[flow].scheduled_start = now + row.start;
    host.released_flows.push_back(flow);
    if (!host.has_released_flows.exchange(true)) hosts_to_wake.push_back(row.source);
  }
  // Only now, so that a thread of many hosts wakes up once.
  for (const HostIndex host : hosts_to_wake) context.options.wake_host(host);
}

std::vector<MinDelay> ListMinDelays(const TrafficContext& context) {
  const HostPlacement& placement = context.placement;
  const auto get_rack = [&](uint32_t machine) {
    return context.codec.GetRack(placement.active_hosts[machine].front());
  };
  std::vector<MinDelay> delays;
  for (uint32_t machine = 0; machine < context.min_delays.size(); ++machine) {
    const Duration delay = context.min_delays[machine].Get();
    if (delay == Duration::max() || machine == placement.local_machine) continue;
    delays.push_back({get_rack(machine), get_rack(placement.local_machine), delay});
  }
  return delays;
}

// `records.gaps` must be sorted.
std::vector<InterruptedFlow> ListInterruptedFlows(const TrafficContext& context,
                                                  const HostRecords& records) {
  std::vector<InterruptedFlow> flows;
  std::vector<uint8_t> bucket_sizes(kCounterBucketCount);
  for (FlowIndex flow = 0; flow < records.receivers.size(); ++flow) {
    const uint32_t count = records.receivers[flow].received_packets;
    uint8_t& bucket_size = bucket_sizes[flow % kCounterBucketCount];
    if (count == 0 || count == context.flows[flow].GetPacketCount() || bucket_size == 2) continue;
    ++bucket_size;
    const auto gap = std::ranges::lower_bound(records.gaps, flow, {}, &SequenceGap::flow);
    const bool has_gap = gap != records.gaps.end() && gap->flow == flow;
    flows.push_back({flow, context.codec.GetPorts(flow), has_gap ? gap->first_sequence : count});
  }
  return flows;
}

// A packet and its answer can each be held for hold_timeout and still arrive.
Duration ComputeSilenceTimeout(Duration hold_timeout, Duration query_interval) {
  return 2 * hold_timeout + 4 * query_interval;
}

}  // namespace

TrafficContext::TrafficContext(const Topology& fabric_topology, const FlowTable& flow_table,
                               TrafficOptions traffic_options)
    : topology(fabric_topology),
      flows(flow_table),
      options(std::move(traffic_options)),
      placement(PlaceHosts(topology.addresses, flows, options)),
      codec(topology, flows, options.run_id),
      query_interval(GetQueryInterval(topology.settings)),
      max_hold_timeout(topology.settings.hold_timeout),
      custody(topology, options.find_custody_status, options.start_time),
      tracker(topology, flows, placement, custody,
              ComputeSilenceTimeout(max_hold_timeout, query_interval), options.last_repair_time,
              [this](std::span<const FlowIndex> released_flows, Duration now) {
                ReleaseFlows(*this, released_flows, now);
              }),
      independent_flows(topology.addresses.host_count()),
      shared_states(topology.addresses.host_count()) {
  min_delays.resize(placement.active_hosts.size());
  for (SharedValue<Duration>& delay : min_delays) delay.Set(Duration::max());
  const auto has_local = [&](HostIndex Flow::*end) {
    return [&, end](FlowIndex flow) { return placement.IsLocal(flows[flow].*end); };
  };
  RunInParallel(flows.size(), {[&] {
                                 receive_states = {flows.size(), has_local(&Flow::destination)};
                               },
                               [&] {
                                 records.senders = {flows.size(), has_local(&Flow::source)};
                               }});
  records.hosts.resize(topology.addresses.host_count());
  for (HostIndex host = 0; host < records.hosts.size(); ++host) {
    records.host_loads.push_back({.host = host});
  }
  records.rack_load.resize(topology.addresses.rack_count());
  records.bucket_arrivals.resize(topology.addresses.rack_count());
  records.notified_racks.resize(topology.addresses.rack_count());
  records.bin_width = kProbePeriodsPerBin * topology.settings.probe_period.value();
}

TrafficSession::TrafficSession(const Topology& topology, const FlowTable& flows,
                               TrafficOptions options)
    : context_(std::make_unique<TrafficContext>(topology, flows, std::move(options))),
      hosts_(topology.addresses.host_count()) {
  const HostPlacement& placement = context_->placement;
  ClassSet classes = 0;
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    const HostIndex source = flows[flow].source;
    const TrafficClass traffic_class = context_->codec.GetFlowClass(flow);
    classes |= GetClassBit(traffic_class);
    if (!placement.IsLocal(source)) continue;
    ++local_flow_count_;
    context_->records.senders[flow].traffic_class = traffic_class;
    if (flows.GetDependencies(flow).empty()) context_->independent_flows[source].push_back(flow);
  }
  if (std::popcount(classes) > 1)
    context_->separate_classes = classes & ~GetClassBit(kDefaultClass);
  RunInParallel(local_flow_count_, hosts_.size(), [&](size_t host) {
    if (placement.IsLocal(host)) hosts_[host] = std::make_unique<TrafficHost>(*context_, host);
  });
}

TrafficSession::~TrafficSession() = default;

void TrafficSession::SetStartTime(TimePoint start_time) {
  context_->options.start_time = start_time;
}

TrafficHost* TrafficSession::FindHost(HostIndex host) const { return hosts_[host].get(); }

const std::vector<HostIndex>& TrafficSession::GetActiveHosts() const {
  return context_->placement.active_hosts[context_->placement.local_machine];
}

Duration TrafficSession::GetSilenceTimeout() const { return context_->tracker.silence_timeout(); }

Duration TrafficSession::GetDrainTimeout(bool has_running_tor_packets) const {
  return has_running_tor_packets ? context_->tracker.GetCustodyTimeout()
                                 : 2 * context_->max_hold_timeout;
}

void TrafficSession::RecordHoldTimeout(Duration hold_timeout) {
  context_->max_hold_timeout = std::max(context_->max_hold_timeout, hold_timeout);
  context_->tracker.SetSilenceTimeout(
      ComputeSilenceTimeout(context_->max_hold_timeout, context_->query_interval));
}

TrafficProgress TrafficSession::GetProgress() const {
  TrafficProgress progress{.flow_count = local_flow_count_};
  for (const HostSharedState& host : context_->shared_states) {
    progress.completed_count += host.completed_count.Get();
    progress.incomplete_count += host.incomplete_count.Get();
  }
  return progress;
}

bool TrafficSession::IsFinished() const { return context_->tracker.IsFinished(); }

HostRecords TrafficSession::TakeRecords(TimePoint now) {
  HostRecords records = std::move(context_->records);
  records.duration = std::max(now - context_->options.start_time, Duration::zero());
  records.presumed_dependency_count = context_->tracker.presumed_event_count();
  records.cancelled_flow_count = context_->tracker.cancelled_flow_count();
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host]) records.hosts[host] = std::exchange(hosts_[host], nullptr)->totals();
  }
  // The large tables that follow cannot reuse the small blocks that the hosts have freed.
  malloc_trim(0);
  std::erase_if(records.host_loads, [](const HostLoad& load) {
    return load.sent.bytes.empty() && load.received.bytes.empty();
  });
  records.receivers = {std::exchange(context_->receive_states, {}), &ReceiveState::record};
  std::ranges::sort(records.port_failures, {}, [](const PortFailure& failure) {
    return std::pair(failure.time, failure.host);
  });
  std::ranges::sort(records.gaps, {},
                    [](const SequenceGap& gap) { return std::pair(gap.flow, gap.first_sequence); });
  records.min_delays = ListMinDelays(*context_);
  records.first_ports = context_->codec.GetPorts(0);
  records.interrupted_flows = ListInterruptedFlows(*context_, records);
  for (std::vector<LoadBin>& bins : records.rack_load) {
    bins.resize(records.duration / records.bin_width + 1);
  }
  ComputeOfferedLoad(context_->topology, context_->flows, records);
  return records;
}

}  // namespace suvi
