// Samples where packets wait in one switch, into a ring of its shared state. See
// journal/wait-samples.md.
//
// Sampling favors long waits, so that a slow flow has samples even if it is a single packet. Each
// sample takes a token from a bucket, and the emptier that is, the longer a wait must be. So the
// rate of samples is bounded, and a rare long wait always finds tokens. The usual short waits have
// a small bucket, and the long ones a large one. A flow's wait is skipped if an earlier sample of
// the same location covers most of it.
#pragma once

#include <vector>

#include "core/runtime/wait_reporter.h"
#include "emulation/shared_state.h"

namespace suvi {

class WaitRecorder final : public WaitListener {
 public:
  WaitRecorder(const SwitchConfig& config, SharedState state);

  // Call once, before the first batch.
  void Attach(WaitReporter& reporter);
  // Reads the links' rates and delays from the configuration again.
  void UpdateLinks();
  void BeginBatch(TimePoint now);

  void HandleWait(const WaitSample& sample) override;
  void PrefetchLink(PortIndex port) const {
    PrefetchBytes(&links_[port], offsetof(LinkState, sent_flows));
  }
  // The data record in `packet` leaves on `port`, and has its wire stamp.
  void RecordSend(PortIndex port, const Packet& packet);
  // The wire of `port` has dropped a datagram with records of this batch.
  void RecordDrop(PortIndex port) { SampleSentFlows(port, now_); }
  // The link of the host on `port` is busy until `end_time`.
  void RecordHostInput(HostPortIndex port, TimePoint end_time) {
    hosts_[port].input_end_time = end_time;
  }
  // Call in each batch, after its frames. A paused class has no frame taken until the next batch.
  void RecordHostState(HostPortIndex port, ClassSet paused_classes) {
    for (ClassSet rest = paused_classes | hosts_[port].active_classes; rest != 0;
         rest &= rest - 1) {
      const TrafficClass index = std::countr_zero(rest);
      UpdatePause(port, index, (paused_classes & GetClassBit(index)) != 0);
    }
  }

 private:
  // A link with more flows in a few probe periods loses track of some.
  static constexpr size_t kSentFlowCount = 128;
  static constexpr size_t kCoverageCount = 256;

  class TokenBucket {
   public:
    // The threshold starts at `min_threshold`, and doubles for each `tokens_per_doubling` taken.
    TokenBucket(Duration min_threshold, int tokens_per_doubling, int packets_per_token);

    [[nodiscard]] Duration GetThreshold() const;
    // Returns false, and takes none, if `wait` is below the threshold.
    bool TryTakeToken(Duration wait);
    // For a probe period with this many packets.
    void Refill(uint32_t packet_count);

   private:
    Duration min_threshold_;
    int tokens_per_doubling_;
    int packets_per_token_;
    int taken_count_ = 0;
  };

  struct SentFlow {
    uint32_t flow_hash = 0;
    // See GetTick. Zero once it has been sampled.
    uint32_t tick = 0;
  };

  struct LinkState {
    // As configured.
    Duration transfer_time{};
    Duration delay{};
    // As of the last probe period, with the counters that it is from.
    Duration underlay_delay{};
    uint64_t echo_count = 0;
    uint64_t underlay_delay_ns = 0;
    TimePoint last_send_time = TimePoint::min();
    // Indexed by the flow's hash.
    std::array<SentFlow, kSentFlowCount> sent_flows{};
  };

  struct PauseState {
    TimePoint pause_time = kNever;
    // The pauses that are not in the ring yet.
    WaitSample pauses;
  };

  struct HostState {
    TimePoint input_end_time;
    // Those that are paused, or have such pauses.
    ClassSet active_classes = 0;
    PerClass<PauseState> classes;
  };

  // The end of the last sample of a flow at a location.
  struct Coverage {
    uint64_t key = 0;
    TimePoint end;
  };

  // Returns `time` in units of up to a sixteenth of a probe period, modulo 2^32.
  [[nodiscard]] uint32_t GetTick(TimePoint time) const;
  [[nodiscard]] Duration GetAddedDelay(PortIndex port) const {
    return Duration(state_.GetWireControl(port).delay_ns.Get()) - links_[port].delay;
  }
  void EndPeriod();
  void UpdateThreshold();
  // `end` is when the packet has left the link's queue.
  [[gnu::noinline]] void ReportLinkWaits(PortIndex port, const Packet& packet, TimePoint end);
  // Samples the flows that `port` has carried since `time` as kLinkLoss.
  void SampleSentFlows(PortIndex port, TimePoint time);
  void UpdatePause(HostPortIndex port, TrafficClass traffic_class, bool is_paused);

  const SwitchConfig& config_;
  SharedState state_;
  WaitReporter* reporter_ = nullptr;
  TokenBucket short_waits_;
  TokenBucket long_waits_;
  int tick_shift_;
  TimePoint now_;
  uint32_t tick_ = 0;
  TimePoint period_end_ = TimePoint::min();
  // In this period.
  uint32_t packet_count_ = 0;
  std::vector<LinkState> links_;  // Indexed by PortIndex.
  std::vector<HostState> hosts_;
  std::vector<Coverage> coverages_;
};

}  // namespace suvi
