#include "scheduler/switch_scheduler.h"

#include "scheduler/send_phases.h"

namespace suvi {
namespace {

std::vector<Rate> ListPortRates(const SwitchConfig& config) {
  std::vector<Rate> rates;
  rates.reserve(config.ports.size() + config.host_ports.size());
  for (const PortConfig& port : config.ports) rates.push_back(port.rate);
  for (const HostPortConfig& port : config.host_ports) rates.push_back(port.rate);
  return rates;
}

SendPhases BuildPhases(const SwitchConfig& config) {
  return {config.top_tier, config.send_group_count, config.batch_interval()};
}

BatchCycle BuildCycle(const SwitchConfig& config) {
  return BuildPhases(config).GetSwitchCycle(
      config.tier, config.ports.empty() ? 0 : config.ports.front().send_group);
}

std::optional<BatchCycle> BuildLongCycle(const SwitchConfig& config) {
  // Two intervals of a faster port do not fit one datagram, and their bursts overflow the sockets
  // of a stock kernel.
  constexpr double kMaxIntervalSize = 32 << 10;
  for (const Rate rate : ListPortRates(config)) {
    if (rate.GetBytesIn(config.batch_interval()) > kMaxIntervalSize) return std::nullopt;
  }
  return BuildPhases(config).GetLongCycle(config.tier, config.id);
}

}  // namespace

SwitchScheduler::SwitchScheduler(const SwitchConfig& config)
    : batches_(config.batch_interval(), ListPortRates(config), BuildCycle(config)),
      pacers_(config.ports.size()),
      long_cycle_control_(config),
      short_cycle_(BuildCycle(config)),
      long_cycle_(BuildLongCycle(config)) {
  for (size_t port = 0; port < config.ports.size(); ++port) {
    phase_indexes_.at(port) = SendPhases::GetPhaseIndex(config.tier, config.ports[port]);
    remote_ports_.Assign(port, config.IsRemote(port));
  }
}

void SwitchScheduler::UpdateRates(const SwitchConfig& config) {
  batches_.SetPortRates(ListPortRates(config));
  long_cycle_ = BuildLongCycle(config);
  if (long_cycle_) return;
  if (long_cycle_control_.is_long()) batches_.SetCycle(short_cycle_);
  long_cycle_control_ = LongCycleControl(config);
}

void SwitchScheduler::BeginBatch(TimePoint now, Duration batch_interval,
                                 std::optional<Duration> wake_delay, PortSet requesting_ports) {
  now_ = now;
  if (batch_interval != batches_.interval()) batches_.SetInterval(batch_interval);
  if (long_cycle_) {
    const bool was_long = long_cycle_control_.is_long();
    long_cycle_control_.BeginBatch(now, batches_, wake_delay, requesting_ports);
    if (long_cycle_control_.is_long() != was_long)
      batches_.SetCycle(was_long ? short_cycle_ : *long_cycle_);
  }
  batches_.BeginBatch(now, wake_delay);
}

Duration SwitchScheduler::GetSendWait(PortIndex port, Duration underlay_round_trip,
                                      bool is_probe_due) {
  if (!remote_ports_.contains(port)) return batches_.GetSendWait(phase_indexes_[port], {});
  DatagramPacer& pacer = pacers_[port];
  pacer.RecordRoundTrip(underlay_round_trip);
  // The last interval of the wait is that of batches_, which ends it at the port's phase.
  const Duration wait = pacer.GetNextSendTime() - batches_.interval() - now_;
  if (!is_probe_due && wait > Duration::zero()) return wait;
  return batches_.GetSendWait(phase_indexes_[port], pacer.GetNextSendTime());
}

Duration SwitchScheduler::GetDeliveryWait() const {
  Duration wait = Duration::max();
  for (size_t index = 1; index < short_cycle_.phases.size(); index += 2)
    wait = std::min(wait, batches_.GetSendWait(index, {}));
  return wait;
}

Duration SwitchScheduler::GetSendSpacing(PortIndex port) const {
  return remote_ports_.contains(port) ? pacers_[port].spacing() : batches_.GetCycleDuration();
}

void SwitchScheduler::RecordSend(PortIndex port, size_t byte_count) {
  RecordTransfer(byte_count);
  if (remote_ports_.contains(port)) pacers_[port].RecordSend(now_);
}

}  // namespace suvi
