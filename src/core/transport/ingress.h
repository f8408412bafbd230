#pragma once

#include <set>
#include <vector>

#include "core/transport/deadline_table.h"
#include "core/transport/ingress_channel.h"
#include "core/wire/ipv4.h"

namespace suvi {

// The ingress half of a ToR: one channel for each destination host, served round-robin for as long
// as the uplinks have room, so that queues stay here rather than in the fabric.
class Ingress {
 public:
  Ingress(SwitchContext& context, RecordRouter& router);

  [[nodiscard]] const AdmissionLedger& ledger() const { return ledger_; }
  void SetPausable(HostPortIndex port, bool is_pausable) { ledger_.SetPausable(port, is_pausable); }
  // Whether the account of `source_port` for `destination` has room.
  bool HasCapacity(HostPortIndex source_port, HostLocation destination);
  // Channels that could send if their next hops had room.
  [[nodiscard]] size_t ready_count() const { return ready_.size(); }
  [[nodiscard]] TimePoint deadline() const { return deadline_; }

  // Copies the packet into custody, and commits. The port's buffer and the memory must have room.
  void AcceptPacket(HostPortIndex source_port, Ipv4Packet ip_packet, uint32_t flow_hash,
                    HostLocation destination);
  void HandleAck(RackId source_rack, const Ack& ack);
  // Ends custody of the packets that HandleAck has found delivered. Poll also calls it.
  void CommitConfirmations() { ledger_.CommitConfirmations(); }
  // For an acknowledgment that HandleAck will take soon, and for what most batches touch.
  void PrefetchChannel(HostLocation destination);
  void PrefetchActiveChannels() const { channels_.PrefetchLiveObjects(6 * kCacheLineSize); }
  void HandleRouteChange();
  // Call before Poll if the route status or the incarnation of any rack may have changed.
  void UpdatePaths();
  void HandleStall(Duration duration);
  // Asks some silent racks for an answer, so that a later packet need not wait for one.
  void EndPeriod();

  // Runs the timers and sends what windows and uplinks allow.
  void Poll();

  // Takes the recovered packets, before any other call. If `is_expired`, it gives them up.
  void Restore(bool is_expired);

  [[nodiscard]] Duration GetRoundTrip(RackId rack) const { return paths_[rack].delay.round_trip(); }
  template <typename Visitor>
  void ForEachChannel(Visitor visit) const {
    channels_.ForEach(visit);
  }

 private:
  struct Destination {
    ChannelIdentity identity;
    IngressChannel* channel = nullptr;
  };

  using ChannelQueue = IntrusiveQueue<IngressChannel, &IngressChannel::next_ready>;

  struct Rack : RackPath {
    using RackPath::RackPath;

    // Scheduled channels that wait for room in the rack's window.
    ChannelQueue waiting_channels;
  };

  Destination& GetDestination(HostLocation host) {
    return destinations_[context_.config.addresses.GetHostIndex(host)];
  }
  template <typename Visitor>
  void ForEachChannelTo(RackId rack, Visitor visit) {
    const size_t host_count = context_.config.addresses.GetHostCount(rack);
    for (size_t port = 0; port < host_count; ++port) {
      IngressChannel* channel = GetDestination({rack, static_cast<HostPortIndex>(port)}).channel;
      if (channel != nullptr) visit(*channel);
    }
  }
  // Creates the channel if it is idle.
  IngressChannel& GetChannel(HostLocation destination);
  void RequestAnswer(RackId rack);
  void RestorePacket(const PacketRecord& record, Slot slot);
  // The host to which a recall would give the sent `packet`; its destination if there is no other.
  [[nodiscard]] HostLocation FindRecallDestination(const Packet& packet) const;
  void BeginRecalls(const std::set<HostLocation>& pinned_destinations);
  void HandleRecallReport(IngressChannel& channel, const Ack& ack);
  void EndRecall(HostLocation former_host);
  // Call after anything that changes a channel.
  void Schedule(IngressChannel& channel);
  void UpdateDeadline(IngressChannel& channel);
  // Call whenever the rack's window may have room.
  void ResumeWaitingChannel(Rack& rack);
  void ResumeDeferredRequests(RackId rack);
  void FinishSend(IngressChannel* channel, Rack& rack);
  void EnqueueAcceptedPackets();
  void RunTimers();
  void ScanCustody();

  SwitchContext& context_;
  RecordRouter& router_;
  AdmissionLedger ledger_;
  std::vector<Destination> destinations_;
  // The destinations with ChannelIdentity::is_recalling, and with awaits_recall.
  std::set<HostLocation> recalling_hosts_;
  std::set<HostLocation> waiting_hosts_;
  TimePoint recall_deadline_ = kNever;
  // Of a channel that has not been used yet.
  uint64_t first_sequence_ = 1;
  RackWindow::Common common_window_{context_.config.host_ports.size() * ledger_.min_packet_count()};
  ReorderWindow::Common common_reorder_window_;
  std::vector<Rack> paths_;
  // The rack that EndPeriod has examined last.
  size_t polled_rack_ = 0;
  SenderQueue::SenderPool sender_pool_;
  size_t drop_budget_ = 0;
  GiveUpTimer::Stalls stalls_;
  ObjectPool<IngressChannel> channels_;
  // By index in channels_: when each needs RunTimers. An idle one is destroyed by the next call.
  DeadlineTable timer_deadlines_;
  // Accepted packets that have yet to join their channels, whose state is being prefetched.
  PacketQueue accepted_;
  ChannelQueue ready_;
  // No channel's deadline is earlier.
  TimePoint deadline_ = kNever;
  // Of ScanCustody.
  TimePoint scan_time_;
  TimePoint next_scan_time_;
};

}  // namespace suvi
