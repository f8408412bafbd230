#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/custody/delivery_log.h"
#include "core/transport/deadline_table.h"
#include "core/transport/record_router.h"
#include "core/transport/resequencer.h"
#include "core/transport/sender_queue.h"

namespace suvi {

// The egress half of a ToR: it restores each flow's order, queues packets for the host ports, and
// reports what has arrived. It never gives a packet up: a copy that it discards stays unresolved.
//
// Each class of a host port has its own buffer and queue, and a ClassScheduler chooses among them.
// The default class's channel decides which ingress incarnation owns all classes of its rack and
// port, so that one takeover ends the previous owner's traffic in all of them.
//
// A channel lasts as long as the ToR's incarnation, even if the configuration loses its rack or its
// host port. Either can return while the ingress ToR still resends what was delivered here.
class Egress {
 public:
  Egress(SwitchContext& context, RecordRouter& router);

  // Includes the removed ports, which are never connected.
  [[nodiscard]] size_t port_count() const { return port_count_; }

  // Takes a data record or a request for an acknowledgment. Returns false if it is malformed.
  // If the record is the output of `storage`, a reference to that packet replaces a copy.
  bool HandleRecord(RoutedRecord record, Packet* storage = nullptr);
  // The stages before HandleRecord. The port of `key` must exist.
  void PrefetchChannel(EgressChannelKey key);
  void PrefetchWindow(EgressChannelKey key);
  // What most batches touch.
  void LoadBatchState() const;
  // Moves held packets whose predecessors have arrived to the host ports' queues.
  void ReleasePackets();
  // Sends the acknowledgments that are due, and returns when the next one is.
  TimePoint SendAcks();
  [[nodiscard]] bool owes_acks() const { return ack_deadline_ != kNever; }
  // Discards the held copies of channels whose ingress ToR has fallen silent.
  void EndPeriod();
  // Call it before the prefixes change.
  void KeepSenders() {
    if (!former_addresses_) former_addresses_ = context_.config.addresses;
  }

  void SetHostConnected(HostPortIndex port, bool is_connected) {
    ports_[port].is_connected = is_connected;
    if (!is_connected) return;
    RecordHostProgress(port);
    context_.counters.host_ports[port].connection_count.Add();
  }
  void RecordHostProgress(HostPortIndex port) { ++ports_[port].progress_count; }
  // A read also ends the host's absence, even if it was offered only an ARP request.
  void RecordHostRead(HostPortIndex port) {
    RecordHostProgress(port);
    ports_[port].write_count = context_.counters.host_ports[port].tx_frames.Get();
  }
  // Whether a channel of `port` has been sealed since the last call. The packets that PopPacket
  // has returned then need DiscardIfAbandoned before the next write.
  bool TakeNewSeal(HostPortIndex port) { return std::exchange(ports_[port].has_new_seal, false); }
  void SetHostBlocked(HostPortIndex port, bool is_blocked) { ports_[port].is_blocked = is_blocked; }
  [[nodiscard]] bool HasPackets(HostPortIndex port) const {
    return ports_[port].waiting_classes != 0;
  }
  [[nodiscard]] size_t GetPacketCount(HostPortIndex port) const {
    return ports_[port].packet_count;
  }
  // Returns the next packet for the host, or null. Packets must be written in this order.
  Packet* PopPacket(HostPortIndex port);
  // Frees a packet from PopPacket, and returns true, if its ingress ToR has given it up.
  bool DiscardIfAbandoned(HostPortIndex port, Packet* packet);
  // A write takes these steps: DescribeFrame for each packet, log().BeginWrite, the write itself,
  // log().FinishWrite, and HandleWritten for each packet that is completely written.
  [[nodiscard]] DeliveryLog& log() { return log_; }
  [[nodiscard]] FrameEntry DescribeFrame(HostPortIndex port, const Packet& packet);
  // Resolves and frees a packet from PopPacket.
  void HandleWritten(HostPortIndex port, Packet* packet);

  // Takes the recovered channels, before any other call.
  void Restore(const WriteProgress& write_progress);
  template <typename Visitor>
  void ForEachQueuedPacket(HostPortIndex port, Visitor visit) const {
    for (const Buffer& buffer : ports_[port].buffers) buffer.queue.ForEach(visit);
  }

