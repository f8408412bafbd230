#include "core/gateway/reply_permits.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

constexpr Duration kLifetime = std::chrono::seconds(5);
constexpr TimePoint kStartTime{std::chrono::seconds(100)};

TEST(ReplyPermitsTest, PermitExpiresAfterTheLastPacketForItsAddress) {
  ReplyPermits permits(kLifetime);
  permits.AddAddress(1, kStartTime);
  permits.AddAddress(2, kStartTime);
  permits.AddAddress(2, kStartTime + kLifetime / 2);
  EXPECT_TRUE(permits.ContainsAddress(1, kStartTime + kLifetime / 2));
  EXPECT_FALSE(permits.ContainsAddress(1, kStartTime + kLifetime));
  EXPECT_TRUE(permits.ContainsAddress(2, kStartTime + kLifetime));
  EXPECT_FALSE(permits.ContainsAddress(3, kStartTime));
}

TEST(ReplyPermitsTest, FullTableTakesNewAddressesOnceOthersHaveExpired) {
  constexpr auto kNewAddress = Ipv4Address{ReplyPermits::kMaxAddressCount};
  ReplyPermits permits(kLifetime);
  for (Ipv4Address address = 0; address <= kNewAddress; ++address) {
    permits.AddAddress(address, kStartTime);
  }
  EXPECT_FALSE(permits.ContainsAddress(kNewAddress, kStartTime));
  permits.AddAddress(kNewAddress, kStartTime + kLifetime);
  EXPECT_TRUE(permits.ContainsAddress(kNewAddress, kStartTime + kLifetime));
}

TEST(ReplyPermitsTest, SuccessorInheritsNoAddressThatIsTwoLifetimesOld) {
  ReplyRanges ranges;
  ranges.AddAddress(1, kStartTime, kLifetime);
  for (int index = 0; index <= 4; ++index)
    ranges.AddAddress(9, kStartTime + index * kLifetime / 2, kLifetime);
  const TimePoint now = kStartTime + 2 * kLifetime;
  ReplyPermits permits(kLifetime);
  permits.InheritRange(ranges, now);
  EXPECT_TRUE(permits.ContainsAddress(9, now));
  EXPECT_FALSE(permits.ContainsAddress(1, now));
  EXPECT_FALSE(permits.ContainsAddress(9, now + kLifetime));
}

}  // namespace
}  // namespace suvi
