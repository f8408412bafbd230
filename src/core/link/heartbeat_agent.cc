#include "core/link/heartbeat_agent.h"

#include <cmath>
#include <utility>

#include "base/random.h"
#include "core/link/keyed_hash.h"

namespace suvi {
namespace {

using std::chrono::microseconds;

// Heartbeats continue for this long after the last late batch, whose probes are still to be read.
constexpr int kLateHoldPeriods = 8;
// A heartbeat can wait kHeartbeatPeriods for the receiver's run, which would leave only one period
// of the dead interval for both ends' wait for a core. So it counts for this much longer.
constexpr int kGracePeriods = 1;
// Of a stream. In the last three quarters of hold_timeout, a loss of 99% takes all of them once in
// 5 million times.
constexpr int kStreamCopiesPerHoldTimeout = 2048;
constexpr double kMaxStreamCopiesPerPeriod = 32;
constexpr double kMaxStreamRateFraction = 0.2;
// A switch that was paused sends the copies that it missed, up to this many on a link. A loss of
// 90% takes all of them once in 700,000 times.
constexpr double kMaxStreamBurst = 128;

using Mac = std::array<uint8_t, kHeartbeatMacSize>;

Mac ComputeMac(Bytes key, Bytes datagram) {
  static_assert(sizeof(Mac) == crypto_shorthash_BYTES);
  Mac mac{};
  crypto_shorthash(mac.data(), datagram.data(), kHeartbeatBodySize, key.data());
  return mac;
}

auto DeriveKey(const FabricKey& key, SwitchLabel sender, SwitchLabel receiver) {
  std::array<uint8_t, 2 * sizeof(SwitchLabel)> labels{};
  StoreInteger<SwitchLabel>(labels.data(), sender);
  StoreInteger<SwitchLabel>(&labels[sizeof(SwitchLabel)], receiver);
  return ComputeKeyedHash<crypto_shorthash_KEYBYTES>(key, HashPurpose::kHeartbeatKey, {labels});
}

}  // namespace

HeartbeatAgent::HeartbeatAgent(const SwitchConfig& config, HeartbeatState& state,
                               HeartbeatPorts& ports, uint64_t seed, TimePoint now)
    : config_(config),
      state_(state),
      ports_(ports),
      origin_(MixBits(seed)),
      start_time_(now),
      period_(config.probe_period()),
      peers_(config.ports.size()) {
  UpdateKeys();
  state.wake_time.Set(now + state.GetStreamDelay());
}

void HeartbeatAgent::UpdateKeys() {
  const uint64_t count = state_.keys.count();
  if (count == key_change_count_) return;
  // If it has just been replaced, the next run reads its successor.
  const std::optional<FabricKeys> keys = state_.keys.Find(count - 1);
  if (!keys) return;
  key_change_count_ = count;
  const auto& [key, second_key] = *keys;
  for (size_t port = 0; port < peers_.size(); ++port) {
    const SwitchLabel neighbor = config_.ports[port].neighbor_label;
    peers_[port].outgoing_key = DeriveKey(key, config_.label, neighbor);
    peers_[port].incoming_keys = {
        DeriveKey(key, neighbor, config_.label),
        DeriveKey(second_key != FabricKey{} ? second_key : key, neighbor, config_.label)};
  }
}

void HeartbeatAgent::BeginRun(TimePoint now) {
  UpdateKeys();
  previous_run_time_ = std::exchange(now_, now);
  period_ = state_.probe_period.Get();
  is_alive_.reset();
  const TimePoint late_time = state_.late_time.Get();
  if (std::exchange(late_time_, late_time) != late_time) {
    // The batch that sent probes has ended after the last run.
    probe_time_ = std::max(state_.probe_time.Get(), previous_run_time_);
  }
  if (state_.is_suspended) late_end_time_ = kDistantPast;
  if (now < late_time || state_.is_suspended) return;
  if (now - std::max(state_.alive_time.Get(), probe_time_) < GetDeadInterval()) {
    late_end_time_ = now + kLateHoldPeriods * period_;
  } else {
    // The neighbors have taken the links down, and wait for a probe.
    late_end_time_ = kDistantPast;
    state_.pause_end_time.Set(now);
    has_update_ = true;
  }
}

void HeartbeatAgent::HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time) {
  has_update_ = true;
  if (state_.links[port].is_disabled.Get()) return;
  const auto parsed = ParseHeartbeat(datagram);
  const auto* heartbeat = std::get_if<Heartbeat>(&parsed);
  if (heartbeat == nullptr) return state_.ignored_datagrams[std::get<IgnoreReason>(parsed)].Add();
  const Peer& peer = peers_[port];
  // It is another copy of a stream.
  if (heartbeat->timestamp == peer.received_timestamp) return;
  if (std::ranges::none_of(peer.incoming_keys, [&](const Key& key) {
        const Mac mac = ComputeMac(key, datagram);
        return sodium_memcmp(mac.data(), &datagram[kHeartbeatBodySize], mac.size()) == 0;
      })) {
    return state_.ignored_datagrams[IgnoreReason::kAuthentication].Add();
  }
  // A session has only one process at each end, whose timestamps increase.
  if (heartbeat->session_tag != 0 && heartbeat->session_tag == peer.session_tag &&
      static_cast<int64_t>(heartbeat->timestamp - peer.session_timestamp) <= 0) {
    return state_.ignored_datagrams[IgnoreReason::kReplay].Add();
  }
  RecordHeartbeat(port, *heartbeat, std::min(arrival_time, now_));
}

