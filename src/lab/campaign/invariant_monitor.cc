#include "lab/campaign/invariant_monitor.h"

#include <algorithm>
#include <bit>

#include "core/runtime/switch_limits.h"
#include "lab/campaign/violation.h"
#include "management/topology/switch_labels.h"

namespace suvi {
namespace {

// Inspecting a switch costs as much as several batches.
constexpr uint64_t kBatchesPerInspection = 17;
constexpr size_t kRecentCopyCount = 40;

uint64_t HashCopyIdentity(const HeaderSample& sample) {
  uint64_t hash = 0;
  for (const uint64_t field : std::initializer_list<uint64_t>{
           sample.sequence, sample.transmit_timestamp, sample.ingress_incarnation,
           sample.destination_rack, sample.destination_port, sample.traffic_class}) {
    hash = MixBits(hash + field + 1);
  }
  return hash;
}

// Returns the classes in which the ToR `process` has accepted packets from `port`.
ClassSet GetAcceptedClasses(const SimulatedSwitch& process, HostPortIndex port) {
  ClassSet classes = 0;
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    if (process.shared_state().counters().host_classes[port][index].sent.packets.Get() > 0)
      classes |= GetClassBit(index);
  }
  return classes;
}

// `process` must have the setting ingress_buffer.
size_t GetIngressBound(const SimulatedSwitch& process, HostPortIndex port) {
  // A buffer with any room takes a whole run.
  const size_t packet_count =
      process.config().settings.ingress_buffer.value() + process.config().max_run_packet_count - 1;
  const size_t class_count = std::popcount(GetAcceptedClasses(process, port));
  // A class also takes packets that follow their flow, and a port learns a class only by reading.
  return class_count <= 1
             ? packet_count
             : class_count * (2 * packet_count + process.config().max_run_packet_count);
}

void CheckBounds(const SimulatedSwitch& process) {
  const SwitchConfig& config = process.config();
  const Settings& settings = config.settings;
  const SwitchCounters& counters = process.shared_state().counters();
  Require(counters.peak_flowlet_entries.Get() <= settings.flowlet_table_size,
          "{} has {} flowlet entries, more than flowlet_table_size", config.name,
          counters.peak_flowlet_entries.Get());
  const auto in_custody = static_cast<int64_t>(counters.GetInCustody());
  Require(in_custody >= 0, "{} has {} packets in custody", config.name, in_custody);
  if (settings.ingress_buffer && settings.hold_buffer) {
    size_t bound = *settings.hold_buffer;
    for (size_t port = 0; port < config.host_ports.size(); ++port) {
      bound += GetIngressBound(process, port);
    }
    Require(counters.GetInCustody() <= bound, "{} has {} packets in custody; its buffers hold {}",
            config.name, in_custody, bound);
  }
}

// `rack_count` includes the racks that the switch's configuration has lost. Each of
// `used_classes` has its own egress buffer.
void CheckHostPortBounds(const SimulatedSwitch& process, size_t rack_count, ClassSet used_classes) {
  const SwitchConfig& config = process.config();
  const Settings& settings = config.settings;
  if (!config.is_tor() || !(settings.ingress_buffer || settings.egress_buffer)) return;
  // Each channel may add one packet or run that is ready to a full egress buffer.
  const size_t egress_bound =
      std::popcount(used_classes) * (size_t{settings.egress_buffer.value_or(UINT32_MAX)} - 1 +
                                     (rack_count + 1) * config.max_run_packet_count);
  if (process.state() == ProcessState::kDead) return;
  for (const HostPortView& port : process.core().Inspect().host_ports) {
    Require(
        (!settings.ingress_buffer || port.ingress_packets <= GetIngressBound(process, port.port)) &&
            port.egress_packets <= egress_bound,
        "{} has {} packets from and {} for host port {}, more than its buffers hold", config.name,
        port.ingress_packets, port.egress_packets, port.port);
  }
}

}  // namespace

InvariantMonitor::InvariantMonitor(SimulatedFabric& fabric, BatchObserver next_observer)
    : fabric_(fabric),
      next_observer_(std::move(next_observer)),
      sample_cursors_(fabric.switches().size()) {
  fabric.SetBatchObserver([this](const SimulatedSwitch& process) {
    uint64_t& cursor = sample_cursors_[process.config().id];
    uint64_t read_end = cursor;
    cursor = process.shared_state().samples().ReadFrom(cursor, [&](const HeaderSample& sample) {
      CheckPath(process.config(), sample);
      recent_copies_.push_back({fabric_.now(), sample});
      if (recent_copies_.size() > kRecentCopyCount) recent_copies_.pop_front();
      ++read_end;
    });
    missed_sample_counts_[process.config().label] += cursor - read_end;
    CheckBounds(process);
    for (size_t port = 0; port < process.config().host_ports.size(); ++port) {
      used_classes_ |= GetAcceptedClasses(process, port);
    }
    if (++batch_count_ % kBatchesPerInspection == 0) {
      CheckHostPortBounds(process, fabric_.topology().addresses.rack_count(), used_classes_);
    }
    if (next_observer_) next_observer_(process);
  });
}

std::string InvariantMonitor::FormatRecentCopies(TimePoint time_zero) const {
  const Topology& topology = fabric_.topology();
  const SwitchLabels labels(topology);
  std::string text = "last copies on the wires:\n";
  for (const auto& [time, sample] : recent_copies_) {
    text += fmt::format(
        "  {:.6f} s: sequence {} for host {}:", ToSeconds(time - time_zero), sample.sequence,
        topology.addresses.GetHostIndex({sample.destination_rack, sample.destination_port}));
    const auto visited = std::span(sample.visited).first(sample.visited_count);
    SwitchId sender = 0;
    for (const SwitchLabel label : visited) {
      sender = labels.FindSwitch(label).value();
      text += " " + topology.switches[sender].name;
    }
    text +=
        fmt::format(" -> {}\n", topology.switches[GetNeighbor(topology, sender, sample.port)].name);
  }
  return text;
}

// The header's list of switches counts as evidence only because the wires confirm each step of it.
void InvariantMonitor::CheckPath(const SwitchConfig& config, const HeaderSample& sample) {
  const auto visited = std::span(sample.visited).first(sample.visited_count);
  const SwitchLabel neighbor = config.ports[sample.port].neighbor_label;
  Require(std::find(visited.begin(), visited.end(), neighbor) == visited.end(),
          "loop: {} sent a copy back to {}", config.name, config.ports[sample.port].neighbor_name);

  uint64_t path = HashCopyIdentity(sample);
  for (const SwitchLabel label : visited) path = MixBits(path + label + 1);
  Require(!visited.empty() && visited.back() == config.label &&
              (visited.size() == 1 || paths_.contains(path) ||
               missed_sample_counts_[visited[visited.size() - 2]]-- > 0),
          "{} sent a copy whose header lists switches that it did not visit", config.name);
  paths_.insert(MixBits(path + neighbor + 1));
}

}  // namespace suvi
