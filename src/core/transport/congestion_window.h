#pragma once

#include "core/transport/path_delay.h"

namespace suvi {

// What a window keeps while its channel is idle.
struct SavedWindow {
  double size = 0;
  TimePoint pause_start;
  TimePoint pause_end;
  // No queue that `size` describes can last beyond this time.
  TimePoint expiry_time;
};

// Limits a channel's bytes in the fabric, retransmissions included. Below one packet the window
// becomes a pacing rate.
//
// By default the channel's rate is a falling function of the longest queue delay on its packets'
// paths, and equals the line rate at a quarter of queue_target. Channels with one bottleneck see
// one delay and get one rate, however many other busy links they cross. That is max-min fairness
// (MaxNet; Poseidon, NSDI 2023), which is what the slowest flow of a training step needs.
class CongestionWindow {
 public:
  CongestionWindow(const SwitchLimits& limits, const PathDelay& delay, CongestionControl law)
      : limits_(limits), delay_(delay), law_(law), size_(GetInitialSize()) {}

  [[nodiscard]] double GetInitialSize() const {
    return std::max(limits_.host_rate.GetBytesIn(2 * delay_.GetNominalRoundTrip()),
                    kRestartPackets * packet_size());
  }

  // Both need an empty flight. A window of half the line rate or more is no sign of congestion, and
  // is not saved: the next burst then starts with the initial window, as after `expiry_time`.
  [[nodiscard]] SavedWindow Save(TimePoint now, Duration round_trip) const {
    if (2 * size_ >= limits_.host_rate.GetBytesIn(round_trip)) return {};
    return {size_, pause_start_, pause_end_,
            std::max(now, pause_end_) + kMaxQueueTimeUnits * GetTimeUnit()};
  }
  void Restore(const SavedWindow& saved, TimePoint now) {
    if (now >= saved.expiry_time) return;
    size_ = saved.size;
    is_initial_ = false;
    pause_start_ = saved.pause_start;
    pacing_time_ = pause_end_ = saved.pause_end;
  }

  // For a channel that has been idle, whose pause may stem from a queue that is gone. Its next
  // packet need not wait for that pause, and the one after it waits for both, so the mean rate is
  // the same.
  void DeferPause() { pacing_time_ = pause_start_; }

  [[nodiscard]] double size() const { return size_; }

  // Returns when the window allows another packet; kNever if an acknowledgment must come first.
  [[nodiscard]] TimePoint GetSendTime() const { return in_flight_ < size_ ? pacing_time_ : kNever; }

  void RecordSent(size_t byte_count, TimePoint now, Duration round_trip) {
    const auto bytes = static_cast<double>(byte_count);
    in_flight_ += bytes;
    dctcp_.peak_in_flight = std::max(dctcp_.peak_in_flight, in_flight_);
    if (size_ >= bytes) return;
    pause_start_ = std::max(now, pause_end_);
    pacing_time_ = pause_end_ =
        pause_start_ + std::min(FromSeconds(ToSeconds(round_trip) * bytes / size_),
                                kMaxPauseTimeUnits * GetTimeUnit());
  }

  // A backlog must not enter the fabric as one burst, so an outage takes away the part of the
  // window that was not in use (RFC 7661), and leaves `fraction` of the rest.
  void ShrinkToFlight(double fraction = 1) {
    size_ = std::min(size_, std::max(fraction * in_flight_, kRestartPackets * packet_size()));
    is_initial_ = false;
  }

  void RecordLeftFabric(size_t byte_count) { in_flight_ -= static_cast<double>(byte_count); }

  // Shrinks the window by half the fraction of its flight that was lost. After a persistent loss,
  // at most one packet remains. The delay law undoes both within round trips if no queue is long.
  void RecordLoss(size_t byte_count, bool is_persistent);

  // `queue_delay` is the arrivals' mean, as records carry it. `round_trip` is the mean time that a
  // packet occupies the window.
  void RecordArrivals(uint32_t count, uint8_t queue_delay, TimePoint now, Duration round_trip);
  // The same for a channel that drains the backlog of an outage, whose window grows slowly.
  void RecordBacklogArrivals(uint32_t count, uint8_t queue_delay, TimePoint now,
                             Duration round_trip);

 private:
  // Only a packet can show that a long round trip is over, so pacing pauses for at most this long.
  static constexpr int kMaxPauseTimeUnits = 100;
  // Several times the longest queue at which the law still gives a usable rate.
  static constexpr int kMaxQueueTimeUnits = 32;
  static constexpr int kRestartPackets = 4;

  // One round trip of DCTCP's law (RFC 8257), and what it remembers of earlier ones.
  struct DctcpState {
    double peak_in_flight = 0;
    double arrival_count = 0;
    double marked_count = 0;
    TimePoint round_end;
    double marked_fraction = 0.25;
    bool has_just_shrunk = false;
    bool is_in_slow_start = true;
  };

  // A round trip; but the promises count probe periods, so no wait may exceed as many of those.
  [[nodiscard]] Duration GetTimeUnit() const {
    return std::min(delay_.GetBaseRoundTrip(), limits_.probe_period);
  }
  void ApplyFloor();
  void ApplyDelayLaw(uint32_t count, double relative_delay, Duration round_trip);
  void ApplyDctcpLaw(uint32_t count, bool is_marked, TimePoint now, Duration round_trip);
  [[nodiscard]] double packet_size() const { return static_cast<double>(limits_.host_mtu); }

  const SwitchLimits& limits_;
  const PathDelay& delay_;
  CongestionControl law_;
  // `size_` may be from before the rack's first answer, which shows whether its path is long.
  bool is_initial_ = true;
  double size_;
  double in_flight_ = 0;
  // The pause for the latest paced packet, and when the next packet may be sent.
  TimePoint pause_start_;
  TimePoint pause_end_;
  TimePoint pacing_time_;
  DctcpState dctcp_;
};

}  // namespace suvi
