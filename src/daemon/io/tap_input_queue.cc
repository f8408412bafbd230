#include "daemon/io/tap_input_queue.h"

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
// Beyond this many flows, a new one has no priority. That bounds the number of empty flows.
constexpr size_t kMaxPriorityFlowCount = 1024;
// Bounds the work of FindEarlierFlow. Nearly every flow in old_flows_ has a backlog.
constexpr size_t kMaxSearchedFlowCount = 8;

}  // namespace

TapInputQueue::TapInputQueue(const Limits& limits, FlowFilter can_accept_flow,
                             const PortStorage& storage)
    : limits_(limits),
      can_accept_flow_(std::move(can_accept_flow)),
      store_(storage, limits.max_frame_size, limits.capacity / GetCharge(0)) {
  for (const Entry entry : store_.Recover())
    AppendEntry(ClassifyFrame(store_.GetFrame(*entry)), entry);
}

size_t TapInputQueue::GetCharge(size_t frame_size) const {
  return std::max(frame_size, limits_.max_frame_size / kMaxSlotOverhead);
}

bool TapInputQueue::HasAcceptedFlow() const {
  const auto is_accepted = [&](const Flow& flow) {
    return !flow.entries.empty() && can_accept_flow_(flow.key);
  };
  return !empty() && (std::any_of(new_flows_.begin(), new_flows_.end(), is_accepted) ||
                      std::any_of(old_flows_.begin(), old_flows_.end(), is_accepted));
}

// A later fragment has no ports, so it may belong to any flow with its addresses and protocol. The
// first fragment therefore joins those flows under the key without ports, for as long as that has a
// backlog. Frames that are not IPv4 share the empty key.
TapInputQueue::Flow& TapInputQueue::GetFlow(FlowKey key) {
  const auto remove_ports = [](FlowKey full_key) {
    full_key.source_port = full_key.destination_port = 0;
    return full_key;
  };
  const auto joined = flows_.find(remove_ports(key));
  if (joined != flows_.end() && !joined->second->entries.empty()) return *joined->second;

  const auto [entry, is_inserted] = flows_.try_emplace(key);
  FlowList::iterator& flow = entry->second;
  if (is_inserted) {
    if (free_flows_.empty()) free_flows_.push_back({.entries = std::pmr::list<Entry>(&memory_)});
    FlowList& list = flows_.size() <= kMaxPriorityFlowCount ? new_flows_ : old_flows_;
    list.splice(list.end(), free_flows_, free_flows_.begin());
    flow = std::prev(list.end());
    flow->is_new = &list == &new_flows_;
    flow->key = key;
    flow->uses_ecn = false;
    flow->deficit = static_cast<ptrdiff_t>(limits_.quantum);
  } else if (!flow->is_new && flow->entries.empty() && flow->deficit > 0) {
    new_flows_.splice(new_flows_.end(), old_flows_, flow);
    flow->is_new = true;
  }
  if (HasPorts(key.protocol) && key == remove_ports(key)) {
    for (const auto& [other_key, other] : flows_) {
      if (other == flow || remove_ports(other_key) != key) continue;
      flow->entries.splice(flow->entries.end(), other->entries);
      flow->byte_count += std::exchange(other->byte_count, 0);
    }
  }
  return *flow;
}

TapInputQueue::Flow& TapInputQueue::ClassifyFrame(Bytes frame) {
  const std::optional<Ipv4Packet> packet = ParseIpv4Frame(frame);
  Flow& flow = GetFlow(packet ? GetFlowKey(*packet) : FlowKey());
  flow.uses_ecn |= packet && packet->is_ecn_capable();
  return flow;
}

void TapInputQueue::AppendEntry(Flow& flow, Entry entry) {
  flow.entries.push_back(entry);
  flow.byte_count += GetCharge(entry->frame_size);
  byte_count_ += GetCharge(entry->frame_size);
}

