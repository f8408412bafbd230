// A port's IPv4 fragments reach their host in the order of their acceptance, whatever their
// classes. So the receiver reassembles every datagram that it would reassemble from a wire.
#include <gtest/gtest-spi.h>

#include <random>

#include "core/transport/class_test_fixture.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

class RackOfSenders : public ClassTest {
 public:
  explicit RackOfSenders(uint32_t host_count = 2, std::optional<uint32_t> egress_buffer = {},
                         Duration hold_timeout = 5000ms)
      : ClassTest([&](SwitchConfig& config) {
          config.addresses.first_hosts = {0, host_count, 2 * host_count};
          config.host_ports.assign(host_count, config.host_ports.front());
          config.settings.egress_buffer = egress_buffer;
          config.settings.hold_timeout = hold_timeout;
        }),
        streams_(host_count) {
    SetReverseRoute();
  }

  using ClassTest::classes_;
  using ClassTest::is_lost_;
  using ClassTest::numbers_;
  using ClassTest::packet_number_;
  using ClassTest::RunFor;
  using ClassTest::writes_per_step_;

  // Continues the host's open datagram of that flow, and begins others of `datagram_size`.
  void SendFragments(HostPortIndex host, TrafficClass traffic_class, uint16_t flow, int count,
                     int datagram_size) {
    SelectHost(host);
    Stream& stream = streams_[host][flow];
    for (; count > 0; --count) {
      if (stream.index == stream.size) stream = {++last_id_, 0, datagram_size};
      const bool is_last = stream.index + 1 == stream.size;
      AcceptFragment(traffic_class, flow, stream.id, stream.index++, is_last);
      sent_[packet_number_] = {host, flow, true};
    }
    ingress().Poll();
  }
  void SendWholePackets(HostPortIndex host, TrafficClass traffic_class, uint16_t flow, int count) {
    SelectHost(host);
    for (; count > 0; --count) {
      AcceptFragment(traffic_class, flow, /*id=*/0, /*index=*/0, /*is_last=*/true);
      sent_[packet_number_] = {host, flow, false};
    }
    ingress().Poll();
  }

  // As if each of the first `port_count` hosts had others' addresses among its `sources`, and sent
  // their packets.
  void SharePorts(size_t port_count) { port_count_ = port_count; }
  bool HasCapacity(HostPortIndex host, TrafficClass traffic_class) {
    return ingress().ledger().HasCapacity(host % port_count_, traffic_class);
  }

  // Each host has three flows, which take any class, and leave datagrams open for any time.
  void RunRandomScenario(uint32_t seed) {
    std::mt19937 random(seed);
    const auto draw = [&](int count) { return static_cast<int>(random() % count); };
    const int loss_percent = draw(2) * draw(10);
    is_lost_ = [&](const Record&) { return draw(100) < loss_percent; };
    for (int round = 0; round < 60 && packet_number_ < 40'000; ++round) {
      for (int step = draw(8); step >= 0; --step) {
        const auto host = static_cast<HostPortIndex>(draw(static_cast<int>(streams_.size())));
        const auto traffic_class = static_cast<TrafficClass>(draw(kTrafficClassCount));
        if (!HasCapacity(host, traffic_class)) continue;
        const int count = 1 + draw(draw(2) == 0 ? 10 : 400);
        const uint16_t flow = draw(3);
        draw(3) == 0 ? SendWholePackets(host, traffic_class, flow, count)
                     : SendFragments(host, traffic_class, flow, count, 2 + draw(44));
      }
      writes_per_step_ = 1 + draw(200);
      RunFor(1ms * draw(30), draw(3) == 0 ? draw(16) : 0);
      if (draw(10) == 0) RestartIngress();
      if (draw(20) == 0) RestartEgress();
      SetReverseRoute();
      if (draw(12) == 0) RunFor(1ms * draw(1500), draw(16));
    }
    writes_per_step_ = 200;
    for (int count = 0; count < 400 && numbers_.size() < packet_number_; ++count) RunFor(100ms);
  }

  // Each host's fragments are in order, and so is each of its flows.
  void ExpectHostsOrder() const {
    ASSERT_EQ(numbers_.size(), packet_number_);
    std::map<HostPortIndex, int> last_fragments;
    std::map<std::pair<HostPortIndex, uint16_t>, int> last_numbers;
    for (const int number : numbers_) {
      const auto [host, flow, is_fragment] = sent_.at(number);
      ASSERT_LT(std::exchange(last_numbers[{host, flow}], number), number);
      ASSERT_LT(is_fragment ? std::exchange(last_fragments[host], number) : 0, number);
    }
  }

 private:
  // The latest datagram of a flow.
  struct Stream {
    uint16_t id = 0;
    int index = 0;
    int size = 0;
  };

  void TestBody() override {}
  void SelectHost(HostPortIndex host) {
    source_port_ = host % port_count_;
    source_address_ = source_.config.addresses.GetHostAddress({0, host});
  }

  // By host and flow.
  std::vector<std::map<uint16_t, Stream>> streams_;
  size_t port_count_ = kMaxHostsPerRack;
  uint16_t last_id_ = 0;
  // The host, the flow, and whether it is a fragment, by packet number.
  std::map<int, std::tuple<HostPortIndex, uint16_t, bool>> sent_;
};

TEST(FragmentOrderTest, NoFragmentPassesADatagramWhoseRestIsDelayedBeyondHoldTimeout) {
  RackOfSenders rack;
  rack.SendFragments(0, kBulkClass, 1, 2, 2);
  rack.is_lost_ = [](const Record& record) {
    return ParseRecord(record).is_data() && ParseRecord(record).traffic_class() == kBulkClass &&
           ParseDataRecord(ParseRecord(record)).value().header.sequence > 1;
  };
  rack.SendFragments(0, kTrainingClass, 2, 120, 2);
  rack.RunFor(7000ms);
  rack.is_lost_ = [](const Record&) { return false; };
  rack.RunFor(1000ms);
  rack.ExpectHostsOrder();
}

