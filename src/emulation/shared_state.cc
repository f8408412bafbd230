#include "emulation/shared_state.h"

#include <algorithm>
#include <thread>

#include "base/errors.h"
#include "core/routing/route_table.h"

namespace suvi {
namespace {

constexpr const char* kLayoutError =
    "the switch's state file has another layout version or size; stop a fabric of another "
    "release with `suvi down`";

// Whether the low byte of the event's subject is a PortIndex.
bool HasPortSubject(EventKind kind) {
  return kind == EventKind::kLinkUp || kind == EventKind::kLinkDown ||
         kind == EventKind::kLinkDegraded || kind == EventKind::kLinkRecovered ||
         kind == EventKind::kLinkMtu;
}

// A value that a fault has set stays.
void FollowConfiguration(Rate previous_rate, Duration previous_delay, const PortConfig& link,
                         WireControl& control) {
  if (control.rate_bps.Get() == previous_rate.bits_per_second())
    control.rate_bps.Set(link.rate.bits_per_second());
  if (control.delay_ns.Get() == previous_delay.count()) control.delay_ns.Set(link.delay.count());
}

}  // namespace

struct SharedState::PortState {
  ConfiguredLink link;
  WireControl control;
  WireCounters wire_counters;
  LinkCounters link_counters;
  std::vector<RackSendTime> send_times;
};

size_t SharedState::GetSize(size_t port_count, size_t rack_count) {
  return sizeof(Header) + port_count * rack_count * sizeof(RackSendTime);
}

size_t SharedState::GetSize(const SwitchConfig& config) {
  return GetSize(config.ports.size(), config.addresses.rack_count());
}

SharedState SharedState::Initialize(MutableBytes memory, const SwitchConfig& config) {
  reinterpret_cast<Header*>(memory.data())->layout_version = kLayoutVersion;
  const SharedState state(memory);
  state.Reconfigure(config);
  return state;
}

SharedState::SharedState(MutableBytes memory)
    : header_(reinterpret_cast<Header*>(memory.data())), size_(memory.size()) {
  if (memory.size() < sizeof(Header) || header_->layout_version != kLayoutVersion) {
    throw OperationError(kLayoutError);
  }
}

size_t SharedState::GetRequiredSize(const SwitchConfig& config) const {
  return GetSize(std::max<size_t>(header_->max_port_count, config.ports.size()),
                 std::max<size_t>(header_->rack_count, config.addresses.rack_count()));
}

void SharedState::Reconfigure(const SwitchConfig& config) const {
  if (size_ < GetRequiredSize(config)) throw OperationError(kLayoutError);
  Counter& generation = header_->port_generation;
  if (generation.Get() % 2 == 0 && HasPorts(config)) return;
  generation.Set(generation.Get() | 1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::vector<PortState> removed_links = CopyRemovedLinks(config);
  std::array<PortIndex, UINT8_MAX + 1> new_ports;
  new_ports.fill(kRemovedPort);
  // Empty for the ports that stay as they are.
  std::vector<std::optional<PortState>> sources(config.ports.size());
  const bool has_more_racks = config.addresses.rack_count() > header_->rack_count;
  for (size_t port = 0; port < config.ports.size(); ++port) {
    const PortConfig& link = config.ports[port];
    const std::optional<PortIndex> previous_port =
        FindLink(link.neighbor_label, kMaxLinksPerSwitch);
    if (!previous_port) {
      // The far end may remember a drain from before the link's removal, or from earlier state.
      sources[port]
          .emplace(PortState())
          .link_counters.drain_memory_periods.Set(kDrainMemoryPeriods);
      continue;
    }
    new_ports[*previous_port] = port;
    const ConfiguredLink& previous = header_->links[*previous_port];
    if (has_more_racks || *previous_port != port || previous.rate != link.rate ||
        previous.delay != link.delay) {
      sources[port] = CopyPort(*previous_port);
    }
  }
  const size_t rack_count = std::max<size_t>(header_->rack_count, config.addresses.rack_count());
  const bool is_new = header_->rack_count == 0;
  header_->max_port_count = std::max<size_t>(header_->max_port_count, config.ports.size());
  // New memory is zero, and WritePort would touch all its pages.
  if (!is_new) header_->rack_count = rack_count;
  for (size_t port = 0; port < sources.size(); ++port) {
    if (sources[port]) WritePort(port, config.ports[port], *sources[port]);
  }
  header_->rack_count = rack_count;
  header_->port_count = config.ports.size();
  ForgetRemovedLinks();
  for (size_t port = sources.size(); const PortState& removed : removed_links) {
    if (port == kMaxLinksPerSwitch) break;
    const ConfiguredLink& link = removed.link;
    WritePort(port++,
              {.neighbor_label = link.neighbor_label, .rate = link.rate, .delay = link.delay},
              removed);
  }
  for (Event& event : counters().events.entries()) {
    if (HasPortSubject(event.kind))
      event.subject = (event.subject & ~0xffU) | new_ports[event.subject & 0xff];
  }
  for (LinkMismatch& mismatch : counters().mismatches.entries())
    mismatch.port = new_ports[mismatch.port];
  generation.Add();
}

void SharedState::UpdateLinks(const SwitchConfig& config) const {
  for (size_t port = 0; port < config.ports.size(); ++port) {
    const PortConfig& link = config.ports[port];
    ConfiguredLink& configured = header_->links[port];
    FollowConfiguration(configured.rate, configured.delay, link, GetWireControl(port));
    configured.rate = link.rate;
    configured.delay = link.delay;
  }
}

void SharedState::ForgetRemovedLinks() const {
  for (size_t port = header_->port_count; port < kMaxLinksPerSwitch; ++port) {
    if (!header_->links[port].is_valid.Get()) continue;
    counters().links[port] = {};
    header_->links[port].is_valid.Set(false);
  }
}

void SharedState::AccessPorts(const std::function<void()>& access) const {
  // Reconfigure takes microseconds, unless its process has died or is paused.
  constexpr int kMaxAttemptCount = 500;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (const uint64_t generation = header_->port_generation.Get(); generation % 2 == 0) {
      access();
      std::atomic_thread_fence(std::memory_order_seq_cst);
      if (header_->port_generation.Get() == generation) return;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  access();
}

bool SharedState::HasPorts(const SwitchConfig& config) const {
  const auto is_same_link = [](const ConfiguredLink& link, const PortConfig& port) {
    return link.neighbor_label == port.neighbor_label && link.rate == port.rate &&
           link.delay == port.delay;
  };
  return config.addresses.rack_count() <= header_->rack_count &&
         std::ranges::equal(std::span(header_->links).first(header_->port_count), config.ports,
                            is_same_link);
}

std::vector<SharedState::PortState> SharedState::CopyRemovedLinks(
    const SwitchConfig& config) const {
  std::vector<PortState> links;
  for (size_t port = 0; port < kMaxLinksPerSwitch; ++port) {
    const ConfiguredLink& link = header_->links[port];
    if (!link.is_valid.Get() ||
        std::ranges::count(config.ports, link.neighbor_label, &PortConfig::neighbor_label) > 0) {
      continue;
    }
    PortState& removed = links.emplace_back(CopyPort(port));
    // An unused port may have no memory for it.
    removed.send_times.clear();
    removed.control.is_drained.SetLeaseEnd({});
    LinkCounters& gauges = removed.link_counters;
    gauges.is_up = gauges.is_degraded = gauges.queue_bytes = gauges.mismatch_number = {};
  }
  return links;
}

std::optional<SwitchLabel> SharedState::FindNeighbor(size_t port) const {
  if (port >= header_->port_count || !header_->links[port].is_valid.Get()) return std::nullopt;
  return header_->links[port].neighbor_label;
}

std::optional<PortIndex> SharedState::FindPort(SwitchLabel neighbor) const {
  return FindLink(neighbor, header_->port_count);
}

std::optional<PortIndex> SharedState::FindLink(SwitchLabel neighbor, size_t end) const {
  for (size_t port = 0; port < end; ++port) {
    const ConfiguredLink& link = header_->links[port];
    if (link.is_valid.Get() && link.neighbor_label == neighbor) return port;
  }
  return std::nullopt;
}

SharedState::PortState SharedState::CopyPort(PortIndex port) const {
  const std::span<RackSendTime> send_times =
      port < header_->max_port_count ? GetSendTimes(port) : std::span<RackSendTime>();
  return {header_->links[port],
          GetWireControl(port),
          GetWireCounters(port),
          counters().links[port],
          {send_times.begin(), send_times.end()}};
}

// If the process dies in here, the next start takes the link for a new one.
void SharedState::WritePort(PortIndex port, const PortConfig& link,
                            const PortState& previous) const {
  ConfiguredLink& configured = header_->links[port];
  configured.is_valid.Set(false);
  WireControl control = previous.control;
  FollowConfiguration(previous.link.rate, previous.link.delay, link, control);
  GetWireControl(port) = control;
  GetWireCounters(port) = previous.wire_counters;
  counters().links[port] = previous.link_counters;
  const std::span<RackSendTime> send_times =
      port < header_->max_port_count ? GetSendTimes(port) : std::span<RackSendTime>();
  std::fill(std::ranges::copy(previous.send_times, send_times.begin()).out, send_times.end(),
            RackSendTime());
  configured = {{}, link.neighbor_label, link.rate, link.delay};
  configured.is_valid.Set(true);
}

void ApplyLinkFault(const Fault& fault, bool is_target_end, WireControl& control) {
  switch (fault.action) {
    case FaultAction::kCut:
    case FaultAction::kHeal:
      control.is_outgoing_cut.Set(fault.action == FaultAction::kCut);
      control.is_incoming_cut.Set(fault.action == FaultAction::kCut);
      break;
    case FaultAction::kCutOneWay:
      (is_target_end ? control.is_outgoing_cut : control.is_incoming_cut).Set(true);
      break;
    case FaultAction::kSetRate:
      control.rate_bps.Set(fault.value);
      break;
    case FaultAction::kSetDelay:
      control.delay_ns.Set(FromSeconds(fault.value).count());
      break;
    case FaultAction::kSetLoss:
      control.loss_fraction.Set(fault.value);
      break;
    default:
      break;
  }
}

}  // namespace suvi
