#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <map>
#include <memory_resource>

#include "core/config/class_plan.h"
#include "daemon/io/bpf_packet_fields.h"
#include "daemon/io/destination_function.h"
#include "daemon/io/held_fragments.h"
#include "daemon/io/open_datagrams.h"
#include "daemon/io/run_policy.h"
#include "daemon/io/tap_frame_store.h"
#include "daemon/io/tap_lanes.h"

namespace suvi {

// Whether the switch can take a packet of the flow now. Flows of one class and destination get the
// same answer.
using FlowFilter = std::function<bool(const FlowKey& flow, TrafficClass traffic_class)>;

// What a TAP host has sent and its link has yet to carry: the transmit queue of its NIC.
//
// ClassScheduler selects a class. A flow has that of its next frame, so it stays in order. Within a
// class, the scheduler is that of FQ-CoDel (RFC 8290): deficit round-robin over flows, new flows
// first. It serves one frame at a time, so a large segment delays another flow by one quantum at
// most. A flow that the FlowFilter rejects waits, and the others pass it. Unlike in the RFC, flows
// have exact keys, and no frame is dropped for its delay. See journal/host-queues.md. One
// exception keeps a flood from behind NAT out of the others' turns; see GetScheduledKey.
//
// Only the frames of the device's kUnpausedQueue are dropped, for lack of space. The caller
// bounds the others by not reading their queues. The IPv4 fragments for a destination leave in the
// order in which they were queued, whatever their classes, so that the scheduler does not spread a
// datagram; see OpenDatagrams and HeldFragments. Those of IPv6 do so within each class.
class TapInputQueue {
 public:
  struct Limits {
    // Bytes, of kUnpausedQueue. Beyond it, the lowest class's flows with the largest backlogs lose
    // their oldest frames.
    size_t capacity = 0;
    size_t quantum = 0;
    // As for TapFrameStore.
    size_t max_frame_size = 0;
    // While a flow's frames keep waiting this long, CoDel (RFC 8289) marks some with ECN.
    Duration target{};
    // The capacity takes kMaxSocketlessBacklog frames from these addresses, as from behind NAT,
    // where it takes kTapQueueLength full-size frames from others.
    HostAddresses host;
  };

  // Starts with the frames that the previous queue left in `storage`, or was reading. `classes`
  // must outlive the object.
  TapInputQueue(const Limits& limits, FlowFilter can_accept_flow, const PortStorage& storage,
                DestinationFunction get_destination = HashFlow,
                const ClassPlan& classes = kDefaultClassPlan);
  TapInputQueue(const TapInputQueue&) = delete;
  TapInputQueue& operator=(const TapInputQueue&) = delete;
  ~TapInputQueue() = default;

  void SetRunPolicy(RunPolicy policy) { run_policy_ = std::move(policy); }

  [[nodiscard]] bool empty() const { return store_.frame_count() == 0; }
  // False if Pop would return nothing.
  [[nodiscard]] bool HasAcceptedFlow() const;
  // The serial that follows those of all frames that were read.
  [[nodiscard]] uint64_t GetEndSerial() const {
    return store_.next_serial() + store_.unqueued_count();
  }
  // Whether a frame remains that was read before the one with `serial`.
  [[nodiscard]] bool HasFrameBefore(uint64_t serial) const;
  // The bytes that the frames of a device queue count for.
  [[nodiscard]] size_t GetBacklog(size_t queue_index) const { return backlogs_[queue_index]; }
  [[nodiscard]] const PerLane<LaneLoad>& lane_loads() const { return lane_loads_; }
  // Whether a device queue with a backlog must leave the rest of the store to higher classes.
  [[nodiscard]] bool MustYieldSpace(size_t queue_index) const;
  [[nodiscard]] TapQueueSet GetYieldingQueues() const {
    return open_datagrams_.GetYieldingQueues();
  }
  // The device queues from which the rest of a datagram must come.
  [[nodiscard]] TapQueueSet ListAwaitedQueues() const {
    return open_datagrams_.awaited_queues() | held_fragments_.ListQueues();
  }
  // Call it after each read from a device queue, also one without a result. `has_paused_queue` says
  // that the caller leaves frames in another one.
  void ExpireDatagrams(size_t queue_index, TimePoint now, bool has_paused_queue = false);
  // For a time in which the rest of a datagram cannot be read.
  void ReleaseHeldFragments();

