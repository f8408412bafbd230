#include "core/config/values.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace suvi {
namespace {

using std::chrono::microseconds;

TEST(ValuesTest, ParsesRatesAsPeopleTypeThem) {
  for (const char* text :
       {"100Mbit", " 100 mbit/s ", "100Mbps", "100MBit/s", "0.1Gbit", "1e8bit", "100M"}) {
    EXPECT_EQ(ParseRate(text).bits_per_second(), 1e8) << text;
  }
  EXPECT_EQ(ParseRate("1e8", UnitRule::kOptional).bits_per_second(), 1e8);
}

TEST(ValuesTest, RefusesAmbiguousAndImpossibleRates) {
  for (const char* text : {"100", "100MB/s", "100MBps", "100MBPS", "100 MB/S", "100MB", "0Mbit",
                           "-1Mbit", "nanbit", "1e99bit", "", "fast"}) {
    EXPECT_THROW(ParseRate(text), InputError) << text;
  }
}

TEST(ValuesTest, ParsesTimes) {
  for (const char* text : {"500us", "0.5 ms", "500\u00b5s", "5e-4s", "500000NS"}) {
    EXPECT_EQ(ParseDuration(text), microseconds(500)) << text;
  }
  EXPECT_EQ(ParseDuration("0"), Duration::zero());
  for (const char* text : {"5", "-1s", "infs", "1e30s", "5m", "1,5s"}) {
    EXPECT_THROW(ParseDuration(text), InputError) << text;
  }
}

TEST(ValuesTest, ParsesSizesIntegersAndFractions) {
  EXPECT_EQ(ParseSize("32KB"), 32000);
  EXPECT_EQ(ParseSize("1.5 MiB"), 1572864);
  EXPECT_EQ(ParseInteger("010"), 10);
  EXPECT_EQ(ParseInteger("1E+06"), 1000000);
  EXPECT_EQ(ParseFraction("2.5%"), 0.025);
  EXPECT_THROW(ParseSize("1.5"), InputError);
  EXPECT_THROW(ParseInteger("18446744073709551616"), InputError);
  EXPECT_THROW(ParseInteger("5", 6, 7), InputError);
  EXPECT_THROW(ParseFraction("70"), InputError);
}

TEST(ValuesTest, FormattedValuesParseBackExactly) {
  Random random(1);
  for (int trial = 0; trial < 20000; ++trial) {
    const uint64_t value = 1 + (random() >> (18 + random.DrawBelow(46)));
    const Rate rate = Rate::FromBitsPerSecond(static_cast<double>(value));
    ASSERT_EQ(ParseRate(FormatRate(rate)), rate);
    ASSERT_EQ(ParseDuration(FormatDuration(Duration(value))), Duration(value));
    ASSERT_EQ(ParseSize(FormatSize(value * 1000)), value * 1000);
    const auto address = static_cast<Ipv4Address>(random());
    ASSERT_EQ(ParseIpv4Address(FormatIpv4Address(address)), address);
  }
}

TEST(ValuesTest, QuoteEscapesControlCharacters) { EXPECT_EQ(Quote("a\x1b\n"), R"("a\x1b\n")"); }

}  // namespace
}  // namespace suvi
