// A run without switches: the test writes what the wires, counters and hosts would have recorded.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/packet_digest.h"
#include "lab/check/evidence_collector.h"
#include "lab/check/fabric_state.h"
#include "lab/check/run_result.h"
#include "management/topology/clos.h"
#include "management/topology/fault_file.h"
#include "management/topology/name_index.h"
#include "management/topology/resolve.h"
#include "management/topology/switch_labels.h"

namespace suvi {

inline constexpr Duration kPeriod = std::chrono::milliseconds(10);
inline constexpr Rate kLinkRate = Rate::FromBitsPerSecond(8e6);

// Two pods of two ToRs and two planes, with one spine for each plane and two hosts for each rack.
inline Topology MakeTestTopology() {
  Topology topology = BuildClos({.pods = 2,
                                 .tors_per_pod = 2,
                                 .aggs_per_pod = 2,
                                 .spines_per_plane = 1,
                                 .hosts_per_rack = 2,
                                 .link_rate = kLinkRate,
                                 .spine_link_rate = kLinkRate});
  topology.settings.probe_period = kPeriod;
  topology.settings.batch_interval = kPeriod / 10;
  return topology;
}

// The switches of `groups[N]` are on the machine with address N + 2, and all others on machine 1.
inline Topology MakeTestTopology(const std::vector<std::vector<std::string_view>>& groups) {
  Topology topology = MakeTestTopology();
  for (TopologySwitch& node : topology.switches) {
    node.endpoint.address = 1;
    for (size_t index = 0; index < groups.size(); ++index) {
      if (std::ranges::count(groups[index], node.name) > 0) node.endpoint.address = index + 2;
    }
  }
  return topology;
}

class ScriptedRun {
 public:
  static constexpr TimePoint kStartTime{std::chrono::hours(1)};

  explicit ScriptedRun(Topology fabric = MakeTestTopology()) : topology(std::move(fabric)) {
    for (const SwitchConfig& config : MakeSwitchConfigs(topology, {})) {
      std::vector<uint8_t>& memory = memories_.emplace_back(SharedState::GetSize(config));
      states_.emplace_back(SharedState::Initialize(memory, config));
    }
    records.hosts.resize(topology.addresses.host_count());
    records.rack_load.resize(topology.addresses.rack_count());
    records.bucket_arrivals.resize(topology.addresses.rack_count());
    records.bin_width = kBinPeriods * kPeriod;
  }

  [[nodiscard]] SwitchId GetId(std::string_view name) const {
    return NameIndex(topology).GetSwitch(name);
  }
  [[nodiscard]] const SharedState& GetState(std::string_view name) const {
    return *states_[GetId(name)];
  }
  [[nodiscard]] SwitchCounters& GetCounters(std::string_view name) const {
    return states_[GetId(name)]->counters();
  }
  [[nodiscard]] LinkCounters& GetLinkCounters(std::string_view from, std::string_view to) const {
    return GetCounters(from).links[GetPort(GetId(from), GetId(to))];
  }
  [[nodiscard]] WireControl& GetControl(std::string_view from, std::string_view to) const {
    return GetControl(GetId(from), GetId(to));
  }
  [[nodiscard]] WireCounters& GetWireCounters(std::string_view from, std::string_view to) const {
    return states_[GetId(from)]->GetWireCounters(GetPort(GetId(from), GetId(to)));
  }
  [[nodiscard]] WireService& GetService(std::string_view name) const {
    return states_[GetId(name)]->service();
  }
  [[nodiscard]] TimePoint now() const { return kStartTime + period_count_ * kPeriod; }

  // Starts to collect, on the machine that has the switches for which `is_local` holds.
  void Start(
      CollectorOptions options = {},
      const std::function<bool(SwitchId)>& is_local = [](SwitchId) { return true; }) {
    std::vector<std::optional<SharedState>> states = states_;
    for (size_t id = 0; id < states.size(); ++id) {
      if (!is_local(id)) states[id].reset();
    }
    ServeWires();
    options.start_time = kStartTime;
    changes_.clear();
    options.read_changes = [this] {
      if (has_topology_changed()) {
        Log({.kind = ChangeKind::kTopologyStored,
             .value = ToSeconds(topology.settings.hold_timeout)});
      }
      return std::exchange(changes_, {});
    };
    collector_ = std::make_unique<EvidenceCollector>(topology, states, options);
  }

  // Calls `in_each_period` in each of `period_count` probe periods.
  void Advance(
      int period_count, const std::function<void()>& in_each_period = [] {}) {
    for (int period = 0; period < period_count; ++period) {
      in_each_period();
      ++period_count_;
      ServeWires();
      collector_->Poll(now());
    }
  }

