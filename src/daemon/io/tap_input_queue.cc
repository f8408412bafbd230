#include "daemon/io/tap_input_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/system_time.h"

namespace suvi {
namespace {

// CoDel's interval, which should exceed the round trip of most flows.
constexpr Duration kSignalInterval = std::chrono::milliseconds(25);
// The slot of a small frame is at most this many times its charge.
constexpr size_t kMaxSlotOverhead = 6;
// A full-size frame's charge over that of any frame of kUnpausedQueue with the host's own address.
constexpr size_t kOwnChargeDivisor = kMaxSocketlessBacklog / kTapQueueLength;
// A full queue drops this fraction of its capacity at once, to pay for the search over all flows.
constexpr size_t kOverflowDivisor = 64;
// A class loses nothing to a higher one while it has at most this fraction of the capacity.
constexpr size_t kProtectedSizeDivisor = 16;
// Beyond this many flows, a new one has no priority, unless it is that of ARP. That bounds the
// number of empty flows.
constexpr size_t kMaxPriorityFlowCount = 1024;
// Bounds the work of FindEarlierFlow. Nearly every flow in old_flows has a backlog.
constexpr size_t kMaxSearchedFlowCount = 8;
// Each class leaves this fraction of the store's slots to the next higher one.
constexpr size_t kClassReserveDivisor = 12;
constexpr size_t kMaxNeighborFrameCount = 16;
// The rest of a longer interval between two reads counts toward no timeout of a datagram.
constexpr Duration kMaxReadInterval = kFragmentTimeout / 2;

}  // namespace

TapInputQueue::TapInputQueue(const Limits& limits, FlowFilter can_accept_flow,
                             const PortStorage& storage, DestinationFunction get_destination,
                             const ClassPlan& classes)
    : limits_(limits),
      can_accept_flow_(std::move(can_accept_flow)),
      get_destination_(std::move(get_destination)),
      classes_(classes),
      max_frame_count_(limits.capacity / GetCharge(0)),
      store_(storage, limits.max_frame_size,
             max_frame_count_ + limits.capacity / (limits.max_frame_size / kOwnChargeDivisor)) {
  for (Slot* slot : store_.Recover()) RecoverSlot(slot);
  AppendFragments(held_fragments_.ReleaseResumed());
  AddInterruptedRead(last_push_time_ == TimePoint() ? GetMonotonicTime() : last_push_time_);
}

void TapInputQueue::AddInterruptedRead(TimePoint now) {
  if (const auto read = store_.GetInterruptedRead()) AddFrames(read->first, read->second, now);
}

void TapInputQueue::RecoverSlot(Slot* slot) {
  last_push_time_ = slot->push_time;
  const std::optional<IpPacket> packet = ParseIpFrame(store_.GetFrame(*slot));
  const TrafficClass traffic_class = packet ? classes_.Classify(*packet) : kControlClass;
  if (Flow* flow = FindFrameFlow(packet, traffic_class, slot->queue_index)) {
    return AppendEntry(*flow, packet ? GetFlowKey(*packet) : FlowKey(), slot, traffic_class);
  }
  if (packet->is_later_fragment()) {
    FlowKey key = GetFlowKey(*packet);
    key.source_port = slot->source_port;
    key.destination_port = slot->destination_port;
    const size_t destination = get_destination_(key);
    if (open_datagrams_.Reopen(*packet, key, slot->queue_index, destination, fragment_time_) &&
        (!HasPorts(key.protocol) || key != RemovePorts(key))) {
      MatchFragment(*packet, slot->queue_index);
      return AppendFragments(held_fragments_.Add(
          {key, slot}, *packet, HeldFragments::Role::kResumed, destination, fragment_time_));
    }
  }
  AddFragment(slot, *packet, MatchFragment(*packet, slot->queue_index));
}

size_t TapInputQueue::GetCharge(size_t frame_size, size_t packet_count) const {
  return std::max(frame_size, packet_count * (limits_.max_frame_size / kMaxSlotOverhead));
}

size_t TapInputQueue::GetCharge(const FlowKey& key, size_t queue_index, size_t frame_size,
                                size_t packet_count) const {
  // The tail of a frame above max_frame_size takes memory beyond its slot.
  if (queue_index == kUnpausedQueue && limits_.host.Contains(key.source) &&
      frame_size <= packet_count * limits_.max_frame_size) {
    return packet_count * (limits_.max_frame_size / kOwnChargeDivisor);
  }
  return GetCharge(frame_size, packet_count);
}

bool TapInputQueue::MustYieldSpace(size_t queue_index) const {
  const size_t reserve = queue_classes_[queue_index] * max_frame_count_ / kClassReserveDivisor;
  return backlogs_[queue_index] > 0 &&
         store_.frame_count() - unpaused_frame_count_ + reserve >= max_frame_count_;
}

bool TapInputQueue::ReserveRead() {
  // If the file cannot grow, a flood must leave half of it to the senders that wait.
  while (!empty() && !store_.ReserveRead()) {
    if (2 * unpaused_frame_count_ <= store_.frame_count()) return false;
    DropFromLargestFlows();
  }
  return true;
}

bool TapInputQueue::HasFrameBefore(uint64_t serial) const {
  return (has_kept_read() && store_.next_serial() < serial) ||
         held_fragments_.HasFragmentBefore(serial) ||
         std::ranges::any_of(flows_, [&](const auto& entry) {
           const Flow& flow = *entry.second;
           return !flow.entries.empty() && flow.entries.front()->serial < serial;
         });
}

TapInputQueue::Flow* TapInputQueue::FindEarlierFragment(const Flow& flow) const {
  if (flow.fragment_count == 0) return nullptr;
  FragmentKey key = GetFragmentKey(flow, flow.entries.front());
  if (!fragments_.contains(key)) return nullptr;
  std::get<2>(key) = 0;
  Flow* oldest = fragments_.lower_bound(key)->second;
  return oldest != &flow ? oldest : nullptr;
}

bool TapInputQueue::HasAcceptedFlow() const {
  const auto is_accepted = [&](const Flow& flow) {
    return (!flow.entries.empty() || flow.role == Role::kRepresentative) && IsAccepted(flow);
  };
  if (has_kept_read() && store_.frame_count() == store_.unqueued_count()) return true;
  return !empty() && std::ranges::any_of(class_flows_, [&](const ClassFlows& flows) {
    return std::ranges::any_of(flows.new_flows, is_accepted) ||
           std::ranges::any_of(flows.old_flows, is_accepted);
  });
}

FlowKey TapInputQueue::GetScheduledKey(const FlowKey& key, bool can_merge) const {
  if (merged_counts_.empty() && flows_.size() < kMaxPriorityFlowCount) return key;
  if (merged_counts_.contains(key)) return RemovePorts(key);
  if (!can_merge || flows_.contains(key)) return key;
  const auto shared = flows_.find(RemovePorts(key));
  const bool is_merging = shared != flows_.end() && shared->second->merged_count > 0;
  return is_merging || flows_.size() >= kMaxPriorityFlowCount ? RemovePorts(key) : key;
}

TapInputQueue::Flow& TapInputQueue::GetFlow(FlowKey key, TrafficClass traffic_class) {
  const auto [entry, is_inserted] = flows_.try_emplace(key);
  FlowList::iterator& flow = entry->second;
  FlowList& new_flows = class_flows_[traffic_class].new_flows;
  if (is_inserted) {
    if (free_flows_.empty()) free_flows_.push_back({.entries = std::pmr::list<Entry>(&memory_)});
    flow = free_flows_.begin();
    flow->is_new = flows_.size() <= kMaxPriorityFlowCount || key == FlowKey();
    flow->traffic_class = traffic_class;
    flow->key = key;
    flow->lane_index = GetLaneIndex(key);
    flow->deficit = static_cast<ptrdiff_t>(limits_.quantum);
    GetList(*flow).splice(GetList(*flow).end(), free_flows_, flow);
    listed_classes_ |= GetClassBit(traffic_class);
  } else if (flow->entries.empty()) {
    if (flow->traffic_class != traffic_class) ChangeClass(flow, traffic_class);
    if (!flow->is_new && flow->deficit > 0) {
      new_flows.splice(new_flows.end(), GetList(*flow), flow);
      flow->is_new = true;
    }
  }
  // The ToR waits only briefly for an ARP reply.
  if (key == FlowKey() && flow->is_new) {
    GetList(*flow).splice(GetList(*flow).begin(), GetList(*flow), flow);
  }
  return *flow;
}

void TapInputQueue::ChangeClass(FlowList::iterator flow, TrafficClass traffic_class) {
  FlowList& list = flow->role == Role::kSuspended
                       ? class_flows_[flow->traffic_class].suspended_flows.at(flow->destination)
                       : GetList(*flow);
  ResumeNextFlow(flow);
  flow->traffic_class = traffic_class;
  flow->is_new = false;
  GetList(*flow).splice(GetList(*flow).end(), list, flow);
  listed_classes_ |= GetClassBit(traffic_class);
  idle_classes_ = 0;
}

// Frames without an IP packet share the empty key.
TapInputQueue::Flow* TapInputQueue::FindFrameFlow(std::optional<IpPacket> packet,
                                                  TrafficClass traffic_class, size_t queue_index) {
  queue_classes_[queue_index] = traffic_class;
  if (packet && packet->is_fragment()) return nullptr;
  const FlowKey key = packet ? GetFlowKey(*packet) : FlowKey();
  open_datagrams_.AddOtherFrame(queue_index);
  if (!held_fragments_.empty()) AppendFragments(held_fragments_.ReleaseBefore(key));
  bool can_merge = queue_index == kUnpausedQueue && limits_.host.Contains(key.source);
  if (can_merge) {
    // A shared Flow is one FIFO, so it takes no flow of another class.
    const auto shared = flows_.find(RemovePorts(key));
    can_merge = shared == flows_.end() || shared->second->entries.empty() ||
                shared->second->traffic_class == traffic_class;
  }
  return &GetFlow(GetScheduledKey(key, can_merge), traffic_class);
}

OpenDatagrams::Match TapInputQueue::MatchFragment(IpPacket packet, size_t queue_index) {
  return open_datagrams_.AddFragment(packet, queue_index, get_destination_(GetFlowKey(packet)),
                                     fragment_time_);
}

void TapInputQueue::AddFragment(Slot* slot, IpPacket packet, const OpenDatagrams::Match& match) {
  const HeldFragments::Role role = match.begins_datagram && slot->queue_index != kUnpausedQueue
                                       ? HeldFragments::Role::kFirst
                                       : HeldFragments::Role::kOther;
  AppendFragments(held_fragments_.Add({match.key, slot}, packet, role, get_destination_(match.key),
                                      fragment_time_));
}

void TapInputQueue::AdvanceFragmentTime(TimePoint now) {
  if (now > last_read_time_) fragment_time_ += std::min(now - last_read_time_, kMaxReadInterval);
  last_read_time_ = now;
}

void TapInputQueue::ExpireDatagrams(size_t queue_index, TimePoint now, bool has_paused_queue) {
  AdvanceFragmentTime(now);
  const bool has_backlog = has_paused_queue || !fragments_.empty() || GetYieldingQueues().any();
  open_datagrams_.Expire(queue_index, fragment_time_);
  if (!held_fragments_.empty())
    AppendFragments(held_fragments_.Expire(queue_index, fragment_time_, has_backlog));
}

void TapInputQueue::ReleaseHeldFragments() {
  while (!held_fragments_.empty()) AppendFragments(held_fragments_.ReleaseAny());
}

void TapInputQueue::AppendFragments(const HeldFragments::Fragments& fragments) {
  for (const auto& [key, slot] : fragments) {
    const TrafficClass traffic_class = classes_.ClassifyFrame(store_.GetFrame(*slot));
    Flow& flow = GetFlow(GetScheduledKey(key, /*can_merge=*/false), traffic_class);
    flow.destination = get_destination_(key);
    AppendEntry(flow, key, slot, traffic_class);
    fragments_.emplace(GetFragmentKey(flow, flow.entries.back()), &flow);
    ++flow.fragment_count;
  }
}

void TapInputQueue::AppendEntry(Flow& flow, const FlowKey& key, Slot* slot,
                                TrafficClass traffic_class) {
  // A drop can have emptied the flow since GetFlow.
  if (flow.entries.empty() && flow.traffic_class != traffic_class) {
    ChangeClass(flows_.at(flow.key), traffic_class);
  }
  flow.entries.push_back(
      {slot, ++last_position_, traffic_class, key.source_port, key.destination_port});
  if (key != flow.key) {
    ++merged_counts_[key];
    ++flow.merged_count;
  }
  idle_classes_ &= ~GetClassBit(traffic_class);
  const size_t charge =
      GetCharge(flow.key, slot->queue_index, slot->frame_size, slot->packet_count);
  backlogs_[slot->queue_index] += charge;
  if (slot->queue_index == kUnpausedQueue) {
    flow.unpaused_size += charge;
    unpaused_frame_count_ += slot->packet_count;
  } else {
    lane_loads_[flow.lane_index].backlog += charge;
  }
}

size_t TapInputQueue::Push(const VirtioHeader& header, Bytes buffer, TimePoint now,
                           size_t queue_index) {
  const FrameSegmenter read(header, buffer);
  store_.FinishRead(read, buffer.size());
  AdvanceFragmentTime(now);
  AddFrames(read, queue_index, now);
  return read.frame_count();
}

void TapInputQueue::AddFrames(const FrameSegmenter& read, size_t queue_index, TimePoint now) {
  const bool is_unpaused = queue_index == kUnpausedQueue;
  if (queue_index == kDiscardQueue ||
      (is_unpaused &&
       std::max(read.buffer().size(), read.frame_count() * GetCharge(0)) > limits_.capacity)) {
    while (store_.unqueued_count() > 0) store_.Refuse(read);
    return;
  }
  const std::optional<IpPacket> packet = ParseIpFrame(read.buffer());
  const TrafficClass traffic_class = packet ? classes_.Classify(*packet) : kControlClass;
  Flow* flow = FindFrameFlow(packet, traffic_class, queue_index);
  const OpenDatagrams::Match match =
      flow != nullptr ? OpenDatagrams::Match{packet ? GetFlowKey(*packet) : FlowKey()}
                      : MatchFragment(*packet, queue_index);
  // The core drops a frame above the MTU, and so does the store.
  size_t max_count = read.GetFrameSize(0) <= limits_.max_frame_size ? read.GetMaxRunCount() : 1;
  if (max_count > 1)
    max_count = std::min(max_count, run_policy_.get_max_count(match.key, traffic_class));
  while (store_.unqueued_count() > 0) {
    const size_t count = read.GetRunCount(read.frame_count() - store_.unqueued_count(), max_count);
    const size_t charge =
        GetCharge(match.key, queue_index, store_.GetNextFrameSize(read, count), count);
    while (is_unpaused && backlogs_[kUnpausedQueue] > 0 &&
           backlogs_[kUnpausedQueue] + charge > limits_.capacity) {
      DropFromLargestFlows();
    }
    Slot* slot = store_.Add(read, queue_index, now, match.key, count);
    if (slot != nullptr) {
      if (!packet || (packet->is_ipv6() && IsNeighborDiscovery(packet->bytes()))) {
        if (neighbor_slots_.size() == kMaxNeighborFrameCount) {
          neighbor_slots_.erase(neighbor_slots_.begin());
        }
        neighbor_slots_.push_back(slot);
      }
      flow != nullptr ? AppendEntry(*flow, match.key, slot, traffic_class)
                      : AddFragment(slot, *packet, match);
    } else if (!is_unpaused) {
      store_.KeepRead(read);
      return ReleaseHeldFragments();
    } else {
      backlogs_[kUnpausedQueue] > 0 ? DropFromLargestFlows() : store_.Refuse(read);
    }
  }
}

bool TapInputQueue::SuspendFlow(FlowList& list) {
  Flow& flow = list.front();
  if (flow.role == Role::kRepresentative) return false;
  flow.destination = get_destination_(flow.key);
  const auto [entry, is_first] =
      class_flows_[flow.traffic_class].suspended_flows.try_emplace(flow.destination);
  flow.role = is_first ? Role::kRepresentative : Role::kSuspended;
  if (!is_first) entry->second.splice(entry->second.end(), list, list.begin());
  return !is_first;
}

void TapInputQueue::ResumeIfEmpty(FlowList::iterator flow) {
  if (flow->role == Role::kSuspended && flow->entries.empty()) {
    ChangeClass(flow, flow->traffic_class);
  }
}

void TapInputQueue::ResumeNextFlow(FlowList::iterator flow) {
  if (std::exchange(flow->role, Role::kOrdinary) != Role::kRepresentative) return;
  std::map<size_t, FlowList>& suspended_flows = class_flows_[flow->traffic_class].suspended_flows;
  const auto entry = suspended_flows.find(flow->destination);
  FlowList& suspended = entry->second;
  if (suspended.empty()) {
    suspended_flows.erase(entry);
    return;
  }
  suspended.front().role = Role::kRepresentative;
  suspended.front().is_new = flow->is_new;
  GetList(*flow).splice(std::next(flow), suspended, suspended.begin());
}

TapInputQueue::Flow* TapInputQueue::SelectFlow(ClassFlows& flows) {
  FlowList& old_flows = flows.old_flows;
  for (size_t rejected_count = 0; rejected_count < flows.new_flows.size() + old_flows.size();) {
    FlowList& list = flows.new_flows.empty() ? old_flows : flows.new_flows;
    Flow& flow = list.front();
    const bool is_rejected = !flow.entries.empty() && !IsAccepted(flow);
    if (!is_rejected) ResumeNextFlow(list.begin());
    if (flow.entries.empty()) {
      if (&list == &old_flows) {
        flows_.erase(flow.key);
        free_flows_.splice(free_flows_.begin(), list, list.begin());
        rejected_count = 0;
        continue;
      }
    } else if (is_rejected) {
      if (SuspendFlow(list)) continue;
      rejected_count += &list == &old_flows ? 1 : 0;
    } else if (flow.deficit > 0) {
      return &flow;
    } else {
      flow.deficit += static_cast<ptrdiff_t>(limits_.quantum);
      rejected_count = 0;
    }
    flow.is_new = false;
    old_flows.splice(old_flows.end(), list, list.begin());
  }
  return nullptr;
}

TapInputQueue::Flow* TapInputQueue::SelectClassAndFlow(ClassSet& waiting_classes) {
  while ((waiting_classes = listed_classes_ & ~idle_classes_) != 0) {
    const TrafficClass traffic_class = scheduler_.Select(waiting_classes);
    ClassFlows& flows = class_flows_[traffic_class];
    if (Flow* flow = SelectFlow(flows)) return flow;
    idle_classes_ |= GetClassBit(traffic_class);
    if (flows.old_flows.empty()) listed_classes_ &= ~GetClassBit(traffic_class);
  }
  idle_classes_ = 0;
  return nullptr;
}

TapInputQueue::Flow& TapInputQueue::FindEarlierFlow(Flow& flow) {
  for (ClassFlows& flows : class_flows_) {
    size_t searched_count = 0;
    for (Flow& other : flows.old_flows) {
      if (++searched_count > kMaxSearchedFlowCount) break;
      if (!other.entries.empty() &&
          other.entries.front()->push_time < flow.entries.front()->push_time && IsAccepted(other)) {
        return other;
      }
    }
  }
  return flow;
}

TapInputQueue::Flow& TapInputQueue::FindEarlierFlowWithPorts(Flow& portless) {
  const uint64_t position = portless.entries.front().position;
  if (std::exchange(portless_position_, position) != position) {
    keys_with_ports_.clear();
    for (const auto& [key, flow] : flows_) {
      if (RemovePorts(key) == portless.key) keys_with_ports_.push_back(key);
    }
  }
  for (; !keys_with_ports_.empty(); keys_with_ports_.pop_back()) {
    const auto entry = flows_.find(keys_with_ports_.back());
    if (entry != flows_.end() && entry->second->HasEntryBefore(position)) return *entry->second;
  }
  return portless;
}

// A later fragment of an unknown datagram has no ports, and may be of any flow with its addresses
// and protocol. So it neither passes those flows' frames, nor do they pass it.
TapInputQueue::Flow& TapInputQueue::FindPredecessor(Flow& flow) {
  const uint64_t position = flow.entries.front().position;
  if (Flow* earlier = FindEarlierFragment(flow)) return *earlier;
  if (!HasPorts(flow.key.protocol)) return flow;
  const auto entry = flows_.find(RemovePorts(flow.key));
  if (entry == flows_.end() || entry->second->fragment_count == 0) return flow;
  if (&*entry->second == &flow) return FindEarlierFlowWithPorts(flow);
  return entry->second->HasEntryBefore(position) ? *entry->second : flow;
}

TapInputQueue::Flow& TapInputQueue::KeepFragmentOrder(Flow& flow) {
  // Each step leads to an older frame.
  for (Flow* current = &flow;;) {
    Flow* predecessor = &FindPredecessor(*current);
    if (std::exchange(current, predecessor) == predecessor) return *current;
  }
}

std::optional<Bytes> TapInputQueue::Pop(TimePoint now, TimePoint link_time) {
  // The FlowFilter accepts a class again only in a later batch.
  if (std::exchange(idle_time_, now) != now) idle_classes_ = 0;
  if (has_kept_read()) AddInterruptedRead(now);
  ClassSet waiting_classes = 0;
  Flow* front = SelectClassAndFlow(waiting_classes);
  if (front == nullptr) return std::nullopt;
  // A flow that is served early repays that from its deficit.
  Flow& selected = front->entries.front()->push_time > link_time ? FindEarlierFlow(*front) : *front;
  // It also pays for the frames that must precede its own, so that other flows keep their turns.
  Flow& flow = fragments_.empty() ? selected : KeepFragmentOrder(selected);
  if (&flow != &selected && flow.entries.front()->packet_count > 1 && !run_policy_.can_accept()) {
    return std::nullopt;
  }
  last_push_time_ = flow.entries.front()->push_time;
  last_queue_index_ = flow.entries.front()->queue_index;
  last_packet_count_ = flow.entries.front()->packet_count;
  Bytes frame = store_.GetFrame(*flow.entries.front().slot);
  frame = SignalCongestion(flow, frame, now - last_push_time_, now);
  const TrafficClass traffic_class = selected.traffic_class;
  RemoveEntry(flow, flow.entries.begin(), /*is_taken=*/true);
  if (flow.role == Role::kSuspended) ResumeIfEmpty(flows_.at(flow.key));
  selected.deficit -= static_cast<ptrdiff_t>(frame.size());
  scheduler_.Charge(traffic_class, frame.size(), waiting_classes | GetClassBit(traffic_class),
                    classes_.minimum_shares);
  return frame;
}

void TapInputQueue::PeekNeighborFrames(TimePoint time, const std::function<void(Bytes)>& visit) {
  for (const Slot* slot : neighbor_slots_) {
    if (slot->push_time >= time) visit(store_.GetFrame(*slot));
  }
  neighbor_slots_.clear();
}

void TapInputQueue::RemoveEntry(Flow& flow, std::pmr::list<Entry>::iterator position,
                                bool is_taken) {
  const Entry entry = *position;
  const size_t charge =
      GetCharge(flow.key, entry->queue_index, entry->frame_size, entry->packet_count);
  backlogs_[entry->queue_index] -= charge;
  if (entry->queue_index == kUnpausedQueue) {
    flow.unpaused_size -= charge;
    unpaused_frame_count_ -= entry->packet_count;
  } else {
    LaneLoad& load = lane_loads_[flow.lane_index];
    load = {load.backlog - charge, load.taken_charge + charge, load.taken_size + entry->frame_size};
  }
  flow.entries.erase(position);
  FlowKey key = flow.key;
  key.source_port = entry.source_port;
  key.destination_port = entry.destination_port;
  if (flow.merged_count > 0 && key != flow.key) {
    --flow.merged_count;
    if (--merged_counts_[key] == 0) merged_counts_.erase(key);
  }
  std::erase(neighbor_slots_, entry.slot);
  if (flow.fragment_count > 0) {
    flow.fragment_count -= fragments_.erase(GetFragmentKey(flow, entry));
  }
  store_.Remove(*entry.slot, is_taken);
  if (!flow.entries.empty() && flow.entries.front().traffic_class != flow.traffic_class) {
    ChangeClass(flows_.at(flow.key), flow.entries.front().traffic_class);
  }
}

Bytes TapInputQueue::SignalCongestion(Flow& flow, Bytes frame, Duration delay, TimePoint now) {
  // The wait of a flow's only frame is due to other flows.
  if (delay <= limits_.target || flow.entries.size() == 1) {
    flow.signal_time = kNever;
    flow.signal_count = 0;
    return frame;
  }
  if (flow.signal_time == kNever) flow.signal_time = now + kSignalInterval;
  if (now < flow.signal_time) return frame;
  const std::optional<IpPacket> packet = ParseIpFrame(frame);
  if (!packet || !packet->is_ecn_capable()) return frame;
  marked_frame_.assign(frame.begin(), frame.end());
  MarkCongestion(&marked_frame_[kEthernetHeaderSize]);
  flow.signal_time = now + FromSeconds(ToSeconds(kSignalInterval) / std::sqrt(++flow.signal_count));
  return marked_frame_;
}

void TapInputQueue::DropFromLargestFlows() {
  const auto is_smaller = [](FlowList::iterator first, FlowList::iterator second) {
    return first->unpaused_size < second->unpaused_size;
  };
  std::vector<FlowList::iterator> heap;
  heap.reserve(flows_.size());
  PerClass<size_t> class_sizes{};
  for (const auto& [key, flow] : flows_) {
    if (flow->unpaused_size == 0) continue;
    heap.push_back(flow);
    class_sizes[flow->traffic_class] += flow->unpaused_size;
  }
  const size_t& backlog = backlogs_[kUnpausedQueue];
  // The backlog is below the capacity if the input file cannot grow.
  const size_t full_size = std::min(backlog, limits_.capacity);
  for (TrafficClass victim_class = kTrafficClassCount; victim_class-- > 0;) {
    if (class_sizes[victim_class] <= full_size / kProtectedSizeDivisor) continue;
    std::erase_if(heap,
                  [&](FlowList::iterator flow) { return flow->traffic_class != victim_class; });
    break;
  }
  std::ranges::make_heap(heap, is_smaller);
  const size_t kept_size = backlog - std::min(backlog, full_size / kOverflowDivisor + 1);
  // A tunnel's flow can have both the host's own packets and forwarded ones.
  const auto is_unpaused = [](Entry entry) { return entry->queue_index == kUnpausedQueue; };
  while (backlog > kept_size && heap.front()->unpaused_size > 0) {
    std::ranges::pop_heap(heap, is_smaller);
    Flow& flow = *heap.back();
    RemoveEntry(flow, std::ranges::find_if(flow.entries, is_unpaused), /*is_taken=*/false);
    ResumeIfEmpty(heap.back());
    std::ranges::push_heap(heap, is_smaller);
  }
}

void TapInputQueue::ReleaseMemory() {
  flows_.clear();
  merged_counts_.clear();
  class_flows_ = {};
  listed_classes_ = 0;
  open_datagrams_ = {};
  free_flows_.clear();
  store_.ReleaseMemory();
  memory_.release();
}

}  // namespace suvi
