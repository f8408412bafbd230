#include "core/transport/fragment_gate.h"

#include "core/wire/fragment.h"

namespace suvi {
namespace {

// Linux has discarded a datagram that this many fragments have passed.
constexpr uint64_t kReassemblyDistance = 64;
// Covers a host's thread without a processor.
constexpr Duration kTimeout = std::chrono::milliseconds(500);
// The first covers the turn of a class with a minimum share on slow links, whose periods are long.
constexpr int kMinTimeoutPeriods = 100;
constexpr int kMaxTimeoutPeriods = 250;
// So many rounds of requests must omit a source, which loss alone does not explain.
constexpr int kMinUndescribedCount = 10;

// The ingress ToR must not give up the packets that wait.
Duration GetTimeout(const SwitchLimits& limits) {
  return std::min(std::clamp(kTimeout, kMinTimeoutPeriods * limits.probe_period,
                             kMaxTimeoutPeriods * limits.probe_period),
                  limits.give_up_timeout / 2);
}

// Linux has no such distance for IPv6, whose identifications have 32 bits.
bool IsCounted(const Packet& packet) { return packet.is_ipv4_fragment(); }

}  // namespace

FragmentGate::FragmentGate(SwitchContext& context, HostPortIndex port)
    : context_(context),
      stored_classes_(context.counters.fragments.open_classes[port]),
      inherited_classes_(stored_classes_),
      inheritance_end_time_(context.now + context.limits.give_up_timeout),
      period_time_(context.now) {}

bool FragmentGate::Source::CanPass(const Packet& packet) const {
  if (!IsCounted(packet) || open_datagrams.empty()) return true;
  if (IsOvertaken()) return open_datagrams.front().traffic_class == packet.traffic_class;
  // Two sockets can use one identification in turn, and the receiver would mix their datagrams.
  const auto fragment = IpPacket::Parse(Bytes(packet.ip_packet(), packet.ip_size));
  if (!fragment || fragment->is_later_fragment()) return true;
  const uint64_t hash = FragmentInfo(*fragment).datagram_hash;
  return std::ranges::none_of(open_datagrams, [&](const OpenDatagram& datagram) {
    return datagram.hash == hash && datagram.traffic_class != packet.traffic_class;
  });
}

FragmentGate::Source& FragmentGate::GetSource(SourceKey key) {
  const auto [entry, is_new] = sources_.try_emplace(key);
  Source& source = entry->second;
  if (!is_new) return source;
  source.slot_index = key.second % stored_classes_.size();
  source.fragment_count = kMaxOvertakingCount;
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    if ((inherited_classes_[source.slot_index] & GetClassBit(index)) != 0) {
      source.open_datagrams.push_back({.traffic_class = index});
    }
  }
  StoreUnfinishedClasses(source);
  return source;
}

void FragmentGate::StoreUnfinishedClasses(Source& source) {
  ClassSet open_classes = 0;
  for (const OpenDatagram& datagram : source.open_datagrams) {
    open_classes |= GetClassBit(datagram.traffic_class);
  }
  ClassSet classes = 0;
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    Lane& lane = source.lanes[index];
    uint32_t& lane_count = lane_counts_[source.slot_index][index];
    lane_count -= lane.is_unfinished ? 1 : 0;
    lane.is_unfinished = lane.unwritten_count > 0 || (open_classes & GetClassBit(index)) != 0;
    lane_count += lane.is_unfinished ? 1 : 0;
    if (lane_count > 0) classes |= GetClassBit(index);
  }
  stored_classes_[source.slot_index] = classes;
}

