#include "emulation/wire_timing.h"

namespace suvi {
namespace {

// A record leaves at once, with its transfer time in its stamp, so a later change of the rate
// cannot shorten that time, and its flow and the following links wait for it. On a link that can
// carry its probes, a standard packet takes less than this.
constexpr int kMaxTransferPeriods = 64;

}  // namespace

WireTiming::WireTiming(const SwitchConfig& config, SharedState state)
    : config_(config),
      state_(state),
      links_(config.ports.size()),
      hosts_(config.host_ports.size()) {}

void WireTiming::BeginBatch(TimePoint now, Duration elapsed, const SwitchLimits& limits) {
  now_ = now;
  for (size_t port = 0; port < links_.size(); ++port) {
    LinkOutput& link = links_[port];
    const Rate rate = GetLinkRate(port);
    link.shaper.Refill(rate, elapsed, limits, std::min(link.spacing, limits.probe_period));
    // What is left of the reservations of a slower rate must not delay the packets of this one.
    if (const Rate old_rate = std::exchange(link.rate, rate); old_rate < rate) {
      link.schedule.ScaleRemainingTime(now, old_rate.bits_per_second() / rate.bits_per_second());
    }
  }
  for (size_t port = 0; port < hosts_.size(); ++port) {
    hosts_[port].shaper.Refill(config_.host_ports[port].rate, elapsed, limits);
  }
  // The floor covers the usual lateness of a wake-up.
  input_lookahead_ = std::max(2 * limits.batch_interval, limits.probe_period / 5);
}

void WireTiming::ScheduleRecord(PortIndex port, Packet& packet) {
  LinkOutput& link = links_[port];
  // The same holds for the wait behind earlier records, of which one batch can send dozens.
  const Duration max_duration = kMaxTransferPeriods * config_.probe_period();
  const Duration wait = link.schedule.end_time() - std::max(packet.ready_time, now_);
  const Duration duration =
      std::min(GetLinkRate(port).GetTransferTime(packet.output_size),
               std::clamp(2 * max_duration - wait, Duration::zero(), max_duration));
  const RecordType type = GetRecordType(packet.output());
  // A request for an acknowledgment must not overtake the copies that it asks about.
  const TimePoint ready_time = type == RecordType::kAckRequest
                                   ? std::max(packet.ready_time, link.schedule.end_time())
                                   : packet.ready_time;
  TimePoint finish_time = link.schedule.Reserve(ready_time, duration);
  link.scheduled_size += packet.output_size;
  // Acknowledgments have priority: their reservation only delays later data.
  if (type == RecordType::kAck) finish_time = ready_time + duration;
  if (type == RecordType::kData) link.shaper.MarkInUse();
  WriteWireStamp(packet.output(), finish_time - now_);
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
  const Duration max_duration = now_ + kMaxTransferPeriods * config_.probe_period() -
                                std::max(link.schedule.end_time(), now_);
  if (max_duration > Duration::zero()) {
    link.schedule.Reserve(now_, std::min(link.rate.GetTransferTime(overhead_size), max_duration));
  }
}

TimePoint WireTiming::ScheduleHostOutput(HostPortIndex port, size_t frame_size,
                                         TimePoint ready_time) {
  const Rate rate = config_.host_ports[port].rate;
  return hosts_[port].schedule.Reserve(ready_time,
                                       rate.GetTransferTime(static_cast<double>(frame_size)));
}

void WireTiming::RecordHostOutput(HostPortIndex port, size_t byte_count) {
  if (byte_count == 0) return;
  hosts_[port].shaper.Consume(byte_count);
  hosts_[port].shaper.MarkInUse();
}

TimePoint WireTiming::ScheduleHostInput(HostPortIndex port, size_t frame_size,
                                        TimePoint read_time) {
  TimePoint& end_time = hosts_[port].input_end_time;
  end_time = std::max(end_time, read_time) +
             config_.host_ports[port].rate.GetTransferTime(static_cast<double>(frame_size));
  return end_time;
}

}  // namespace suvi