 private:
  struct ActiveChannel;

  // Never evicted: without its owner and `cumulative`, a delayed copy would be delivered again.
  struct alignas(kCacheLineSize / 2) Channel {
    [[nodiscard]] uint64_t GetCumulative() const {
      return active != nullptr ? active->window.cumulative() : cumulative;
    }
    // No copy with a lower sequence may be written any more.
    [[nodiscard]] uint64_t GetWritableBegin() const {
      return GetCumulative() + (is_sealed ? kSequenceWindow : 0);
    }

    uint64_t cumulative = 0;
    ActiveChannel* active = nullptr;
    Incarnation owner = 0;
    // Packets that are released and not yet written, of this owner or earlier ones.
    uint32_t queued_count : 30 = 0;
    // Its queued packets are in the queue of GetBacklogClass.
    uint32_t is_backlog : 1 = 0;
    uint32_t is_sealed : 1 = 0;
    // Of the most recently sent record that has arrived, if any has.
    ChannelTimestamp newest_timestamp : 63 = 0;
    ChannelTimestamp has_timestamp : 1 = 0;
  };

  // The state of a channel that has unresolved packets or owes an acknowledgment.
  struct ActiveChannel {
    ActiveChannel(Channel& idle_channel, EgressChannelKey channel_key,
                  std::pmr::memory_resource* window_memory)
        : channel(&idle_channel),
          key(channel_key),
          window(idle_channel.cumulative, window_memory) {}

    Channel* channel;
    EgressChannelKey key;
    bool has_new_arrivals = false;
    // It is in holding_channels_.
    bool is_listed = false;
    // Since the last acknowledgment.
    bool has_overload_mark = false;
    uint32_t change_count = 0;
    uint32_t arrival_count = 0;
    uint32_t queue_delay_sum = 0;
    ChannelTimestamp newest_timestamp = 0;
    Duration max_lag{};
    TimePoint ack_time = kNever;
    TimePoint arrival_time;
    // The ready_time of the latest released packet, which those after it may have waited for.
    TimePoint release_time;
    Resequencer window;
  };

  // One class of a host port.
  struct Buffer {
    Buffer(size_t host_mtu, SenderQueue::SenderPool* pool) : queue(host_mtu, pool) {}

    // Held, queued and being written.
    size_t packet_count = 0;
    size_t active_channel_count = 0;
    SenderQueue queue;
  };

  // While a replaced owner has queued packets, all of its rack's packets for the port use one
  // queue. So each flow stays in order, whatever classes the owners give it.
  struct Takeover {
    RackId source_rack;
    TrafficClass queue_class = kDefaultClass;
    // Queued packets of replaced owners.
    size_t packet_count = 0;
  };

  struct Port {
    explicit Port(const Buffer& empty) : buffers{empty, empty, empty, empty} {}

    bool is_connected = false;
    bool is_blocked = false;
    bool has_new_seal = false;
    // Those whose queue has packets.
    ClassSet waiting_classes = 0;
    uint32_t progress_count = 0;
    uint32_t write_count = 0;
    // The sum over `buffers`.
    uint32_t packet_count = 0;
    ClassScheduler scheduler;
    std::vector<Takeover> takeovers;
    PerClass<Buffer> buffers;
  };

