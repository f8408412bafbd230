#pragma once

#include "core/transport/congestion_window.h"
#include "core/transport/fair_queue.h"
#include "core/transport/ingress_buffers.h"
#include "core/transport/path_delay.h"
#include "core/transport/record_router.h"
#include "core/transport/reorder_window.h"
#include "core/wire/ack_record.h"

namespace suvi {

// What the ingress ToR keeps of a channel for as long as it runs, idle or not.
struct ChannelIdentity {
  uint64_t next_sequence = 1;
  // The egress incarnation to which packets are sent.
  Incarnation target = 0;
  // The egress incarnation that probes reported when `target` last followed them.
  Incarnation advertised = 0;
  // The owner that the egress ToR named in a refusal, until it accepts this ToR.
  Incarnation replaced_owner = 0;
};

// The sending half of a channel, from this ToR to one destination host, while it has work.
//
// It numbers each packet at its first transmission, names the packet's predecessor, and keeps it
// until the egress ToR reports it resolved. Loss is detected by time, as in RACK (RFC 8985): a gap
// in the sequence means nothing, because packets take different paths.
class IngressChannel {
 public:
  struct Environment {
    SwitchContext& context;
    RecordRouter& router;
    IngressBuffers& buffers;
    ReorderWindow& reorder_window;
  };

  IngressChannel(const Environment& environment, HostLocation destination,
                 ChannelIdentity& identity, PathDelay& delay);

  [[nodiscard]] HostLocation destination() const { return destination_; }
  [[nodiscard]] size_t queued_count() const { return queue_.size(); }
  [[nodiscard]] size_t sent_count() const { return sent_.size(); }
  [[nodiscard]] double window_size() const { return window_.size(); }
  [[nodiscard]] bool is_stalled() const { return state_ != State::kFlowing; }
  // Nothing but the identity needs to be kept.
  [[nodiscard]] bool IsIdle() const {
    return queue_.empty() && sent_.empty() && state_ != State::kUnresponsive;
  }
  [[nodiscard]] bool IsReadyToSend() const { return GetSendTime() <= context_.now; }
  // When HandleTimers has work, or pacing makes the channel ready to send.
  [[nodiscard]] TimePoint GetDeadline() const;

  // Takes custody of a packet that is charged to its host port.
  void Enqueue(Packet* packet);
  // Resends what is lost, or else sends one new packet. IsReadyToSend must be true.
  void Send();
  void HandleAck(const Ack& ack);
  void HandleTimers();

  // For the scheduler.
  IngressChannel* next_ready = nullptr;
  bool is_scheduled = false;

 private:
  enum class State : uint8_t {
    kFlowing,
    // No progress for stall_timeout, and unreachable or failing: packets go to the hold buffer.
    kStalled,
    // Unreachable or failing for give_up_timeout: new packets are dropped unless the destination
    // answers.
    kUnresponsive,
  };

  // A collision adds a false dependency or shares a turn, and nothing worse.
  static constexpr size_t kFlowBucketCount = 64;

  [[nodiscard]] uint64_t GetBase() const {
    return sent_.empty() ? identity_.next_sequence : sent_.front()->sequence;
  }
  [[nodiscard]] bool IsWithinGrant(const Packet& packet) const {
    return packet.sequence - GetBase() < grant_;
  }
  [[nodiscard]] TimePoint GetSendTime() const;
  [[nodiscard]] bool CanSendNewPacket(Incarnation advertised) const;
  [[nodiscard]] Duration GetLossDelay() const;
  [[nodiscard]] Duration GetRetryTimeout() const {
    return GetLossDelay() + context_.limits.ack_delay;
  }
  [[nodiscard]] TimePoint GetProgressDeadline() const;
  [[nodiscard]] DataHeader MakeHeader() const;

  void UpdateTarget();
  void SendNewPacket();
  void ResendLostPackets();
  void Transmit(Packet& packet);
  void RequestAck();
  void ArmRetryTimer();

  void HandleRefusal(const Ack& ack);
  bool MarkReceivedPackets(const Ack& ack, uint64_t timed_end);
  Duration MeasureRoundTrip(const Packet& packet, const Ack& ack);
  bool ReleaseResolvedPackets(const Ack& ack, uint64_t end);
  void MarkDiscardedPackets(const Ack& ack);
  void SetSendState(Packet& packet, SendState state);
  void DetectLosses();
  void RecordProgress();

  void PostponeProgressDeadline();
  void HandleRetryTimeout();
  void HandleProgressTimeout();
  void GiveUpSentPackets(LossReason reason);
  void DropQueuedPackets();
  [[nodiscard]] LossReason GetTimeoutReason() const {
    return is_host_disconnected_ ? LossReason::kHostDisconnected : LossReason::kHoldTimeout;
  }

  SwitchContext& context_;
  RecordRouter& router_;
  IngressBuffers& buffers_;
  ReorderWindow& reorder_window_;
  ChannelIdentity& identity_;
  PathDelay& delay_;
  HostLocation destination_;
  State state_ = State::kFlowing;
  bool is_host_disconnected_ = false;
  // The host is disconnected or takes nothing.
  bool is_host_failing_ = false;
  // Some lost packet lies within the grant.
  bool has_packets_to_resend_ = false;
  uint8_t timeout_count_ = 0;
  uint32_t grant_ = kSequenceWindow;
  CongestionWindow window_;

  // The send time and round trip of the most recently sent copy that is known to have arrived.
  TimePoint arrived_send_time_ = TimePoint::min();
  Duration arrived_round_trip_{};
  // The latest report does not say whether sequences from here on have arrived.
  uint64_t described_end_ = UINT64_MAX;
  TimePoint progress_time_;
  // When the destination was last reachable, with a host that was not known to be failing.
  TimePoint healthy_time_;
  // When a channel without progress last saw a route.
  TimePoint reachable_time_;
  TimePoint report_time_;
  // Of the latest HandleTimers.
  TimePoint timer_run_time_;
  TimePoint loss_time_ = kNever;
  TimePoint retry_time_ = kNever;
  // When the request for an acknowledgment that is still unanswered was sent.
  TimePoint request_time_ = kNever;

  // Both in sequence order. The second leaves out what the egress ToR has received, so that a long
  // wait there does not make every acknowledgment walk the whole window.
  IntrusiveQueue<Packet, &Packet::next_sent> sent_;
  IntrusiveQueue<Packet, &Packet::next_unreceived> unreceived_;
  uint64_t last_fragment_ = 0;
  std::bitset<kFlowBucketCount> has_tail_;
  FairQueue<kFlowBucketCount> queue_;
  // The latest sequence of each bucket whose bit is set. A new channel touches no other entry.
  std::array<uint64_t, kFlowBucketCount> tails_;
};

}  // namespace suvi
