// Samples where packets wait in one switch, into a ring of its shared state. See
// journal/wait-samples.md.
//
// Sampling favors long waits, so that a slow flow has samples even if it is a single packet. Each
// sample takes a token from a bucket, and the emptier that is, the longer a wait must be. So the
// rate of samples is bounded, and a rare long wait always finds tokens. A flow's wait is skipped if
// an earlier sample of the same location covers most of it.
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
  void BeginBatch(TimePoint now);

  void HandleWait(const WaitSample& sample) override;
  // The data record in `packet` leaves on `port`, and has its wire stamp.
  void RecordSend(PortIndex port, const Packet& packet);
  // The wire of `port` has dropped a datagram with records of this batch.
  void RecordDrop(PortIndex port) { SampleSentFlows(port, now_); }
  // The link of the host on `port` is busy until `end_time`.
  void RecordHostInput(HostPortIndex port, TimePoint end_time) {
    hosts_[port].input_end_time = end_time;
  }
  // Call in each batch, after its frames. A paused port takes no frame until the next batch.
  void RecordHostState(HostPortIndex port, bool is_paused) {
    if (is_paused || hosts_[port].is_active) UpdatePause(port, is_paused);
  }

 private:
  // A link with more flows in a few probe periods loses track of some.
  static constexpr size_t kSentFlowCount = 128;
  static constexpr size_t kCoverageCount = 256;

  struct SentFlow {
    uint32_t flow_hash = 0;
    // See GetTick. Zero once it has been sampled.
    uint32_t tick = 0;
  };

  // As of the last probe period.
  struct LinkTiming {
    Duration added_delay{};
    Duration underlay_delay{};
    // At the configured rate.
    Duration transfer_time{};
    TimePoint last_send_time = TimePoint::min();
    uint64_t echo_count = 0;
    uint64_t underlay_delay_ns = 0;
  };

  struct HostState {
    TimePoint input_end_time;
    TimePoint pause_time = kNever;
    // The pauses that are not in the ring yet.
    WaitSample pauses;
    // It is paused, or has such pauses.
    bool is_active = false;
  };

  // The end of the last sample of a flow at a location.
  struct Coverage {
    uint64_t key = 0;
    TimePoint end;
  };

  // Returns `time` in units of up to a sixteenth of a probe period, modulo 2^32.
  [[nodiscard]] uint32_t GetTick(TimePoint time) const;
  void EndPeriod();
  void UpdateThreshold();
  // Samples the flows that `port` has carried since `time` as kLinkLoss.
  void SampleSentFlows(PortIndex port, TimePoint time);
  void UpdatePause(HostPortIndex port, bool is_paused);

  const SwitchConfig& config_;
  SharedState state_;
  WaitReporter* reporter_ = nullptr;
  Duration min_threshold_;
  int tick_shift_;
  TimePoint now_;
  uint32_t tick_ = 0;
  TimePoint period_end_ = TimePoint::min();
  // In this period.
  uint32_t packet_count_ = 0;
  int token_count_;
  std::vector<LinkTiming> timings_;  // Indexed by PortIndex.
  // Indexed by PortIndex, and then by the flow's hash.
  std::vector<std::array<SentFlow, kSentFlowCount>> sent_flows_;
  std::vector<HostState> hosts_;
  std::vector<Coverage> coverages_;
};

}  // namespace suvi
