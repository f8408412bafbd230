#include <fmt/format.h>
#include <gtest/gtest.h>

#include "ideal_network.h"
#include "lab/workload/host_frames.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// What else host 0 does.
struct Background {
  // Host 8 sends it such a notice twice in each query interval, for 60 s.
  std::optional<NoticeKind> request_kind;
  // It sends 10 packets a second to host 5, for 60 s.
  bool has_steady_flow = false;
};

// Host 0 sends staggered flows to 16 hosts that never answer, and the flow with index 16 to host 4,
// on which flow 17 depends.
// Its ToR confirms each packet after 300 ms, but holds those for host 4 until `release_time`.
HostRecords RunWithSilentHosts(Duration release_time, Duration& elapsed,
                               Background background = {}) {
  std::string rows;
  for (int index = 0; index < 16; ++index) {
    rows += fmt::format("{},{},0,{},1400,,,,,\n", index, index / 16.0, 8 + index);
  }
  rows += "held,0,0,4,1400,,,,,\nnext,0,40,41,1400,,,,held,\n";
  if (background.has_steady_flow) rows += "steady,0,0,5,840000,112000,,,,\n";
  IdealNetwork network(ParseRows(rows));
  const Topology topology = MakeSmallTopology();
  const FlowTable flows = ParseRows(rows);
  const FrameCodec codec(topology, flows, TrafficOptions().run_id);
  Duration request_time{};
  struct AcceptedPacket {
    HostIndex destination;
    Duration accept_time;
    Duration confirmation_time;
  };
  std::vector<AcceptedPacket> packets;
  network.on_send = [&](IdealNetwork::Packet& packet) {
    if (packet.source != 0) return;
    packet.delays.clear();
    Duration delay = milliseconds(300);
    const HostIndex destination = packet.destination();
    if (destination == 5) packet.delays = {delay};
    if (destination == 4) {
      delay = std::max(delay, release_time - network.elapsed());
      packet.delays = {delay};
    }
    packets.push_back({destination, network.elapsed(), network.elapsed() + delay});
  };
  network.scan_custody = [&](RackId rack, CustodyStatus& status, TimePoint time) {
    if (rack != 0) return;
    if (background.request_kind && network.elapsed() >= request_time &&
        request_time < seconds(60)) {
      request_time += milliseconds(500);
      std::array<uint8_t, kNoticeFrameBytes> frame{};
      EXPECT_EQ(codec.WriteNotice(8, {*background.request_kind, 0}, frame), frame.size());
      network.GetHost(0).HandleFrame(TimePoint(network.elapsed()), frame);
    }
    for (const auto& [destination, accept_time, confirmation_time] : packets) {
      if (TimePoint(accept_time) <= time - IdealNetwork::kScanInterval &&
          TimePoint(confirmation_time) > time) {
        status.RecordHeldPair(0, destination, time);
      }
    }
  };
  HostRecords records = network.Run();
  elapsed = network.elapsed();
  return records;
}

TEST(CustodyReaderTest, OverlappingPingsDoNotProlongARun) {
  Duration elapsed{};
  const HostRecords records = RunWithSilentHosts(Duration::zero(), elapsed);
  EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
  // The silence timeout is 14 s.
  EXPECT_LT(elapsed, seconds(20));
}

TEST(CustodyReaderTest, OverlappingPingsHideNoPacketThatIsHeld) {
  Duration elapsed{};
  const HostRecords records = RunWithSilentHosts(seconds(100), elapsed);
  EXPECT_EQ(records.senders[16].state, FlowState::kCompleted);
  EXPECT_GE(records.senders[17].first_send, seconds(100));
  EXPECT_EQ(records.presumed_dependency_count, 0);
  EXPECT_LT(elapsed, seconds(120));
}

TEST(CustodyReaderTest, RepliesToPollsAndPingsDoNotProlongARun) {
  for (const NoticeKind kind : {NoticeKind::kPoll, NoticeKind::kPing}) {
    Duration elapsed{};
    const HostRecords records = RunWithSilentHosts(Duration::zero(), elapsed, {kind});
    EXPECT_GT(records.hosts[0].received_notices, 20);
    EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
    EXPECT_LT(elapsed, seconds(20));
  }
}

TEST(CustodyReaderTest, RepliesAndSteadyTrafficHideNoPacketThatIsHeld) {
  for (const Background background :
       {Background{NoticeKind::kPoll}, {NoticeKind::kPing}, {.has_steady_flow = true}}) {
    Duration elapsed{};
    const HostRecords records = RunWithSilentHosts(seconds(50), elapsed, background);
    EXPECT_GE(records.senders[17].first_send, seconds(50));
    EXPECT_EQ(records.presumed_dependency_count, 0);
  }
}

TEST(CustodyReaderTest, SteadyTrafficDoesNotProlongTheSilenceTimeoutOfAnotherFlow) {
  Duration elapsed{};
  const HostRecords records =
      RunWithSilentHosts(Duration::zero(), elapsed, {.has_steady_flow = true});
  EXPECT_EQ(records.senders[18].state, FlowState::kCompleted);
  // The flows to the silent hosts should end long before the steady one.
  EXPECT_LT(elapsed, records.senders[18].finish + seconds(1));
}

TEST(CustodyReaderTest, HostSendsNoRequestWhileATorHoldsThePackets) {
  for (const HostIndex held_source : {0, 4}) {
    IdealNetwork network(ParseRows("a,0,0,4,1400,,,,,\n"));
    network.on_send = [&](IdealNetwork::Packet& packet) {
      if (packet.source == held_source) packet.delays = {seconds(100)};
    };
    network.scan_custody = [&](RackId rack, CustodyStatus& status, TimePoint time) {
      if (rack == held_source / 4 && time <= TimePoint(seconds(100))) {
        status.RecordHeldPair(0, 4 - held_source, time);
      }
    };
    const HostRecords records = network.Run();
    EXPECT_EQ(records.senders[0].state, FlowState::kCompleted);
    EXPECT_EQ(records.hosts[0].sent_notices, 0);
  }
}

TEST(CustodyReaderTest, HeldPacketDelaysNoQueryForAnotherDestination) {
  IdealNetwork network(ParseRows("held,0,0,4,1400,,,,,\nlost,0,0,8,1400,,,,,\n"));
  network.on_send = [&](IdealNetwork::Packet& packet) {
    if (packet.destination() == 4) packet.delays = {seconds(100)};
    if (packet.destination() == 8 && !packet.is_notice()) packet.delays.clear();
  };
  network.scan_custody = [&](RackId rack, CustodyStatus& status, TimePoint time) {
    if (rack == 0 && time <= TimePoint(seconds(100))) status.RecordHeldPair(0, 4, time);
  };
  EXPECT_LT(network.Run().loss_notice_times.at(1), milliseconds(1100));
}

}  // namespace
}  // namespace suvi
