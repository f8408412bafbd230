#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <map>
#include <memory_resource>

#include "core/wire/flow_hash.h"
#include "daemon/io/frame_segmenter.h"
#include "daemon/io/tap_frame_store.h"

namespace suvi {

// Whether the switch can take a packet of the flow now.
using FlowFilter = std::function<bool(const FlowKey& flow)>;
// Flows with the same result get the same answer from the FlowFilter.
using DestinationFunction = std::function<size_t(const FlowKey& flow)>;

// What a TAP host has sent and its link has yet to carry: the transmit queue of its NIC.
//
// The scheduler is that of FQ-CoDel (RFC 8290): deficit round-robin over flows, new flows first. It
// serves one frame at a time, so a large segment delays another flow by one quantum at most. A flow
// that the FlowFilter rejects waits, and the others pass it. Unlike in the RFC, flows have exact
// keys, and only TCP loses a frame for delay alone. See journal/host-queues.md.
//
// The shaper's classes take turns within a datagram. A shaped host's datagram therefore begins only
// once its last fragment is here, and then no other fragment for its destination passes it.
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
    // Any frame that has waited this long is dropped; see HandleStall.
    Duration timeout{};
    // The host's address, if it has the shaper of `suvi netns add`.
    std::optional<Ipv4Address> shaped_source;
    // How long a datagram that has not begun waits for its next fragment. Zero begins it at once.
    Duration fragment_timeout{};
  };

  // Starts with the frames that the previous queue left in `storage`.
  TapInputQueue(const Limits& limits, FlowFilter can_accept_flow, const PortStorage& storage,
                DestinationFunction get_destination = HashFlow);
  TapInputQueue(const TapInputQueue&) = delete;
  TapInputQueue& operator=(const TapInputQueue&) = delete;
  ~TapInputQueue() = default;

  [[nodiscard]] bool empty() const { return byte_count_ == 0; }
  // False if Pop would return nothing, now and after fragment_timeout.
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
  // When the frame that Pop returned last was pushed; at first, the newest recovered frame.
  [[nodiscard]] TimePoint last_push_time() const { return last_push_time_; }
  // Extends the timeout, to at most twice its length and until the queue is empty, by a time in
  // which the switch did not run. A stall that alone exceeds the timeout extends nothing.
  void HandleStall(Duration duration);
  // Returns the memory of earlier backlogs to the system. The queue must be empty.
  void ReleaseMemory();

 private:
  using Entry = TapFrameStore::Slot*;

  // See suspended_flows_.
  enum class Role : uint8_t { kOrdinary, kRepresentative, kSuspended };

  struct Flow {
    FlowKey key;
    std::pmr::list<Entry> entries;
    size_t byte_count = 0;
    // Its byte_count if it was waiting for fragments when SelectFlow last visited it, or else zero.
    size_t waiting_byte_count = 0;
    ptrdiff_t deficit = 0;
    bool uses_ecn = false;
    // It is in new_flows_.
    bool is_new = false;
    // While its frames wait longer than `target`: when CoDel next acts, and how often it has.
    TimePoint signal_time = kNever;
    uint32_t signal_count = 0;
    // The FlowFilter has rejected it during that time, so the wait is not only for the link.
    bool was_rejected = false;
    Role role = Role::kOrdinary;
    // Its key in suspended_flows_, unless the role is kOrdinary.
    size_t destination = 0;
    // In a joined flow, the last queued frame that has no ports.
    Entry last_portless_entry = nullptr;
  };
  using FlowList = std::list<Flow>;

  // An IP datagram whose first fragment was pushed, and whose last was not.
  struct OpenDatagram {
    FlowKey key;
    uint16_t id = 0;

    bool operator==(const OpenDatagram&) const = default;
  };

  struct FragmentFlow {
    FlowKey key;
    // Its last popped fragment was not the last of its datagram.
    bool is_unfinished = false;
  };

  [[nodiscard]] size_t GetCharge(size_t frame_size) const;
  // The ports are zero for a later fragment of an unknown datagram.
  FlowKey ResolveFlowKey(Ipv4Packet packet);
  // Lists the datagram of a recovered later fragment, whose first may have left, as open.
  void ReopenDatagram(Entry entry);
  [[nodiscard]] bool IsReordered(const FlowKey& key, uint16_t id) const;
  void AddOpenDatagram(const OpenDatagram& datagram);
  Flow& GetFlow(FlowKey key);
  void JoinFlows(Flow& joined);
  void SplitJoinedFlow(FlowList::iterator joined);
  Flow& ClassifyFrame(Bytes frame);
  void AppendEntry(Flow& flow, Entry entry);
  // Returns false if the rejected front of `list` must stay in the rotation.
  bool SuspendFlow(FlowList& list);
  void ResumeIfEmpty(FlowList::iterator flow);
  // If the front of `list` is a representative, the first suspended flow takes that role behind it.
  void ResumeNextFlow(FlowList& list);
  [[nodiscard]] bool IsWeighted(const Flow& flow) const;
  // How much the number of TCP flows raises a flow's quantum, and so its backlog in one round.
  [[nodiscard]] size_t GetWeightFactor(const Flow& flow) const;
  void UpdateWaitingSize(Flow& flow, size_t byte_count);
  // Returns the list whose front is the flow to serve, or null. If too many flows or bytes wait for
  // fragments, it suspends all such waits, so that they do not displace other flows.
  FlowList* SelectFlow(TimePoint now);
  // Returns an accepted flow whose next frame was pushed before that of `flow`, or else `flow`.
  Flow& FindEarlierFlow(Flow& flow, TimePoint now);
  // Returns the flow's next packet if that is a fragment.
  [[nodiscard]] std::optional<Ipv4Packet> GetNextFragment(const Flow& flow);
  // Whether the flow holds only the beginning of a datagram, and must wait for the rest.
  bool IsWaitingForFragments(const Flow& flow, TimePoint now);
  // Whether the flow's next frame, a fragment, is of an OpenDatagram.
  bool IsNextDatagramOpen(const Flow& flow);
  // Returns the flow whose fragment must precede the next frame of `flow`, or else `flow`.
  Flow& SelectFragmentFlow(Flow& flow, const std::vector<FragmentFlow>& recent_flows,
                           TimePoint now);
  // The same, and records the result in fragment_flows_.
  Flow& FindUnfinishedDatagram(Flow& flow, TimePoint now);
  // Replaces `frame`, which has waited for `delay`, by a marked copy, or returns true to drop it.
  bool SignalCongestion(Flow& flow, Bytes& frame, Duration delay, TimePoint now);
  void DropFromLargestFlows();
  void RemoveFirstEntry(Flow& flow, bool is_taken);

  Limits limits_;
  FlowFilter can_accept_flow_;
  DestinationFunction get_destination_;
  TapFrameStore store_;
  std::pmr::unsynchronized_pool_resource memory_;
  // A flow stays listed, though empty, until it reaches the front of old_flows_, so that it cannot
  // starve the others by becoming new again. It has priority only for the rest of its deficit.
  FlowList new_flows_;
  FlowList old_flows_;
  // Of the rejected flows of one destination, one stays in the lists above as their representative.
  // The others wait here in turn, so that their number adds no work. None of them is empty.
  std::map<size_t, FlowList> suspended_flows_;
  // Oldest first.
  std::vector<OpenDatagram> open_datagrams_;
  // The last datagrams of which a later fragment came while they were not open. Keys have no ports.
  std::vector<OpenDatagram> reordered_datagrams_;
  // For each destination, the flows of the last fragments that were popped, oldest first. Linux
  // silently discards a datagram if over 64 other fragments of its source come between two of its
  // own (ipfrag_max_dist).
  std::map<size_t, std::vector<FragmentFlow>> fragment_flows_;
  // Since ReleaseMemory. Otherwise Pop parses no frame.
  bool has_fragments_ = false;
  // See IsWaitingForFragments.
  TimePoint wait_resume_time_;
  // The number of flows with a waiting_byte_count, and its sum.
  size_t waiting_flow_count_ = 0;
  size_t waiting_byte_count_ = 0;
  Duration stall_time_{};
  // Nodes for reuse.
  FlowList free_flows_;
  absl::flat_hash_map<FlowKey, FlowList::iterator> flows_;
  size_t tcp_flow_count_ = 0;
  size_t byte_count_ = 0;
  TimePoint last_push_time_;
  std::vector<uint8_t> marked_frame_;
};

}  // namespace suvi
