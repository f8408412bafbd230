#include <fmt/format.h>

#include "ideal_network.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Host 0 sends staggered flows to 16 hosts that never answer, and the flow with index 16 to host 4,
// on which flow 17 depends.
// Its ToR confirms each packet after 300 ms, but holds those for host 4 until `release_time`.
HostRecords RunWithSilentHosts(Duration release_time, Duration& elapsed) {
  std::string rows;
  for (int index = 0; index < 16; ++index) {
    rows += fmt::format("{},{},0,{},1400,,,,,\n", index, index / 16.0, 8 + index);
  }
  IdealNetwork network(ParseRows(rows + "held,0,0,4,1400,,,,,\nnext,0,40,41,1400,,,,held,\n"));
  std::vector<Duration> confirmation_times;
  network.on_send = [&](IdealNetwork::Packet& packet) {
    if (packet.source != 0) return;
    packet.delays.clear();
    Duration delay = milliseconds(300);
    // The last two bytes of the destination address give the host index.
    if (4 * packet.frame[32] + packet.frame[33] - 2 == 4) {
      delay = std::max(delay, release_time - network.elapsed());
      packet.delays = {delay};
    }
    confirmation_times.push_back(network.elapsed() + delay);
  };
  const auto counters = std::make_unique<SwitchCounters>();
  network.find_tor_counters = [&](RackId rack) {
    counters->host_ports[0].accepted.Set(confirmation_times.size());
    counters->host_ports[0].confirmed.Set(std::ranges::count_if(
        confirmation_times, [&](Duration time) { return time <= network.elapsed(); }));
    return rack == 0 ? counters.get() : nullptr;
  };
  HostRecords records = network.Run();
  elapsed = network.elapsed();
  return records;
}

TEST(CustodyWatcherTest, OverlappingPingsDoNotProlongARun) {
  Duration elapsed{};
  const HostRecords records = RunWithSilentHosts(Duration::zero(), elapsed);
  EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
  // The silence timeout is 14 s.
  EXPECT_LT(elapsed, seconds(20));
}

TEST(CustodyWatcherTest, OverlappingPingsHideNoPacketThatIsHeld) {
  Duration elapsed{};
  const HostRecords records = RunWithSilentHosts(seconds(100), elapsed);
  EXPECT_EQ(records.senders[16].state, FlowState::kCompleted);
  EXPECT_GE(records.senders[17].first_send, seconds(100));
  EXPECT_EQ(records.presumed_dependency_count, 0);
  EXPECT_LT(elapsed, seconds(120));
}

}  // namespace
}  // namespace suvi
