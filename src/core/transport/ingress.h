#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/class_table.h"
#include "core/transport/deadline_table.h"
#include "core/transport/ingress_channel.h"
#include "core/wire/ip_packet.h"

namespace suvi {

// The ingress half of a ToR: one channel for each destination host and class. The channels of a
// class take turns for as long as the uplinks have room for that class, so that queues stay here
// rather than in the fabric. Each uplink divides its rate among the classes.
class Ingress {
 public:
  Ingress(SwitchContext& context, RecordRouter& router);

  [[nodiscard]] const AdmissionLedger& ledger() const { return ledger_; }
  void SetPausable(HostPortIndex port, bool is_pausable) { ledger_.SetPausable(port, is_pausable); }
  // Whether the account of `source_port` in the channel has room.
  bool HasCapacity(HostPortIndex source_port, ChannelKey key);
  // Channels that could send if their next hops had room.
  [[nodiscard]] size_t ready_count(TrafficClass scheduling_class) const {
    return ready_[scheduling_class].size();
  }
  [[nodiscard]] size_t ready_count() const {
    size_t count = 0;
    for (const ChannelQueue& channels : ready_) count += channels.size();
    return count;
  }
  [[nodiscard]] bool has_sibling_work() const { return !hosts_with_sibling_work_.empty(); }
  [[nodiscard]] TimePoint deadline() const { return deadline_; }

  // Copies the packet into custody, and commits. The port's buffer and the memory must have room.
  // With a `packet_count` above 1, it is a run, which its zeros follow.
  void AcceptPacket(HostPortIndex source_port, IpPacket ip_packet, uint32_t flow_hash,
                    HostLocation destination, TrafficClass traffic_class = kDefaultClass,
                    size_t packet_count = 1);
  // In bytes. It is infinite for an idle channel that has met no congestion.
  [[nodiscard]] double GetWindowSize(ChannelKey key);
  [[nodiscard]] const RunLimit& GetRunLimit(RackId rack) const { return paths_[rack].run_limit; }
  void HandleAck(RackId source_rack, const Ack& ack);
  // Optional: destroys the channels that HandleAck has left idle, while they are in the cache.
  void DestroyIdleChannels();
  // Ends custody of the packets that HandleAck has found delivered. Poll also calls it.
  void CommitConfirmations() { ledger_.CommitConfirmations(); }
  // What most batches touch.
  void LoadBatchState() const {
    ledger_.LoadPorts();
    destinations_.LoadChunkPointers();
  }
  // The stages before HandleAck. The host of `key` must exist.
  void PrefetchDestination(ChannelKey key) { PrefetchLine(&GetDestination(key)); }
  void PrefetchChannel(ChannelKey key);
  void PrefetchSentPackets(ChannelKey key) {
    if (const IngressChannel* channel = GetDestination(key).channel)
      channel->PrefetchOldestPackets();
  }
  void HandleRouteChange(RackId rack);
  // Call before Poll if the route status or the incarnation of `rack` may have changed.
  void UpdatePath(RackId rack);
  void HandleStall(Duration duration);
  // This ToR has just read no host for `duration`, so their traffic is a backlog for a while.
  void RecordOwnOutage(Duration duration) { port_backlogs_.RecordOutage(duration); }
  void RecordInputWait(HostPortIndex port) { port_backlogs_.RecordInputWait(port); }
  // Packets for expired destinations must not pause the port, until it has been read for
  // hold_timeout.
  void RequestSpace(HostPortIndex port) { ledger_.GetDeliveries(port).RecordUnknownFlows(); }
  // Asks some silent racks for an answer, so that a later packet need not wait for one.
  void EndPeriod();

  // Runs the timers and sends what windows and uplinks allow.
  void Poll();

  // Takes the recovered packets, before any other call.
  void Restore();
  // Between batches, after the prefixes have changed: does for the packets what Restore would. No
  // recall may be open.
  void FollowPrefixes();
  [[nodiscard]] bool has_open_recall() const { return !recalling_channels_.empty(); }
  // Returns the hosts for which it has packets whose addresses now have another owner.
  [[nodiscard]] std::set<HostLocation> ListFormerOwners() const;
  // For a rack without hosts whose ToR is about to move: recalls the packets that were sent to it,
  // and sends it no more until it reports a host. Returns whether no sent one remains.
  bool QuiesceRack(RackId rack);

