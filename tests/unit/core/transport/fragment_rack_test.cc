// Several hosts of one rack send one host fragmented datagrams in several classes, so that the
// packets which the FragmentGate holds of one share channels with those that it awaits of another.
#include <random>

#include "core/transport/class_test_fixture.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

class RackOfSenders : public ClassTest {
 public:
  RackOfSenders(uint32_t host_count, std::optional<uint32_t> egress_buffer)
      : ClassTest([&](SwitchConfig& config) {
          config.addresses.first_hosts = {0, host_count, 2 * host_count};
          config.host_ports.assign(host_count, config.host_ports.front());
          config.settings.egress_buffer = egress_buffer;
          config.settings.hold_timeout = std::chrono::seconds(60);
        }),
        streams_(host_count) {
    SetReverseRoute();
  }

  using ClassTest::RestartEgress;
  using ClassTest::RestartIngress;
  using ClassTest::RunFor;
  using ClassTest::SetReverseRoute;

  // Continues the host's open datagram of that class, and begins others of `datagram_size`.
  void SendFragments(HostPortIndex port, TrafficClass traffic_class, int count, int datagram_size) {
    SelectHost(port);
    Stream& stream = streams_[port][traffic_class];
    for (; count > 0; --count) {
      if (stream.index == stream.size) stream = {++last_id_, 0, datagram_size};
      const bool is_last = stream.index + 1 == stream.size;
      AcceptFragment(traffic_class, traffic_class, stream.id, stream.index++, is_last);
      fragments_[packet_number_] = {port, stream.id};
      hosts_[packet_number_] = port;
    }
    ingress().Poll();
  }
  void FinishDatagram(HostPortIndex port, TrafficClass traffic_class) {
    const Stream& stream = streams_[port][traffic_class];
    SendFragments(port, traffic_class, stream.size - stream.index, 0);
  }
  void SendWholePackets(HostPortIndex port, TrafficClass traffic_class, int count) {
    SelectHost(port);
    for (int index = 1; index <= count; ++index) hosts_[packet_number_ + index] = port;
    SendPackets(traffic_class, /*flow_hash=*/1 + port * kTrafficClassCount + traffic_class, count);
  }

  // As if each of the first `port_count` hosts had others' addresses among its `sources`, and sent
  // their packets.
  void SharePorts(size_t port_count) { port_count_ = port_count; }
  bool HasCapacity(HostPortIndex host, TrafficClass traffic_class) {
    return ingress().ledger().HasCapacity(host % port_count_, traffic_class);
  }
  void WaitForCapacity(HostPortIndex host, TrafficClass traffic_class) {
    for (int count = 0; count < 400 && !HasCapacity(host, traffic_class); ++count) RunFor(1ms);
    EXPECT_TRUE(HasCapacity(host, traffic_class));
  }
  void SetUnreadClasses(ClassSet classes) {
    source_.process->router.unread_fragment_classes = classes;
  }

  // As if the ingress ToR had a configuration that gives the source addresses to no host.
  void ChangeIngressNetwork() { source_.process->context.config.addresses.network ^= 1 << 16; }

  // Leaves each of two hosts with an open datagram, and with held packets in the other's class.
  void InterruptTwoDatagrams(HostPortIndex other_port, int held_count) {
    SendFragments(0, kBulkClass, 3, 6);
    SendFragments(other_port, kTrainingClass, 3, 6);
    RunFor(10ms);
    SendFragments(0, kTrainingClass, held_count, 6);
    SendFragments(other_port, kBulkClass, held_count, 6);
    RunFor(100ms);
  }

