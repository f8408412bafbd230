#include "core/link/send_lease.h"

#include <algorithm>

namespace suvi {
namespace {

// The failover promise allows 10. The rest is for the time that a batch takes.
constexpr int kLeasePeriods = 8;
// Data resumes once an echo leaves this much of the lease, so that the link does not flap.
constexpr int kResumePeriods = 3;
// A round trip that stays long for this time without data is the link's own.
constexpr int kMaxHoldPeriods = 24;

}  // namespace

void SendLease::HandleEcho(uint32_t timestamp, TimePoint now) {
  const Duration round_trip =
      std::chrono::microseconds(std::max(static_cast<int32_t>(GetTimestamp(now) - timestamp), 0));
  const bool is_lasting = hold_time_ && now - *hold_time_ >= kMaxHoldPeriods * period_;
  if (is_lasting || round_trip < base_round_trip_) base_round_trip_ = round_trip;
  end_time_ = now - round_trip +
              std::max(kLeasePeriods * period_, base_round_trip_ + kDeadIntervalPeriods * period_);
  if (end_time_ - now >= kResumePeriods * period_) hold_time_.reset();
}

}  // namespace suvi
