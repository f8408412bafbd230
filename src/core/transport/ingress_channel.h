#pragma once

#include <map>
#include <memory>

#include "core/transport/backlog_timer.h"
#include "core/transport/class_order.h"
#include "core/transport/congestion_window.h"
#include "core/transport/give_up_timer.h"
#include "core/transport/loss_timer.h"
#include "core/transport/rack_path.h"
#include "core/transport/record_router.h"
#include "core/transport/sender_queue.h"

namespace suvi {

struct alignas(uint64_t) ChannelKey {
  auto operator<=>(const ChannelKey&) const = default;

  HostLocation host;
  TrafficClass traffic_class = kDefaultClass;
};

// What the ingress ToR keeps of a channel for as long as it runs, idle or not.
struct ChannelIdentity {
  uint64_t next_sequence = 1;
  // The egress incarnation to which packets are sent.
  Incarnation target = 0;
  // The egress incarnation that probes reported when `target` last followed them.
  Incarnation advertised = 0;
  // The owner that the egress ToR named in a refusal, until it accepts this ToR.
  Incarnation replaced_owner = 0;
  // Its requests recall its sent packets; see ingress_recall.cc.
  bool is_recalling = false;
  // It sends no new packet, because recalled ones may have to go first.
  bool awaits_recall = false;
  // The idle channel has a ChannelHistory.
  bool has_history = false;
};

// What an idle channel remembers of recent congestion or an outage. Most have met neither.
struct ChannelHistory {
  SavedWindow window;
  // Until then, packets for the destination go to the hold buffer.
  TimePoint hold_end_time = TimePoint::min();
};

// The packets that a ToR's channels have sent, by channel and sequence, so that those of one report
// can be prefetched together rather than along their list. An entry can be outdated or overwritten.
using SentPacketHints = std::array<const Packet*, 4096>;

// The sending half of a channel, from this ToR to one host in one class, while it has work.
//
// It numbers each packet at its first transmission, names the packet's predecessor, and keeps it
// until the egress ToR reports it resolved. LossTimer decides when it is resent, and GiveUpTimer
// when it is given up.
class IngressChannel {
 public:
  using Account = AdmissionLedger::Account;

  struct Environment {
    SwitchContext& context;
    RecordRouter& router;
    AdmissionLedger& ledger;
    SenderQueue::SenderPool& sender_pool;
    // How many more queued packets the channels may drop in this batch.
    size_t& drop_budget;
    // The other racks that have a usable route.
    const size_t& reachable_rack_count;
    const GiveUpTimer::Stalls& stalls;
    const PortBacklogs& port_backlogs;
    SentPacketHints& sent_hints;
  };

  IngressChannel(const Environment& environment, ChannelKey key, ChannelIdentity& identity,
                 RackPath& path, ClassSet& unsettled_classes);

  [[nodiscard]] HostLocation destination() const { return destination_; }
  [[nodiscard]] TrafficClass traffic_class() const { return traffic_class_; }
  [[nodiscard]] ChannelKey key() const { return {destination_, traffic_class_}; }
  [[nodiscard]] ChannelAccounts& accounts() { return accounts_; }
  [[nodiscard]] size_t queued_count() const { return queue_.size() + waiting_count_; }
  // Counts a run once.
  [[nodiscard]] size_t entry_count() const { return queue_.size() + sent_.size(); }
  [[nodiscard]] size_t sent_count() const { return sent_count_; }
  [[nodiscard]] double window_size() const { return window_.size(); }
  [[nodiscard]] bool is_stalled() const { return give_up_timer_.state() != State::kFlowing; }
  [[nodiscard]] bool CanSendToHost() const { return give_up_timer_.CanSendToHost(); }
  [[nodiscard]] bool has_unused_answer() const { return has_unused_answer_; }
  [[nodiscard]] uint64_t GetBase() const {
    return sent_.empty() ? identity_.next_sequence : sent_.front()->sequence;
  }
  // The backlog of an outage of either end yields on the links and at the host port.
  [[nodiscard]] bool IsBacklog() const {
    return (has_backlog_ && IsDraining()) || port_backlogs_.HasBacklog(accounts_);
  }
  [[nodiscard]] TrafficClass GetSchedulingClass() const {
    return IsBacklog() ? GetBacklogClass(traffic_class_) : traffic_class_;
  }
  // Nothing but the identity needs to be kept.
  [[nodiscard]] bool IsIdle() const {
    return !has_packets() && give_up_timer_.state() != State::kExpired;
  }
  // In the RackWindow of its class.
  [[nodiscard]] bool HasRackCapacity() const { return class_path_.HasCapacity(context_.now); }
  [[nodiscard]] bool IsReadyToSend() const { return GetSendTime() <= context_.now; }
  // When HandleTimers has work, or pacing makes the channel ready to send.
  [[nodiscard]] TimePoint GetDeadline() const;