TEST(FragmentOrderTest, DatagramAroundAnotherFlowsChangeOfClassIsNotSpread) {
  RackOfSenders rack;
  rack.SendFragments(0, kBulkClass, 1, 200, 2);
  rack.SendFragments(0, kTrainingClass, 2, 1, 2);
  rack.SendFragments(0, kTrainingClass, 1, 2, 2);
  rack.SendFragments(0, kTrainingClass, 2, 1, 2);
  rack.RunFor(100ms);
  rack.ExpectHostsOrder();
}

TEST(FragmentOrderTest, IncompleteDatagramsDelayNothing) {
  RackOfSenders rack;
  for (uint16_t flow = 1; flow <= 10; ++flow) {
    rack.SendFragments(0, kBulkClass, flow, 1, 2);
    rack.RunFor(2ms);
    rack.SendFragments(0, kControlClass, 0, 100, 2);
    rack.RunFor(20ms);
    rack.ExpectHostsOrder();
  }
}

TEST(FragmentOrderTest, FragmentsOfOneClassKeepIt) {
  RackOfSenders rack;
  rack.SendWholePackets(0, kDefaultClass, 1, 10);
  rack.SendFragments(0, kBulkClass, 2, 10, 5);
  rack.SendFragments(1, kControlClass, 3, 10, 5);
  rack.RunFor(10ms);
  for (const TrafficClass traffic_class : {kControlClass, kDefaultClass, kBulkClass})
    EXPECT_EQ(std::ranges::count(rack.classes_, traffic_class), 10);
}

TEST(FragmentOrderTest, FragmentsNeverTakeAHigherClassAndWaitForFewChanges) {
  RackOfSenders rack;
  for (int count = 0; count < 10; ++count) {
    rack.SendFragments(0, kControlClass, 1, 2, 2);
    rack.SendFragments(0, kBulkClass, 2, 6, 6);
  }
  rack.RunFor(100ms);
  rack.ExpectHostsOrder();
  EXPECT_EQ(std::ranges::count(rack.classes_, kControlClass), 2);
}

TEST(FragmentOrderTest, DatagramIsNotSpreadWhenTheRulesChangeItsClass) {
  RackOfSenders rack;
  rack.SendFragments(0, kBulkClass, 1, 3, 6);
  rack.SendFragments(0, kTrainingClass, 1, 123, 6);
  rack.RunFor(20ms, GetClassBit(kBulkClass));
  rack.RunFor(300ms);
  rack.ExpectHostsOrder();
}

// Each class of the port is read only while it has capacity.
TEST(FragmentOrderTest, SeveralOwnersOnASaturatedPortNeverStall) {
  for (uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const uint32_t owner_count = 2 + seed % 3;
    RackOfSenders rack(owner_count, seed % 2 == 0 ? std::optional<uint32_t>() : 32);
    rack.SharePorts(1);
    rack.writes_per_step_ = 1 + random() % 100;
    for (int idle_step_count = 0; rack.packet_number_ < 20'000; rack.RunFor(1ms)) {
      ASSERT_LT(++idle_step_count, 10'000);
      for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
        for (int count = 0; count < 100 && rack.HasCapacity(0, index); ++count) {
          rack.SendFragments(random() % owner_count, index, index, 1,
                             static_cast<int>(2 + random() % 44));
          idle_step_count = 0;
        }
      }
    }
    rack.writes_per_step_ = 200;
    for (int count = 0; count < 400 && rack.numbers_.size() < rack.packet_number_; ++count)
      rack.RunFor(100ms);
    rack.ExpectHostsOrder();
  }
}

TEST(FragmentOrderTest, BulkFloodDoesNotPauseTheClassOfSparseFragments) {
  RackOfSenders rack;
  rack.SendFragments(0, kBulkClass, 2, 6, 6);
  for (int count = 0; count < 1000 && rack.HasCapacity(0, kBulkClass); ++count) {
    rack.SendFragments(0, kControlClass, 1, count % 20 == 0 ? 2 : 0, 2);
    rack.SendFragments(0, kBulkClass, 2, 6, 6);
  }
  EXPECT_FALSE(rack.HasCapacity(0, kBulkClass));
  EXPECT_TRUE(rack.HasCapacity(0, kControlClass));
  rack.RunFor(500ms);
  rack.ExpectHostsOrder();
}

// No datagram is open, so the control datagram could pass without spreading any.
TEST(KnownIssueTest, ControlFragmentsPassABacklogOfCompleteBulkDatagrams) {
  RackOfSenders rack;
  rack.writes_per_step_ = 1;
  rack.SendFragments(0, kBulkClass, 1, 300, 6);
  rack.SendFragments(0, kControlClass, 2, 2, 2);
  rack.RunFor(100ms);
  const auto control_count = std::ranges::count(rack.classes_, kControlClass);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(control_count, 2), "control_count");
}

TEST(FragmentOrderTest, RandomFlowsKeepTheirHostsOrderAmongOutagesLossesAndRestarts) {
  for (uint32_t seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t host_count = std::array{2, 3, 10}[seed % 3];
    RackOfSenders rack(host_count,
                       std::array<std::optional<uint32_t>, 4>{{{}, {}, 32, 300}}[seed % 4],
                       std::chrono::seconds(60));
    if (seed >= 24) rack.SharePorts(host_count / 2);
    rack.RunRandomScenario(seed);
    rack.ExpectHostsOrder();
  }
}

}  // namespace
}  // namespace suvi