  [[nodiscard]] Duration GetRoundTrip(RackId rack) const {
    return paths_[rack].GetLatestDelay().round_trip();
  }
  template <typename Visitor>
  void ForEachChannel(Visitor visit) const {
    channels_.ForEach(visit);
  }

 private:
  struct alignas(kCacheLineSize / 2) Destination {
    ChannelIdentity identity;
    IngressChannel* channel = nullptr;
  };

  struct AcceptedPacket {
    Packet* packet;
    ChannelKey key;
    // No earlier packet of this batch has needed the same state.
    bool needs_prefetch;
  };

  // Of the unsent first fragments, by FragmentInfo::datagram_hash.
  using DatagramDestinations = std::map<uint64_t, HostLocation>;
  using ChannelQueue = IntrusiveQueue<IngressChannel, &IngressChannel::next_ready>;

  struct RackChannels {
    // Scheduled channels that wait for room in the rack's window for their class.
    PerClass<ChannelQueue> waiting_channels;
    uint32_t channel_count = 0;
  };
  struct alignas(kCacheLineSize) Rack : RackChannels, RackPath {
    using RackPath::RackPath;

    void Prefetch() const { PrefetchBytes(this, sizeof(RackChannels) + GetFootprint()); }
  };

  [[nodiscard]] HostIndex GetHostIndex(HostLocation host) const {
    return context_.config.addresses.GetHostIndex(host);
  }
  Destination& GetDestination(ChannelKey key) {
    return destinations_.GetElement(key.traffic_class, GetHostIndex(key.host));
  }
  template <typename Visitor>
  void ForEachChannelTo(HostLocation host, Visitor visit) {
    destinations_.ForEachClass(GetHostIndex(host), [&](const Destination& destination) {
      if (destination.channel != nullptr) visit(*destination.channel);
    });
  }
  template <typename Visitor>
  void ForEachChannelTo(RackId rack, Visitor visit) {
    if (paths_[rack].channel_count == 0) return;
    const size_t host_count = context_.config.addresses.GetHostCount(rack);
    for (size_t port = 0; port < host_count; ++port) {
      ForEachChannelTo(HostLocation{rack, static_cast<HostPortIndex>(port)}, visit);
    }
  }
  template <typename Visitor>
  void ForEachPacket(Visitor visit) const {
    channels_.ForEach([&](const IngressChannel& channel) {
      channel.ForEachSentPacket(visit);
      channel.ForEachQueuedPacket(visit);
    });
    for (const auto& [host, order] : class_orders_) order.ForEachWaitingPacket(visit);
  }
  ChannelHistory& GetHistory(ChannelKey key) {
    return histories_.GetElement(key.traffic_class, GetHostIndex(key.host));
  }
  // Creates the channel if it is idle.
  IngressChannel& GetChannel(ChannelKey key) {
    IngressChannel* channel = GetDestination(key).channel;
    return channel != nullptr ? *channel : CreateChannel(key);
  }
  IngressChannel& CreateChannel(ChannelKey key);
  // For an idle channel that is not scheduled.
  void DestroyChannel(IngressChannel& channel);
  void RequestAnswer(ChannelKey key);

  // These are in ingress_classes.cc.
  void TrackClassOrder(IngressChannel& new_channel);
  void TrackLongBacklog(IngressChannel& channel);
  void ReleaseClassOrder(HostLocation host);
  // For a packet that is charged only to its port. May change its class.
  IngressChannel& ChooseChannel(Packet& packet);
  void RequestAnswers(HostLocation host, ClassSet classes);
  void ServeSiblings();
  void PollUnsettledChannels();
  void SettleChannel(ChannelKey key, const Ack& ack);

