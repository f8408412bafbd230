#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory_resource>

#include "core/wire/flow_hash.h"
#include "daemon/io/frame_segmenter.h"
#include "daemon/io/tap_frame_store.h"

namespace suvi {

// Whether the switch can take a packet of the flow now.
using FlowFilter = std::function<bool(const FlowKey& flow)>;

// What a TAP host has sent and its link has yet to carry: the transmit queue of its NIC.
//
// The scheduler is that of FQ-CoDel (RFC 8290): deficit round-robin over flows, new flows first. It
// serves one frame at a time, so a large segment delays another flow by one quantum at most. A flow
// that the FlowFilter rejects waits, and the others pass it. Unlike in the RFC, flows have exact
// keys, and only TCP loses a frame for delay alone. See journal/host-queues.md.
class TapInputQueue {
 public:
  struct Limits {
    // Bytes. When the queue is full, the flows with the largest backlogs lose their oldest frames.
    size_t capacity = 0;
    size_t quantum = 0;
    // As for TapFrameStore.
    size_t max_frame_size = 0;
    // While a flow's frames keep waiting this long, CoDel (RFC 8289) marks some with ECN, or drops
    // them if they are data of TCP without ECN that the FlowFilter has rejected.
    Duration target{};
    // Any frame that has waited this long is dropped.
    Duration timeout{};
  };

  // Starts with the frames that the previous queue left in `storage`.
  TapInputQueue(const Limits& limits, FlowFilter can_accept_flow, const PortStorage& storage);
  TapInputQueue(const TapInputQueue&) = delete;
  TapInputQueue& operator=(const TapInputQueue&) = delete;
  ~TapInputQueue() = default;

  [[nodiscard]] bool empty() const { return byte_count_ == 0; }
  // False if Pop would return nothing.
  [[nodiscard]] bool HasAcceptedFlow() const;

  // Returns where the next read from the device must go.
  TapFrameStore::ReadBuffers BeginRead() { return store_.BeginRead(); }
  // Copies the frames of one read, and overwrites `buffer`. Returns what they count toward
  // capacity.
  size_t Push(const VirtioHeader& header, MutableBytes buffer, TimePoint now);
  // Returns the next frame, which the core must take before the next call of any function.
  // `link_time` is when the link became free for it. A frame that was pushed later gives way to an
  // earlier one, so that a late batch leaves the link no idle time.
  std::optional<Bytes> Pop(TimePoint now, TimePoint link_time = kNever);
  // When the frame that Pop returned last was pushed.
  [[nodiscard]] TimePoint last_push_time() const { return last_push_time_; }
  // Returns the memory of earlier backlogs to the system. The queue must be empty.
  void ReleaseMemory();

 private:
  using Entry = TapFrameStore::Slot*;

  struct Flow {
    FlowKey key;
    std::pmr::list<Entry> entries;
    size_t byte_count = 0;
    ptrdiff_t deficit = 0;
    bool uses_ecn = false;
    // It is in new_flows_.
    bool is_new = false;
    // While its frames wait longer than `target`: when CoDel next acts, and how often it has.
    TimePoint signal_time = kNever;
    uint32_t signal_count = 0;
    // The FlowFilter has rejected it during that time, so the wait is not only for the link.
    bool was_rejected = false;
  };
  using FlowList = std::list<Flow>;

  [[nodiscard]] size_t GetCharge(size_t frame_size) const;
  Flow& GetFlow(FlowKey key);
  Flow& ClassifyFrame(Bytes frame);
  void AppendEntry(Flow& flow, Entry entry);
  // Returns the list whose front is the flow to serve, or null.
  FlowList* SelectFlow();
  // Returns an accepted flow whose next frame was pushed before that of `flow`, or else `flow`.
  Flow& FindEarlierFlow(Flow& flow);
  // Replaces `frame`, which has waited for `delay`, by a marked copy, or returns true to drop it.
  bool SignalCongestion(Flow& flow, Bytes& frame, Duration delay, TimePoint now);
  void DropFromLargestFlows();
  void RemoveFirstEntry(Flow& flow, bool is_taken);

  Limits limits_;
  FlowFilter can_accept_flow_;
  TapFrameStore store_;
  std::pmr::unsynchronized_pool_resource memory_;
  // A flow stays listed, though empty, until it reaches the front of old_flows_, so that it cannot
  // starve the others by becoming new again. It has priority only for the rest of its deficit.
  FlowList new_flows_;
  FlowList old_flows_;
  // Nodes for reuse.
  FlowList free_flows_;
  absl::flat_hash_map<FlowKey, FlowList::iterator> flows_;
  size_t byte_count_ = 0;
  TimePoint last_push_time_;
  std::vector<uint8_t> marked_frame_;
};

}  // namespace suvi
