#include "core/link/link.h"

namespace suvi {
namespace {

// One interval's utilization is mostly noise from whole flowlets, and chasing it unbalances the
// fabric. The queue, which shows overload at once, is not smoothed.
constexpr double kUtilizationGain = 1.0 / 8;
// A degraded link counts as this busy, so it gets only what would load the others more. That is
// below the 90% which the balance promise allows them.
constexpr double kDegradedUtilization = 0.7;
// The time constant with which a late neighbor's margin decays.
constexpr int kOverdueMarginPeriods = 256;

}  // namespace

Link::Link(SwitchContext& context, PortIndex port, PhysicalLayer& physical_layer,
           LinkListener& listener)
    : context_(context),
      physical_layer_(physical_layer),
      listener_(listener),
      counters_(context.counters.links[port]),
      port_(port),
      status_(physical_layer.GetPortStatus(port)),
      session_(context, context.config.ports[port].neighbor),
      lease_(context.limits, context.driver_time),
      queue_(context, port) {
  counters_.is_up.Set(0);
  counters_.is_degraded.Set(0);
}

void Link::HandleDatagram(Bytes datagram) {
  auto& ignored = context_.counters.ignored_datagrams;
  const auto parsed = ParseDatagram(datagram);
  if (const auto* header = std::get_if<RecordsHeader>(&parsed)) {
    if (!session_.HandleToken(header->token)) return ignored[IgnoreReason::kSession].Add();
    UpdateSessionState();
    bool are_records_valid = true;
    const bool is_framing_valid = reader_.Read(
        *header, datagram.subspan(kDatagramHeaderSize),
        [&](Bytes record) {
          if (!listener_.HandleRecord(port_, record)) are_records_valid = false;
        },
        [&](Bytes record) {
          if (context_.is_cache_cold) listener_.PrefetchRecordState(record);
        });
    if (!is_framing_valid || !are_records_valid) ignored[IgnoreReason::kMalformed].Add();
  } else if (const auto* hello = std::get_if<Hello>(&parsed)) {
    if (!session_.HandleHello(*hello)) ignored[IgnoreReason::kAuthentication].Add();
    if (is_up_ && !session_.is_up()) quality_.RecordDown();
    UpdateSessionState();
  } else {
    ignored[std::get<IgnoreReason>(parsed)].Add();
  }
}

void Link::CheckLiveness() {
  const SwitchLimits& limits = context_.limits;
  const bool is_silent =
      context_.now - session_.proof_time() > limits.overdue_interval + overdue_margin_;
  // The neighbor was only late. On an overloaded machine it will be again.
  if (is_silent_ && !is_silent && is_up_) overdue_margin_ += limits.probe_period;
  is_silent_ = is_up_ && is_silent;
  lease_.CheckExpiry(context_.driver_time);
  if (context_.driver_time < session_.expiry_time()) return;
  quality_.RecordDown();
  RenewSession();
}

void Link::RenewSession() {
  session_.Renew();
  UpdateSessionState();
}

void Link::UpdateSessionState() {
  if (is_up_ == session_.is_up()) return;
  is_up_ = session_.is_up();
  // A returning link that looked idle for as long as the smoothing lasts would attract all flows.
  if (is_up_) utilization_ = 1;
  lease_ = SendLease(context_.limits, context_.driver_time);
  reader_.Reset();
  next_sequence_ = 0;
  suspected_lost_count_ = 0;
  reported_lost_count_ = 0;
  outgoing_lost_count_ = 0;
  counters_.is_up.Set(is_up_ ? 1 : 0);
  if (!is_up_) counters_.down_count.Add();
  context_.RecordEvent(is_up_ ? EventKind::kLinkUp : EventKind::kLinkDown, port_);
  listener_.HandleSessionChange(port_);
}

void Link::MeasureLoad(Duration duration) {
  const double utilization =
      static_cast<double>(interval_byte_count_) / status_.rate.GetBytesIn(duration);
  utilization_ += kUtilizationGain * (utilization - utilization_);
  const double queue =
      std::max(GetBacklog(), 0.0) / status_.rate.GetBytesIn(context_.limits.load_horizon);
  load_ =
      static_cast<float>(std::max(utilization_, is_degraded() ? kDegradedUtilization : 0) + queue);
  interval_byte_count_ = 0;
}

void Link::EndPeriod() {
  // A datagram that is missing for less than a period may only have been overtaken.
  const uint16_t lost_count = reader_.lost_count();
  const bool has_decreased = static_cast<int16_t>(lost_count - suspected_lost_count_) < 0;
  reported_lost_count_ = has_decreased ? lost_count : suspected_lost_count_;
  suspected_lost_count_ = lost_count;

  overdue_margin_ -= overdue_margin_ / kOverdueMarginPeriods;
  quality_.EndPeriod(is_up_);
  if (is_degraded() != (counters_.is_degraded.Get() != 0)) {
    counters_.is_degraded.Set(is_degraded() ? 1 : 0);
    context_.RecordEvent(is_degraded() ? EventKind::kLinkDegraded : EventKind::kLinkRecovered,
                         port_);
  }
}

void Link::HandleProbe(const Probe& probe) {
  if (probe.acknowledged_sequence != 0) {
    lease_.HandleEcho(probe.acknowledged_sequence, context_.driver_time);
  }
  const auto increase = static_cast<int16_t>(probe.lost_datagram_count - outgoing_lost_count_);
  outgoing_lost_count_ = probe.lost_datagram_count;
  if (increase <= 0) return;
  counters_.lost_datagrams.Add(increase);
  quality_.RecordLost(increase);
}

void Link::Transmit(bool is_period_start, Bytes probe, DatagramWriter& writer) {
  if (const std::optional<Hello> hello = session_.PollHello(is_period_start)) SendHello(*hello);
  if (is_up_ && (!probe.empty() || queue_.byte_count() > 0)) {
    writer.Begin(port_, {session_.send_token(), next_sequence_});
    // Probes do not wait for budget: on a slow link one data packet can outlast the dead interval.
    if (!probe.empty()) writer.AddRecord(probe);
    queue_.WriteAcks(status_.send_budget, writer);
    if (CanSendData()) queue_.WriteData(status_.send_budget, writer, physical_layer_);
    writer.Finish();
    next_sequence_ += writer.datagram_count();
    quality_.RecordSent(writer.datagram_count());
    interval_byte_count_ += writer.byte_count();
    status_.send_budget -= static_cast<double>(writer.byte_count());
    counters_.tx_probe_bytes.Add(probe.size());
  }
  counters_.queue_bytes.Set(queue_.byte_count());
}

void Link::SendHello(const Hello& hello) {
  std::array<uint8_t, kHelloSize> datagram{};
  WriteHello(context_.config.ports[port_].neighbor_port, hello, datagram.data());
  const iovec piece{datagram.data(), datagram.size()};
  physical_layer_.SendDatagrams(port_, {{&piece, 1}, kHelloSize, kHelloSize});
  counters_.tx_probe_bytes.Add(kHelloSize);
}

TimePoint Link::GetDeadline(bool has_demand) const {
  if (!is_up_) return kNever;
  const TimePoint expiry_time = context_.now + (session_.expiry_time() - context_.driver_time);
  const bool has_data = CanSendData() && (has_demand || queue_.byte_count() > 0);
  if (!has_data && !queue_.has_acks()) return expiry_time;
  return std::min(expiry_time, GetNextSendTime(context_.now, status_.rate, status_.send_budget));
}

}  // namespace suvi