void HeartbeatAgent::RecordHeartbeat(PortIndex port, const Heartbeat& heartbeat,
                                     TimePoint arrival_time) {
  Peer& peer = peers_[port];
  LinkHeartbeatState& link = state_.links[port];
  const bool is_of_session =
      heartbeat.session_tag != 0 && heartbeat.session_tag == link.session_tag.Get();
  // Any other may be a replay, and must not displace the echoes of a session.
  if (!is_of_session && arrival_time - link.session_arrival_time.Get() < GetDeadInterval()) return;
  peer.received_timestamp = heartbeat.timestamp;
  peer.receive_time = arrival_time;
  if (heartbeat.is_unanswered) peer.stream_arrival_time = arrival_time;
  link.arrival_time.Advance(arrival_time);
  const uint64_t echo_offset = heartbeat.echo - origin_;
  const bool has_echo = echo_offset > 0 && echo_offset <= peer.sent_offset;
  const TimePoint send_time = has_echo ? start_time_ + microseconds(echo_offset) : kDistantPast;
  link.answer_time.Advance(send_time);
  if (!is_of_session) return;

  peer.session_tag = heartbeat.session_tag;
  peer.session_timestamp = heartbeat.timestamp;
  peer.timely_arrival_time = heartbeat.is_timely ? arrival_time : kDistantPast;
  link.session_arrival_time.Advance(arrival_time);
  if (state_.is_suspended || (!heartbeat.is_late && !IsLate())) return;
  link.late_arrival_time.Advance(arrival_time);
  peer.has_request |= heartbeat.is_late;
  if (!has_echo || heartbeat.echo_delay == kMaxHeartbeatEchoDelay) return;
  const Duration elapsed = std::max(arrival_time - send_time, Duration::zero());
  const Duration delay = std::min<Duration>(microseconds(heartbeat.echo_delay), elapsed);
  // The outgoing direction may have failed before the heartbeat that followed the echoed one.
  const Duration proven_delay = std::min(delay, kHeartbeatPeriods * period_);
  link.round_trip.Set(elapsed - delay);
  link.proof_time.Advance(send_time + proven_delay);
  link.progress_time.Advance(arrival_time - (delay - proven_delay) + kGracePeriods * period_);
}

