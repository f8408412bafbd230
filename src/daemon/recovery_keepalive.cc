#include "daemon/recovery_keepalive.h"

#include "base/errors.h"
#include "base/system_time.h"
#include "core/link/link_terms.h"

namespace suvi {
namespace {

// Fewer take a few milliseconds to recover.
constexpr uint64_t kMinPacketCount = 10'000;
// A link that loses 30% loses one such burst in 1,400.
constexpr int kHellosPerBurst = 6;

}  // namespace

RecoveryKeepalive::RecoveryKeepalive(const SwitchConfig& config, SharedState state, Sender send,
                                     bool has_tap_ports)
    : state_(state), send_(std::move(send)) {
  const bool has_few_packets = state.counters().GetInCustody() < kMinPacketCount;
  if (has_few_packets && !has_tap_ports) return;
  for (size_t port = 0; port < config.ports.size(); ++port) {
    // Without nonces, a hello neither starts a session nor ends one.
    hellos_.push_back(
        LinkTerms(config, port, &state.counters().topology_revision).BuildHello({}, 0));
  }
  const Duration hold_timeout = config.settings.hold_timeout;
  // Otherwise the recovery must find the old time, and give the packets up.
  const bool is_downtime_short =
      GetMonotonicTime() - state.counters().commits.batch_time.Get() <= hold_timeout;
  const Duration interval = 2 * hold_timeout / 3;
  const Duration tick = std::min(config.probe_period(), interval / 8);
  const Duration delay = has_few_packets ? hold_timeout / 8 : Duration();
  try {
    thread_ = std::thread(
        [this, is_downtime_short, interval, tick, delay, stop = stop_promise_.get_future()] {
          if (delay > Duration() && stop.wait_for(delay) != std::future_status::timeout) return;
          TimePoint hello_time = TimePoint::min();
          do {
            const TimePoint now = GetMonotonicTime();
            if (is_downtime_short) state_.counters().commits.batch_time.Set(now);
            if (now < hello_time) continue;
            SendHellos();
            hello_time = now + interval;
          } while (stop.wait_for(tick) == std::future_status::timeout);
        });
  } catch (const std::system_error& error) {
    PrintWarning(std::string("recovering without a keepalive thread: ") + error.what());
  }
}

void RecoveryKeepalive::SendHellos() {
  for (size_t port = 0; port < hellos_.size(); ++port) {
    const WireControl& control = state_.GetWireControl(port);
    if (control.is_outgoing_cut.Get() || control.loss_fraction.Get() >= 1) continue;
    const iovec piece{hellos_[port].data(), hellos_[port].size()};
    for (int count = 0; count < kHellosPerBurst; ++count) {
      send_(port, {{&piece, 1}, piece.iov_len, piece.iov_len, false});
    }
  }
}

void RecoveryKeepalive::Stop() {
  if (!thread_.joinable()) return;
  stop_promise_.set_value();
  thread_.join();
}

}  // namespace suvi
