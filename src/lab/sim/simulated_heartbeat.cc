#include "lab/sim/simulated_heartbeat.h"

#include "lab/sim/simulated_switch.h"

namespace suvi {
namespace {

// About what the daemon's socket holds where net.core.rmem_max does not limit it.
constexpr size_t kMaxUnreadTrainCount = 8192;

}  // namespace

void SimulatedHeartbeat::Receive(DatagramTrain train) {
  if (inbox_.size() == kMaxUnreadTrainCount) return;
  const auto position =
      std::ranges::upper_bound(inbox_, train.arrival_time, {}, &DatagramTrain::arrival_time);
  inbox_.insert(position, std::move(train));
}

TimePoint SimulatedHeartbeat::GetWakeTime() const {
  TimePoint time = deadline_;
  if (heartbeat_.GetWakeTime() > now_ + clock_offset_)
    time = std::min(time, heartbeat_.GetWakeTime());
  if (deadline_ == kNever && !inbox_.empty())
    time = std::min(time, inbox_.front().arrival_time + clock_offset_);
  return time == kNever ? kNever : time - clock_offset_;
}

void SimulatedHeartbeat::Run(TimePoint now, BatchEffects& effects) {
  now_ = now;
  effects_ = &effects;
  heartbeat_.BeginRun(now + clock_offset_);
  for (; !inbox_.empty() && inbox_.front().arrival_time <= now; inbox_.pop_front()) {
    const DatagramTrain& train = inbox_.front();
    // The daemon reads only the last of the copies that GRO has joined.
    const Bytes datagram =
        Bytes(train.bytes).last(std::min(train.datagram_size, train.bytes.size()));
    const auto parsed = ParseHeartbeat(datagram);
    const auto* heartbeat = std::get_if<Heartbeat>(&parsed);
    effects.receptions.push_back(
        {train.port, train.arrival_time,
         !train.is_impaired && heartbeat != nullptr && heartbeat->session_tag != 0});
    const Duration delay = GetElapsedWireDelay(model_, shared_state_, train.port);
    heartbeat_.HandleDatagram(train.port, datagram, train.arrival_time - delay + clock_offset_);
  }
  deadline_ = heartbeat_.FinishRun();
}

void SimulatedHeartbeat::SendHeartbeats(PortIndex port, Bytes datagrams) {
  const PortConfig& link = config_.ports[port];
  effects_->trains.push_back({now_ + model_.datagram_latency,
                              link.neighbor,
                              link.neighbor_port,
                              kHeartbeatSize,
                              {datagrams.begin(), datagrams.end()}});
}

}  // namespace suvi