  // The store had no space for some frames of the last read. Pop adds them, and no read may begin
  // until then.
  [[nodiscard]] bool has_kept_read() const { return store_.unqueued_count() > 0; }
  // For a queue that can be paused. False while the input file cannot grow, unless it is empty.
  bool ReserveRead();
  // Returns where the next read from the device must go.
  TapFrameStore::ReadBuffers BeginRead(size_t queue_index = kUnpausedQueue) {
    return store_.BeginRead(queue_index);
  }
  // Copies the frames of one read. Returns their number.
  size_t Push(const VirtioHeader& header, Bytes buffer, TimePoint now,
              size_t queue_index = kUnpausedQueue);
  // Returns the next frame, which the core must take before the next call of any function.
  // `link_time` is when the link became free for it. A frame that was pushed later gives way to an
  // earlier one, so that a late batch leaves the link no idle time.
  std::optional<Bytes> Pop(TimePoint now, TimePoint link_time = kNever);
  // Shows each waiting frame of ARP or neighbor discovery once, if it was pushed at `time` or
  // later.
  void PeekNeighborFrames(TimePoint time, const std::function<void(Bytes)>& visit);
  // When the frame that Pop returned last was pushed; at first, the newest recovered frame.
  [[nodiscard]] TimePoint last_push_time() const { return last_push_time_; }
  [[nodiscard]] size_t last_packet_count() const { return last_packet_count_; }
  [[nodiscard]] size_t last_queue_index() const { return last_queue_index_; }
  // Returns the memory of earlier backlogs to the system. The queue must be empty.
  void ReleaseMemory();

 private:
  using Slot = TapFrameStore::Slot;

  struct Entry {
    Slot* operator->() const { return slot; }

    Slot* slot;
    // Ascends in the order in which frames join their flows.
    uint64_t position : 56;
    TrafficClass traffic_class;
    // Of the frame's own key. They differ from its Flow's if it is merged.
    uint16_t source_port;
    uint16_t destination_port;
  };

  // See ClassFlows::suspended_flows.
  enum class Role : uint8_t { kOrdinary, kRepresentative, kSuspended };

  struct Flow {
    [[nodiscard]] bool HasEntryBefore(uint64_t position) const {
      return !entries.empty() && entries.front().position < position;
    }

    FlowKey key;
    std::pmr::list<Entry> entries;
    // The charge of its entries from kUnpausedQueue.
    size_t unpaused_size = 0;
    ptrdiff_t deficit = 0;
    // Of the ClassFlows that lists it.
    TrafficClass traffic_class = kDefaultClass;
    // It is in new_flows.
    bool is_new = false;
    // While its frames wait longer than `target`: when CoDel next acts, and how often it has.
    TimePoint signal_time = kNever;
    uint32_t signal_count = 0;
    Role role = Role::kOrdinary;
    uint8_t lane_index = 0;
    // Its key in suspended_flows unless the role is kOrdinary, and in fragments_.
    size_t destination = 0;
    // Of its entries.
    size_t fragment_count = 0;
    size_t merged_count = 0;
  };
  using FlowList = std::list<Flow>;

  // A destination, a class or kTrafficClassCount for IPv4, and a position.
  using FragmentKey = std::tuple<size_t, TrafficClass, uint64_t>;

  struct ClassFlows {
    // A flow stays listed, though empty, until it reaches the front of old_flows, so that it cannot
    // starve the others by becoming new again. It has priority only for the rest of its deficit.
    FlowList new_flows;
    FlowList old_flows;
    // Of the rejected flows of one destination, one stays in the lists above as their
    // representative. The others wait here in turn, so that their number adds no work. None of them
    // is empty.
    std::map<size_t, FlowList> suspended_flows;
  };

