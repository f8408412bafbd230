#include "emulation/wait_recorder.h"

#include <algorithm>
#include <bit>

namespace suvi {
namespace {

// Both buckets together hold about what the ring does. A run of short flows at full load gives
// about one sample for every 30 packets that the switch sends.
constexpr int kMaxDoublingCount = 12;
constexpr int kShortTokensPerDoubling = 32;
constexpr int kLongTokensPerDoubling = 128;
constexpr int kPacketsPerShortToken = 32;
constexpr int kPacketsPerLongToken = 2;
// In one probe period. The collector reads the ring at least once in 10.
constexpr int kMaxRefillCount = 96;
// A long wait is this multiple of a packet's serialization and of the batch interval.
constexpr int kLongWaitFactor = 4;
// A sample must extend the previous one by this part of its length.
constexpr int kCoverageDivisor = 4;
// A lost copy ranks as a wait of this many probe periods, about what its retransmission takes.
constexpr int kLossPeriods = 5;

// Every packet takes the time of its own serialization, which is no wait.
Duration GetMinThreshold(const SwitchConfig& config) {
  Duration transfer_time = config.host_ports.empty() ? Duration::max() : Duration::zero();
  for (const HostPortConfig& port : config.host_ports) {
    transfer_time = std::max(transfer_time, port.rate.GetTransferTime(config.settings.host_mtu));
  }
  if (!config.host_ports.empty()) return std::max(transfer_time * 3 / 2, Duration(1));
  for (const PortConfig& port : config.ports) {
    transfer_time = std::min(transfer_time, port.rate.GetTransferTime(config.settings.host_mtu));
  }
  return std::clamp(transfer_time, Duration(1), config.probe_period());
}

}  // namespace

WaitRecorder::TokenBucket::TokenBucket(Duration min_threshold, int tokens_per_doubling,
                                       int packets_per_token)
    : min_threshold_(min_threshold),
      tokens_per_doubling_(tokens_per_doubling),
      packets_per_token_(packets_per_token) {}

Duration WaitRecorder::TokenBucket::GetThreshold() const {
  const int doubling_count = taken_count_ / tokens_per_doubling_;
  return doubling_count < kMaxDoublingCount ? min_threshold_ * (1 << doubling_count)
                                            : Duration::max();
}

bool WaitRecorder::TokenBucket::TryTakeToken(Duration wait) {
  if (wait < GetThreshold()) return false;
  ++taken_count_;
  return true;
}

void WaitRecorder::TokenBucket::Refill(uint32_t packet_count) {
  const auto earned_count =
      std::min<int64_t>(1 + packet_count / packets_per_token_, kMaxRefillCount);
  taken_count_ = std::max<int>(taken_count_ - earned_count, 0);
}

WaitRecorder::WaitRecorder(const SwitchConfig& config, SharedState state)
    : config_(config),
      state_(state),
      short_waits_(GetMinThreshold(config), kShortTokensPerDoubling, kPacketsPerShortToken),
      long_waits_(kLongWaitFactor * std::max(GetMinThreshold(config), config.batch_interval()),
                  kLongTokensPerDoubling, kPacketsPerLongToken),
      tick_shift_(std::max<int>(std::bit_width<uint64_t>(config.probe_period().count()) - 5, 0)),
      links_(config.ports.size()),
      hosts_(config.host_ports.size()),
      coverages_(kCoverageCount) {
  for (size_t port = 0; port < links_.size(); ++port) {
    links_[port].echo_count = state.GetWireCounters(port).echo_count.Get();
    links_[port].underlay_delay_ns = state.GetWireCounters(port).underlay_delay_ns.Get();
  }
  UpdateLinks();
}

void WaitRecorder::UpdateLinks() {
  for (size_t port = 0; port < links_.size(); ++port) {
    links_[port].transfer_time =
        config_.ports[port].rate.GetTransferTime(config_.settings.host_mtu);
    links_[port].delay = config_.ports[port].delay;
  }
}

void WaitRecorder::Attach(WaitReporter& reporter) {
  reporter_ = &reporter;
  reporter.SetListener(this);
  UpdateThreshold();
}

uint32_t WaitRecorder::GetTick(TimePoint time) const {
  return time.time_since_epoch().count() >> tick_shift_;
}

void WaitRecorder::BeginBatch(TimePoint now) {
  // The previous batch has read its input, so a stall of this switch is no silence of its links.
  if (now_ >= period_end_) EndPeriod();
  now_ = now;
  tick_ = GetTick(now);
}

void WaitRecorder::EndPeriod() {
  const Duration period = config_.probe_period();
  period_end_ = now_ + period;
  short_waits_.Refill(packet_count_);
  long_waits_.Refill(std::exchange(packet_count_, 0));
  UpdateThreshold();
  for (size_t port = 0; port < links_.size(); ++port) {
    LinkState& link = links_[port];
    const WireCounters& counters = state_.GetWireCounters(port);
    if (const uint64_t count = counters.echo_count.Get();
        count > link.echo_count && config_.IsRemote(port)) {
      const uint64_t sum_ns = counters.underlay_delay_ns.Get();
      link.underlay_delay = Duration((sum_ns - std::exchange(link.underlay_delay_ns, sum_ns)) /
                                     (count - std::exchange(link.echo_count, count)) / 2);
    }
    // A link that has missed a probe may have lost what it was given, and its neighbor its queues,
    // which hold about a period of traffic.
    const TimePoint arrival_time = counters.last_arrival_time.Get();
    if (now_ - arrival_time > period + period / 2) {
      SampleSentFlows(port, arrival_time - period);
      link.last_send_time = TimePoint::min();
    }
  }
}

void WaitRecorder::UpdateThreshold() {
  reporter_->SetThreshold(std::min(short_waits_.GetThreshold(), long_waits_.GetThreshold()));
}

void WaitRecorder::HandleWait(const WaitSample& sample) {
  const bool is_loss = sample.kind == WaitKind::kLinkLoss || sample.kind == WaitKind::kQueueDiscard;
  const Duration wait = is_loss ? kLossPeriods * config_.probe_period() : sample.end - sample.begin;
  const uint64_t key =
      uint64_t{sample.flow_hash} << 32 | uint64_t{sample.port} << 8 | uint64_t(sample.kind);
  Coverage& coverage = coverages_[MixBits(key) % kCoverageCount];
  if (coverage.key == key && sample.end - coverage.end < wait / kCoverageDivisor) return;
  if (!long_waits_.TryTakeToken(wait) && !short_waits_.TryTakeToken(wait)) return;
  coverage = {key, sample.end};
  WaitSample stored = sample;
  if (IsLinkWait(sample.kind)) stored.port = config_.ports[sample.port].neighbor_label;
  state_.waits().Append(stored);
  UpdateThreshold();
}

void WaitRecorder::RecordSend(PortIndex port, const Packet& packet) {
  const RoutedRecord record(packet.output());
  const uint32_t flow_hash = record.flow_hash();
  LinkState& link = links_[port];
  ++packet_count_;
  link.last_send_time = now_;
  link.sent_flows[flow_hash % kSentFlowCount] = {flow_hash, tick_};
  // The time of a slowed link beyond its configured rate counts as a wait for it.
  const TimePoint end = now_ + std::max(record.wire_stamp() - link.transfer_time, Duration::zero());
  if (std::max({end - std::max(packet.queue_time, packet.ready_time), GetAddedDelay(port),
                link.underlay_delay}) >= reporter_->threshold()) {
    ReportLinkWaits(port, packet, end);
  }
}

void WaitRecorder::ReportLinkWaits(PortIndex port, const Packet& packet, TimePoint end) {
  const RoutedRecord record(packet.output());
  const LinkState& link = links_[port];
  TimePoint begin = std::max(packet.queue_time, packet.ready_time);
  // The link was not the cause while the switch itself was late.
  const TimePoint due_time = std::max(begin, state_.service().due_time.Get());
  if (now_ - due_time > kLongWaitFactor * config_.batch_interval()) {
    reporter_->ReportRecordWait(WaitKind::kLinkQueue, record, begin, due_time, port);
    reporter_->ReportRecordWait(WaitKind::kSwitch, record, due_time, now_);
    begin = now_;
  }
  reporter_->ReportRecordWait(WaitKind::kLinkQueue, record, begin, end, port);
  reporter_->ReportRecordWait(WaitKind::kLinkDelay, record, end, end + GetAddedDelay(port), port);
  reporter_->ReportRecordWait(WaitKind::kUnderlay, record, end, end + link.underlay_delay, port);
}

void WaitRecorder::SampleSentFlows(PortIndex port, TimePoint time) {
  if (links_[port].last_send_time < time) return;
  const uint32_t max_age = tick_ - GetTick(time);
  for (SentFlow& flow : links_[port].sent_flows) {
    const uint32_t age = tick_ - flow.tick;
    if (flow.tick == 0 || age > max_age) continue;
    flow.tick = 0;
    // The end is rounded up to a tick.
    HandleWait(
        {.begin = time,
         .end = std::max(time, now_ - (int64_t{age} - 1) * Duration(int64_t{1} << tick_shift_)),
         .flow_hash = flow.flow_hash,
         .kind = WaitKind::kLinkLoss,
         .port = port});
  }
}

// A throttled port has many short pauses, so a sample sums those of a probe period.
void WaitRecorder::UpdatePause(HostPortIndex port, TrafficClass traffic_class, bool is_paused) {
  HostState& host = hosts_[port];
  auto& [pause_time, pauses] = host.classes[traffic_class];
  if (pause_time < now_) {
    if (pauses.paused_time == Duration::zero()) pauses.begin = pause_time;
    pauses.end = now_;
    pauses.paused_time += now_ - pause_time;
  }
  pause_time = is_paused ? std::max(now_, host.input_end_time) : kNever;
  if (pauses.paused_time > Duration::zero() && now_ - pauses.begin >= config_.probe_period()) {
    pauses.source_rack = config_.id;
    pauses.port = port;
    pauses.traffic_class = traffic_class;
    state_.waits().Append(std::exchange(pauses, {}));
  }
  host.active_classes &= ~GetClassBit(traffic_class);
  if (is_paused || pauses.paused_time > Duration::zero())
    host.active_classes |= GetClassBit(traffic_class);
}

}  // namespace suvi
