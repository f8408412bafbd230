// Prefixes move at random among three hosts, while both ToRs restart, the hosts come and go, and
// the network loses, delays and repeats records.
#include <random>
#include <set>

#include "base/random.h"
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

constexpr HostPortIndex kHostCount = 3;
constexpr uint32_t kPrefixCount = 2;
constexpr Ipv4Address kFirstPrefix = 0x0a010000;
constexpr size_t kNumberOffset = kMinIpv4HeaderSize;

// Keeps all records, where RecordingRouter keeps the last.
class CollectingRouter : public RecordingRouter {
 public:
  CollectingRouter(SwitchContext& context, std::vector<Record>& records)
      : RecordingRouter(context), records_(records) {}

  void SendControl(Packet* packet) override {
    RecordingRouter::SendControl(packet);
    records_.push_back(last_record);
  }

 private:
  std::vector<Record>& records_;
};

template <typename Half>
struct TorProcess {
  TorProcess(SwitchConfig switch_config, SwitchCounters& counters, CustodyMemory& memory,
             uint64_t seed, TimePoint now, std::vector<Record>& records)
      : config(std::move(switch_config)),
        context(config, counters, seed, &memory, now),
        router(context, records) {
    // As Edge::Restore does, so that timestamps continue.
    context.timestamp_origin = {};
  }

  SwitchConfig config;
  SwitchContext context;
  CollectingRouter router;
  Half half{context, router};
};

class RecallScenario {
 public:
  RecallScenario(uint64_t seed, bool moves_in_process)
      : random_(seed), moves_in_process_(moves_in_process) {
    RestartEgress();
    RestartIngress();
  }

  void RunRandomStep() {
    switch (random_() % 16) {
      case 0:
        owners_[random_() % kPrefixCount] = random_() % kHostCount;
        return MovePrefixes();
      case 1:
        return random_() % 2 == 0 ? RestartIngress() : RestartEgress();
      case 2:
      case 3:
        return SetConnected(random_() % kHostCount, random_() % 2 == 0);
      case 4:
      case 5:
      case 6:
        return AcceptPacket(random_() % kPrefixCount);
      case 7:
        egress_->half.SetHostBlocked(random_() % kHostCount, random_() % 2 == 0);
        return WritePackets(random_() % kHostCount, 1 + random_() % 3);
      default:
        break;
    }
    const size_t old_count = sealed_report_count;
    RunPeriod(/*is_reliable=*/random_() % 3 == 0);
    if (sealed_report_count > old_count && random_() % 2 == 0) ReplayCopiesAfterRestart();
  }

  // As `suvi apply` does: the hosts leave, and a ToR without state replaces the quiesced one.
  void MoveEgress(bool does_ingress_crash) {
    for (HostPortIndex port = 0; port < kHostCount; ++port) {
      WritePackets(port, SIZE_MAX);
      SetConnected(port, false);
    }
    for (int period = 0; !ingress_->half.QuiesceRack(1); ++period) {
      ASSERT_LT(period, 2000);
      RunPeriod(/*is_reliable=*/random_() % 2 == 0);
    }
    if (does_ingress_crash) RestartIngress();
    AcceptPacket(random_() % kPrefixCount);
    RunPeriod(/*is_reliable=*/false);
    egress_.reset();
    egress_counters_ = std::make_unique<SwitchCounters>();
    egress_memory_ = std::make_unique<AnonymousCustodyMemory>(64 * kChunkSize);
    RestartEgress();
    ingress_->router.advertised = egress_->context.incarnation;
    // SwitchCore discards the records of the fenced instance.
    to_ingress_.clear();
    ingress_->half.UpdatePath(1);
    for (int period = 0; period < 3; ++period) RunPeriod(/*is_reliable=*/true);
  }

  // Every host returns to a new egress process, which first gets all copies that were ever sent.
  void ReplayCopiesAfterRestart() {
    RestartEgress();
    for (HostPortIndex port = 0; port < kHostCount; ++port) SetConnected(port, true);
    for (const Record& copy : sent_copies_) egress_->half.HandleRecord(ParseRecord(copy));
    egress_->half.ReleasePackets();
    for (HostPortIndex port = 0; port < kHostCount; ++port) WritePackets(port, SIZE_MAX);
  }