  // The bytes at the start of the object that a channel with a short queue uses.
  static constexpr size_t GetFootprint() { return sizeof(IngressChannel) - sizeof(tails_); }
  // Call these before HandleAck: the first some time before the second.
  void PrefetchOldestPackets() const;
  void LoadReportedPackets(const Ack& ack) const;

  // Takes custody of a packet that is charged to its host port.
  void Enqueue(Packet* packet);
  // Moves all packets to their ports' hold buffers, as far as those have room.
  void HoldPackets();
  // Resends what is lost, or else sends one new packet. IsReadyToSend must be true.
  void Send();
  // Call instead of Send if the router cannot take a packet.
  void HandleBlockedSend();
  // A turn has host_mtu bytes, and what a record takes beyond that is repaid by skipping turns
  // (surplus round robin). So channels get equal bytes, whether they send small packets or runs.
  // The first returns false while the turn has bytes left. Call the second before Send.
  bool FinishTurn() {
    if (turn_size_ < context_.limits.host_mtu) return false;
    turn_size_ = std::min<uint32_t>(turn_size_ - context_.limits.host_mtu, kMaxRunSize);
    return true;
  }
  bool SkipTurn(bool has_competitor) {
    if (!has_competitor) turn_size_ %= context_.limits.host_mtu;
    return FinishTurn();
  }
  void RequestAck();
  // For a channel in RackPath::deferred_ports, when its rack has answered. Returns false if it must
  // stay there, and otherwise makes its request due.
  bool ResumeRequest();
  void HandleAck(const Ack& ack);
  void HandleTimers();
  // Call when the rack may have become reachable or unreachable.
  void HandleRouteChange();
  void HandleUntrustedRoute() { give_up_timer_.AdvanceCheck(); }
  // For an idle channel that is destroyed, and for its successor.
  [[nodiscard]] ChannelHistory SaveHistory() const {
    return {window_.Save(context_.now, class_path_.delay.mean_round_trip()), hold_end_time_};
  }
  void RestoreHistory(const ChannelHistory& history) {
    window_.Restore(history.window, context_.now);
    hold_end_time_ = history.hold_end_time;
  }

  // Takes a charged packet of an earlier process: sent ones by sequence, then the others in order.
  void RestorePacket(Packet* packet, const PacketRecord& record);

  template <typename Visitor>
  void ForEachSentPacket(Visitor visit) const {
    sent_.ForEach(visit);
  }
  // Call after HandleAck. If `ack` proves that the sent packets will never be written, it removes
  // them, and returns them by sequence. RequeuePackets or DetachPacket must follow.
  std::vector<Packet*> TakeSealedPackets(const Ack& ack);
  // The queued packets keep their ages, and the channel its evidence against the destination.
  void RequeuePackets(std::span<Packet* const> packets);
  // Leaves the packet charged only to its port.
  void DetachPacket(Packet& packet) {
    Deactivate(packet);
    ledger_.DetachAccount(accounts_[packet.source_port], packet);
  }
  // These two remove packets that have not been sent, and leave them charged only to their ports.
  PacketQueue TakeQueuedPackets();
  template <typename Visitor>
  void ForEachQueuedPacket(Visitor visit) const {
    queue_.ForEach(visit);
  }
  void DetachWaitingPacket(Packet& packet);

  // See ingress_classes.cc. The order is null unless the channel has had a sibling or a long
  // backlog.
  [[nodiscard]] ClassOrder* class_order() const { return class_order_; }
  void SetClassOrder(ClassOrder* order);
  // For a packet of this channel that ClassOrder has activated.
  void EndWait(Packet* packet);
  [[nodiscard]] bool HasSiblingWork() const {
    return requested_siblings_ != 0 || (class_order_ != nullptr && class_order_->has_changed());
  }
  // Returns the unsettled siblings that must ask for a report.
  ClassSet TakeRequestedSiblings() { return std::exchange(requested_siblings_, 0); }

  // For the scheduler.
  IngressChannel* next_ready = nullptr;
  bool is_scheduled = false;

 private:
  using State = GiveUpTimer::State;

  // Of a run that is sent in parts; see ingress_run_parts.cc.
  struct DividedRun {
    // Ever, by any process.
    RunPartSet sent_parts = 0;
    RunPartSet flight_parts = 0;
    RunPartSet received_parts = 0;
  };