  // Each host finishes a datagram within 200 ms, and otherwise sends while its ToR has capacity.
  void RunRandomScenario(uint32_t seed) {
    std::mt19937 random(seed);
    const auto draw = [&](int count) { return static_cast<int>(random() % count); };
    const int loss_percent = draw(2) * draw(10);
    is_lost_ = [&](const Record&) { return draw(100) < loss_percent; };
    const int host_count = static_cast<int>(streams_.size());
    for (int round = 0; round < 60 && packet_number_ < 40'000; ++round) {
      for (int step = draw(8); step >= 0; --step) {
        const auto port = static_cast<HostPortIndex>(draw(host_count));
        const auto traffic_class = static_cast<TrafficClass>(draw(kTrafficClassCount));
        if (!HasCapacity(port, traffic_class)) continue;
        const int count = 1 + draw(draw(2) == 0 ? 10 : 400);
        draw(5) == 0 ? SendWholePackets(port, traffic_class, count)
                     : SendFragments(port, traffic_class, count, 2 + draw(44));
      }
      writes_per_step_ = 1 + draw(200);
      RunFor(1ms * draw(30), draw(3) == 0 ? draw(16) : 0);
      if (draw(10) == 0) RestartIngress();
      if (draw(20) == 0) RestartEgress();
      SetReverseRoute();
      if (round % 6 != 5) continue;
      FinishAllDatagrams();
      if (draw(2) == 0) RunFor(1ms * draw(1500), draw(16));
    }
    FinishAllDatagrams();
    writes_per_step_ = 200;
    for (int count = 0; count < 400 && numbers_.size() < packet_number_; ++count) RunFor(100ms);
  }

  // Each class of the first port is a FIFO, in which the hosts' addresses alternate within their
  // datagrams. The ToR reads it only while it has capacity.
  void RunSaturatedPort(uint32_t seed) {
    std::mt19937 random(seed);
    SharePorts(1);
    SetUnreadClasses(kAllClasses);
    writes_per_step_ = 1 + random() % 100;
    const uint32_t mean_burst_size = 1 + random() % 100;
    PerClass<HostPortIndex> hosts = {};
    for (TimePoint progress_time = now_; packet_number_ < 60'000; RunFor(1ms)) {
      ASSERT_LT(now_ - progress_time, 10'000ms);
      for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
        for (int count = 0; count < 100 && HasCapacity(0, index); ++count) {
          if (random() % mean_burst_size == 0) hosts[index] = random() % streams_.size();
          SendFragments(hosts[index], index, 1, static_cast<int>(2 + random() % 44));
          progress_time = now_;
        }
      }
      ASSERT_LT(ingress().ledger().held_size(), limits().hold_buffer_size / 10);
    }
    FinishAllDatagrams();
    SetUnreadClasses(0);
    writes_per_step_ = 200;
    for (int count = 0; count < 400 && numbers_.size() < packet_number_; ++count) RunFor(100ms);
  }

  // Linux discards a datagram if the distance between two of its fragments exceeds 64.
  void ExpectAllReassembled() const {
    EXPECT_EQ(numbers_.size(), packet_number_);
    std::vector<size_t> source_positions(streams_.size());
    std::map<uint16_t, size_t> datagram_positions;
    size_t max_distance = 0;
    for (const int number : numbers_) {
      if (!fragments_.contains(number)) continue;
      const auto [port, id] = fragments_.at(number);
      const size_t position = ++source_positions[port];
      size_t& last_position = datagram_positions.try_emplace(id, position).first->second;
      max_distance = std::max(max_distance, position - std::exchange(last_position, position));
    }
    EXPECT_LE(max_distance, 64);
    ExpectOrderAroundFragments();
  }

 private:
  // A host's latest datagram of one class.
  struct Stream {
    uint16_t id = 0;
    int index = 0;
    int size = 0;
  };

  void TestBody() override {}
  // A host has one flow of whole packets in each class, and nothing of it may cross a fragment.
  void ExpectOrderAroundFragments() const {
    std::vector<PerClass<int>> last_numbers(streams_.size());
    for (size_t index = 0; index < numbers_.size(); ++index) {
      const int number = numbers_[index];
      ASSERT_LT(std::exchange(last_numbers[hosts_.at(number)][classes_[index]], number), number);
    }
  }
  void SelectHost(HostPortIndex port) {
    source_port_ = port % port_count_;
    source_address_ = source_.config.addresses.GetHostAddress({0, port});
  }
  void FinishAllDatagrams() {
    for (size_t port = 0; port < streams_.size(); ++port) {
      for (TrafficClass index = 0; index < kTrafficClassCount; ++index) FinishDatagram(port, index);
    }
  }

