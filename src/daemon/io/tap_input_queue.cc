#include "daemon/io/tap_input_queue.h"

#include <netinet/ip.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace suvi {
namespace {

// CoDel's interval, which should exceed the round trip of most flows.
constexpr Duration kSignalInterval = std::chrono::milliseconds(25);
// The slot of a small frame is at most this many times its charge.
constexpr size_t kMaxSlotOverhead = 6;
// A full queue drops this fraction of its capacity at once, to pay for the search over all flows.
constexpr size_t kOverflowDivisor = 64;
// Beyond this many flows, a new one has no priority, unless it is that of ARP. That bounds the
// number of empty flows.
constexpr size_t kMaxPriorityFlowCount = 1024;
// The shaper guarantees each flow 1/64 of the link. Only TCP slows down if it gets less here, so
// other flows have a weight, which grows with the TCP flows so that the shaper's 16 other classes
// keep that share together: 4 / (128 + 16 * 4) is above 1/64.
constexpr int kShapedFlowWeight = 4;
constexpr size_t kTcpFlowsPerWeightStep = 128;
// Bounds the work of FindEarlierFlow. Nearly every flow in old_flows_ has a backlog.
constexpr size_t kMaxSearchedFlowCount = 8;
// The default of ipfrag_max_dist.
constexpr size_t kMaxFragmentFlowCount = 64;
// Each of the shaper's 272 classes can have one.
constexpr size_t kMaxOpenDatagramCount = 512;
// The shaper has 16 classes for protocols other than TCP. SelectFlow visits each waiting flow.
constexpr size_t kMaxWaitingFlowCount = 64;

uint16_t GetDatagramId(Ipv4Packet packet) {
  return LoadInteger<uint16_t>(&packet.bytes()[kIpv4IdOffset]);
}

bool HasMoreFragments(Ipv4Packet packet) {
  return (LoadInteger<uint16_t>(&packet.bytes()[offsetof(iphdr, frag_off)]) & IP_MF) != 0;
}

FlowKey RemovePorts(FlowKey key) {
  key.source_port = key.destination_port = 0;
  return key;
}

bool IsJoinedKey(const FlowKey& key) { return key == RemovePorts(key) && HasPorts(key.protocol); }

// Unlike GetFlowKey, reads the ports of a first fragment.
FlowKey ReadFlowKey(Ipv4Packet packet) {
  FlowKey key = GetFlowKey(packet);
  if (HasPorts(key.protocol) && packet.is_fragment() && !packet.is_later_fragment()) {
    ByteReader reader(packet.payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
  }
  return key;
}

}  // namespace

TapInputQueue::TapInputQueue(const Limits& limits, FlowFilter can_accept_flow,
                             const PortStorage& storage, DestinationFunction get_destination)
    : limits_(limits),
      can_accept_flow_(std::move(can_accept_flow)),
      get_destination_(std::move(get_destination)),
      store_(storage, limits.max_frame_size, limits.capacity / GetCharge(0)) {
  for (const Entry entry : store_.Recover()) {
    ReopenDatagram(entry);
    AppendEntry(ClassifyFrame(store_.GetFrame(*entry)), entry);
    last_push_time_ = entry->push_time;
  }
  for (const auto& [key, flow] : flows_) {
    const std::optional<Ipv4Packet> fragment = GetNextFragment(*flow);
    if (!fragment || !fragment->is_later_fragment()) continue;
    std::vector<FragmentFlow>& recent_flows = fragment_flows_[get_destination_(key)];
    if (recent_flows.size() < kMaxFragmentFlowCount)
      recent_flows.push_back({.key = key, .is_unfinished = true});
  }
}

void TapInputQueue::HandleStall(Duration duration) {
  stall_time_ =
      duration > limits_.timeout ? Duration() : std::min(stall_time_ + duration, limits_.timeout);
}

size_t TapInputQueue::GetCharge(size_t frame_size) const {
  return std::max(frame_size, limits_.max_frame_size / kMaxSlotOverhead);
}

bool TapInputQueue::HasAcceptedFlow() const {
  const auto is_accepted = [&](const Flow& flow) {
    return (!flow.entries.empty() || flow.role == Role::kRepresentative) &&
           can_accept_flow_(flow.key);
  };
  return !empty() && (std::any_of(new_flows_.begin(), new_flows_.end(), is_accepted) ||
                      std::any_of(old_flows_.begin(), old_flows_.end(), is_accepted));
}

FlowKey TapInputQueue::ResolveFlowKey(Ipv4Packet packet) {
  FlowKey key = ReadFlowKey(packet);
  if (!packet.is_fragment()) return key;
  has_fragments_ = true;
  const uint16_t id = GetDatagramId(packet);
  const auto datagram = std::ranges::find_if(open_datagrams_, [&](const OpenDatagram& open) {
    return open.id == id && RemovePorts(open.key) == RemovePorts(key);
  });
  if (datagram != open_datagrams_.end()) {
    if (packet.is_later_fragment()) key = datagram->key;
    if (!packet.is_later_fragment() || !HasMoreFragments(packet)) open_datagrams_.erase(datagram);
  } else if (packet.is_later_fragment() && !IsReordered(key, id)) {
    if (reordered_datagrams_.size() == kMaxFragmentFlowCount)
      reordered_datagrams_.erase(reordered_datagrams_.begin());
    reordered_datagrams_.push_back({RemovePorts(key), id});
  }
  if (!packet.is_later_fragment()) AddOpenDatagram({key, id});
  return key;
}

bool TapInputQueue::IsReordered(const FlowKey& key, uint16_t id) const {
  return std::ranges::find(reordered_datagrams_, OpenDatagram{RemovePorts(key), id}) !=
         reordered_datagrams_.end();
}

void TapInputQueue::AddOpenDatagram(const OpenDatagram& datagram) {
  if (open_datagrams_.size() == kMaxOpenDatagramCount)
    open_datagrams_.erase(open_datagrams_.begin());
  open_datagrams_.push_back(datagram);
}

void TapInputQueue::ReopenDatagram(Entry entry) {
  const std::optional<Ipv4Packet> packet = ParseIpv4Frame(store_.GetFrame(*entry));
  if (!packet || !packet->is_later_fragment()) return;
  OpenDatagram datagram{GetFlowKey(*packet), GetDatagramId(*packet)};
  datagram.key.source_port = entry->source_port;
  datagram.key.destination_port = entry->destination_port;
  if (!IsJoinedKey(datagram.key) &&
      std::ranges::find(open_datagrams_, datagram) == open_datagrams_.end()) {
    AddOpenDatagram(datagram);
  }
}

TapInputQueue::Flow& TapInputQueue::GetFlow(FlowKey key) {
  const auto [entry, is_inserted] = flows_.try_emplace(key);
  FlowList::iterator& flow = entry->second;
  if (is_inserted) {
    if (free_flows_.empty()) free_flows_.push_back({.entries = std::pmr::list<Entry>(&memory_)});
    FlowList& list =
        flows_.size() <= kMaxPriorityFlowCount || key == FlowKey() ? new_flows_ : old_flows_;
    list.splice(list.end(), free_flows_, free_flows_.begin());
    flow = std::prev(list.end());
    flow->is_new = &list == &new_flows_;
    flow->key = key;
    tcp_flow_count_ += key.protocol == IPPROTO_TCP ? 1 : 0;
    flow->uses_ecn = false;
    flow->deficit = static_cast<ptrdiff_t>(limits_.quantum);
  } else if (!flow->is_new && flow->entries.empty() && flow->deficit > 0) {
    new_flows_.splice(new_flows_.end(), old_flows_, flow);
    flow->is_new = true;
  }
  // The ToR waits only briefly for an ARP reply.
  if (key == FlowKey() && flow->is_new) new_flows_.splice(new_flows_.begin(), new_flows_, flow);
  return *flow;
}

void TapInputQueue::JoinFlows(Flow& joined) {
  for (const auto& [key, flow] : flows_) {
    if (key == joined.key || RemovePorts(key) != joined.key) continue;
    joined.entries.splice(joined.entries.end(), flow->entries);
    joined.byte_count += std::exchange(flow->byte_count, 0);
    ResumeIfEmpty(flow);
  }
}

void TapInputQueue::SplitJoinedFlow(FlowList::iterator joined) {
  while (!joined->entries.empty()) {
    const Entry entry = joined->entries.front();
    Flow& flow = GetFlow(ReadFlowKey(ParseIpv4Frame(store_.GetFrame(*entry)).value()));
    flow.entries.splice(flow.entries.end(), joined->entries, joined->entries.begin());
    flow.byte_count += GetCharge(entry->frame_size);
  }
  joined->byte_count = 0;
  ResumeIfEmpty(joined);
}

// A later fragment of an unknown datagram may belong to any flow with its addresses and protocol.
// It therefore joins those flows under the key without ports, until every frame there has ports
// again. Frames that are not IPv4 share the empty key.
TapInputQueue::Flow& TapInputQueue::ClassifyFrame(Bytes frame) {
  const std::optional<Ipv4Packet> packet = ParseIpv4Frame(frame);
  FlowKey key = packet ? ResolveFlowKey(*packet) : FlowKey();
  const auto joined = flows_.find(RemovePorts(key));
  if (joined != flows_.end() && joined->first != key && !joined->second->entries.empty()) {
    if (joined->second->last_portless_entry != nullptr) {
      key = joined->first;
    } else {
      SplitJoinedFlow(joined->second);
    }
  }
  Flow& flow = GetFlow(key);
  if (IsJoinedKey(key) && flow.entries.empty()) JoinFlows(flow);
  flow.uses_ecn |= packet && packet->is_ecn_capable();
  return flow;
}

void TapInputQueue::AppendEntry(Flow& flow, Entry entry) {
  if (IsJoinedKey(flow.key) &&
      ReadFlowKey(ParseIpv4Frame(store_.GetFrame(*entry)).value()) == flow.key) {
    flow.last_portless_entry = entry;
  }
  flow.entries.push_back(entry);
  flow.byte_count += GetCharge(entry->frame_size);
  byte_count_ += GetCharge(entry->frame_size);
}

size_t TapInputQueue::Push(const VirtioHeader& header, MutableBytes buffer, TimePoint now) {
  if (empty()) stall_time_ = {};
  FrameSegmenter segmenter(header, buffer);
  const size_t frame_count = segmenter.CountFrames();
  const size_t charged_size = std::max(buffer.size(), frame_count * GetCharge(0));
  store_.FinishRead(frame_count);
  if (charged_size > limits_.capacity) {
    while (segmenter.HasFrame()) store_.Refuse(1, segmenter.TakeFrame().size());
    return charged_size;
  }
  Flow& flow = ClassifyFrame(buffer);
  while (segmenter.HasFrame()) {
    const Bytes frame = segmenter.TakeFrame();
    while (byte_count_ + GetCharge(frame.size()) > limits_.capacity) DropFromLargestFlows();
    if (const Entry entry = store_.Add(frame, now, flow.key)) AppendEntry(flow, entry);
  }
  return charged_size;
}

bool TapInputQueue::SuspendFlow(FlowList& list) {
  Flow& flow = list.front();
  if (flow.role == Role::kRepresentative) return false;
  flow.destination = get_destination_(flow.key);
  const auto [entry, is_first] = suspended_flows_.try_emplace(flow.destination);
  flow.role = is_first ? Role::kRepresentative : Role::kSuspended;
  if (!is_first) entry->second.splice(entry->second.end(), list, list.begin());
  return !is_first;
}

void TapInputQueue::ResumeIfEmpty(FlowList::iterator flow) {
  if (flow->role != Role::kSuspended || !flow->entries.empty()) return;
  old_flows_.splice(old_flows_.end(), suspended_flows_.at(flow->destination), flow);
  flow->role = Role::kOrdinary;
  flow->is_new = false;
}

void TapInputQueue::ResumeNextFlow(FlowList& list) {
  Flow& flow = list.front();
  if (std::exchange(flow.role, Role::kOrdinary) != Role::kRepresentative) return;
  const auto entry = suspended_flows_.find(flow.destination);
  FlowList& suspended = entry->second;
  if (suspended.empty()) {
    suspended_flows_.erase(entry);
    return;
  }
  suspended.front().role = Role::kRepresentative;
  suspended.front().is_new = flow.is_new;
  list.splice(std::next(list.begin()), suspended, suspended.begin());
}

bool TapInputQueue::IsWeighted(const Flow& flow) const {
  return flow.key.source == limits_.shaped_source && flow.key.protocol != IPPROTO_TCP;
}

size_t TapInputQueue::GetWeightFactor(const Flow& flow) const {
  return IsWeighted(flow) ? 1 + tcp_flow_count_ / kTcpFlowsPerWeightStep : 1;
}

void TapInputQueue::UpdateWaitingSize(Flow& flow, size_t byte_count) {
  if (byte_count == flow.waiting_byte_count) return;
  if (flow.waiting_byte_count == 0) ++waiting_flow_count_;
  if (byte_count == 0) --waiting_flow_count_;
  waiting_byte_count_ -= std::exchange(flow.waiting_byte_count, byte_count);
  waiting_byte_count_ += byte_count;
}

TapInputQueue::FlowList* TapInputQueue::SelectFlow(TimePoint now) {
  for (size_t rejected_count = 0; rejected_count < new_flows_.size() + old_flows_.size();) {
    FlowList& list = new_flows_.empty() ? old_flows_ : new_flows_;
    Flow& flow = list.front();
    const bool is_rejected = !flow.entries.empty() && !can_accept_flow_(flow.key);
    const bool is_waiting =
        !flow.entries.empty() && !is_rejected && IsWaitingForFragments(flow, now);
    UpdateWaitingSize(flow, is_waiting ? flow.byte_count : 0);
    if (is_waiting && (waiting_flow_count_ > kMaxWaitingFlowCount ||
                       waiting_byte_count_ > limits_.capacity / 2)) {
      wait_resume_time_ = now + limits_.timeout;
      rejected_count = 0;
      continue;
    }
    if (!is_rejected) ResumeNextFlow(list);
    if (flow.entries.empty()) {
      if (&list == &old_flows_) {
        flows_.erase(flow.key);
        tcp_flow_count_ -= flow.key.protocol == IPPROTO_TCP ? 1 : 0;
        free_flows_.splice(free_flows_.begin(), list, list.begin());
        rejected_count = 0;
        continue;
      }
    } else if (is_rejected) {
      flow.was_rejected = true;
      if (SuspendFlow(list)) continue;
      rejected_count += &list == &old_flows_ ? 1 : 0;
    } else if (is_waiting) {
      rejected_count += &list == &old_flows_ ? 1 : 0;
    } else if (flow.deficit > 0) {
      return &list;
    } else {
      flow.deficit += static_cast<ptrdiff_t>(limits_.quantum * GetWeightFactor(flow)) *
                      (IsWeighted(flow) ? kShapedFlowWeight : 1);
      rejected_count = 0;
    }
    flow.is_new = false;
    old_flows_.splice(old_flows_.end(), list, list.begin());
  }
  return nullptr;
}

TapInputQueue::Flow& TapInputQueue::FindEarlierFlow(Flow& flow, TimePoint now) {
  size_t searched_count = 0;
  for (Flow& other : old_flows_) {
    if (++searched_count > kMaxSearchedFlowCount) break;
    if (!other.entries.empty() &&
        other.entries.front()->push_time < flow.entries.front()->push_time &&
        can_accept_flow_(other.key) && !IsWaitingForFragments(other, now)) {
      return other;
    }
  }
  return flow;
}

std::optional<Ipv4Packet> TapInputQueue::GetNextFragment(const Flow& flow) {
  if (flow.entries.empty()) return std::nullopt;
  const std::optional<Ipv4Packet> packet = ParseIpv4Frame(store_.GetFrame(*flow.entries.front()));
  return packet && packet->is_fragment() ? packet : std::nullopt;
}

// The shaper keeps a flow in order, so any other frame at its end shows that the rest is not next.
bool TapInputQueue::IsWaitingForFragments(const Flow& flow, TimePoint now) {
  if (!has_fragments_ || limits_.fragment_timeout == Duration::zero() || now < wait_resume_time_ ||
      now - flow.entries.back()->push_time >= limits_.fragment_timeout + stall_time_) {
    return false;
  }
  const std::optional<Ipv4Packet> first = GetNextFragment(flow);
  if (!first || first->is_later_fragment()) return false;
  const uint16_t id = GetDatagramId(*first);
  const std::optional<Ipv4Packet> last = ParseIpv4Frame(store_.GetFrame(*flow.entries.back()));
  if (!last || !HasMoreFragments(*last) || GetDatagramId(*last) != id) return false;
  // Some of its fragments may have left, and those of other datagrams would come before the rest.
  if (IsReordered(flow.key, id)) return false;
  if (now - flow.entries.front()->push_time < limits_.timeout / 2 + stall_time_) return true;
  // The backlog needs the other half of the timeout. Whole datagrams would come between the
  // fragments of this one, so for a time no flow waits, and fragments keep the host's order.
  wait_resume_time_ = now + limits_.timeout;
  return false;
}

bool TapInputQueue::IsNextDatagramOpen(const Flow& flow) {
  const uint16_t id = GetDatagramId(GetNextFragment(flow).value());
  return std::ranges::find(open_datagrams_, OpenDatagram{flow.key, id}) != open_datagrams_.end();
}

// A host's queues take turns in the middle of a datagram, so several can be unfinished. Those take
// turns here too. An open datagram must not pass older fragments, which would then all come before
// its rest, so while one is to be served, fragments keep the host's order.
TapInputQueue::Flow& TapInputQueue::SelectFragmentFlow(
    Flow& flow, const std::vector<FragmentFlow>& recent_flows, TimePoint now) {
  Flow* unfinished = nullptr;
  bool has_open_datagram = false;
  for (const FragmentFlow& recent : recent_flows) {
    const auto entry = recent.is_unfinished ? flows_.find(recent.key) : flows_.end();
    if (entry == flows_.end()) continue;
    const std::optional<Ipv4Packet> fragment = GetNextFragment(*entry->second);
    if (!fragment || !fragment->is_later_fragment()) continue;
    if (unfinished == nullptr) unfinished = &*entry->second;
    has_open_datagram |= IsNextDatagramOpen(*entry->second);
  }
  if (unfinished != nullptr && !has_open_datagram) return *unfinished;
  if (unfinished == nullptr && !IsNextDatagramOpen(flow)) return flow;
  Flow* oldest = &flow;
  for (const FragmentFlow& recent : recent_flows) {
    const auto entry = flows_.find(recent.key);
    if (entry != flows_.end() && GetNextFragment(*entry->second) &&
        entry->second->entries.front()->serial < oldest->entries.front()->serial &&
        !IsWaitingForFragments(*entry->second, now)) {
      oldest = &*entry->second;
    }
  }
  // Its turn ends, so that unfragmented packets do not wait for the backlog.
  if (oldest != &flow) flow.deficit = std::min<ptrdiff_t>(flow.deficit, 0);
  return *oldest;
}

TapInputQueue::Flow& TapInputQueue::FindUnfinishedDatagram(Flow& flow, TimePoint now) {
  if (!has_fragments_ || !GetNextFragment(flow)) return flow;
  std::vector<FragmentFlow>& recent_flows = fragment_flows_[get_destination_(flow.key)];
  Flow& selected = SelectFragmentFlow(flow, recent_flows, now);
  std::erase_if(recent_flows,
                [&](const FragmentFlow& recent) { return recent.key == selected.key; });
  if (recent_flows.size() == kMaxFragmentFlowCount) recent_flows.erase(recent_flows.begin());
  recent_flows.push_back({selected.key, HasMoreFragments(GetNextFragment(selected).value())});
  return selected;
}

std::optional<Bytes> TapInputQueue::Pop(TimePoint now, TimePoint link_time) {
  while (FlowList* list = SelectFlow(now)) {
    Flow& selected = list->front();
    // A flow that is served out of turn repays that from its deficit.
    Flow& flow = FindUnfinishedDatagram(
        selected.entries.front()->push_time > link_time ? FindEarlierFlow(selected, now) : selected,
        now);
    last_push_time_ = flow.entries.front()->push_time;
    Bytes frame = store_.GetFrame(*flow.entries.front());
    const bool is_taken = !SignalCongestion(flow, frame, now - last_push_time_, now);
    RemoveFirstEntry(flow, is_taken);
    if (flow.role == Role::kSuspended) ResumeIfEmpty(flows_.at(flow.key));
    if (!is_taken) continue;
    flow.deficit -= static_cast<ptrdiff_t>(frame.size());
    return frame;
  }
  return std::nullopt;
}

void TapInputQueue::RemoveFirstEntry(Flow& flow, bool is_taken) {
  const Entry entry = flow.entries.front();
  flow.byte_count -= GetCharge(entry->frame_size);
  byte_count_ -= GetCharge(entry->frame_size);
  flow.entries.pop_front();
  if (entry == flow.last_portless_entry) flow.last_portless_entry = nullptr;
  store_.Remove(*entry, is_taken);
}

bool TapInputQueue::SignalCongestion(Flow& flow, Bytes& frame, Duration delay, TimePoint now) {
  if (delay > limits_.timeout + stall_time_) return true;
  // The wait of a flow's only frame is due to other flows.
  if (delay <= limits_.target || flow.entries.size() == 1) {
    flow.signal_time = kNever;
    flow.signal_count = 0;
    flow.was_rejected = false;
    return false;
  }
  if (flow.signal_time == kNever) flow.signal_time = now + kSignalInterval;
  if (now < flow.signal_time) return false;
  const std::optional<Ipv4Packet> packet = ParseIpv4Frame(frame);
  if (!packet) return false;
  // TCP with ECN sends its retransmissions and bare acknowledgments as not ECN-capable.
  const std::optional<TcpLayout> layout = TcpLayout::Parse(*packet);
  const bool must_drop =
      flow.was_rejected && !flow.uses_ecn && layout && frame.size() > layout->payload_offset;
  if (!must_drop && !packet->is_ecn_capable()) return false;
  marked_frame_.assign(frame.begin(), frame.end());
  MarkCongestion(&marked_frame_[kEthernetHeaderSize]);
  frame = marked_frame_;
  flow.signal_time = now + FromSeconds(ToSeconds(kSignalInterval) / std::sqrt(++flow.signal_count));
  return must_drop;
}

void TapInputQueue::DropFromLargestFlows() {
  const auto is_smaller = [this](FlowList::iterator first, FlowList::iterator second) {
    return first->byte_count * GetWeightFactor(*second) <
           second->byte_count * GetWeightFactor(*first);
  };
  std::vector<FlowList::iterator> heap;
  heap.reserve(flows_.size());
  for (const auto& [key, flow] : flows_) heap.push_back(flow);
  std::ranges::make_heap(heap, is_smaller);
  const size_t kept_size =
      byte_count_ - std::min(byte_count_, limits_.capacity / kOverflowDivisor + 1);
  while (byte_count_ > kept_size) {
    std::ranges::pop_heap(heap, is_smaller);
    RemoveFirstEntry(*heap.back(), /*is_taken=*/false);
    ResumeIfEmpty(heap.back());
    std::ranges::push_heap(heap, is_smaller);
  }
}

void TapInputQueue::ReleaseMemory() {
  flows_.clear();
  tcp_flow_count_ = 0;
  suspended_flows_.clear();
  fragment_flows_.clear();
  reordered_datagrams_.clear();
  waiting_flow_count_ = waiting_byte_count_ = 0;
  has_fragments_ = false;
  for (FlowList* list : {&new_flows_, &old_flows_, &free_flows_}) list->clear();
  store_.ReleaseMemory();
  memory_.release();
}

}  // namespace suvi
