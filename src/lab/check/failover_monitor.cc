#include "lab/check/failover_monitor.h"

#include <algorithm>

#include "lab/check/separation.h"

namespace suvi {
namespace {

// Keeps one record for each `since` among those from `first` on: the one with the latest send.
void KeepLatest(std::vector<FailoverRecord>& records, size_t first, const FailoverRecord& record) {
  for (size_t index = first; index < records.size(); ++index) {
    if (records[index].since != record.since) continue;
    if (record.last_send > records[index].last_send) records[index] = record;
    return;
  }
  records.push_back(record);
}

}  // namespace

void FailoverMonitor::Update(const FabricState& state, Duration earliest_time, Duration now) {
  const Separation separation(state);
  for (const WireIndex wire : fabric_.wires) {
    const SwitchId sender = GetSender(fabric_.topology, wire);
    const bool can_be_invalid =
        state.IsRunning(sender) && (!state.IsAlive(wire) || separation.IsArticulationPoint(sender));
    if (!can_be_invalid && !invalid_wires_.contains(wire)) continue;

    const size_t reach = FindInvalidRacks(state, separation, wire);
    UpdateWire(wire, invalid_wires_[wire], reach, earliest_time, now);
    if (std::ranges::count(is_invalid_, 1) == 0) invalid_wires_.erase(wire);
  }
}

void FailoverMonitor::Poll() {
  for (auto& [wire, entry] : invalid_wires_) ReadSends(wire, entry);
}

std::vector<FailoverRecord> FailoverMonitor::Finish(Duration now) {
  Poll();
  for (auto& [wire, entry] : invalid_wires_) {
    CloseRacks(
        entry, [](RackId) { return true; }, now);
  }
  return std::move(records_);
}

size_t FailoverMonitor::FindInvalidRacks(const FabricState& state, const Separation& separation,
                                         WireIndex wire) {
  const SwitchId sender = GetSender(fabric_.topology, wire);
  const bool is_alive = state.IsAlive(wire);
  const SwitchId side =
      is_alive ? separation.GetSide(sender, GetReceiver(fabric_.topology, wire)) : 0;
  is_invalid_.assign(fabric_.topology.addresses.rack_count(), 0);
  size_t reach = 0;
  const size_t id_count = is_alive ? fabric_.topology.switches.size() : is_invalid_.size();
  for (size_t id = 0; id < id_count; ++id) {
    if (id == sender || !separation.AreConnected(sender, id)) continue;
    if (is_alive && separation.GetSide(sender, id) == side) {
      ++reach;
    } else if (id < is_invalid_.size()) {
      is_invalid_[id] = 1;
    }
  }
  return reach;
}

void FailoverMonitor::UpdateWire(WireIndex wire, InvalidWire& entry, size_t reach,
                                 Duration earliest_time, Duration now) {
  entry.since.resize(is_invalid_.size(), kNoTime);
  // A further failure behind the hop, or of the hop, can destroy the withdrawal that was on its
  // way, so it starts a new interval.
  const bool has_failed_again = reach < entry.reach;
  ReadSends(wire, entry);
  CloseRacks(
      entry, [&](RackId rack) { return has_failed_again || is_invalid_[rack] == 0; },
      earliest_time);
  entry.reach = reach;
  for (size_t rack = 0; rack < is_invalid_.size(); ++rack) {
    if (is_invalid_[rack] == 0) {
      entry.since[rack] = kNoTime;
    } else if (has_failed_again || entry.since[rack] == kNoTime) {
      entry.since[rack] = now;
      entry.polled_packet_count.reset();
    }
  }
}

void FailoverMonitor::ReadSends(WireIndex wire, InvalidWire& entry) {
  const uint64_t packet_count = fabric_.GetCounters(wire).tx_data_packets.Get();
  if (entry.polled_packet_count == packet_count) return;
  entry.polled_packet_count = packet_count;

  const size_t first = entry.sends.size();
  for (size_t rack = 0; rack < entry.since.size(); ++rack) {
    const Duration since = entry.since[rack];
    if (since == kNoTime) continue;
    const Duration last_send = fabric_.GetLastSend(wire, rack);
    // A wire that was idle well before the failure has nothing to fail over.
    if (last_send < std::max(since - kFailoverPeriods * fabric_.probe_period(), Duration::zero())) {
      continue;
    }
    KeepLatest(entry.sends, first,
               {.wire = wire,
                .rack = static_cast<RackId>(rack),
                .is_hop_dead = entry.reach == 0,
                .since = since,
                .last_send = last_send});
  }
}

template <typename Predicate>
void FailoverMonitor::CloseRacks(InvalidWire& entry, Predicate is_closed, Duration until) {
  size_t first = records_.size();
  for (FailoverRecord& send : entry.sends) {
    if (!is_closed(send.rack)) continue;
    send.until = until;
    if (send.last_send <= until) KeepLatest(records_, first, send);
    // A late send stays, because a delay can exempt a later one and not this one.
    if (send.last_send - send.since > kFailoverPeriods * fabric_.probe_period()) {
      first = records_.size();
    }
    // The other racks' sends may have been hidden by this one, so they are read again.
    entry.polled_packet_count.reset();
  }
  std::erase_if(entry.sends, [&](const FailoverRecord& send) { return is_closed(send.rack); });
}

}  // namespace suvi
