#include "scheduler/datagram_pacer.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

TEST(DatagramPacerTest, SpacesSendsByTheRoundTripAboveItsMinimum) {
  const TimePoint send_time(1000ms);
  DatagramPacer pacer;
  pacer.RecordSend(send_time);
  for (const auto& [round_trip, expected_spacing] :
       {std::pair(0ms, 0ms), {40ms, 0ms}, {47ms, 7ms}, {30ms, 0ms}, {-5ms, 0ms}, {40ms, 10ms}}) {
    pacer.RecordRoundTrip(round_trip);
    EXPECT_EQ(pacer.GetNextSendTime(), send_time + expected_spacing) << round_trip.count();
  }
}

}  // namespace
}  // namespace suvi