  void AcceptPacket(uint32_t prefix) {
    std::vector<uint8_t> packet(kNumberOffset + sizeof(uint32_t));
    packet[0] = 0x45;
    packet[8] = 64;
    StoreInteger<uint32_t>(&packet[16], kFirstPrefix + (prefix << 16) + 1);
    StoreInteger<uint32_t>(&packet[kNumberOffset], ++accepted_count);
    SetIpSize(packet.data(), packet.size());
    ingress_->half.AcceptPacket(0, IpPacket::Parse(packet).value(), /*flow_hash=*/prefix,
                                {1, owners_[prefix]});
  }

  void SetConnected(HostPortIndex port, bool is_connected) {
    egress_->half.SetHostConnected(port, is_connected_[port] = is_connected);
  }

  void Finish() {
    for (HostPortIndex port = 0; port < kHostCount; ++port) SetConnected(port, true);
    for (int period = 0; period < 2000 && GetConfirmedCount() < accepted_count; ++period) {
      RunPeriod(/*is_reliable=*/true);
      for (HostPortIndex port = 0; port < kHostCount; ++port) WritePackets(port, SIZE_MAX);
    }
  }

  [[nodiscard]] uint64_t GetConfirmedCount() const { return ingress_counters_->confirmed.Get(); }

  uint32_t accepted_count = 0;
  std::set<uint32_t> written_numbers;
  size_t sealed_report_count = 0;

 private:
  SwitchConfig MakeConfig(RackId rack) const {
    SwitchConfig config = MakeTestConfig(rack);
    config.addresses.first_hosts = {0, kHostCount, 2 * kHostCount};
    config.host_ports.resize(kHostCount, config.host_ports.front());
    // No packet is given up.
    config.settings.hold_timeout = std::chrono::hours(1);
    for (uint32_t prefix = 0; prefix < kPrefixCount; ++prefix) {
      config.addresses.AddPrefix({kFirstPrefix + (prefix << 16), 16, {1, owners_[prefix]}});
    }
    return config;
  }

  void MovePrefixes() {
    if (!moves_in_process_ || ingress_->half.has_open_recall()) return RestartIngress();
    // It ends a batch, so the accepted packets are in their channels.
    RunPeriod(/*is_reliable=*/false);
    ingress_->context.config.addresses = MakeConfig(0).addresses;
    ingress_->half.FollowPrefixes();
  }

  void RestartIngress() {
    ingress_.reset();
    ingress_.emplace(MakeConfig(0), *ingress_counters_, ingress_memory_, random_(), now_,
                     to_egress_);
    ingress_->router.advertised = egress_->context.incarnation;
    ingress_->half.Restore();
  }

  void RestartEgress() {
    egress_.reset();
    egress_.emplace(MakeConfig(1), *egress_counters_, *egress_memory_, random_(), now_,
                    to_ingress_);
    egress_->half.Restore({});
    for (HostPortIndex port = 0; port < kHostCount; ++port) SetConnected(port, is_connected_[port]);
  }

  // Unless `is_reliable`, a record can be lost, or stay in the network before or after it arrives.
  template <typename Handler>
  void DeliverRecords(std::vector<Record>& records, bool is_reliable, Handler handle) {
    for (Record& record : std::exchange(records, {})) {
      const uint64_t fate = is_reliable ? 0 : random_() % 6;
      if (fate < 2) handle(ParseRecord(record));
      if (fate == 1 || fate > 2) records.push_back(std::move(record));
    }
    std::shuffle(records.begin(), records.end(), std::minstd_rand(random_()));
  }

