#include <gtest/gtest.h>

#include "daemon/io/tap_input_queue.h"
#include "daemon/socket_test_support.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

TEST(TapOverflowCountersTest, CountsTheFramesAndBytesOfAnOverflow) {
  TestStorage storage;
  TapInputQueue queue(
      {.capacity = 200'000, .quantum = 1066, .max_frame_size = 1514},
      [](const FlowKey&, TrafficClass) { return true; }, storage.Get());
  Frame frame = BuildFrame({.payload_size = 1000});
  for (int index = 0; index < 300; ++index) queue.Push({}, frame, TimePoint());
  const SwitchCounters& counters = storage.Get().counters;
  const uint64_t refused_count = counters.refused[RefusalReason::kTapOverflow].Get();
  EXPECT_GT(refused_count, 0);
  EXPECT_EQ(counters.host_ports[0].port_refused_frames.Get(), refused_count);
  EXPECT_EQ(counters.host_ports[0].port_refused_bytes.Get(), refused_count * frame.size());
}

}  // namespace
}  // namespace suvi
