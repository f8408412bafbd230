#include "emulation/wire_timing.h"

#include "core/wire/ip_packet.h"
#include "emulation/ideal_driver.h"

namespace suvi {
namespace {

// Batches and shapers together stay below this, so only a very slow link has its records held.
constexpr int kMaxLeadPeriods = 10;
// Probes cannot wait for a link that they fill, so they reserve no wire time further ahead.
constexpr int kMaxProbeBacklogPeriods = 64;

// An index in LinkOutput::finish_times.
size_t GetPriority(RoutedRecord record) {
  return 2 * record.scheduling_class() + (record.is_sparse() ? 0 : 1);
}

// Returns when a packet finishes that passes those of the lower priorities, which `times` has after
// its own. They resume behind it, so the next packets of its priority pass them too.
TimePoint PassLowerPriorities(std::span<TimePoint> times, TimePoint ready_time,
                              ExactDuration duration) {
  const Duration transfer_time = std::chrono::ceil<Duration>(duration);
  const TimePoint start_time = std::max(ready_time, times.front());
  for (TimePoint& time : times) {
    if (time > start_time) time += transfer_time;
  }
  return start_time + transfer_time;
}

}  // namespace

WireTiming::WireTiming(const SwitchConfig& config, SharedState state)
    : config_(config),
      state_(state),
      max_lead_time_(kMaxLeadPeriods * config.probe_period()),
      ideal_lead_time_(GetIdealBatchSpacing(config) + kRoundingMargin),
      input_lookahead_(ideal_lead_time_),
      links_(config.ports.size()),
      hosts_(config.host_ports.size()) {}

void WireTiming::BeginBatch(TimePoint now, Duration elapsed, const SwitchLimits& limits) {
  now_ = now;
  // A paused switch has sent nothing. But a process cannot tell a pause from a long wait for a
  // core, and if it runs only briefly, a frame that it scheduled from now on would need its next
  // turn.
  if (elapsed > limits.dead_interval) {
    const TimePoint time = config_.is_driver_ideal ? now : now - limits.probe_period;
    for (LinkOutput& link : links_) link.schedule.DiscardIdleTime(time);
    for (size_t port = 0; port < hosts_.size(); ++port) {
      // A frame is written whole, so the link time that remains must fit one of any size.
      const Duration frame_time =
          std::chrono::ceil<Duration>(config_.host_ports[port].rate.GetExactTransferTime(
              static_cast<double>(kEthernetHeaderSize + limits.host_mtu)));
      hosts_[port].schedule.DiscardIdleTime(
          config_.is_driver_ideal ? now : std::min(time, now - frame_time));
    }
  }
  for (size_t port = 0; port < links_.size(); ++port) {
    LinkOutput& link = links_[port];
    const Rate rate = GetLinkRate(port);
    if (config_.is_driver_ideal) {
      link.shaper.RefillExactly(rate, elapsed, ideal_lead_time_);
    } else {
      link.shaper.Refill(rate, elapsed, limits, std::min(link.spacing, limits.probe_period));
    }
    // What is left of the reservations of a slower rate must not delay the packets of this one.
    if (const Rate old_rate = std::exchange(link.rate, rate); old_rate < rate) {
      const double factor = old_rate.bits_per_second() / rate.bits_per_second();
      link.schedule.ScaleRemainingTime(now, factor);
      for (TimePoint& time : link.finish_times) time = std::min(time, link.schedule.end_time());
      held_records_.ScaleRemainingTime(port, now, factor);
    }
  }
  if (config_.is_driver_ideal) return;
  for (size_t port = 0; port < hosts_.size(); ++port) {
    if (elapsed > kColdCacheGap) hosts_[port].schedule.PrefetchLatestGaps();
    hosts_[port].shaper.Refill(config_.host_ports[port].rate, elapsed, limits);
  }
  // The floor covers the usual lateness of a wake-up.
  input_lookahead_ =
      std::max((is_cycle_long_ ? 3 : 2) * limits.batch_interval, limits.probe_period / 5);
}

void WireTiming::ScheduleRecord(PortIndex port, Packet& packet) {
  LinkOutput& link = links_[port];
  const ExactDuration duration = link.rate.GetExactTransferTime(packet.output_size);
  const RoutedRecord record(packet.output());
  const RecordType type = record.type();
  const std::span times = std::span(link.finish_times).subspan(GetPriority(record));
  const bool passes_records = times.back() > times.front();
  TimePoint ready_time = packet.ready_time;
  // A request for an acknowledgment must not overtake the copies that it asks about.
  if (type == RecordType::kAckRequest)
    ready_time = std::max(ready_time, passes_records ? times.front() : link.schedule.end_time());
  TimePoint finish_time = link.schedule.Reserve(ready_time, duration);
  link.scheduled_size += packet.output_size;
  if (passes_records && !config_.is_driver_ideal) {
    finish_time = std::min(finish_time, PassLowerPriorities(times, ready_time, duration));
  }
  for (TimePoint& time : times) time = std::max(time, finish_time);
  if (type == RecordType::kData) link.shaper.MarkInUse();
  WriteWireStamp(packet.output(), finish_time - now_);
}

void WireTiming::ScheduleAck(PortIndex port, MutableBytes record, TimePoint ready_time) {
  LinkOutput& link = links_[port];
  const ExactDuration duration = link.rate.GetExactTransferTime(static_cast<double>(record.size()));
  link.schedule.Reserve(ready_time, duration);
  link.scheduled_size += record.size();
  WriteWireStamp(record, ready_time + std::chrono::ceil<Duration>(duration) - now_);
}

void WireTiming::RecordLinkOutput(PortIndex port, size_t byte_count) {
  LinkOutput& link = links_[port];
  // Probes that the shaper forgives get no wire time either, or the schedule would have no bound.
  const double charged_size = link.shaper.Consume(byte_count);
  const size_t record_size = std::min(byte_count, link.scheduled_size);
  link.scheduled_size -= record_size;
  const double overhead_size = charged_size - static_cast<double>(record_size);
  if (overhead_size <= 0) return;
  // A record that follows probes which fill the link must not inherit their whole debt.
  const ExactDuration max_duration = now_ + kMaxProbeBacklogPeriods * config_.probe_period() -
                                     std::max(link.schedule.end_time(), now_);
  if (max_duration > Duration::zero()) {
    link.schedule.Reserve(now_,
                          std::min(link.rate.GetExactTransferTime(overhead_size), max_duration));
  }
}

TimePoint WireTiming::ScheduleHostOutput(HostPortIndex port, size_t frame_size,
                                         TimePoint ready_time) {
  const Rate rate = config_.host_ports[port].rate;
  return hosts_[port].schedule.Reserve(ready_time,
                                       rate.GetExactTransferTime(static_cast<double>(frame_size)));
}

void WireTiming::RecordHostOutput(HostPortIndex port, size_t byte_count) {
  if (byte_count == 0) return;
  hosts_[port].shaper.Consume(byte_count);
  hosts_[port].shaper.MarkInUse();
}

TimePoint WireTiming::ScheduleHostInput(HostPortIndex port, size_t frame_size, TimePoint read_time,
                                        TrafficClass traffic_class) {
  HostLink& host = hosts_[port];
  const ExactDuration duration =
      config_.host_ports[port].rate.GetExactTransferTime(static_cast<double>(frame_size));
  host.input_clock.AdvanceTo(read_time);
  TimePoint finish_time = host.input_clock.Append(duration);
  // As in ScheduleRecord: a real link would not have begun the lower classes' frames yet.
  const std::span times = std::span(host.input_finish_times).subspan(traffic_class);
  if (times.back() > times.front() && !config_.is_driver_ideal)
    finish_time = std::min(finish_time, PassLowerPriorities(times, read_time, duration));
  for (TimePoint& time : times) time = std::max(time, finish_time);
  return finish_time;
}

}  // namespace suvi
