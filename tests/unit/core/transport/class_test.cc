// Traffic classes between an ingress and an egress ToR, whose records the test delivers.
#include <gmock/gmock.h>
#include <netinet/ip.h>

#include <numeric>

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ClassTest : public testing::Test {
 protected:
  template <typename Half>
  struct Tor {
    struct Process {
      Process(Tor& tor, uint64_t seed, TimePoint now)
          : context(MakeTestConfig(tor.rack), *tor.counters, seed, &tor.memory, now) {}

      SwitchContext context;
      RecordingRouter router{context};
      Half half{context, router};
    };

    void Start(uint64_t seed, TimePoint now) {
      process.reset();
      process = std::make_unique<Process>(*this, seed, now);
      process->context.timestamp_origin = {};
      process->router.log = &output;
    }

    RackId rack;
    std::unique_ptr<SwitchCounters> counters = std::make_unique<SwitchCounters>();
    AnonymousCustodyMemory memory{256 * kChunkSize};
    std::deque<Record> output;
    std::unique_ptr<Process> process;
  };

  ClassTest() {
    RestartEgress();
    RestartIngress();
  }

  Ingress& ingress() { return source_.process->half; }
  Egress& egress() { return destination_.process->half; }

  void RestartEgress() {
    destination_.Start(++seed_, now_);
    egress().Restore({});
    egress().SetHostConnected(0, true);
  }
  void RestartIngress() {
    source_.Start(++seed_, now_);
    SetRoute(true);
    if (source_.process->context.custody->is_recovered()) ingress().Restore(/*is_expired=*/false);
  }
  void SetRoute(bool is_up) {
    source_.process->router.advertised = is_up ? destination_.process->context.incarnation : 0;
    ingress().HandleRouteChange(1);
  }

  // Packets are numbered from 1. A `flow_hash` of zero makes a later fragment, of no known
  // datagram.
  void SendPackets(TrafficClass traffic_class, uint32_t flow_hash, size_t count = 1) {
    for (; count > 0; --count) {
      std::vector<uint8_t> packet(1000);
      packet[0] = 0x45;
      packet[7] = flow_hash == 0 ? 1 : 0;
      packet[8] = 64;
      packet[9] = IPPROTO_UDP;
      AcceptPacket(packet, traffic_class, flow_hash);
    }
    ingress().Poll();
  }

  // Sends a UDP datagram in `fragment_count` packets.
  void SendDatagram(TrafficClass traffic_class, uint16_t port, int fragment_count) {
    const uint16_t id = packet_number_;
    for (int index = 0; index < fragment_count; ++index) {
      std::vector<uint8_t> bytes(1000);
      bytes[0] = 0x45;
      StoreInteger<uint16_t>(&bytes[4], id);
      StoreInteger<uint16_t>(&bytes[6], (index + 1 < fragment_count ? IP_MF : 0) | index);
      bytes[8] = 64;
      bytes[9] = IPPROTO_UDP;
      if (index == 0) StoreInteger<uint16_t>(&bytes[kMinIpv4HeaderSize], port);
      AcceptPacket(bytes, traffic_class, std::nullopt);
    }
    ingress().Poll();
  }

  // Without a `flow_hash`, the packet has that of its header.
  void AcceptPacket(std::vector<uint8_t>& bytes, TrafficClass traffic_class,
                    std::optional<uint32_t> flow_hash) {
    StoreInteger<uint16_t>(&bytes[kNumberOffset], ++packet_number_);
    SetIpv4Size(bytes.data(), bytes.size());
    source_.counters->accepted.Add();
    const Ipv4Packet packet = Ipv4Packet::Parse(bytes).value();
    ingress().AcceptPacket(0, packet, flow_hash.value_or(HashFlow(GetFlowKey(packet))), {1, 0},
                           traffic_class);
  }

  // Passes the records of both ToRs, but loses those of the ingress ToR in `lost_classes`.
  void RunFor(Duration duration, ClassSet lost_classes = 0) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kStep;
      source_.process->context.now = destination_.process->context.now = now_;
      ingress().Poll();
      for (const Record& record : std::exchange(source_.output, {})) {
        if ((GetClassBit(ParseRecord(record).traffic_class()) & lost_classes) != 0) continue;
        egress().HandleRecord(ParseRecord(record));
      }
      egress().ReleasePackets();
      WritePackets(writes_per_step_);
      egress().SendAcks();
      for (const Record& record : std::exchange(destination_.output, {})) {
        Ack ack;
        ASSERT_TRUE(ParseAckRecord(ParseRecord(record), ack));
        ingress().HandleAck(1, ack);
      }
    }
  }

  void WritePackets(size_t max_count) {
    for (; max_count > 0; --max_count) {
      Packet* packet = egress().PopPacket(0);
      if (packet == nullptr) return;
      numbers_.push_back(LoadInteger<uint16_t>(packet->ip_packet() + kNumberOffset));
      classes_.push_back(packet->traffic_class);
      packet->SetOutputWithHeader(kLengthPrefixSize);
      const std::array frames = {egress().DescribeFrame(0, *packet)};
      egress().log().BeginWrite(0, frames);
      egress().log().FinishWrite(0, frames);
      egress().HandleWritten(0, packet);
    }
  }

  // Returns the copy of a bulk packet of flow 1, which the ingress ToR has given up.
  Record GiveUpPacket() {
    SendPackets(kBulkClass, 1);
    Record copy = source_.output.back();
    SetRoute(false);
    RunFor(std::chrono::seconds(6), kAllClasses);
    EXPECT_EQ(source_.counters->unconfirmed.GetTotal(), 1);
    SetRoute(true);
    source_.output.clear();
    return copy;
  }

  void ExpectAllInOrder() const {
    std::vector<int> expected(packet_number_);
    std::iota(expected.begin(), expected.end(), 1);
    EXPECT_EQ(numbers_, expected);
  }

  static constexpr size_t kNumberOffset = 100;
  static constexpr Duration kStep = std::chrono::milliseconds(1);
  static constexpr ClassSet kBulkSet = GetClassBit(kBulkClass);

  uint64_t seed_ = 0;
  TimePoint now_;
  Tor<Ingress> source_{0};
  Tor<Egress> destination_{1};
  size_t writes_per_step_ = SIZE_MAX;
  uint16_t packet_number_ = 0;
  // Of the packets that the host has received.
  std::vector<int> numbers_;
  std::vector<TrafficClass> classes_;
};

