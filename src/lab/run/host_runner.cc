#include "lab/run/host_runner.h"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.h"
#include "base/system_time.h"
#include "daemon/io/descriptor_table.h"
#include "daemon/io/tap_device.h"
#include "lab/workload/load_meter.h"
#include "management/launch/machine.h"
#include "management/topology/core_count.h"
#include "management/topology/resolve.h"
#include "scheduler/send_phases.h"

namespace suvi {
namespace {

// Besides those of each host and each thread.
constexpr size_t kSpareDescriptorCount = 16;

// At line rate a thread is at most half busy, as far as half the cores allow. Its pass is also
// about as short as a switch's batch: the scheduler shares a saturated core equally among threads,
// so a thread with more work would be the first to fall behind.
size_t ChooseThreadCount(const Topology& topology, const std::vector<HostIndex>& hosts) {
  constexpr double kSecondsPerHost = 8e-6;  // One read and one write.
  constexpr double kSecondsPerByte = 1e-9;
  constexpr double kMaxPassSeconds = 500e-6;
  const Duration batch_interval = topology.settings.batch_interval.value();
  double batch_seconds = 0;
  for (const HostIndex host : hosts) {
    batch_seconds += kSecondsPerHost +
                     kSecondsPerByte * GetHostLinkRate(topology, host).GetBytesIn(batch_interval);
  }
  const double busy_cores = batch_seconds / ToSeconds(batch_interval);
  const double thread_count =
      std::max(std::min(2 * busy_cores, GetCoreCount() / 2), batch_seconds / kMaxPassSeconds);
  return std::min(static_cast<size_t>(std::ceil(thread_count)), topology.addresses.rack_count());
}

// On several machines a short probe_period usually falls back, and the ToRs' batches grow with it.
// A host that ran less than such a batch ahead would leave its link idle whenever its thread is
// late.
int64_t GetLeadBatchCount(const Topology& topology) {
  const Duration period = topology.settings.probe_period.value();
  if (ListMachines(topology).size() == 1) return 1;
  return std::max(topology.settings.max_probe_period.value_or(period), period) / period;
}

}  // namespace

HostRunner::HostRunner(const Fabric& fabric, const FlowTable& flows, uint64_t run_id,
                       Duration last_repair_time)
    : session_(fabric.topology(), flows, MakeTrafficOptions(fabric, run_id, last_repair_time)),
      host_loops_(fabric.topology().addresses.host_count()) {
  const Topology& topology = fabric.topology();
  const Duration batch_interval = topology.settings.batch_interval.value();
  const Duration lead_time = GetLeadBatchCount(topology) * batch_interval;
  const std::vector<HostIndex>& hosts = session_.GetActiveHosts();
  const size_t thread_count = ChooseThreadCount(topology, hosts);
  const size_t separate_class_count =
      hosts.empty() ? 0 : std::popcount(session_.FindHost(hosts.front())->GetSeparateClasses());
  // Each thread has its own descriptor table. Its last rack can exceed its share of the hosts.
  const size_t max_host_count =
      std::min(hosts.size(), hosts.size() / std::max<size_t>(thread_count, 1) + kMaxHostsPerRack);
  RaiseDescriptorLimit(max_host_count * (1 + separate_class_count) + thread_count +
                       kSpareDescriptorCount);

  const SendPhases phases(ComputeTopTier(topology), ResolveSendGroupCount(topology),
                          batch_interval);
  std::optional<RackId> previous_rack;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const HostIndex host = hosts[index];
    const HostLocation location = GetHostLocation(topology, host);
    const HostPortConfig& port = topology.switches[location.rack].host_ports[location.port];
    if (port.is_tap || ReadTapRecord(fabric.directory(), host)) {
      throw InputError(fmt::format("a flow uses host {}, a TAP port", host));
    }
    // The hosts of a rack share a thread.
    if (location.rack != previous_rack && index * thread_count >= loops_.size() * hosts.size()) {
      loops_.push_back(std::make_unique<HostLoop>(batch_interval, phases.GetHostCycle()));
    }
    previous_rack = location.rack;
    host_loops_[host] = loops_.back().get();
    loops_.back()->AddConnection(
        {*session_.FindHost(host), fabric.GetHostSocketPath(host), port.rate, lead_time},
        port.rate);
  }
}

TrafficOptions HostRunner::MakeTrafficOptions(const Fabric& fabric, uint64_t run_id,
                                              Duration last_repair_time) {
  const Topology& topology = fabric.topology();
  const std::vector<MachineAddress> machines = ListMachines(topology);
  const auto get_machine = [&](SwitchId id) -> uint32_t {
    return std::ranges::lower_bound(machines, topology.switches[id].endpoint.address) -
           machines.begin();
  };
  TrafficOptions options{.run_id = run_id,
                         .local_machine = get_machine(fabric.local_switches().front()),
                         .lead_batch_count = GetLeadBatchCount(topology),
                         .turn_packet_count = ResolveMaxRunPacketCount(topology),
                         .last_repair_time = last_repair_time,
                         .wake_host = [this](HostIndex host) { host_loops_[host]->Wake(); }};
  options.find_custody_status = [&fabric](RackId rack) {
    return fabric.IsLocal(rack) ? &fabric.GetSharedState(rack).counters().custody_status : nullptr;
  };
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    options.rack_machines.push_back(get_machine(rack));
  }
  return options;
}

void HostRunner::Start(TimePoint start_time) {
  session_.SetStartTime(start_time);
  const auto wake_descriptors = std::make_shared<std::vector<int>>();
  for (const auto& loop : loops_) wake_descriptors->push_back(loop->wake_descriptor());
  std::ranges::sort(*wake_descriptors);
  for (const std::unique_ptr<HostLoop>& loop : loops_) {
    threads_.Start([&loop, wake_descriptors](const std::stop_token& stop_token) {
      CreateDescriptorTable(*wake_descriptors);
      loop->Run(stop_token);
    });
  }
}

HostRecords HostRunner::Stop() {
  threads_.Stop();
  HostRecords records = session_.TakeRecords(GetMonotonicTime());
  for (const std::unique_ptr<HostLoop>& loop : loops_) {
    records.AddLateness(loop->lateness());
    records.thread_lateness.push_back(loop->lateness());
  }
  return records;
}

std::vector<Interval> HostRunner::ListStalls(TimePoint start_time) const {
  std::vector<Interval> stalls;
  for (const std::unique_ptr<HostLoop>& loop : loops_) {
    for (const auto& [begin, end] : loop->stalls())
      stalls.push_back({begin - start_time, end - start_time});
  }
  return stalls;
}

uint64_t HostRunner::GetSentCount() const {
  uint64_t count = 0;
  for (const std::unique_ptr<HostLoop>& loop : loops_) count += loop->sent_count();
  return count;
}

uint64_t HostRunner::GetReceivedCount() const {
  uint64_t count = 0;
  for (const std::unique_ptr<HostLoop>& loop : loops_) count += loop->received_count();
  return count;
}

}  // namespace suvi