  // A collision adds a false dependency, and nothing worse.
  static constexpr size_t kFlowBucketCount = SenderQueue::kFlowBucketCount;

  [[nodiscard]] bool has_packets() const {
    return !queue_.empty() || !sent_.empty() || waiting_count_ > 0;
  }
  [[nodiscard]] ClassSet GetUnsettledSiblings() const {
    // The first test saves a cache miss.
    if (context_.custody->header().sequences.unsettled_classes == 0) return 0;
    return unsettled_classes_ & ~GetClassBit(traffic_class_);
  }
  [[nodiscard]] bool CanUseUplink() const {
    return router_.CanSend(destination_.rack, GetSchedulingClass());
  }
  // Within the rack there is no link queue to protect, so the window keeps its initial size.
  [[nodiscard]] bool is_remote() const { return destination_.rack != context_.config.id; }
  // For a packet of unreceived_.
  [[nodiscard]] bool IsWithinGrant(const Packet& packet) const {
    return packet.sequence - GetBase() < grant_;
  }
  // As RecordRouter::GetIncarnation at the latest Ingress::UpdatePath, without its two cache
  // misses.
  [[nodiscard]] Incarnation GetAdvertisedIncarnation() const {
    return path_.is_trusted() ? path_.advertised_incarnation
                              : router_.GetIncarnation(destination_.rack);
  }
  [[nodiscard]] TimePoint GetSendTime() const;
  [[nodiscard]] bool IsDraining() const {
    return context_.now < std::max(hold_end_time_, path_.hold_end_time);
  }
  [[nodiscard]] size_t GetMaxHeldSize(const Account& account) const;
  // The first is true if a packet that is accepted now must wait for an answer from the rack, and
  // the second if all queued ones must.
  [[nodiscard]] bool NeedsAnswer() const;
  [[nodiscard]] bool IsRackSilent() const;
  [[nodiscard]] bool HasGrant() const;
  [[nodiscard]] bool CanSendNewPacket() const;
  // kNever unless the channel waits for a report.
  [[nodiscard]] TimePoint GetProbeTime() const;
  [[nodiscard]] DataHeader MakeHeader() const;

  [[nodiscard]] const Packet*& GetHint(uint64_t sequence) const {
    const size_t start = MixBits(destination_.rack << 10 | destination_.port << 2 | traffic_class_);
    return sent_hints_[(start + sequence) % sent_hints_.size()];
  }

  void PushPacket(Packet* packet) {
    ++accounts_[packet->source_port].queued_count;
    queue_.Push(packet);
  }
  void UpdateTarget(Incarnation advertised);
  void SetTarget(Incarnation target);
  Packet* PopNewPacket();
  void SendNewPacket();
  void AddSentPacket(Packet* packet, uint64_t sequence);
  void ResendLostPackets();
  // For a packet of unreceived_: it is lost, or has parts that are neither in flight nor received.
  [[nodiscard]] bool NeedsTransmission(const Packet& packet) const {
    return packet.send_state == SendState::kLost ||
           (divided_runs_ != nullptr && packet.send_state == SendState::kInFlight &&
            GetPendingParts(packet) != 0);
  }
  [[nodiscard]] bool CanResend() const {
    return window_.GetSendTime() <= context_.now && HasRackCapacity() && CanUseUplink();
  }
  void Transmit(Packet& packet);
  // For each copy or part of `size` bytes.
  void RecordTransmission(Packet& packet, size_t size);
  // Takes one reference to `copy`, which has the bytes of `packet` or of `part`.
  void SendCopy(const Packet& packet, Packet* copy, std::optional<RunPart> part,
                bool is_retransmission);

  // These are in ingress_run_parts.cc. The first returns null for a packet that is sent whole.
  [[nodiscard]] DividedRun* FindDividedRun(const Packet& packet) const;
  [[nodiscard]] RunPartSet GetPendingParts(const Packet& packet) const;
  [[nodiscard]] bool ShouldDivide(const Packet& run) const;
  // Returns false if the run must be sent whole.
  bool TryTransmitParts(Packet& run);
  // Returns whether `ack` reports any new part.
  bool MarkReceivedParts(const Ack& ack);
  // Both are for a packet in state kInFlight, and return its bytes in the window.
  [[nodiscard]] size_t GetFlightSize(const Packet& packet) const;
  size_t EndFlight(const Packet& packet);
  void EraseDividedRun(const Packet& packet);