TEST_F(ClassTest, FullLowClassPausesAndDelaysNoHigherOne) {
  while (ingress().ledger().HasCapacity(0, kBulkClass)) SendPackets(kBulkClass, 1);
  for (const TrafficClass traffic_class : {kControlClass, kTrainingClass, kDefaultClass}) {
    EXPECT_TRUE(ingress().ledger().HasCapacity(0, traffic_class));
  }
  SendPackets(kTrainingClass, 2);
  RunFor(kStep, kBulkSet);
  EXPECT_THAT(numbers_, ElementsAre(packet_number_));
}

TEST_F(ClassTest, HostPortServesByPriorityAndMinimumShare) {
  destination_.process->context.classes.minimum_shares[kBulkClass] = 10;
  writes_per_step_ = 0;
  SendPackets(kBulkClass, 1, 200);
  SendPackets(kTrainingClass, 2, 200);
  RunFor(50 * kStep);
  WritePackets(200);
  EXPECT_EQ(classes_.front(), kTrainingClass);
  // Bulk starts after ClassScheduler's quantum, of about four packets.
  EXPECT_NEAR(std::ranges::count(classes_, kBulkClass), 20 - 4, 1);
}

TEST_F(ClassTest, BacklogWaitsOneClassLowerAtTheHostPortUntilItEnds) {
  writes_per_step_ = 0;
  SendPackets(kDefaultClass, 1, 2);
  RunFor(kStep);
  ingress().RecordOwnOutage(100 * kStep);
  SendPackets(kTrainingClass, 2, 2);
  RunFor(kStep);
  WritePackets(1);
  // The next packet ends the backlog, and must not pass those in the lower queue.
  RunFor(400 * kStep);
  SendPackets(kTrainingClass, 2);
  RunFor(kStep);
  WritePackets(SIZE_MAX);
  EXPECT_THAT(numbers_, ElementsAre(1, 3, 4, 5, 2));
}

TEST_F(ClassTest, FlowThatChangesItsClassWaitsForItsEarlierPacketsOnly) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 1, ClassOrder::kMaxFollowerCount + 2);
  SendPackets(kTrainingClass, 2);
  RunFor(10 * kStep, kBulkSet);
  ASSERT_THAT(std::exchange(numbers_, {}), ElementsAre(packet_number_--));
  RunFor(100 * kStep);
  ExpectAllInOrder();
  EXPECT_THAT(std::span(classes_).last(3), ElementsAre(kBulkClass, kTrainingClass, kTrainingClass));
}

TEST_F(ClassTest, FlowThatAlternatesBetweenClassesNeverWaits) {
  for (int index = 0; index < 20; ++index) {
    SendPackets(kBulkClass, 1);
    SendPackets(kControlClass, 1);
  }
  RunFor(kStep);
  ExpectAllInOrder();
}