  // The switches run for `period_count` periods, and the collector does not.
  void SkipPolls(int period_count) {
    for (int period = 0; period < period_count; ++period) {
      ++period_count_;
      ServeWires();
    }
  }

  // Switch `name` serves no wire, and so sends no probe, for the next `period_count` periods.
  void Stall(std::string_view name, int period_count) {
    resume_times_[GetId(name)] = now() + period_count * kPeriod;
  }
  // The same, but it serves its wires.
  void SkipProbes(std::string_view name, int period_count) {
    probe_times_[GetId(name)] = now() + period_count * kPeriod;
  }
  // The underlay loses every datagram of the link for the next `period_count` periods.
  void DropDatagrams(std::string_view from, std::string_view to, int period_count) {
    link_return_times_[FindLink(topology, GetId(from), GetId(to)).value()] =
        now() + period_count * kPeriod;
  }
  // A probe from `from` to `to` had this round trip. Its echo arrives now, `gap` after the last
  // one.
  void RecordRoundTrip(std::string_view from, std::string_view to, Duration round_trip,
                       Duration gap = kPeriod) {
    states_[GetId(from)]->service().late_echoes.Append(
        {now() - gap, now(), GetPort(GetId(from), GetId(to)), round_trip});
  }

  // Appends `change` to the action log, `lead_time` before now.
  void Log(ControlChange change, Duration lead_time = {}, bool is_finished = true) {
    change.begin = now() - lead_time;
    changes_.push_back(change);
    change.end = change.begin;
    if (is_finished) changes_.push_back(change);
  }
  [[nodiscard]] SwitchLabel GetLabel(std::string_view name) const {
    return SwitchLabels(topology).GetLabel(GetId(name));
  }
  // Another command sets the drain of switch `name`, or of its end of the link to `neighbor`.
  void SetDrain(bool is_drained, std::string_view name, std::string_view neighbor = "") {
    (neighbor.empty() ? states_[GetId(name)]->is_drained() : GetControl(name, neighbor).is_drained)
        .Set(is_drained);
    Log({.kind = ChangeKind::kDrain,
         .target = GetLabel(name),
         .peer = neighbor.empty() ? std::nullopt : std::optional(GetLabel(neighbor)),
         .value = is_drained ? 1.0 : 0.0});
  }
  // Gives switch `name` the configuration that `edit` makes of its initial one.
  void Reconfigure(std::string_view name, const std::function<void(SwitchConfig&)>& edit) {
    SwitchConfig config = MakeSwitchConfigs(topology, {})[GetId(name)];
    edit(config);
    states_[GetId(name)]->Reconfigure(config);
  }
  void StopWatchingWires() { collector_->StopWatchingWires(now()); }
  // What the driver reports in each poll after a change of the topology.
  void RecordSwitches(Duration hold_timeout, const std::vector<std::string_view>& removed = {},
                      Duration lead_time = {}) {
    const SwitchLabels labels(topology);
    const Duration time = now() - kStartTime - lead_time;
    for (size_t id = 0; id < states_.size(); ++id) {
      collector_->RecordSwitch(labels.GetLabel(id), *states_[id],
                               std::ranges::count(removed, topology.switches[id].name) == 0,
                               {hold_timeout, hold_timeout}, {time, time});
    }
  }
  void RecordActivity() { collector_->RecordActivity(now()); }

  // Another command injects a link fault, which only the action log shows.
  void InjectByCommand(std::string_view action, std::string_view target,
                       std::string_view value = "", Duration lead_time = {},
                       bool is_finished = true) {
    const Fault fault = ChangeWires(action, target, value);
    const SwitchLabels labels(topology);
    Log({.action = fault.action,
         .target = labels.GetLabel(fault.target),
         .peer = labels.GetLabel(fault.peer),
         .value = fault.value},
        lead_time, is_finished);
  }

  void Inject(std::string_view action, std::string_view target, std::string_view value = "") {
    collector_->BeginFault(MakeFault(action, target, value), now());
    collector_->EndFault(ChangeWires(action, target, value), now());
  }

