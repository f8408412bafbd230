#include "core/routing/probe_exchange.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "core/routing/probe_vector.h"

namespace suvi {
namespace {

constexpr size_t kVectorSize = 480;

// Returns the size of the probe.
size_t SendProbe(ProbeExchange& sender, ProbeExchange& receiver, bool is_lost) {
  std::vector<uint8_t> buffer(ProbeExchange::GetMaxProbeSize(kVectorSize));
  const Bytes record = sender.BuildProbe(0, 0, buffer.data());
  if (!is_lost) receiver.HandleProbe(ParseProbe(record).value(), [](size_t /*block*/) {});
  return record.size();
}

TEST(ProbeExchangeTest, EveryProbeThatArrivesMakesCopyExact) {
  Random random(1);
  ProbeExchange sender(kVectorSize);
  ProbeExchange receiver(kVectorSize);
  std::vector<uint8_t> expected(kVectorSize);
  for (int period = 0; period < 2000; ++period) {
    const size_t offset = random.DrawBelow(kVectorSize);
    expected[offset] = random();
    sender.Advertise(offset, Bytes(expected).subspan(offset, 1));
    const bool is_lost = random.DrawBelow(2) == 0;
    SendProbe(sender, receiver, is_lost);
    SendProbe(receiver, sender, random.DrawBelow(2) == 0);
    ASSERT_TRUE(is_lost ||
                std::equal(expected.begin(), expected.end(), receiver.received().begin()));
  }
  SendProbe(sender, receiver, false);
  SendProbe(receiver, sender, false);
  EXPECT_EQ(SendProbe(sender, receiver, false), kProbeHeaderSize);
}

TEST(ProbeLayoutTest, FindsRackOfEveryField) {
  const ProbeLayout layout(70);
  std::vector<uint8_t> vector(layout.size());
  for (RackId rack = 0; rack < 70; ++rack) {
    EXPECT_EQ(layout.Read(vector, rack).distance, kUnreachable);
    layout.Write(rack, {3, true, 1e8, rack + 1U}, [&](size_t offset, Bytes bytes) {
      std::copy(bytes.begin(), bytes.end(), &vector[offset]);
      const auto [first_rack, rack_count] = layout.GetRacksOfBlock(offset / kProbeBlockSize);
      EXPECT_LT(rack - first_rack, rack_count);
    });
    const Advertisement read = layout.Read(vector, rack);
    EXPECT_EQ(read.distance, 3);
    EXPECT_TRUE(read.is_degraded);
    EXPECT_NEAR(read.capacity_bps, 1e8, 1e8 / 256);  // Eight bits of mantissa.
    EXPECT_EQ(read.incarnation, rack + 1U);
  }
}

}  // namespace
}  // namespace suvi