TEST_F(ClassTest, OrphanWaitsForAllClassesAndNothingPassesIt) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 2);
  SendPackets(kTrainingClass, 0);
  SendPackets(kControlClass, 3);
  RunFor(10 * kStep, kBulkSet);
  RunFor(100 * kStep);
  EXPECT_THAT(numbers_, ElementsAre(2, 1, 3, 4));
}

TEST_F(ClassTest, FragmentsShareNoClassAndNoWaitWithAnotherFlow) {
  SendDatagram(kBulkClass, /*port=*/1, /*fragment_count=*/3);
  SendDatagram(kControlClass, 2, 1);
  SendDatagram(kBulkClass, 1, 3);
  SendDatagram(kControlClass, 2, 1);
  RunFor(10 * kStep, kBulkSet);
  EXPECT_THAT(numbers_, ElementsAre(4, 8));
  RunFor(100 * kStep);
  EXPECT_EQ(std::ranges::count(classes_, kBulkClass), 6);
}

TEST_F(ClassTest, FragmentsOfAHigherClassPassNoOtherFragment) {
  SendDatagram(kBulkClass, /*port=*/1, /*fragment_count=*/3);
  SendDatagram(kControlClass, 2, 2);
  SendDatagram(kControlClass, 3, 1);
  SendDatagram(kControlClass, 3, 2);
  RunFor(10 * kStep, kBulkSet);
  EXPECT_THAT(numbers_, ElementsAre(6));
  RunFor(100 * kStep);
  EXPECT_THAT(numbers_, ElementsAre(6, 1, 2, 3, 4, 5, 7, 8));
}

TEST_F(ClassTest, FragmentsStayInOrderWithTheirFlowAndShareAClass) {
  constexpr int kFragmentCount = 3;
  SendDatagram(kBulkClass, 1, 1);
  for (uint32_t count = 0; count <= ClassOrder::kMaxFollowerCount; ++count) {
    SendDatagram(kTrainingClass, 1, kFragmentCount);
  }
  RunFor(10 * kStep, kBulkSet);
  RunFor(200 * kStep);
  ExpectAllInOrder();
  EXPECT_EQ(std::ranges::count(classes_, kTrainingClass), kFragmentCount);
}

TEST_F(ClassTest, ChangeOfClassKeepsItsOrderAcrossARecovery) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 1, 2 * ClassOrder::kMaxFollowerCount);
  source_.output.clear();
  RestartIngress();
  RunFor(50 * kStep, kBulkSet);
  EXPECT_THAT(numbers_, IsEmpty());
  RunFor(500 * kStep);
  ExpectAllInOrder();
}

TEST_F(ClassTest, WaitingPacketsAreGivenUpWithTheOthers) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 1, 2 * ClassOrder::kMaxFollowerCount);
  SetRoute(false);
  RunFor(std::chrono::milliseconds(5100), kAllClasses);
  EXPECT_EQ(source_.counters->GetInCustody(), 0);
}

TEST_F(ClassTest, LateCopyOfAGivenUpPacketFollowsNoLaterOneOfAnotherClass) {
  for (const bool has_restart : {false, true}) {
    source_.counters->unconfirmed[LossReason::kHoldTimeout].Set(0);
    const Record copy = GiveUpPacket();
    if (has_restart) RestartIngress();
    SendPackets(kTrainingClass, 1);
    RunFor(100 * kStep);
    RestartEgress();
    egress().HandleRecord(ParseRecord(copy));
    RunFor(kStep);
    EXPECT_THAT(std::exchange(numbers_, {}), ElementsAre(packet_number_)) << has_restart;
  }
}

TEST_F(ClassTest, IdleChannelSettlesBeforeAnotherClassNeedsIt) {
  for (const TrafficClass traffic_class : {kTrainingClass, kBulkClass}) {
    source_.counters->host_classes[0][traffic_class].sent.Record(1);
  }
  GiveUpPacket();
  for (int period = 0; period < 4; ++period) {
    ingress().EndPeriod();
    RunFor(5 * kStep);
  }
  SendPackets(kTrainingClass, 1);
  RunFor(kStep);
  EXPECT_THAT(numbers_, ElementsAre(2));
}

TEST_F(ClassTest, TakeoverInOneClassEndsThePreviousOwnersOthers) {
  writes_per_step_ = 0;
  SendPackets(kBulkClass, 1);
  RunFor(kStep);
  SendPackets(kBulkClass, 1);
  const Record late_copy = source_.output.back();
  source_.output.clear();
  source_.memory.Release(0, source_.memory.bytes().size());
  RestartIngress();
  SendPackets(kTrainingClass, 1);
  RunFor(20 * kStep);
  egress().HandleRecord(ParseRecord(late_copy));
  WritePackets(SIZE_MAX);
  EXPECT_THAT(numbers_, ElementsAre(1, 3));
}

}  // namespace
}  // namespace suvi