  // Records a sampled packet on the wire from the last switch of `path` to `next_hop`. `edit` may
  // change the sample first.
  void Send(
      const std::vector<std::string_view>& path, std::string_view next_hop, std::string_view rack,
      uint64_t byte_count = 100,
      const std::function<void(HeaderSample&)>& edit = [](HeaderSample&) {}) {
    const SharedState& state = *states_[GetId(path.back())];
    HeaderSample sample{.time = now(),
                        .sequence = ++sequence_,
                        .destination_rack = GetId(rack),
                        .port = GetPort(GetId(path.back()), GetId(next_hop)),
                        .usable_ports = 0b11};
    const SwitchLabels labels(topology);
    for (const std::string_view name : path) {
      sample.visited[sample.visited_count++] = labels.GetLabel(GetId(name));
    }
    state.GetWireCounters(sample.port).tx_bytes.Add(byte_count);
    state.GetWireCounters(sample.port).tx_data_packets.Add();
    state.GetSendTimes(sample.port)[sample.destination_rack].Set(now());
    edit(sample);
    state.samples().Append(sample);
  }

  // Adds a flow that starts now and completes one period later, with matching totals everywhere.
  FlowIndex AddCompletedFlow(Flow flow, std::span<const Dependency> after = {},
                             std::string_view id = {}) {
    const auto count = static_cast<uint32_t>(flow.GetPacketCount());
    const Duration start = now() - kStartTime;
    records.senders.AddFlow(
        {start, start, start, start + kPeriod, start + kPeriod, count, FlowState::kCompleted});
    records.receivers.AddFlow({.received_packets = count});
    records.hosts[flow.source].sent_packets += count;
    records.hosts[flow.destination].received_packets += count;
    GetTorCounters(flow.source).accepted.Add(count);
    GetPortCounters(flow.source).accepted.Add(count);
    const FlowIndex index = flows.AddFlow(flow, after, id);
    AddConfirmations(index, count);
    AddDeliveries(index, count);
    return index;
  }

  // Each of these two changes the counts of a flow that have a part for its port or its bucket. In
  // the digests, each packet is the one with `sequence`.
  void AddConfirmations(FlowIndex index, int64_t count, uint16_t sequence = 0) {
    const HostIndex host = flows[index].source;
    GetTorCounters(host).confirmed.Add(count);
    GetTorCounters(host).bucket_confirmations[index % kCounterBucketCount].Add(
        count * GetPacketWeight(index << 16, sequence));
    GetPortCounters(host).confirmed.Add(count);
  }
  void AddDeliveries(FlowIndex index, int64_t count, uint16_t sequence = 0) {
    const HostIndex host = flows[index].destination;
    GetTorCounters(host).delivered.Add(count);
    GetPortCounters(host).delivered.Add(count);
    records.bucket_arrivals[GetHostLocation(topology, host).rack][index % kCounterBucketCount] +=
        count * GetPacketWeight(index << 16, sequence);
  }

  // Turns the last packet of a completed flow into one that its ToR gave up for `reason`.
  void LosePacket(FlowIndex index, LossReason reason) {
    const Flow& flow = flows[index];
    const auto get_tor_name = [&](HostIndex host) {
      return topology.switches[GetHostLocation(topology, host).rack].name;
    };
    Offer(get_tor_name(flow.source), get_tor_name(flow.destination), 1);
    records.senders[index].state = FlowState::kIncomplete;
    records.senders[index].finish = kNoTime;
    --records.receivers[index].received_packets;
    --records.hosts[flow.destination].received_packets;
    AddConfirmations(index, -1);
    GetTorCounters(flow.source).unconfirmed[reason].Add();
    GetPortCounters(flow.source).given_up.Add();
    AddDeliveries(index, -1);
  }

  // Turns the one packet that `tor` has lost into a frame that it never read.
  void MarkLossUnread(std::string_view tor) {
    SwitchCounters& counters = GetCounters(tor);
    counters.unconfirmed = counters.dropped = {};
    counters.accepted.Set(counters.accepted.Get() - 1);
  }

  // Records that rack `source` offers rack `destination` `byte_count` bytes in this period.
  void Offer(std::string_view source, std::string_view destination, uint64_t byte_count) {
    const size_t bin = period_count_ / kBinPeriods;
    for (std::vector<LoadBin>& bins : records.rack_load) bins.resize(bin + 1);
    records.rack_load[GetId(source)][bin].offered_bytes += byte_count;
    auto load = std::ranges::find_if(records.pair_loads, [&](const PairLoad& other) {
      return other.source == GetId(source) && other.destination == GetId(destination);
    });
    if (load == records.pair_loads.end()) {
      load = records.pair_loads.insert(load, {GetId(source), GetId(destination)});
    }
    load->offered_bytes.resize(bin + 1);
    load->offered_bytes[bin] += byte_count;
  }

  RunResult Finish(const std::vector<FaultRecord>& process_faults = {}) {
    return EvaluateRun(topology, flows, records, collector_->Finish(now(), process_faults), info);
  }