  std::vector<PerClass<Stream>> streams_;
  size_t port_count_ = kMaxHostsPerRack;
  uint16_t last_id_ = 0;
  // The port and the identification, by packet number.
  std::map<int, std::pair<HostPortIndex, uint16_t>> fragments_;
  // The owner of the source address, by packet number.
  std::map<int, HostPortIndex> hosts_;
};

void FinishTwoDatagrams(RackOfSenders& rack, Duration duration = 3000ms) {
  rack.FinishDatagram(0, kBulkClass);
  rack.FinishDatagram(1, kTrainingClass);
  rack.RunFor(duration);
  rack.ExpectAllReassembled();
}

TEST(FragmentRackTest, TwoInterruptedDatagramsOutlastARestartOfTheIngress) {
  RackOfSenders rack(2, std::nullopt);
  rack.InterruptTwoDatagrams(1, 120);
  rack.RestartIngress();
  FinishTwoDatagrams(rack, 200ms);
}

TEST(FragmentRackTest, RestartedChannelReusesNoSequenceThatWasResolvedBehindHeldPackets) {
  RackOfSenders rack(3, std::nullopt);
  rack.InterruptTwoDatagrams(1, 120);
  rack.SendWholePackets(2, kBulkClass, 10);
  rack.RunFor(20ms);
  rack.RestartIngress();
  FinishTwoDatagrams(rack, 200ms);
}

TEST(FragmentRackTest, TwoInterruptedDatagramsPassFullGrantsAndEgressBuffers) {
  RackOfSenders rack(2, 32);
  rack.InterruptTwoDatagrams(1, 240);
  FinishTwoDatagrams(rack);
}

TEST(FragmentRackTest, InterruptedDatagramsOfTwoOwnersOnOnePortAreReassembled) {
  RackOfSenders rack(2, 32);
  rack.SharePorts(1);
  rack.InterruptTwoDatagrams(1, 240);
  FinishTwoDatagrams(rack);
}

TEST(FragmentRackTest, InterruptedDatagramsOfTwoOwnersOnOnePortOutlastRestarts) {
  RackOfSenders rack(2, 32);
  rack.SharePorts(1);
  rack.InterruptTwoDatagrams(1, 240);
  rack.FinishDatagram(0, kBulkClass);
  rack.FinishDatagram(1, kTrainingClass);
  rack.RestartIngress();
  rack.RestartEgress();
  rack.SetReverseRoute();
  FinishTwoDatagrams(rack);
}

// In the port, the rest of the first host's datagram waits behind 60 fragments of the second.
TEST(FragmentRackTest, InterruptedDatagramsOfTwoOwnersOnAPausedPortAreReassembled) {
  for (const std::optional<uint32_t> egress_buffer : {std::optional<uint32_t>(), {32}}) {
    RackOfSenders rack(2, egress_buffer);
    rack.SharePorts(1);
    rack.InterruptTwoDatagrams(1, 120);
    rack.SetUnreadClasses(kAllClasses);
    while (rack.HasCapacity(0, kTrainingClass)) rack.SendFragments(0, kTrainingClass, 6, 6);
    while (rack.HasCapacity(1, kBulkClass)) rack.SendFragments(1, kBulkClass, 6, 6);
    for (int count = 0; count < 60; ++count) {
      rack.WaitForCapacity(1, kBulkClass);
      rack.SendFragments(1, kBulkClass, 1, 6);
    }
    rack.WaitForCapacity(0, kBulkClass);
    rack.FinishDatagram(0, kBulkClass);
    rack.WaitForCapacity(1, kTrainingClass);
    FinishTwoDatagrams(rack, 10'000ms);
  }
}

TEST(FragmentRackTest, RandomDatagramsOfSeveralOwnersOnASaturatedPortAreReassembled) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    RackOfSenders rack(2 + seed % 3, seed % 2 == 0 ? std::optional<uint32_t>() : 32);
    rack.RunSaturatedPort(seed);
    rack.ExpectAllReassembled();
  }
}

