// How Ingress publishes its CustodyStatus.
#include "core/transport/ingress.h"

namespace suvi {
namespace {

// A packet of a healthy path never spans two scans, and two scans fit in the interval after which a
// traffic host asks for an overdue flow.
Duration GetScanInterval(const SwitchContext& context) {
  constexpr int kMinPeriodCount = 10;
  constexpr int kScansPerHoldTimeout = 10;
  constexpr Duration kMaxInterval = std::chrono::milliseconds(500);
  const Duration hold_timeout = context.config.settings.hold_timeout;
  return std::max({kMinPeriodCount * context.config.probe_period(),
                   std::min(hold_timeout / kScansPerHoldTimeout, kMaxInterval),
                   std::min(2 * context.limits.max_round_trip, hold_timeout / 2)});
}

}  // namespace

void Ingress::ScanCustody() {
  CustodyStatus& status = context_.counters.custody_status;
  channels_.ForEach([&](IngressChannel& channel) {
    channel.accounts().ForEach([&](HostPortIndex port, AdmissionLedger::Account& account) {
      if (!AdmissionLedger::ScanAccount(account)) return;
      status.RecordHeldPair(port, context_.config.addresses.GetHostIndex(channel.destination()),
                            context_.now);
      if (!ledger_.HasCapacity(port, channel.traffic_class()))
        status.RecordPausedPort(port, context_.now);
    });
  });
  ledger_.EndScan();
  status.EndScan(std::exchange(scan_time_, context_.now), context_.now);
  next_scan_time_ = context_.now + GetScanInterval(context_);
}

}  // namespace suvi