  Topology topology;
  FlowTable flows;
  HostRecords records;
  RunInfo info;
  // Called at each reading of the action log, which then has a new topology if it returns true.
  std::function<bool()> has_topology_changed = [] { return false; };

 private:
  Fault ChangeWires(std::string_view action, std::string_view target, std::string_view value) {
    const Fault fault = MakeFault(action, target, value);
    if (fault.is_link_fault()) {
      ApplyLinkFault(fault, true, GetControl(fault.target, fault.peer));
      ApplyLinkFault(fault, false, GetControl(fault.peer, fault.target));
    }
    return fault;
  }
  void ServeWires() {
    for (size_t id = 0; id < states_.size(); ++id) {
      if (now() < resume_times_[id]) continue;
      WireService& service = states_[id]->service();
      if (period_count_ > 0 && now() - service.last_time.Get() > kPeriod) {
        service.gaps.Append({service.last_time.Get(), now()});
      }
      service.last_time.Set(now());
      for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
        WireCounters& counters = states_[id]->GetWireCounters(port);
        if (now() >= probe_times_[id]) {
          counters.tx_bytes.Add();
          counters.tx_datagrams.Add();
        }
        const SwitchId neighbor = GetNeighbor(topology, id, port);
        if (now() < std::max({resume_times_[neighbor], probe_times_[neighbor],
                              link_return_times_[topology.switches[id].links[port]]})) {
          continue;
        }
        counters.last_arrival_time.Set(now());
        counters.last_echo_time.Set(now());
      }
    }
  }
  [[nodiscard]] Fault MakeFault(std::string_view action, std::string_view target,
                                std::string_view value) const {
    Fault fault = ParseFault(action, target, value, topology);
    fault.time = now() - kStartTime;
    return fault;
  }
  [[nodiscard]] PortIndex GetPort(SwitchId from, SwitchId to) const {
    const TopologyLink& link = topology.links[FindLink(topology, from, to).value()];
    return link.ports[link.switches[0] == from ? 0 : 1];
  }
  [[nodiscard]] WireControl& GetControl(SwitchId from, SwitchId to) const {
    return states_[from]->GetWireControl(GetPort(from, to));
  }
  [[nodiscard]] SwitchCounters& GetTorCounters(HostIndex host) const {
    return states_[GetHostLocation(topology, host).rack]->counters();
  }
  [[nodiscard]] HostPortCounters& GetPortCounters(HostIndex host) const {
    return GetTorCounters(host).host_ports[GetHostLocation(topology, host).port];
  }

  std::deque<std::vector<uint8_t>> memories_;
  std::vector<std::optional<SharedState>> states_;
  std::vector<ControlChange> changes_;
  std::unique_ptr<EvidenceCollector> collector_;
  std::map<SwitchId, TimePoint> resume_times_;
  std::map<SwitchId, TimePoint> probe_times_;
  std::map<uint32_t, TimePoint> link_return_times_;
  int period_count_ = 0;
  uint64_t sequence_ = 0;
};

// Returns the result of each machine of `topology`, in order of address, after `script`.
inline std::vector<RunResult> RunOnMachines(const Topology& topology,
                                            const std::function<void(ScriptedRun&)>& script) {
  std::vector<RunResult> parts;
  for (const MachineAddress address : ListMachines(topology)) {
    const auto is_local = [&](SwitchId id) { return GetMachine(topology, id) == address; };
    const auto is_remote = [&](HostIndex host) {
      return !is_local(GetHostLocation(topology, host).rack);
    };
    ScriptedRun run(topology);
    run.Start({}, is_local);
    script(run);
    HostRecords& records = run.records;
    for (HostIndex host = 0; host < records.hosts.size(); ++host) {
      if (is_remote(host)) records.hosts[host] = {};
    }
    for (size_t rack = 0; rack < records.bucket_arrivals.size(); ++rack) {
      if (!is_local(rack)) records.bucket_arrivals[rack] = {};
    }
    for (FlowIndex flow = 0; flow < run.flows.size(); ++flow) {
      if (is_remote(run.flows[flow].source)) records.senders[flow] = {};
      if (is_remote(run.flows[flow].destination)) records.receivers[flow] = {};
    }
    std::erase_if(records.gaps, [&](const SequenceGap& gap) {
      return is_remote(run.flows[gap.flow].destination);
    });
    std::erase_if(records.pair_loads, [&](const PairLoad& load) { return !is_local(load.source); });
    parts.push_back(run.Finish());
  }
  return parts;
}

// From rack tor-0-0 to rack tor-1-0.
inline constexpr Flow kInterPodFlow{.size_bytes = 14'000, .source = 0, .destination = 4};

}  // namespace suvi
