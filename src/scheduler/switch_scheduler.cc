#include "scheduler/switch_scheduler.h"

namespace suvi {
namespace {

std::vector<Rate> ListPortRates(const SwitchConfig& config) {
  std::vector<Rate> rates;
  rates.reserve(config.ports.size() + config.host_ports.size());
  for (const PortConfig& port : config.ports) rates.push_back(port.rate);
  for (const HostPortConfig& port : config.host_ports) rates.push_back(port.rate);
  return rates;
}

}  // namespace

SwitchScheduler::SwitchScheduler(const SwitchConfig& config)
    : config_(config),
      phases_(config.tier, config.top_tier, config.batch_interval()),
      batches_(config.batch_interval(), ListPortRates(config), phases_.ListSwitchPhases()),
      pacers_(config.ports.size()) {}

void SwitchScheduler::BeginBatch(TimePoint now, Duration batch_interval,
                                 std::optional<Duration> wake_delay) {
  now_ = now;
  if (batch_interval != batches_.interval()) batches_.SetInterval(batch_interval);
  batches_.BeginBatch(now, wake_delay);
}

Duration SwitchScheduler::GetSendWait(PortIndex port, Duration underlay_round_trip,
                                      bool is_probe_due) {
  DatagramPacer& pacer = pacers_[port];
  if (config_.IsRemote(port)) {
    pacer.RecordRoundTrip(underlay_round_trip);
    // The last interval of the wait is that of batches_, which ends it at the port's phase.
    const Duration wait = pacer.GetNextSendTime() - batches_.interval() - now_;
    if (!is_probe_due && wait > Duration::zero()) return wait;
  }
  return batches_.GetSendWait(phases_.GetLinkPhase(config_.ports[port]), pacer.GetNextSendTime());
}

void SwitchScheduler::RecordSend(PortIndex port, size_t byte_count) {
  batches_.RecordTransfer(byte_count);
  pacers_[port].RecordSend(now_);
}

}  // namespace suvi