  [[nodiscard]] size_t GetCharge(size_t frame_size, size_t packet_count = 1) const;
  [[nodiscard]] size_t GetCharge(const FlowKey& key, size_t queue_index, size_t frame_size,
                                 size_t packet_count) const;
  static FragmentKey GetFragmentKey(const Flow& flow, Entry entry) {
    return {flow.destination,
            flow.key.destination.is_ipv4() ? kTrafficClassCount : entry.traffic_class,
            uint64_t{entry.position}};
  }
  // Returns the flow with the oldest fragment that the next frame of `flow` must follow, or null.
  [[nodiscard]] Flow* FindEarlierFragment(const Flow& flow) const;
  [[nodiscard]] bool IsAccepted(const Flow& flow) const {
    const Flow* earlier = FindEarlierFragment(flow);
    return can_accept_flow_(flow.key, flow.traffic_class) &&
           (earlier == nullptr || can_accept_flow_(earlier->key, earlier->traffic_class)) &&
           (flow.entries.empty() || flow.entries.front()->packet_count == 1 ||
            run_policy_.can_accept());
  }
  // The flow must not be suspended.
  FlowList& GetList(const Flow& flow) {
    ClassFlows& flows = class_flows_[flow.traffic_class];
    return flow.is_new ? flows.new_flows : flows.old_flows;
  }
  // Returns the key of the Flow that a frame with `key` must join. Once there are too many flows,
  // further ones that `can_merge` share that of their addresses and protocol until it has none of
  // their frames. A key stays in one Flow while that has its frames, so it stays in order.
  [[nodiscard]] FlowKey GetScheduledKey(const FlowKey& key, bool can_merge) const;
  // `traffic_class` is that of the frame that is about to join it.
  Flow& GetFlow(FlowKey key, TrafficClass traffic_class);
  void ChangeClass(FlowList::iterator flow, TrafficClass traffic_class);
  // Returns the flow of a frame that is no fragment, and null for a fragment.
  Flow* FindFrameFlow(std::optional<IpPacket> packet, TrafficClass traffic_class,
                      size_t queue_index);
  OpenDatagrams::Match MatchFragment(IpPacket packet, size_t queue_index);
  void AdvanceFragmentTime(TimePoint now);
  void RecoverSlot(Slot* slot);
  // Adds the frames of `read` that the store has yet to get.
  void AddFrames(const FrameSegmenter& read, size_t queue_index, TimePoint now);
  void AddInterruptedRead(TimePoint now);
  void AddFragment(Slot* slot, IpPacket packet, const OpenDatagrams::Match& match);
  void AppendFragments(const HeldFragments::Fragments& fragments);
  void AppendEntry(Flow& flow, const FlowKey& key, Slot* slot, TrafficClass traffic_class);
  // Returns false if the rejected front of `list` must stay in the rotation.
  bool SuspendFlow(FlowList& list);
  void ResumeIfEmpty(FlowList::iterator flow);
  // If `flow` is a representative, the first suspended flow takes that role behind it.
  void ResumeNextFlow(FlowList::iterator flow);
  // Both return the flow to serve, or null. The second also sets the classes that competed.
  Flow* SelectFlow(ClassFlows& flows);
  Flow* SelectClassAndFlow(ClassSet& waiting_classes);
  // Returns an accepted flow whose next frame was pushed before that of `flow`, or else `flow`.
  Flow& FindEarlierFlow(Flow& flow);
  // All three return a flow of the same destination whose next frame must precede that of `flow`
  // because of a fragment, or else `flow`. That of the last has no such predecessor itself.
  Flow& FindEarlierFlowWithPorts(Flow& portless);
  Flow& FindPredecessor(Flow& flow);
  Flow& KeepFragmentOrder(Flow& flow);
  // Returns `frame`, which has waited for `delay`, or a marked copy.
  Bytes SignalCongestion(Flow& flow, Bytes frame, Duration delay, TimePoint now);
  void DropFromLargestFlows();
  void RemoveEntry(Flow& flow, std::pmr::list<Entry>::iterator position, bool is_taken);

  Limits limits_;
  FlowFilter can_accept_flow_;
  RunPolicy run_policy_;
  DestinationFunction get_destination_;
  const ClassPlan& classes_;
  // The store has this many slots for the queues that can be paused.
  size_t max_frame_count_;
  TapFrameStore store_;
  std::pmr::unsynchronized_pool_resource memory_;
  PerClass<ClassFlows> class_flows_;
  ClassScheduler scheduler_;
  // The classes that have listed flows, and those that have had none to serve at idle_time_.
  ClassSet listed_classes_ = 0;
  ClassSet idle_classes_ = 0;
  TimePoint idle_time_;
  OpenDatagrams open_datagrams_;
  // Only of the device queues that can be paused. They count toward no backlog.
  HeldFragments held_fragments_;
  // The clock of those two. It omits the time in which the port did not read, since that blocks a
  // host within a datagram.
  TimePoint fragment_time_;
  TimePoint last_read_time_ = kNever;
  uint64_t last_position_ = 0;
  // The flows of the queued fragments.
  std::pmr::map<FragmentKey, Flow*> fragments_{&memory_};
  // The flows that FindEarlierFlowWithPorts has yet to examine for the frame with that position.
  std::vector<FlowKey> keys_with_ports_;
  uint64_t portless_position_ = 0;
  // Nodes for reuse.
  FlowList free_flows_;
  absl::flat_hash_map<FlowKey, FlowList::iterator> flows_;
  // The number of entries of each key that another Flow has.
  absl::flat_hash_map<FlowKey, size_t> merged_counts_;
  std::array<size_t, kTapQueueCount> backlogs_{};
  PerLane<LaneLoad> lane_loads_{};
  // Of each device queue's last frame.
  std::array<TrafficClass, kTapQueueCount> queue_classes_{};
  // Of kUnpausedQueue.
  size_t unpaused_frame_count_ = 0;
  TimePoint last_push_time_;
  size_t last_queue_index_ = 0;
  size_t last_packet_count_ = 1;
  std::vector<uint8_t> marked_frame_;
  // The newest of the frames that PeekNeighborFrames has yet to show.
  std::vector<const Slot*> neighbor_slots_;
};

}  // namespace suvi
