#include "core/link/send_rate.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

constexpr double kLinkBps = 100e6;
constexpr double kReceivedBps = 20e6;

class SendRateTest : public testing::Test {
 protected:
  // In each period the neighbor receives kReceivedBps, and echoes a probe that took `queue_delay`.
  void RunPeriods(int period_count, Duration queue_delay) {
    for (int index = 0; index < period_count; ++index) {
      now_ += limits_.probe_period;
      GetLimitBps();
      probe_.times.timestamp = now_.time_since_epoch() / ProbeTicks(1);
      probe_.times.echo = probe_.times.timestamp - queue_delay / ProbeTicks(1);
      probe_.received_byte_count +=
          static_cast<uint64_t>(kReceivedBps / 8 * ToSeconds(limits_.probe_period));
      send_rate_.HandleProbe(probe_, queue_delay, /*datagram_size=*/1472, now_);
    }
  }

  double GetLimitBps() {
    PortStatus status{.rate = Rate::FromBitsPerSecond(kLinkBps)};
    send_rate_.BeginBatch(now_, status);
    return status.rate.bits_per_second();
  }

  const SwitchLimits limits_{MakeTestConfig()};
  SendRate send_rate_{limits_};
  TimePoint now_;
  Probe probe_;
};

TEST_F(SendRateTest, UnusedLimitGrowsOnlyAfterTheQueueHasStayedEmpty) {
  RunPeriods(20, {});
  RunPeriods(6, 3 * limits_.probe_period / 2);
  ASSERT_LT(GetLimitBps(), kReceivedBps);
  RunPeriods(12, {});
  EXPECT_NEAR(GetLimitBps(), 1.25 * kReceivedBps, 0.05 * kReceivedBps);
  RunPeriods(12, {});
  EXPECT_EQ(GetLimitBps(), kLinkBps);
}

}  // namespace
}  // namespace suvi
