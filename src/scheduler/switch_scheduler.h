#pragma once

#include "base/port_set.h"
#include "core/config/switch_config.h"
#include "scheduler/batch_scheduler.h"
#include "scheduler/datagram_pacer.h"
#include "scheduler/long_cycle_control.h"

namespace suvi {

// Decides when a switch runs its batches, and in which of them each link sends.
class SwitchScheduler {
 public:
  explicit SwitchScheduler(const SwitchConfig& config);

  void UpdateRates(const SwitchConfig& config);
  [[nodiscard]] BatchScheduler& batches() { return batches_; }

  [[nodiscard]] const LongCycleControl& long_cycle_control() const { return long_cycle_control_; }

  // The last two are as for LongCycleControl::BeginBatch.
  void BeginBatch(TimePoint now, Duration batch_interval, std::optional<Duration> wake_delay,
                  PortSet requesting_ports);

  // Returns zero if `port` may send in this batch, and otherwise the least time that it must wait.
  // `underlay_round_trip` is as for DatagramPacer::RecordRoundTrip.
  [[nodiscard]] Duration GetSendWait(PortIndex port, Duration underlay_round_trip,
                                     bool is_probe_due);
  // For a ToR. Returns zero if this batch is within the budget or at a phase that delivers to the
  // hosts, and otherwise the time until the next such phase.
  [[nodiscard]] Duration GetDeliveryWait() const;
  // The time between the sends of `port` under load, if that exceeds the batch interval.
  [[nodiscard]] Duration GetSendSpacing(PortIndex port) const;
  [[nodiscard]] StaggeredWaits GetStaggeredWaits(PortIndex port) const {
    return batches_.GetStaggeredWaits(phase_indexes_[port]);
  }

  void RecordSend(PortIndex port, size_t byte_count);
  // For all other transfers: datagrams received, and reads and writes of host ports.
  void RecordTransfer(size_t byte_count) {
    batches_.RecordTransfer(byte_count);
    long_cycle_control_.RecordTransfer(byte_count);
  }

 private:
  BatchScheduler batches_;
  PortSet remote_ports_;
  // By port.
  std::array<uint8_t, kMaxLinksPerSwitch> phase_indexes_{};
  std::vector<DatagramPacer> pacers_;
  TimePoint now_;
  LongCycleControl long_cycle_control_;
  BatchCycle short_cycle_;
  std::optional<BatchCycle> long_cycle_;
};

}  // namespace suvi