size_t TapInputQueue::Push(const VirtioHeader& header, MutableBytes buffer, TimePoint now) {
  FrameSegmenter segmenter(header, buffer);
  const size_t frame_count = segmenter.CountFrames();
  const size_t charged_size = std::max(buffer.size(), frame_count * GetCharge(0));
  store_.FinishRead(frame_count);
  if (charged_size > limits_.capacity) {
    store_.Refuse(frame_count);
    return charged_size;
  }
  Flow& flow = ClassifyFrame(buffer);
  while (segmenter.HasFrame()) {
    const Bytes frame = segmenter.TakeFrame();
    while (byte_count_ + GetCharge(frame.size()) > limits_.capacity) DropFromLargestFlows();
    if (const Entry entry = store_.Add(frame, now)) AppendEntry(flow, entry);
  }
  return charged_size;
}

TapInputQueue::FlowList* TapInputQueue::SelectFlow() {
  for (size_t rejected_count = 0; rejected_count < flows_.size();) {
    FlowList& list = new_flows_.empty() ? old_flows_ : new_flows_;
    Flow& flow = list.front();
    if (flow.entries.empty()) {
      if (&list == &old_flows_) {
        flows_.erase(flow.key);
        free_flows_.splice(free_flows_.begin(), list, list.begin());
        rejected_count = 0;
        continue;
      }
    } else if (!can_accept_flow_(flow.key)) {
      flow.was_rejected = true;
      rejected_count += &list == &old_flows_ ? 1 : 0;
    } else if (flow.deficit > 0) {
      return &list;
    } else {
      flow.deficit += static_cast<ptrdiff_t>(limits_.quantum);
      rejected_count = 0;
    }
    flow.is_new = false;
    old_flows_.splice(old_flows_.end(), list, list.begin());
  }
  return nullptr;
}

TapInputQueue::Flow& TapInputQueue::FindEarlierFlow(Flow& flow) {
  size_t searched_count = 0;
  for (Flow& other : old_flows_) {
    if (++searched_count > kMaxSearchedFlowCount) break;
    if (!other.entries.empty() &&
        other.entries.front()->push_time < flow.entries.front()->push_time &&
        can_accept_flow_(other.key)) {
      return other;
    }
  }
  return flow;
}

std::optional<Bytes> TapInputQueue::Pop(TimePoint now, TimePoint link_time) {
  while (FlowList* list = SelectFlow()) {
    Flow& selected = list->front();
    // A flow that is served out of turn repays that from its deficit.
    Flow& flow =
        selected.entries.front()->push_time > link_time ? FindEarlierFlow(selected) : selected;
    last_push_time_ = flow.entries.front()->push_time;
    Bytes frame = store_.GetFrame(*flow.entries.front());
    const bool is_taken = !SignalCongestion(flow, frame, now - last_push_time_, now);
    RemoveFirstEntry(flow, is_taken);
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
  store_.Remove(*entry, is_taken);
}

bool TapInputQueue::SignalCongestion(Flow& flow, Bytes& frame, Duration delay, TimePoint now) {
  if (delay > limits_.timeout) return true;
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
  const auto is_smaller = [](const Flow* first, const Flow* second) {
    return first->byte_count < second->byte_count;
  };
  std::vector<Flow*> heap;
  heap.reserve(flows_.size());
  for (const auto& [key, flow] : flows_) heap.push_back(&*flow);
  std::ranges::make_heap(heap, is_smaller);
  const size_t kept_size =
      byte_count_ - std::min(byte_count_, limits_.capacity / kOverflowDivisor + 1);
  while (byte_count_ > kept_size) {
    std::ranges::pop_heap(heap, is_smaller);
    RemoveFirstEntry(*heap.back(), /*is_taken=*/false);
    std::ranges::push_heap(heap, is_smaller);
  }
}

void TapInputQueue::ReleaseMemory() {
  flows_.clear();
  for (FlowList* list : {&new_flows_, &old_flows_, &free_flows_}) list->clear();
  store_.ReleaseMemory();
  memory_.release();
}

}  // namespace suvi
