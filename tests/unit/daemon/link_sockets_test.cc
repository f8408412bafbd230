#include "daemon/io/link_sockets.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <future>
#include <map>
#include <system_error>

#include "base/random.h"
#include "base/system_time.h"
#include "core/wire/heartbeat.h"
#include "daemon/io/tap_device.h"
#include "daemon/socket_test_support.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;
using DatagramsByPort = std::map<PortIndex, std::vector<std::string>>;

constexpr int kStockBufferLimit = 212992;
constexpr PortIndex kPortCount = 6;

// Each test process has a loopback address of its own, so that tests can run in parallel.
Endpoint MakeEndpoint(uint16_t index) {
  return {0x7f400000 | static_cast<Ipv4Address>(getpid()), static_cast<uint16_t>(10000 + index)};
}

// A switch whose links all lead to one neighbor.
struct TestSwitch {
  TestSwitch(uint16_t index, uint16_t neighbor_index, bool use_offload)
      : TestSwitch(MakeConfig(index, neighbor_index, use_offload)) {}
  explicit TestSwitch(SwitchConfig switch_config, LinkSockets::UnixClock clock = GetUnixTime)
      : config(std::move(switch_config)), links(config, ignored, kStockBufferLimit, clock) {}

  static SwitchConfig MakeConfig(uint16_t index, uint16_t neighbor_index, bool use_offload) {
    SwitchConfig config{.endpoint = MakeEndpoint(index)};
    config.settings.probe_period = milliseconds(10);
    config.settings.batch_interval = milliseconds(5);
    config.settings.underlay_mtu = 9000;
    config.settings.udp_offload = use_offload;
    config.ports.assign(kPortCount, {.neighbor_endpoint = MakeEndpoint(neighbor_index),
                                     .rate = Rate::FromBitsPerSecond(100e6)});
    return config;
  }

  void Send(PortIndex port, std::vector<std::string> datagrams, bool is_deferrable = false) {
    SendWithoutFlush(port, std::move(datagrams), is_deferrable);
    links.FlushDatagrams();
  }

  void SendWithoutFlush(PortIndex port, std::vector<std::string> datagrams,
                        bool is_deferrable = false) {
    std::vector<iovec> pieces;
    size_t size = 0;
    for (std::string& datagram : datagrams) {
      const size_t half_size = datagram.size() / 2;
      pieces.push_back({datagram.data(), half_size});
      pieces.push_back({datagram.data() + half_size, datagram.size() - half_size});
      size += datagram.size();
    }
    links.SendDatagrams(port, {pieces, size, datagrams[0].size(), is_deferrable});
  }

  // Returns once nothing has arrived for 50 ms.
  DatagramsByPort Receive() {
    DatagramsByPort datagrams;
    PollSet poll_set;
    links.AddToPoll(poll_set);
    while (poll_set.Wait(milliseconds(50))) {
      links.ReceiveDatagrams(GetMonotonicTime(), arena,
                             [&](PortIndex port, Bytes bytes, TimePoint time) {
                               datagrams[port].emplace_back(bytes.begin(), bytes.end());
                               last_arrival_time = time;
                             });
    }
    return datagrams;
  }

  SwitchConfig config;
  ReasonCounters<IgnoreReason> ignored;
  ReceiveArena arena;
  LinkSockets links;
  TimePoint last_arrival_time;
};

std::string MakeDatagram(PortIndex port, size_t size, size_t number) {
  std::string datagram(size, static_cast<char>(number));
  datagram[2] = 0;
  datagram[3] = static_cast<char>(port);
  return datagram;
}

TEST(LinkSocketsTest, HeldDatagramsKeepTheirOrderAmongOthers) {
  TestSwitch sender(0, 1, /*use_offload=*/false);
  TestSwitch receiver(1, 0, /*use_offload=*/false);
  std::vector<std::string> expected;
  const auto send = [&](size_t count, size_t size) {
    std::vector<std::string> batch;
    while (batch.size() < count)
      batch.push_back(expected.emplace_back(MakeDatagram(2, size, 100 + expected.size())));
    sender.SendWithoutFlush(2, batch);
  };
  // More datagrams than the queue holds, more bytes, one that is too large, and a batch.
  for (int index = 0; index < 40; ++index) send(1, 100);
  for (int index = 0; index < 3; ++index) send(1, SendQueue::kMaxDatagramSize);
  send(1, SendQueue::kMaxDatagramSize + 1);
  send(1, 200);
  send(2, 300);
  send(1, 400);
  sender.links.FlushDatagrams();
  EXPECT_TRUE(receiver.Receive()[2] == expected);
}