bool FragmentGate::TryPassSlowly(Packet* packet) {
  const SourceKey key(packet->source_rack, packet->sender);
  if (!IsCounted(*packet) && !sources_.contains(key)) return true;
  Source& source = GetSource(key);
  PacketQueue& held_packets = source.lanes[packet->traffic_class].held_packets;
  if (held_packets.empty() && source.CanPass(*packet)) {
    if (IsCounted(*packet)) RecordFragment(source, *packet);
    return true;
  }
  if (!source.has_held_packets()) {
    holding_sources_.push_back(&source);
    // The packet may have waited for its host's address. The rest leaves time for a request.
    const Duration wait =
        std::min(context_.now - packet->queue_time, GetTimeout(context_.limits) / 2);
    for (Lane& lane : source.lanes) lane.timers.held_time = std::max(lane.timers.held_time, wait);
  }
  held_packets.PushBack(packet);
  source.lanes[packet->traffic_class].held_count += packet->packet_count;
  return false;
}

void FragmentGate::RecordFragment(Source& source, const Packet& fragment) {
  const auto packet = IpPacket::Parse(Bytes(fragment.ip_packet(), fragment.ip_size));
  if (!packet) return;
  const FragmentInfo info(*packet);
  const TrafficClass traffic_class = fragment.traffic_class;
  ++source.fragment_count;
  ++source.lanes[traffic_class].unwritten_count;
  source.release_time = std::max(source.release_time, fragment.ready_time);
  source.lanes[traffic_class].timers = {};
  std::erase_if(source.open_datagrams, [&](const OpenDatagram& datagram) {
    return source.fragment_count - datagram.position >= kReassemblyDistance ||
           (datagram.hash ? *datagram.hash == info.datagram_hash
                          : datagram.traffic_class == traffic_class);
  });
  if (!info.is_last) {
    source.open_datagrams.push_back({info.datagram_hash, source.fragment_count, traffic_class});
  }
  StoreUnfinishedClasses(source);
}

void FragmentGate::FinishFragment(const Packet& fragment) {
  if (!IsCounted(fragment)) return;
  const auto entry = sources_.find({fragment.source_rack, fragment.sender});
  if (entry == sources_.end()) return;
  size_t& unwritten_count = entry->second.lanes[fragment.traffic_class].unwritten_count;
  // It is zero for a fragment that RemoveRack has returned or forgotten.
  if (unwritten_count > 0 && --unwritten_count == 0) StoreUnfinishedClasses(entry->second);
}

FragmentGate::HeldCounts FragmentGate::CountHeldPackets(RackId rack,
                                                        TrafficClass traffic_class) const {
  HeldCounts counts;
  for (auto entry = sources_.lower_bound({rack, 0});
       entry != sources_.end() && entry->first.first == rack; ++entry) {
    counts.entry_count += entry->second.lanes[traffic_class].held_packets.size();
    counts.packet_count += entry->second.lanes[traffic_class].held_count;
  }
  return counts;
}

std::set<std::pair<RackId, TrafficClass>> FragmentGate::ListHeldChannels() const {
  std::set<std::pair<RackId, TrafficClass>> channels;
  for (const Source* source : holding_sources_) {
    for (const Lane& lane : source->lanes) {
      if (const Packet* packet = lane.held_packets.front())
        channels.emplace(packet->source_rack, packet->traffic_class);
    }
  }
  return channels;
}

ClassSet FragmentGate::GetReadyClasses() const {
  ClassSet classes = 0;
  for (const Source* source : holding_sources_) {
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
      if (source->IsReady(index)) classes |= GetClassBit(index);
    }
  }
  return classes;
}

Packet* FragmentGate::PopPacket(TrafficClass traffic_class) {
  const auto entry = std::ranges::find_if(
      holding_sources_, [&](const Source* source) { return source->IsReady(traffic_class); });
  Source& source = **entry;
  holding_sources_.erase(entry);
  Packet* packet = source.lanes[traffic_class].held_packets.PopFront();
  source.lanes[traffic_class].held_count -= packet->packet_count;
  if (source.has_held_packets()) holding_sources_.push_back(&source);
  packet->ready_time = std::max(packet->ready_time, source.release_time);
  if (IsCounted(*packet)) RecordFragment(source, *packet);
  return packet;
}