  void RunPeriod(bool is_reliable) {
    egress_->context.now = ingress_->context.now = now_ += ingress_->context.limits.probe_period;
    const size_t old_count = to_egress_.size();
    ingress_->half.EndPeriod();
    ingress_->half.Poll();
    for (const Record& record : std::span(to_egress_).subspan(old_count)) {
      if (ParseRecord(record).is_data()) sent_copies_.push_back(record);
    }
    DeliverRecords(to_egress_, is_reliable,
                   [&](RoutedRecord record) { egress_->half.HandleRecord(record); });
    egress_->half.ReleasePackets();
    egress_->half.SendAcks();
    DeliverRecords(to_ingress_, is_reliable, [&](RoutedRecord record) {
      Ack ack;
      ASSERT_TRUE(ParseAckRecord(record, ack));
      sealed_report_count += ack.is_sealed ? 1 : 0;
      ingress_->half.HandleAck(1, ack);
    });
    ingress_->half.CommitConfirmations();
  }

  void WritePackets(HostPortIndex port, size_t max_count) {
    Egress& egress = egress_->half;
    for (; is_connected_[port] && max_count > 0; --max_count) {
      Packet* packet = egress.PopPacket(port);
      if (packet == nullptr) return;
      const auto number = LoadInteger<uint32_t>(packet->ip_packet() + kNumberOffset);
      EXPECT_TRUE(written_numbers.insert(number).second) << "packet " << number << " is repeated";
      EXPECT_LT(std::exchange(last_numbers_[port][packet->flow_hash], number), number);
      packet->SetOutputWithHeader(kLengthPrefixSize);
      const std::array frames = {egress.DescribeFrame(port, *packet)};
      egress.log().BeginWrite(port, frames);
      egress.log().FinishWrite(port, frames);
      egress.HandleWritten(port, packet);
    }
  }

  Random random_;
  bool moves_in_process_;
  TimePoint now_;
  std::array<HostPortIndex, kPrefixCount> owners_{};
  std::array<bool, kHostCount> is_connected_{};
  std::array<std::array<uint32_t, kPrefixCount>, kHostCount> last_numbers_{};
  std::vector<Record> to_egress_;
  std::vector<Record> to_ingress_;
  std::vector<Record> sent_copies_;
  std::unique_ptr<SwitchCounters> ingress_counters_ = std::make_unique<SwitchCounters>();
  std::unique_ptr<SwitchCounters> egress_counters_ = std::make_unique<SwitchCounters>();
  AnonymousCustodyMemory ingress_memory_{64 * kChunkSize};
  std::unique_ptr<AnonymousCustodyMemory> egress_memory_ =
      std::make_unique<AnonymousCustodyMemory>(64 * kChunkSize);
  std::optional<TorProcess<Ingress>> ingress_;
  std::optional<TorProcess<Egress>> egress_;
};

void CheckRandomScenarios(bool moves_in_process, bool moves_tor = false,
                          bool does_ingress_crash = false) {
  constexpr uint64_t kSeedCount = 300;
  size_t sealed_seed_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RecallScenario scenario(seed, moves_in_process);
    for (int step = 1; step <= 300; ++step) {
      scenario.RunRandomStep();
      if (moves_tor && step % 100 == 0) scenario.MoveEgress(does_ingress_crash);
    }
    scenario.Finish();
    EXPECT_EQ(scenario.written_numbers.size(), scenario.accepted_count);
    EXPECT_EQ(scenario.GetConfirmedCount(), scenario.accepted_count);
    sealed_seed_count += scenario.sealed_report_count > 0 ? 1 : 0;
  }
  EXPECT_GT(sealed_seed_count, kSeedCount / 2);
}

TEST(RecallTest, EachPacketIsWrittenOnceAndInOrder) { CheckRandomScenarios(false); }
TEST(RecallTest, EachPacketIsWrittenOnceAndInOrderWithoutANewProcess) {
  CheckRandomScenarios(true);
}

TEST(RecallTest, EachPacketIsWrittenOnceAndInOrderWhileTheTorMoves) {
  CheckRandomScenarios(/*moves_in_process=*/true, /*moves_tor=*/true);
}

TEST(RecallTest, EachPacketIsWrittenOnceAndInOrderIfItsSenderCrashesJustBeforeTheTorMoves) {
  CheckRandomScenarios(/*moves_in_process=*/true, /*moves_tor=*/true, /*does_ingress_crash=*/true);
}

}  // namespace
}  // namespace suvi
