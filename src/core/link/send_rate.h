#pragma once

#include <optional>

#include "core/link/link_ports.h"
#include "core/runtime/switch_limits.h"
#include "core/wire/probe_record.h"

namespace suvi {

// Limits one direction of a link between machines to what the underlay carries, so that the excess
// waits in the LinkQueue, where probes go first and windows see it. See journal/underlay-rate.md.
//
// Each probe from the neighbor gives the bytes that it has received, and the one-way delay of the
// probe that it echoes. An underlay may be short of datagrams rather than bytes, so once that delay
// exceeds its minimum by over half a probe period, the link first sends only full datagrams. If
// the delay still rises beyond a period, the link gets a limit: the received rate, corrected so
// that the underlay's queue tends to a target.
//
// A standing queue cannot be told from a longer path. So the limit drains the queue at intervals,
// and a delay that does not fall then becomes the new minimum. Links that share a queue see it
// empty at the same time, and therefore drain it together.
class SendRate {
 public:
  explicit SendRate(const SwitchLimits& limits) : limits_(&limits) {}

  // Lowers the rate and the budget of `status` to the limit, if there is one.
  void BeginBatch(TimePoint now, PortStatus& status) {
    link_rate_ = status.rate;
    if (limit_) ApplyLimit(now, status);
  }
  void RecordSend(size_t byte_count) { budget_ -= static_cast<double>(byte_count); }
  // Probes that a stalled batch has stamped left late, which is no delay of the underlay.
  void IgnoreEchoesUpTo(uint64_t timestamp) { used_echo_ = std::max(used_echo_, timestamp); }
  // `round_trip` is the one that this probe gives, and `datagram_size` the largest that passes.
  void HandleProbe(const Probe& probe, Duration round_trip, size_t datagram_size, TimePoint now);
  // Between probes, the link should send only full datagrams.
  [[nodiscard]] bool needs_full_datagrams() const { return needs_full_datagrams_; }
  // The probes alone have filled the underlay, so all of them wait until the limit ends.
  [[nodiscard]] bool are_probes_excessive() const { return are_probes_excessive_; }
  // The underlay's queue is longer than the limit lets data make it.
  [[nodiscard]] bool IsOverrun() const;
  // Probes alone can fill an underlay. So they leave a part of the limit to waiting data, and let a
  // queue drain that is too long for any failover.
  [[nodiscard]] bool DefersProbe(Duration time_since_probe, bool has_waiting_data) const;

 private:
  struct Drain {
    // The limit before it began.
    Rate previous_limit;
    Duration min_delay;
    Duration max_delay;
    // The delay is that of the path if it has left that range by then in neither direction.
    TimePoint deadline;
  };

  void ApplyLimit(TimePoint now, PortStatus& status);
  void UpdateProbeExcess(Duration round_trip, TimePoint now);
  Duration MeasureQueueDelay(const ProbeTimes& times, Duration round_trip);
  // Returns false if the previous measurement is too recent.
  bool MeasureReceivedRate(const Probe& probe);
  [[nodiscard]] Rate GetReceivedRate() const;
  // Returns false if the drain has failed, and the limit is restored.
  bool UpdateDrain(Duration queue_delay, Duration round_trip, TimePoint now);
  void UpdateLimit(Duration queue_delay, bool is_rising, TimePoint now);
  void SetLimit(Rate rate);
  [[nodiscard]] Duration GetTargetDelay() const;
  [[nodiscard]] Duration period() const { return limits_->probe_period; }

  const SwitchLimits* limits_;
  Rate link_rate_;
  size_t datagram_size_ = 0;
  std::optional<Rate> limit_;
  double budget_ = 0;
  TimePoint refill_time_;

  bool needs_full_datagrams_ = false;

  uint64_t used_echo_ = 0;
  Duration min_round_trip_ = Duration::max();
  // It includes the offset between the two clocks.
  Duration min_one_way_delay_ = Duration::max();
  Duration previous_delay_{};
  // The shorter of the last two.
  Duration lasting_delay_{};

  // Of the session, and when a round trip last exceeded it by at most the dead interval.
  Duration shortest_round_trip_ = Duration::max();
  TimePoint short_queue_time_;
  bool are_probes_excessive_ = false;

  // From the probe of the last measurement.
  uint64_t received_byte_count_ = 0;
  uint64_t received_timestamp_ = 0;
  // Sums that decay with each measurement.
  double recent_byte_count_ = 0;
  Duration recent_duration_{};

  // Measurements in a row that were under half of the target.
  int short_delay_count_ = 0;
  // When the underlay's queue was last empty.
  TimePoint empty_time_;
  std::optional<Drain> drain_;
};

}  // namespace suvi