  void RestorePacket(const PacketRecord& record, Slot slot);
  // The host to which a recall would give the sent `packet`; its destination if there is no other.
  [[nodiscard]] HostLocation FindRecallDestination(const Packet& packet) const;
  // False if `host` is known to take no packet, or no longer exists.
  bool CanFinishDatagram(HostLocation host);
  // Returns the host of the unsent packet in `slot`, which has been for `destination`. Call it in
  // the order of acceptance, with one `datagrams` for all packets.
  HostLocation RedirectPacket(Slot slot, HostLocation destination, DatagramDestinations& datagrams);
  void BeginRecalls(const std::set<HostLocation>& pinned_destinations);
  void HandleRecallReport(IngressChannel& channel, const Ack& ack);
  // Returns false, and changes nothing, if any of the sealed `packets` is for another host by now.
  bool TryRequeuePackets(IngressChannel& channel, std::span<Packet* const> packets);
  // Leaves them charged only to their ports.
  std::vector<Packet*> TakeUnsentPackets(HostLocation host);
  // Puts recalled packets in front of all that `host` has not been sent.
  void PrependPackets(HostLocation host, std::span<Packet* const> packets);
  void SetAwaitsRecall(HostLocation host, bool awaits_recall);
  void EndRecall(ChannelKey former_channel);
  void OpenRecall(ChannelKey key);
  void SkipRecalledSequences();
  // These are in ingress_quiescence.cc.
  void QuiesceMovingRacks();
  void SuspendRack(RackId rack);
  void PollQuiescedRacks();
  void ResumeRack(RackId rack, const Ack& ack);
  [[nodiscard]] bool HasPinnedPackets() const;
  // Call after anything that changes a channel.
  void Schedule(IngressChannel& channel);
  void UpdateDeadline(IngressChannel& channel);
  ChannelQueue& GetWaitingChannels(const IngressChannel& channel) {
    return paths_[channel.destination().rack].waiting_channels[channel.traffic_class()];
  }
  void ResumeDeferredRequests(RackId rack);
  void MarkReady(IngressChannel* channel) {
    ready_[channel->GetSchedulingClass()].PushBack(channel);
  }
  // Empties the class's ready queue, and appends to `blocked` the channels without an uplink.
  void SendClass(TrafficClass scheduling_class, ChannelQueue& blocked);
  void FinishSend(IngressChannel* channel);
  void EnqueueAcceptedPackets();
  void RunTimers();
  void ScanCustody();

  SwitchContext& context_;
  RecordRouter& router_;
  AdmissionLedger ledger_;
  ClassTable<Destination> destinations_;
  ClassTable<ChannelHistory> histories_{destinations_.size()};
  // See ingress_classes.cc. The first is by HostIndex.
  std::vector<ClassSet> unsettled_classes_;
  // Those that Restore found. They may concern a host that the configuration no longer has.
  ClassSet inherited_unsettled_classes_ = 0;
  // The host that PollUnsettledChannels examines next.
  HostLocation polled_host_;
  std::map<HostLocation, ClassOrder> class_orders_;
  std::set<HostLocation> hosts_with_sibling_work_;
  // Those with ChannelIdentity::is_recalling, and with awaits_recall.
  std::set<ChannelKey> recalling_channels_;
  std::set<HostLocation> waiting_hosts_;
  TimePoint recall_deadline_ = kNever;
  // Also those that return to the host to which they were sent.
  bool pins_returned_packets_ = true;
  // With the time since which their hosts have awaits_recall.
  std::map<RackId, TimePoint> quiesced_racks_;
  // Of a channel that has not been used yet.
  uint64_t first_sequence_ = 1;
  RackWindow::Common common_window_{context_.config.host_ports.size() * ledger_.min_packet_count()};
  PerClass<ReorderWindow::Common> common_reorder_windows_;
  std::vector<Rack> paths_;
  // The rack that EndPeriod has examined last.
  size_t polled_rack_ = 0;
  SenderQueue::SenderPool sender_pool_;
  size_t drop_budget_ = 0;
  size_t reachable_rack_count_ = 0;
  GiveUpTimer::Stalls stalls_;
  PortBacklogs port_backlogs_{context_, ledger_};
  ObjectPool<IngressChannel> channels_;
  // By index in channels_: when each needs RunTimers. An idle one is destroyed by the next call.
  DeadlineTable timer_deadlines_;
  // Those that have yet to join their channels.
  std::vector<AcceptedPacket> accepted_;
  // By flow hash: the flows that this batch has accepted.
  std::bitset<1024> accepted_flows_;
  // Those that an acknowledgment has left idle since the last Poll.
  std::vector<ChannelKey> idle_keys_;
  SentPacketHints sent_hints_ = {};
  // By scheduling class.
  PerClass<ChannelQueue> ready_;
  // No channel's deadline is earlier.
  TimePoint deadline_ = kNever;
  // Of ScanCustody.
  TimePoint scan_time_;
  TimePoint next_scan_time_;
};

}  // namespace suvi
