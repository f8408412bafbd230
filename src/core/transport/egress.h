#pragma once

#include <map>
#include <vector>

#include "core/custody/delivery_log.h"
#include "core/transport/record_router.h"
#include "core/transport/resequencer.h"
#include "core/transport/sender_queue.h"

namespace suvi {

// The egress half of a ToR: it restores each flow's order, queues packets for the host ports, and
// reports what has arrived. It never gives a packet up: a copy that it discards stays unresolved.
//
// A channel lasts as long as the ToR's incarnation, even if the configuration loses its rack or its
// host port. Either can return while the ingress ToR still resends what was delivered here.
class Egress {
 public:
  Egress(SwitchContext& context, RecordRouter& router);

  // Includes the removed ports, which are never connected.
  [[nodiscard]] size_t port_count() const { return ports_.size(); }

  // Takes a data record or a request for an acknowledgment. Returns false if it is malformed.
  // If the record is the output of `storage`, a reference to that packet replaces a copy.
  bool HandleRecord(RoutedRecord record, Packet* storage = nullptr);
  // For a record that HandleRecord will take soon, and for what most batches touch.
  void PrefetchChannel(RackId source_rack, HostPortIndex port);
  void PrefetchActiveChannels() const;
  // Moves held packets whose predecessors have arrived to the host ports' queues.
  void ReleasePackets();
  // Sends the acknowledgments that are due, and returns when the next one is.
  TimePoint SendAcks();
  [[nodiscard]] bool owes_acks() const { return ack_deadline_ != kNever; }
  // Discards the held copies of channels whose ingress ToR has fallen silent.
  void EndPeriod();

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
  void SetHostBlocked(HostPortIndex port, bool is_blocked) { ports_[port].is_blocked = is_blocked; }
  [[nodiscard]] bool HasPackets(HostPortIndex port) const { return !ports_[port].queue.empty(); }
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
    ports_[port].queue.ForEach(visit);
  }

 private:
  struct ActiveChannel;

  // Never evicted: without its owner and `cumulative`, a delayed copy would be delivered again.
  struct Channel {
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
    uint32_t queued_count : 31 = 0;
    uint32_t is_sealed : 1 = 0;
    // Of the most recently sent record that has arrived.
    std::optional<ChannelTimestamp> newest_timestamp;
  };

  // The state of a channel that has unresolved packets or owes an acknowledgment.
  struct ActiveChannel {
    ActiveChannel(Channel& idle_channel, RackId rack, HostPortIndex host_port,
                  std::pmr::memory_resource* window_memory)
        : channel(&idle_channel),
          source_rack(rack),
          port(host_port),
          window(idle_channel.cumulative, window_memory) {}

    Channel* channel;
    RackId source_rack;
    HostPortIndex port;
    bool has_new_arrivals = false;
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

  // An owner's window since it lost the channel. It can return if its ToR runs on two machines.
  struct SavedWindow {
    Incarnation owner;
    uint64_t cumulative;
    // See Resequencer::ListReleased.
    std::map<uint64_t, bool> released;
  };

  struct Port {
    Port(size_t host_mtu, SenderQueue::SenderPool* pool) : queue(host_mtu, pool) {}

    bool is_connected = false;
    bool is_blocked = false;
    // Held, queued and being written.
    size_t packet_count = 0;
    size_t active_channel_count = 0;
    uint32_t progress_count = 0;
    uint32_t write_count = 0;
    SenderQueue queue;
  };

  Channel& GetChannel(RackId source_rack, HostPortIndex port) {
    return channels_[source_rack * ports_.size() + port];
  }
  [[nodiscard]] size_t CountPackets() const;
  [[nodiscard]] uint64_t GetReplacedCumulative(HostPortIndex port, Incarnation owner) const;
  bool ReserveLogSpace();
  bool CheckIncarnations(RackId source_rack, const DataHeader& header);
  bool ChangeOwner(RackId source_rack, const DataHeader& header);
  void ResolveInSavedWindow(const Channel& channel, const Packet& packet);
  void SendRefusal(RackId source_rack, const DataHeader& header, Incarnation owner);
  void ReportUnknownPort(RackId source_rack, const DataHeader& header);
  ActiveChannel& Activate(RackId source_rack, HostPortIndex port);
  void SealChannel(ActiveChannel& active, const DataHeader& recall);
  void UnsealChannel(ActiveChannel& active, uint64_t base);
  void MeasureLag(ActiveChannel& active, const DataHeader& header);
  void HandleCopy(ActiveChannel& active, const DataRecord& data, Packet* storage);
  void Enqueue(ActiveChannel& active, Packet* packet);
  void DiscardHeld(HostPortIndex port, PacketQueue packets);
  void RecordChange(ActiveChannel& active);
  [[nodiscard]] uint32_t GetGrant(const Port& port) const;
  void SendReport(ActiveChannel& active);
  void SendAck(RackId destination, const Ack& ack);

  SwitchContext& context_;
  RecordRouter& router_;
  DeliveryLog log_;
  // The log has space for this many packets more than the ports hold.
  size_t spare_log_count_ = 0;
  // Serves the resequencers.
  std::pmr::unsynchronized_pool_resource memory_;
  SenderQueue::SenderPool sender_pool_;
  std::vector<Port> ports_;
  std::vector<Channel> channels_;
  // By host port and owner: the last cumulative sequence of an owner that was replaced while its
  // packets waited for the host.
  std::map<std::pair<HostPortIndex, Incarnation>, uint64_t> replaced_cumulatives_;
  ObjectPool<ActiveChannel> active_;
  TimePoint ack_deadline_ = kNever;
  // Oldest first.
  std::map<const Channel*, std::vector<SavedWindow>> saved_windows_;
};

}  // namespace suvi