TimePoint HeartbeatAgent::FinishRun() {
  const Duration interval = kHeartbeatPeriods * period_;
  const bool is_round_due = IsDue(round_time_);
  if (is_round_due) round_time_ = now_ + interval;
  TimePoint deadline = kNever;
  for (size_t port = 0; port < peers_.size(); ++port) {
    deadline = std::min(deadline, ServeLink(port, is_round_due));
  }
  // A switch that seemed to hang has yet to send this round.
  if (is_round_due && is_alive_ == false) round_time_ = now_ + period_;
  if (std::exchange(has_update_, false)) {
    state_.update_count.Add();
    // Further input waits for that run, so no flood can keep the agent busy.
    if (now_ - previous_run_time_ < period_) deadline = std::min(deadline, now_ + period_ * 3 / 4);
  }
  // wake_time announces only the first event.
  if (state_.wake_time.Get() <= now_)
    deadline = std::min({deadline, late_time_ > now_ ? late_time_ : kNever, round_time_});
  // A request must not wait for longer.
  return deadline == kNever ? kNever : std::min(deadline, now_ + period_);
}

TimePoint HeartbeatAgent::GetOverdueTime(PortIndex port) const {
  const LinkHeartbeatState& link = state_.links[port];
  const TimePoint demand_time = link.demand_time.Get();
  const Duration timeout = (kHeartbeatPeriods + 1) * period_;
  // See LinkMonitor::AcceptHeartbeat.
  const TimePoint announced_time =
      std::min(link.late_arrival_time.Get() + timeout, demand_time + kHeartbeatPeriods * period_);
  return std::max({demand_time, announced_time, link.progress_time.Get() + timeout});
}

bool HeartbeatAgent::AreLocalNeighborsTimely() const {
  size_t local_count = 0;
  size_t timely_count = 0;
  for (size_t port = 0; port < peers_.size(); ++port) {
    if (config_.IsRemote(port)) continue;
    ++local_count;
    // A link that its probes keep up has no request, and so no answer.
    const bool has_probes =
        !state_.is_suspended && now_ < state_.links[port].demand_time.Get() + period_;
    if (has_probes || now_ - peers_[port].timely_arrival_time < GetDeadInterval()) ++timely_count;
  }
  return timely_count > 0 && 2 * timely_count >= local_count;
}

TimePoint HeartbeatAgent::ServeLink(PortIndex port, bool is_round_due) {
  Peer& peer = peers_[port];
  const LinkHeartbeatState& link = state_.links[port];
  if (link.is_disabled.Get()) return kNever;
  if (const TimePoint start_time = GetStreamStartTime(port); start_time <= now_) {
    if (peer.next_stream_time == kNever) peer.next_stream_time = start_time;
    if (!IsDue(peer.next_stream_time)) return peer.next_stream_time;
    if (!IsSwitchAlive()) return now_ + period_;
    SendHeartbeat(port, TakeStreamCopies(port));
    return peer.next_stream_time;
  }
  peer.next_stream_time = kNever;
  if (link.session_tag.Get() == 0) return kNever;
  if (!IsRequesting(port)) {
    if (peer.has_request) {
      if (!IsSwitchAlive()) return now_ + period_;
      SendHeartbeat(port, 1);
    }
    // Before late_time, wake_time covers the demand.
    return IsLate() && now_ >= late_time_ ? link.demand_time.Get() : kNever;
  }
  // At the start, and after a loss, the link sends in each period.
  const TimePoint overdue_time = GetOverdueTime(port);
  const bool is_first = IsDue(peer.send_time + (kHeartbeatPeriods + 1) * period_);
  if (is_first || ((is_round_due || overdue_time <= now_) && IsDue(peer.send_time + period_))) {
    if (!IsSwitchAlive()) return now_ + period_;
    SendHeartbeat(port, 1);
  }
  return std::min(round_time_, std::max(overdue_time, peer.send_time + period_));
}

