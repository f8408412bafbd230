// Several hosts of one rack send one host fragmented datagrams in several classes, so that the
// packets which the FragmentGate holds of one share channels with those that it awaits of another.
#include <gtest/gtest-spi.h>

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

  using ClassTest::RestartIngress;
  using ClassTest::RunFor;

  // Continues the host's open datagram of that class, and begins others of `datagram_size`.
  void SendFragments(HostPortIndex port, TrafficClass traffic_class, int count, int datagram_size) {
    SelectHost(port);
    Stream& stream = streams_[port][traffic_class];
    for (; count > 0; --count) {
      if (stream.index == stream.size) stream = {++last_id_, 0, datagram_size};
      const bool is_last = stream.index + 1 == stream.size;
      AcceptFragment(traffic_class, traffic_class, stream.id, stream.index++, is_last);
      fragments_[packet_number_] = {port, stream.id};
    }
    ingress().Poll();
  }
  void FinishDatagram(HostPortIndex port, TrafficClass traffic_class) {
    const Stream& stream = streams_[port][traffic_class];
    SendFragments(port, traffic_class, stream.size - stream.index, 0);
  }
  void SendWholePackets(HostPortIndex port, TrafficClass traffic_class, int count) {
    SelectHost(port);
    SendPackets(traffic_class, /*flow_hash=*/1 + port * kTrafficClassCount + traffic_class, count);
  }

  // As if the first host had the others' addresses among its `sources`, and sent all packets.
  void ShareFirstPort() { is_port_shared_ = true; }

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
        if (!ingress().ledger().HasCapacity(port, traffic_class)) continue;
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
  }

 private:
  // A host's latest datagram of one class.
  struct Stream {
    uint16_t id = 0;
    int index = 0;
    int size = 0;
  };

  void TestBody() override {}
  void SelectHost(HostPortIndex port) {
    source_port_ = is_port_shared_ ? 0 : port;
    source_address_ = source_.config.addresses.GetHostAddress({0, port});
  }
  void FinishAllDatagrams() {
    for (size_t port = 0; port < streams_.size(); ++port) {
      for (TrafficClass index = 0; index < kTrafficClassCount; ++index) FinishDatagram(port, index);
    }
  }

  std::vector<PerClass<Stream>> streams_;
  bool is_port_shared_ = false;
  uint16_t last_id_ = 0;
  // The port and the identification, by packet number.
  std::map<int, std::pair<HostPortIndex, uint16_t>> fragments_;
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

// The ingress ToR queues the two sources as one sender. Both wait until hold_timeout.
TEST(KnownIssueTest, InterruptedDatagramsOfTwoOwnersOnOnePortAreReassembled) {
  RackOfSenders rack(2, 32);
  rack.ShareFirstPort();
  rack.InterruptTwoDatagrams(1, 240);
  EXPECT_NONFATAL_FAILURE(FinishTwoDatagrams(rack, 70'000ms), "max_distance");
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

TEST(FragmentRackTest, RandomDatagramsAreReassembledAmongOutagesLossesAndRestarts) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    RackOfSenders rack(std::array{2, 3, 10}[seed % 3],
                       std::array<std::optional<uint32_t>, 4>{{{}, {}, 32, 300}}[seed % 4]);
    rack.RunRandomScenario(seed);
    rack.ExpectAllReassembled();
  }
}

}  // namespace
}  // namespace suvi