  static EgressChannelKey GetKey(HostPortIndex port, const Packet& packet) {
    return {packet.source_rack, port, packet.traffic_class};
  }
  Channel& GetChannel(EgressChannelKey key) {
    return channels_.GetElement(key.traffic_class, key.source_rack * port_count_ + key.port);
  }
  Buffer& GetBuffer(EgressChannelKey key) { return ports_[key.port].buffers[key.traffic_class]; }
  void AddPacketCount(EgressChannelKey key, ptrdiff_t count) {
    GetBuffer(key).packet_count += count;
    ports_[key.port].packet_count += count;
  }
  [[nodiscard]] size_t CountPackets() const;
  bool ReserveLogSpace();
  bool CheckIncarnations(EgressChannelKey key, const DataHeader& header);
  bool ChangeOwner(EgressChannelKey key, Incarnation owner, uint64_t base);
  void RetireOwner(EgressChannelKey key);
  [[nodiscard]] bool IsOfReplacedOwner(HostPortIndex port, const Packet& packet) {
    return packet.owner != GetChannel({packet.source_rack, port}).owner;
  }
  // Training traffic would starve the queue of the default class.
  void PromoteTakeovers(HostPortIndex port);
  // For a packet of a replaced owner that has left the queues.
  void AdvanceTakeover(HostPortIndex port, RackId source_rack);
  void RestoreWindow(EgressChannelKey key);
  void SendRefusal(RackId source_rack, const DataHeader& header, Incarnation owner);
  void ReportUnknownPort(RackId source_rack, const DataHeader& header);
  ActiveChannel& Activate(EgressChannelKey key);
  void SealChannel(ActiveChannel& active, const DataHeader& recall);
  void UnsealChannel(ActiveChannel& active, uint64_t base);
  void MeasureLag(ActiveChannel& active, const DataHeader& header);
  bool TryAdmit(const ActiveChannel& active, const DataHeader& header, bool is_ready);
  [[nodiscard]] bool IsAcceptablePayload(Bytes payload, size_t packet_count) const;
  // Returns false if the record is the last part of an invalid run.
  bool HandleCopy(ActiveChannel& active, const DataRecord& data, Packet* storage);
  // Returns the run, which the window no longer has, if `data` completes it.
  Packet* JoinPart(ActiveChannel& active, const DataRecord& data);
  void DiscardPartialRun(ActiveChannel& active, uint64_t sequence);
  void ListHoldingChannel(ActiveChannel& active) {
    if (!std::exchange(active.is_listed, true)) holding_channels_.push_back(&active);
  }
  void Enqueue(ActiveChannel& active, Packet* packet);
  void ReleaseReadyPackets(ActiveChannel& active);
  void PushPacket(EgressChannelKey key, const Channel& channel, Packet* packet);
  // Moves each packet in that queue to the one that PushPacket chooses now.
  void RequeuePackets(HostPortIndex port, TrafficClass queue_class);
  // Returns null if no packet may leave the queues.
  Packet* PopScheduledPacket(HostPortIndex port);
  void UpdateBacklog(ActiveChannel& active, bool is_backlog);
  void DiscardHeld(EgressChannelKey key, PacketQueue packets);
  void RecordChange(ActiveChannel& active, size_t packet_count = 1);
  uint32_t GetGrant(EgressChannelKey key);
  // Makes the next SendAcks deactivate the channel if it has no work.
  void ScheduleIdleCheck(ActiveChannel& active) {
    ack_deadlines_.SetDeadline(active_.GetIndex(&active), context_.now);
  }
  void ScheduleAck(ActiveChannel& active, TimePoint time);
  void SendReport(ActiveChannel& active);
  void SendAck(RackId destination, const Ack& ack);

  SwitchContext& context_;
  RecordRouter& router_;
  // A flow must keep its sender while it has a packet here, or a later one could pass that.
  std::optional<AddressPlan> former_addresses_;
  DeliveryLog log_;
  // The log has space for this many packets more than the ports hold.
  size_t spare_log_count_ = 0;
  // Serves the resequencers.
  std::pmr::unsynchronized_pool_resource memory_;
  SenderQueue::SenderPool sender_pool_;
  size_t port_count_ = context_.custody->header().identity.host_port_count;
  std::vector<Port> ports_;
  ClassTable<Channel> channels_;
  ObjectPool<ActiveChannel> active_;
  // All that have held packets, and some that have had them since the last ReleasePackets.
  std::vector<ActiveChannel*> holding_channels_;
  // By index in active_: when each needs SendAcks.
  DeadlineTable ack_deadlines_;
  TimePoint ack_deadline_ = kNever;
  // By channel, owner and sequence: the packets of replaced owners that wait for the host.
  std::set<std::tuple<const Channel*, Incarnation, uint64_t>> replaced_packets_;
};

}  // namespace suvi