  void HandleRefusal(const Ack& ack);
  TimePoint RecordEcho(const Ack& ack);
  bool MarkReceivedPackets(const Ack& ack, uint64_t timed_end);
  Duration MeasureRoundTrip(const Packet& packet, const Ack& ack);
  bool ReleaseResolvedPackets(const Ack& ack, uint64_t end);
  void MarkDiscardedPackets(const Ack& ack, TimePoint echoed_send_time);
  void SetSendState(Packet& packet, SendState state);
  void DetectLosses();
  void ShrinkWindow(const Packet& lost_packet, size_t lost_size);

  // Call for each packet that leaves queue_ or sent_ for good.
  void Deactivate(const Packet& packet) {
    if (class_order_ != nullptr) class_order_->Deactivate(packet);
  }
  void Release(Packet* packet, Counter& outcome) {
    Deactivate(*packet);
    ledger_.Release(accounts_[packet->source_port], packet, outcome);
  }
  void RecordRoute(RouteStatus route);
  void RequestAckIfAllowed();
  void HoldOverduePackets();
  void HoldPacketsBehindLoss();
  void CheckDestination();
  void RecordOutage(RouteStatus route);
  void ExtendBacklog();
  void GiveUpSentPackets(LossReason reason);
  void MarkUnsettled();
  void DropWaitingPackets(TimePoint cutoff_time, HostPortSet ports, LossReason reason);

  // These are in ingress_channel_expiry.cc.
  void GiveUpExpiredPackets();
  [[nodiscard]] bool HasOtherFlow(HostPortIndex port) const;
  [[nodiscard]] bool CanHideOtherFlow() const;
  [[nodiscard]] HostPortSet FindPortsThatNeedSpace();
  void DropQueuedPackets(TimePoint cutoff_time, HostPortSet ports, LossReason reason);

  SwitchContext& context_;
  RecordRouter& router_;
  AdmissionLedger& ledger_;
  size_t& drop_budget_;
  const size_t& reachable_rack_count_;
  const PortBacklogs& port_backlogs_;
  SentPacketHints& sent_hints_;
  ChannelAccounts accounts_;
  ChannelIdentity& identity_;
  RackPath& path_;
  ClassPath& class_path_;
  // Of the destination.
  ClassSet& unsettled_classes_;
  ClassOrder* class_order_ = nullptr;
  // By sequence, for packets of unreceived_. Null instead of empty.
  std::unique_ptr<std::map<uint64_t, DividedRun>> divided_runs_;
  // The channel's packets that class_order_ keeps.
  uint32_t waiting_count_ = 0;
  HostLocation destination_;
  TrafficClass traffic_class_;
  ClassSet requested_siblings_ = 0;
  // It has had packets to send ever since an outage.
  bool has_backlog_ = false;
  // It has given up a packet since the destination expired.
  bool has_given_up_ = false;
  // Some lost packet lies within the grant.
  bool has_packets_to_resend_ = false;
  // An answer ended a silence while there was no next hop, and nothing has been sent since.
  bool has_unused_answer_ = false;
  // The channel is in RackPath::deferred_ports, and has sent nothing since.
  bool is_request_deferred_ = false;
  uint16_t egress_mtu_ = kMaxHostMtu;
  uint32_t turn_size_ = 0;
  // The limit on sent_, and the grant in the latest report, from which it is scaled.
  uint32_t grant_ = context_.limits.sequence_window;
  uint32_t reported_grant_ = context_.limits.sequence_window;
  // The latest report does not say whether sequences from here on have arrived.
  uint64_t described_end_ = UINT64_MAX;
  // See ChannelHistory.
  TimePoint hold_end_time_ = TimePoint::min();
  BacklogExtension backlog_extension_;
  // What one host can have sent during the latest outage, in bytes.
  size_t max_backlog_size_ = 0;
  // When the channel last found its rack silent.
  TimePoint silence_time_ = TimePoint::min();
  // No packet of sent_ was accepted later.
  TimePoint newest_accept_time_ = TimePoint::min();
  // Of the latest copy or request.
  TimePoint last_send_time_ = context_.now;
  CongestionWindow window_;
  LossTimer loss_timer_;
  GiveUpTimer give_up_timer_;

  // Both in sequence order. The second leaves out what the egress ToR has received, so that a long
  // wait there does not make every acknowledgment walk the whole window.
  SentQueue sent_;
  // Their packets, with all those of a run.
  uint32_t sent_count_ = 0;
  IntrusiveQueue<Packet, &Packet::next_unreceived> unreceived_;
  uint64_t last_fragment_ = 0;
  std::bitset<kFlowBucketCount> has_tail_;
  SenderQueue queue_;
  // The low half of the latest sequence of each bucket whose bit is set. An entry that is 2^32
  // sequences old can add a false dependency. A new channel touches no other entry.
  std::array<uint32_t, kFlowBucketCount> tails_;
};

}  // namespace suvi