TimePoint HeartbeatAgent::GetStreamStartTime(PortIndex port) const {
  const LinkHeartbeatState& link = state_.links[port];
  const TimePoint echo_time = std::max(link.echo_time.Get(), link.progress_time.Get());
  const Duration delay = state_.GetStreamDelay();
  const TimePoint start_time = std::max(echo_time, start_time_) + delay;
  // The neighbor's silence may be older than this switch's, for instance after a restart.
  const TimePoint request_time = peers_[port].stream_arrival_time;
  if (now_ - request_time > delay) return start_time;
  return std::min(start_time, std::max(echo_time + GetDeadInterval(), request_time));
}

// A silent link gives no feedback of its own. So the signs are those of the switch's other links,
// and of this machine's send queue. After one, the stream has one copy in each period, like the
// probes that the underlay has carried before, and doubles in each stream delay.
double HeartbeatAgent::UpdateStreamLimit(PortIndex port) {
  if (!config_.IsRemote(port)) return HUGE_VAL;
  TimePoint& backlog_time = peers_[port].backlog_time;
  if (ports_.HasSendBacklog(port)) backlog_time = now_;
  const TimePoint sign_time = std::min(std::max(backlog_time, state_.congestion_time.Get()), now_);
  return std::exp2(ToSeconds(now_ - sign_time) / ToSeconds(state_.GetStreamDelay()));
}

size_t HeartbeatAgent::TakeStreamCopies(PortIndex port) {
  const double count_per_period = std::min(
      {std::clamp(kStreamCopiesPerHoldTimeout * ToSeconds(period_) / ToSeconds(state_.hold_timeout),
                  1.0, kMaxStreamCopiesPerPeriod),
       kMaxStreamRateFraction * ports_.GetLinkRate(port).GetBytesIn(period_) / kHeartbeatSize,
       UpdateStreamLimit(port)});
  TimePoint& next_time = peers_[port].next_stream_time;
  const double period_count = 1 + ToSeconds(now_ - next_time) / ToSeconds(period_);
  // A slow link sends one copy in several periods. Its rate may rise, so that wait has a bound.
  next_time = now_ + std::min(FromSeconds(ToSeconds(period_) / std::min(count_per_period, 1.0)),
                              state_.GetStreamDelay());
  return std::lround(std::clamp(count_per_period * period_count, 1.0, kMaxStreamBurst));
}

bool HeartbeatAgent::IsSwitchAlive() {
  if (!is_alive_) is_alive_ = !ports_.IsSwitchHung();
  if (*is_alive_ && IsLate()) state_.alive_time.Set(now_);
  return *is_alive_;
}

void HeartbeatAgent::SendHeartbeat(PortIndex port, size_t copy_count) {
  Peer& peer = peers_[port];
  LinkHeartbeatState& link = state_.links[port];
  peer.sent_offset =
      std::max<uint64_t>(peer.sent_offset + 1, (now_ - start_time_) / microseconds(1));
  peer.send_time = now_;
  peer.has_request = false;
  const Duration delay = now_ - peer.receive_time;
  HeartbeatBytes bytes =
      WriteHeartbeat(config_.ports[port].neighbor_port,
                     {.is_late = IsRequesting(port),
                      .is_unanswered = peer.next_stream_time != kNever,
                      .session_tag = link.session_tag.Get(),
                      .timestamp = origin_ + peer.sent_offset,
                      .echo = peer.received_timestamp,
                      .echo_delay = static_cast<uint32_t>(
                          std::min<int64_t>(delay / microseconds(1), kMaxHeartbeatEchoDelay)),
                      .is_timely = !state_.is_suspended && !IsLate() && now_ < late_time_});
  std::ranges::copy(ComputeMac(peer.outgoing_key, bytes), &bytes[kHeartbeatBodySize]);
  ports_.SendHeartbeat(port, bytes, copy_count);
  link.sent_count.Add(copy_count);
  has_update_ = true;
}

}  // namespace suvi