TEST(LinkSocketsTest, RefusedDatagramDoesNotStopThoseHeldBehindIt) {
  SwitchConfig config = TestSwitch::MakeConfig(0, 1, /*use_offload=*/false);
  config.ports[0].neighbor_endpoint.port = 0;
  TestSwitch sender(config);
  TestSwitch receiver(1, 0, /*use_offload=*/false);
  for (const PortIndex port : {0, 1, 0, 0, 2, 0})
    sender.SendWithoutFlush(port, {MakeDatagram(port, 100, 100)});
  sender.links.FlushDatagrams();
  EXPECT_EQ(receiver.Receive(),
            (DatagramsByPort{{1, {MakeDatagram(1, 100, 100)}}, {2, {MakeDatagram(2, 100, 100)}}}));
  EXPECT_EQ(sender.ignored[IgnoreReason::kSendRefused].Get(), 4);
}

TEST(LinkSocketsTest, HeartbeatsPassSocketsThatAreFull) {
  for (const bool use_offload : {false, true}) {
    TestSwitch sender(0, 1, use_offload);
    TestSwitch receiver(1, 0, use_offload);
    for (int index = 0; index < 1000; ++index) {
      sender.Send(3, {MakeDatagram(3, 1000, 0)}, /*is_deferrable=*/index % 2 == 0);
      sender.Send(3, {MakeDatagram(3, 8000, 0)});
    }
    const HeartbeatBytes heartbeat = WriteHeartbeat(3, {.timestamp = 7});
    std::vector<uint8_t> copies(heartbeat.begin(), heartbeat.end());
    copies.insert(copies.end(), heartbeat.begin(), heartbeat.end());
    sender.links.SendHeartbeats(3, copies);
    pollfd event{receiver.links.heartbeat_socket().get(), POLLIN};
    ASSERT_EQ(poll(&event, 1, 10'000), 1);
    size_t count = 0;
    receiver.links.ReceiveHeartbeats(kNever, [&](PortIndex port, Bytes bytes, TimePoint /*time*/) {
      EXPECT_EQ(port, 3);
      EXPECT_TRUE(std::ranges::equal(bytes, heartbeat));
      ++count;
    });
    EXPECT_GE(count, 1);
    EXPECT_LT(receiver.Receive()[3].size(), 2000);
  }
}

TEST(LinkSocketsTest, ReadingHeartbeatsEndsAtTheDeadlineAlthoughMoreKeepArriving) {
  TestSwitch sender(0, 1, /*use_offload=*/false);
  TestSwitch receiver(1, 0, /*use_offload=*/false);
  const HeartbeatBytes heartbeat = WriteHeartbeat(3, {.timestamp = 7});
  for (int index = 0; index < 32; ++index) sender.links.SendHeartbeats(3, heartbeat);
  pollfd event{receiver.links.heartbeat_socket().get(), POLLIN};
  ASSERT_EQ(poll(&event, 1, 10'000), 1);
  size_t count = 0;
  receiver.links.ReceiveHeartbeats(GetMonotonicTime(), [&](PortIndex, Bytes, TimePoint) {
    sender.links.SendHeartbeats(3, heartbeat);
    ++count;
  });
  EXPECT_GE(count, 1);
  EXPECT_LT(count, 32);
}

TEST(LinkSocketsTest, KeepsOrderOfMixedSizesWithOffloadOnAndOff) {
  for (int variant = 0; variant < 4; ++variant) {
    TestSwitch sender(0, 1, (variant & 1) != 0);
    TestSwitch receiver(1, 0, (variant & 2) != 0);
    Random random(variant);
    DatagramsByPort expected;
    for (int round = 0; round < 60; ++round) {
      const auto port = static_cast<PortIndex>(round % kPortCount);
      const size_t size = 8 + random.DrawBelow(1400);
      std::vector<std::string> datagrams;
      for (size_t count = random.DrawBelow(8); count > 0; --count) {
        datagrams.push_back(MakeDatagram(port, size, random()));
      }
      datagrams.push_back(MakeDatagram(port, 5 + random.DrawBelow(size - 4), random()));
      sender.Send(port, datagrams);
      expected[port].insert(expected[port].end(), datagrams.begin(), datagrams.end());
    }
    EXPECT_TRUE(receiver.Receive() == expected) << "variant " << variant;
  }
}

TEST(LinkSocketsTest, DeferrableDatagramsEndNoWait) {
  TestSwitch sender(0, 1, true);
  TestSwitch receiver(1, 0, true);
  for (const bool is_deferrable : {true, false}) {
    const std::string datagram = MakeDatagram(1, 30, 1);
    sender.Send(1, {datagram}, is_deferrable);
    PollSet poll_set;
    receiver.links.AddToPoll(poll_set);
    ASSERT_TRUE(poll_set.Wait(std::chrono::seconds(10)));
    EXPECT_EQ(poll_set.HasUrgentEvent(), !is_deferrable);
    EXPECT_EQ(poll_set.Wait(Duration::zero(), /*include_deferrable=*/false), !is_deferrable);
    EXPECT_TRUE(receiver.Receive() == DatagramsByPort({{1, {datagram}}}));
  }
}

TEST(LinkSocketsTest, ReceivesFromDirectAndRemoteLinksTogether) {
  SwitchConfig remote_config = TestSwitch::MakeConfig(2, 1, true);
  remote_config.endpoint.address ^= 0x400000;
  SwitchConfig config = TestSwitch::MakeConfig(1, 0, true);
  config.ports[2].neighbor_endpoint = remote_config.endpoint;
  TestSwitch direct_sender(0, 1, true);
  TestSwitch remote_sender(remote_config);
  TestSwitch receiver(config);
  DatagramsByPort expected;
  for (size_t number = 1; number <= 5; ++number) {
    for (const auto& [port, sender] :
         {std::pair(1, &direct_sender), std::pair(2, &remote_sender)}) {
      expected[port].push_back(MakeDatagram(port, 5000, number));
      sender->Send(port, {expected[port].back()});
    }
  }
  EXPECT_TRUE(receiver.Receive() == expected);
}

TEST(LinkSocketsTest, HoldsMoreThanOneStockReceiveBuffer) {
  TestSwitch sender(0, 1, true);
  TestSwitch receiver(1, 0, true);
  ASSERT_EQ(receiver.links.socket_count(), kPortCount);
  DatagramsByPort expected;
  for (size_t number = 0; number < 5 * kPortCount; ++number) {
    const auto port = static_cast<PortIndex>(number % kPortCount);
    expected[port].push_back(MakeDatagram(port, 60000, number));
    sender.Send(port, {expected[port].back()});
  }
  EXPECT_TRUE(receiver.Receive() == expected);
}

void ExpectOneDeadIntervalFits(size_t datagram_size, double link_bps) {
  TestSwitch sender(0, 1, false);
  SwitchConfig config = TestSwitch::MakeConfig(1, 0, false);
  for (PortConfig& port : config.ports) port.rate = Rate::FromBitsPerSecond(link_bps);
  TestSwitch receiver(config);
  const auto count = static_cast<size_t>(
      config.ports[0].rate.GetBytesIn(kDeadIntervalPeriods * config.probe_period()) /
      datagram_size);
  DatagramsByPort expected;
  for (size_t number = 0; number < count * kPortCount; ++number) {
    const auto port = static_cast<PortIndex>(number % kPortCount);
    expected[port].push_back(MakeDatagram(port, datagram_size, number));
    sender.Send(port, {expected[port].back()});
  }
  EXPECT_TRUE(receiver.Receive() == expected);
}

TEST(LinkSocketsTest, HoldsOneDeadIntervalOfSmallMtuDatagrams) {
  ExpectOneDeadIntervalFits(1472, 10e6);
}

// The kernel charges 8 KB for each. Together they are under two thirds of one buffer.
TEST(LinkSocketsTest, HoldsOneDeadIntervalOfMediumDatagrams) {
  ExpectOneDeadIntervalFits(4200, 7e6);
}

// Port 0 leads to a live switch, and the others to addresses that do not answer ARP.
void SendBesideUnresolvedNeighbors() {
  constexpr Ipv4Address kLocalAddress = 0x0a000001;
  const SocketDirectory directory;
  TapRecord record{.device_name = "underlay", .device_alias = "alias"};
  const TapDevice device =
      CreateTapDevice(directory.path(), 0, record, {1500, Rate::FromBitsPerSecond(1e9)});
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
  ASSERT_EQ(std::system("ip link set lo up && ip address add 10.0.0.1/24 dev underlay"), 0);
  const auto make_config = [&](uint16_t udp_port, uint16_t neighbor_udp_port) {
    SwitchConfig config = TestSwitch::MakeConfig(0, 1, true);
    config.endpoint = {kLocalAddress, udp_port};
    for (PortIndex port = 0; port < kPortCount; ++port) {
      config.ports[port].neighbor_endpoint = {kLocalAddress + port, neighbor_udp_port};
      config.ports[port].rate = Rate::FromBitsPerSecond(1e6);
    }
    return config;
  };
  TestSwitch sender(make_config(10000, 10001));
  TestSwitch receiver(make_config(10001, 10000));
  for (size_t number = 0; number < 2000; ++number) {
    const auto port = static_cast<PortIndex>(1 + number % (kPortCount - 1));
    sender.Send(port, {MakeDatagram(port, 1000, number)});
  }
  sender.Send(0, {MakeDatagram(0, 100, 0)});
  EXPECT_EQ(receiver.Receive()[0].size(), 1);
}

TEST(LinkSocketsTest, UnresolvedNeighborsDoNotBlockOtherLinks) {
  // The network namespace belongs to this thread, and ends with it.
  std::async(std::launch::async, [] {
    if (unshare(CLONE_NEWNET) < 0 || access("/dev/net/tun", R_OK | W_OK) < 0) {
      GTEST_SKIP() << "needs root and /dev/net/tun";
    }
    SendBesideUnresolvedNeighbors();
  }).get();
}

void SendAboveTheRouteMtu() {
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
  ASSERT_EQ(std::system("ip link set lo mtu 1280 up"), 0);
  TestSwitch sender(0, 1, true);
  TestSwitch receiver(1, 0, true);
  const std::vector datagrams = {MakeDatagram(0, 1472, 1), MakeDatagram(0, 1472, 2)};
  sender.Send(0, datagrams);
  EXPECT_TRUE(receiver.Receive().empty());
  EXPECT_EQ(sender.ignored[IgnoreReason::kSendRefused].Get(), datagrams.size());
}

TEST(LinkSocketsTest, RefusesAndCountsSegmentsThatExceedTheRouteMtu) {
  std::async(std::launch::async, [] {
    if (unshare(CLONE_NEWNET) < 0) GTEST_SKIP() << "needs root";
    SendAboveTheRouteMtu();
  }).get();
}

TEST(LinkSocketsTest, PortUnreachableErrorsDoNotAffectLaterCalls) {
  TestSwitch sender(0, 1, true);
  sender.Send(0, {MakeDatagram(0, 100, 0)});
  TestSwitch receiver(1, 0, true);
  const std::vector datagrams = {MakeDatagram(0, 100, 1)};
  sender.Send(0, datagrams);
  EXPECT_TRUE(receiver.Receive()[0] == datagrams);
}

TEST(LinkSocketsTest, DeliversTheLargestBatches) {
  TestSwitch sender(0, 1, true);
  TestSwitch receiver(1, 0, true);
  for (const size_t count : {size_t{1}, DatagramBatch::kMaxDatagramCount}) {
    const std::vector datagrams(count, MakeDatagram(0, DatagramBatch::kMaxSize / count, count));
    sender.Send(0, datagrams);
    EXPECT_TRUE(receiver.Receive()[0] == datagrams) << count;
  }
}

TEST(LinkSocketsTest, RefusesAnEndpointInUse) {
  const TestSwitch first_switch(0, 1, true);
  EXPECT_THROW(TestSwitch(0, 1, true), std::system_error);
}

TEST(LinkSocketsTest, CountsWrongSourcesAndShortDatagrams) {
  TestSwitch neighbor(0, 1, true);
  TestSwitch receiver(1, 0, true);
  TestSwitch other_switch(2, 1, true);
  other_switch.Send(0, {MakeDatagram(0, 100, 0)});
  neighbor.Send(0, {"abc"});
  neighbor.Send(0, {""});
  EXPECT_TRUE(receiver.Receive().empty());
  EXPECT_EQ(receiver.ignored[IgnoreReason::kSource].Get(), 1);
  EXPECT_EQ(receiver.ignored[IgnoreReason::kMalformed].Get(), 2);
}

TEST(LinkSocketsTest, FindsTheLinkByItsSourceIfThePortIndexDiffers) {
  TestSwitch neighbor(0, 1, true);
  TestSwitch receiver(1, 0, true);
  for (const DatagramKind kind : {DatagramKind::kHello, DatagramKind::kRecords}) {
    const std::string datagram = MakeDatagram(kPortCount, 100, static_cast<size_t>(kind));
    neighbor.Send(0, {datagram});
    EXPECT_EQ(receiver.Receive(), (DatagramsByPort{{0, {datagram}}}));
  }
}

TEST(LinkSocketsTest, CountsRefusedSends) {
  for (const bool use_offload : {false, true}) {
    SwitchConfig config = TestSwitch::MakeConfig(0, 1, use_offload);
    // The kernel refuses UDP port 0.
    config.ports[0].neighbor_endpoint.port = 0;
    TestSwitch sender(config);
    sender.Send(0, {MakeDatagram(0, 100, 1)});
    sender.Send(0, std::vector(3, MakeDatagram(0, 100, 1)));
    sender.Send(1, std::vector(3, MakeDatagram(1, 100, 1)));
    EXPECT_EQ(sender.ignored[IgnoreReason::kSendRefused].Get(), 4);
  }
}

TEST(LinkSocketsTest, CountsWhatAFullReceiveBufferDrops) {
  constexpr size_t kDatagramCount = 300;
  TestSwitch sender(0, 1, false);
  TestSwitch receiver(1, 0, false);
  for (size_t index = 0; index < kDatagramCount; ++index)
    sender.Send(0, {MakeDatagram(0, 8000, 1)});
  const size_t received_count = receiver.Receive()[0].size();
  ASSERT_LT(received_count, kDatagramCount);
  // The kernel reports its count with the next datagram.
  sender.Send(0, {MakeDatagram(0, 100, 1)});
  receiver.Receive();
  EXPECT_EQ(receiver.ignored[IgnoreReason::kSocketOverflow].Get(), kDatagramCount - received_count);
}

TEST(LinkSocketsTest, ReportsTheTimeOfArrivalRatherThanOfReading) {
  TestSwitch sender(0, 1, true);
  TestSwitch receiver(1, 0, true);
  // The kernel enables timestamps asynchronously.
  SleepUntil(GetMonotonicTime() + milliseconds(100));
  const TimePoint send_time = GetMonotonicTime();
  sender.Send(0, {MakeDatagram(0, 100, 0)});
  SleepUntil(GetMonotonicTime() + milliseconds(200));
  const TimePoint read_time = GetMonotonicTime();
  receiver.Receive();
  EXPECT_GT(receiver.last_arrival_time, send_time - milliseconds(50));
  EXPECT_LT(receiver.last_arrival_time, read_time - milliseconds(50));
}

void ExpectOneBatchReadsAllEarlierDatagrams(LinkSockets::UnixClock clock) {
  constexpr size_t kDatagramCount = 20;
  TestSwitch sender(0, 1, true);
  TestSwitch receiver(TestSwitch::MakeConfig(1, 0, true), clock);
  // The kernel enables timestamps asynchronously.
  SleepUntil(GetMonotonicTime() + milliseconds(100));
  for (size_t number = 0; number < kDatagramCount; ++number) {
    sender.Send(0, {MakeDatagram(0, 100, number)});
  }
  SleepUntil(GetMonotonicTime() + milliseconds(50));
  const TimePoint now = GetMonotonicTime();
  PollSet poll_set;
  receiver.links.AddToPoll(poll_set);
  ASSERT_TRUE(poll_set.Wait(Duration::zero()));
  size_t received_count = 0;
  receiver.links.ReceiveDatagrams(now, receiver.arena,
                                  [&](PortIndex, Bytes, TimePoint) { ++received_count; });
  EXPECT_EQ(received_count, kDatagramCount);
}

TEST(LinkSocketsTest, NeighborIsGoneOnlyWithoutASocket) {
  const TestSwitch local(0, 1, /*use_offload=*/true);
  {
    TestSwitch neighbor(1, 0, /*use_offload=*/true);
    EXPECT_FALSE(local.links.IsNeighborGone(0));
    EXPECT_TRUE(neighbor.Receive().empty());
    EXPECT_EQ(neighbor.ignored.GetTotal(), 0);
  }
  EXPECT_TRUE(local.links.IsNeighborGone(0));
  SwitchConfig config = TestSwitch::MakeConfig(2, 1, /*use_offload=*/true);
  config.ports[0].neighbor_endpoint.address ^= 0x800000;
  EXPECT_TRUE(TestSwitch(config).links.IsNeighborGone(0)) << "at another loopback address";
}

TEST(LinkSocketsTest, ReadsAllDatagramsAfterAStepOfTheWallClock) {
  ExpectOneBatchReadsAllEarlierDatagrams([] { return GetUnixTime() - std::chrono::minutes(1); });
  ExpectOneBatchReadsAllEarlierDatagrams([] { return GetUnixTime() + std::chrono::minutes(1); });
}

TEST(LinkSocketsTest, ReadsAllDatagramsAfterAStallBetweenTheClockReadings) {
  ExpectOneBatchReadsAllEarlierDatagrams([] {
    const Duration unix_time = GetUnixTime();
    SleepUntil(GetMonotonicTime() + milliseconds(200));
    return unix_time;
  });
}

}  // namespace
}  // namespace suvi