void FragmentGate::RecordFragmentBits(RackId rack, TrafficClass request_class, uint64_t group,
                                      uint32_t bits) {
  const Duration timeout = GetTimeout(context_.limits);
  for (auto entry = sources_.lower_bound({rack, 0});
       entry != sources_.end() && entry->first.first == rack; ++entry) {
    const HostIndex source = entry->first.second;
    if (entry->second.lanes[request_class].held_packets.empty()) continue;
    const bool is_described = bits == 0 || GetFragmentGroup(source) == group;
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
      Timers& timers = entry->second.lanes[index].timers;
      const Duration gap = timers.held_time - std::exchange(timers.request_time, timers.held_time);
      if (is_described) {
        timers.undescribed_time = {};
        timers.is_abandoned =
            (bits & GetFragmentBit(source, index)) == 0 && timers.held_time >= timeout;
      } else {
        // While a prefix moves, the two ToRs can give an address to hosts of different groups.
        timers.undescribed_time += std::min(gap, timeout / kMinUndescribedCount);
        timers.is_abandoned |= timers.undescribed_time >= timeout;
      }
    }
  }
}

void FragmentGate::RemoveRack(RackId rack, PacketQueue& packets) {
  for (auto entry = sources_.lower_bound({rack, 0});
       entry != sources_.end() && entry->first.first == rack; entry = sources_.erase(entry)) {
    std::erase(holding_sources_, &entry->second);
    for (Lane& lane : entry->second.lanes) {
      lane.held_packets.Drain([&](Packet* packet) { packets.PushBack(packet); });
      lane.unwritten_count = 0;
    }
    entry->second.open_datagrams.clear();
    StoreUnfinishedClasses(entry->second);
  }
}

void FragmentGate::AdvanceTimers(SourceKey key, Source& source, const PortView& view) {
  const SwitchLimits& limits = context_.limits;
  // An outage of the rack, a stall of this process and a blocked host take at most this much.
  const Duration max_gap = GetTimeout(limits) / 2;
  const bool is_alive = view.is_rack_alive(key.first, context_.now - max_gap);
  const Duration elapsed_time = std::min(context_.now - period_time_, max_gap);
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    Lane& lane = source.lanes[index];
    if (!lane.is_unfinished) continue;
    Timers& timers = lane.timers;
    (is_alive ? timers.alive_time : timers.outage_time) += elapsed_time;
    if (is_alive && source.has_held_packets()) timers.held_time += elapsed_time;
    // A lane with held packets has its next fragment here, unless that waits for an identification,
    // as two lanes could for each other.
    const bool is_abandoned = lane.held_packets.empty()
                                  ? timers.is_abandoned
                                  : !source.IsOvertaken() && !source.IsReady(index) &&
                                        timers.held_time >= GetTimeout(limits);
    if (!is_abandoned && timers.alive_time < limits.give_up_timeout &&
        timers.outage_time < limits.give_up_timeout) {
      continue;
    }
    if (view.has_queued_fragment(key.first, key.second, index)) {
      timers = {};
      continue;
    }
    std::erase_if(source.open_datagrams,
                  [&](const OpenDatagram& datagram) { return datagram.traffic_class == index; });
    StoreUnfinishedClasses(source);
    source.release_time = std::max(source.release_time, context_.now);
  }
}

void FragmentGate::EndPeriod(const PortView& view) {
  if (context_.now >= inheritance_end_time_) {
    inheritance_end_time_ = kNever;
    inherited_classes_ = {};
    for (size_t index = 0; index < stored_classes_.size(); ++index) {
      if (lane_counts_[index] == PerClass<uint32_t>{}) stored_classes_[index] = 0;
    }
  }
  for (auto entry = sources_.begin(); entry != sources_.end();) {
    Source& source = entry->second;
    AdvanceTimers(entry->first, source, view);
    // A new source would inherit again.
    const bool is_idle = inherited_classes_[source.slot_index] == 0 && !source.has_held_packets() &&
                         std::ranges::none_of(source.lanes, &Lane::is_unfinished);
    entry = is_idle ? sources_.erase(entry) : std::next(entry);
  }
  period_time_ = context_.now;
}

}  // namespace suvi
