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

BatchCycle BuildCycle(const SwitchConfig& config) {
  return SendPhases(config.top_tier, config.send_group_count, config.batch_interval())
      .GetSwitchCycle(config.tier, config.ports.empty() ? 0 : config.ports.front().send_group);
}

}  // namespace

SwitchScheduler::SwitchScheduler(const SwitchConfig& config)
    : batches_(config.batch_interval(), ListPortRates(config), BuildCycle(config)),
      pacers_(config.ports.size()) {
  for (size_t port = 0; port < config.ports.size(); ++port) {
    phase_indexes_.at(port) = SendPhases::GetPhaseIndex(config.tier, config.ports[port]);
    remote_ports_.Assign(port, config.IsRemote(port));
  }
}

void SwitchScheduler::UpdateRates(const SwitchConfig& config) {
  batches_.SetPortRates(ListPortRates(config));
}

void SwitchScheduler::BeginBatch(TimePoint now, Duration batch_interval,
                                 std::optional<Duration> wake_delay) {
  now_ = now;
  if (batch_interval != batches_.interval()) batches_.SetInterval(batch_interval);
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

Duration SwitchScheduler::GetSendSpacing(PortIndex port) const {
  return remote_ports_.contains(port) ? pacers_[port].spacing() : batches_.GetCycleDuration();
}

void SwitchScheduler::RecordSend(PortIndex port, size_t byte_count) {
  batches_.RecordTransfer(byte_count);
  if (remote_ports_.contains(port)) pacers_[port].RecordSend(now_);
}

}  // namespace suvi