TEST(FragmentRackTest, PortWithOneOwnerStaysPausedByItsHeldPackets) {
  RackOfSenders rack(2, std::nullopt);
  rack.InterruptTwoDatagrams(1, 120);
  rack.SetUnreadClasses(kAllClasses);
  while (rack.HasCapacity(0, kTrainingClass)) rack.SendFragments(0, kTrainingClass, 6, 6);
  rack.RunFor(1000ms);
  EXPECT_FALSE(rack.HasCapacity(0, kTrainingClass));
}

TEST(FragmentRackTest, TwoInterruptedDatagramsPassFullSequenceWindows) {
  RackOfSenders rack(3, std::nullopt);
  rack.InterruptTwoDatagrams(1, 120);
  rack.SendWholePackets(2, kBulkClass, 4200);
  rack.SendWholePackets(2, kTrainingClass, 4200);
  rack.RunFor(200ms);
  FinishTwoDatagrams(rack);
}

TEST(FragmentRackTest, LostFragmentsFarBehindHeldPacketsAreResent) {
  RackOfSenders rack(3, std::nullopt);
  rack.InterruptTwoDatagrams(1, 120);
  // Held and resolved packets alternate, in more runs than a report has.
  for (const auto& [port, traffic_class] : {std::pair(0, kTrainingClass), {1, kBulkClass}}) {
    for (size_t count = 0; count < Ack::kMaxRunCount; ++count) {
      rack.SendWholePackets(port, traffic_class, 1);
      rack.SendWholePackets(2, traffic_class, 4);
    }
  }
  rack.RunFor(200ms);
  rack.FinishDatagram(0, kBulkClass);
  rack.FinishDatagram(1, kTrainingClass);
  rack.RunFor(1ms, kAllClasses);
  FinishTwoDatagrams(rack);
}

TEST(FragmentRackTest, IncompleteDatagramsOfEveryEighthHostTimeOut) {
  RackOfSenders rack(9, std::nullopt);
  rack.InterruptTwoDatagrams(8, 120);
  rack.RunFor(600ms);
  rack.ExpectAllReassembled();
}

TEST(FragmentRackTest, IncompleteDatagramTimesOutIfTheTorsDisagreeOnItsHost) {
  RackOfSenders rack(9, std::nullopt);
  rack.InterruptTwoDatagrams(1, 120);
  rack.ChangeIngressNetwork();
  rack.RunFor(700ms);
  rack.ExpectAllReassembled();
}

TEST(FragmentRackTest, LateDatagramIsAwaitedWhileOtherHostsKeepTheHeldChannelBusy) {
  RackOfSenders rack(2, std::nullopt);
  rack.SendFragments(0, kBulkClass, 3, 6);
  rack.RunFor(10ms);
  rack.FinishDatagram(0, kBulkClass);
  rack.SendFragments(0, kTrainingClass, 120, 6);
  for (int count = 0; count < 1000; ++count) {
    rack.SendWholePackets(1, kTrainingClass, 1);
    rack.RunFor(1ms, GetClassBit(kBulkClass));
  }
  rack.RunFor(2000ms);
  rack.ExpectAllReassembled();
}

void RunRandomScenarios(bool shares_ports) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t host_count = std::array{2, 3, 10}[seed % 3];
    RackOfSenders rack(host_count,
                       std::array<std::optional<uint32_t>, 4>{{{}, {}, 32, 300}}[seed % 4]);
    if (shares_ports) rack.SharePorts(host_count / 2);
    rack.RunRandomScenario(seed);
    rack.ExpectAllReassembled();
  }
}

TEST(FragmentRackTest, RandomDatagramsAreReassembledAmongOutagesLossesAndRestarts) {
  RunRandomScenarios(/*shares_ports=*/false);
}

TEST(FragmentRackTest, RandomDatagramsOfSeveralOwnersOnEachPortAreReassembled) {
  RunRandomScenarios(/*shares_ports=*/true);
}

}  // namespace
}  // namespace suvi
