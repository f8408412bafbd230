// An ingress and an egress ToR that can restart, with packets of several classes between them.
#pragma once

#include <netinet/ip.h>

#include <numeric>

#include "core/transport/test_tors.h"
#include "core/wire/flow_hash.h"

namespace suvi {

class ClassTest : public testing::Test {
 protected:
  template <typename Half>
  struct Tor {
    struct Process {
      Process(Tor& tor, uint64_t seed, TimePoint now)
          : context(tor.config, *tor.counters, seed, &tor.memory, now) {}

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
    SwitchConfig config = MakeTestConfig(rack);
    std::unique_ptr<SwitchCounters> counters = std::make_unique<SwitchCounters>();
    AnonymousCustodyMemory memory{2048 * kChunkSize};
    std::deque<Record> output;
    std::unique_ptr<Process> process;
  };

  explicit ClassTest(const std::function<void(SwitchConfig&)>& configure = [](SwitchConfig&) {}) {
    configure(source_.config);
    configure(destination_.config);
    RestartEgress();
    RestartIngress();
  }

  Ingress& ingress() { return source_.process->half; }
  const SwitchLimits& limits() { return destination_.process->context.limits; }
  Egress& egress() { return destination_.process->half; }

  void RestartEgress() {
    destination_.Start(++seed_, now_);
    egress().Restore({});
    egress().SetHostConnected(0, true);
  }
  void RestartIngress() {
    source_.Start(++seed_, now_);
    SetRoute(true);
    if (source_.process->context.custody->is_recovered()) ingress().Restore();
  }
  void SetReverseRoute(bool is_up = true) {
    destination_.process->router.advertised = is_up ? source_.process->context.incarnation : 0;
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
      AcceptFragment(traffic_class, port, id, index, index + 1 == fragment_count);
    }
    ingress().Poll();
  }
  void AcceptFragment(TrafficClass traffic_class, uint16_t port, uint16_t id, int index,
                      bool is_last) {
    std::vector<uint8_t> bytes(1000);
    bytes[0] = 0x45;
    StoreInteger<uint16_t>(&bytes[4], id);
    StoreInteger<uint16_t>(&bytes[6], (is_last ? 0 : IP_MF) | index);
    bytes[8] = 64;
    bytes[9] = IPPROTO_UDP;
    if (index == 0) StoreInteger<uint16_t>(&bytes[kMinIpv4HeaderSize], port);
    AcceptPacket(bytes, traffic_class, std::nullopt);
  }

  // Without a `flow_hash`, the packet has that of its header.
  void AcceptPacket(std::vector<uint8_t>& bytes, TrafficClass traffic_class,
                    std::optional<uint32_t> flow_hash) {
    StoreInteger<uint16_t>(&bytes[kNumberOffset], ++packet_number_);
    StoreInteger<uint32_t>(&bytes[12], source_address_);
    SetIpSize(bytes.data(), bytes.size());
    source_.counters->accepted.Add();
    const IpPacket packet = IpPacket::Parse(bytes).value();
    ingress().AcceptPacket(source_port_, packet, flow_hash.value_or(HashFlow(GetFlowKey(packet))),
                           {1, 0}, traffic_class);
  }

  // Passes the records of both ToRs, but loses those of the ingress ToR in `lost_classes`.
  void RunFor(Duration duration, ClassSet lost_classes = 0) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kStep;
      source_.process->context.now = destination_.process->context.now = now_;
      ingress().Poll();
      for (const Record& record : std::exchange(source_.output, {})) {
        if ((GetClassBit(ParseRecord(record).traffic_class()) & lost_classes) != 0) continue;
        if (is_lost_(record)) continue;
        egress().HandleRecord(ParseRecord(record));
      }
      if (now_.time_since_epoch() % limits().probe_period < kStep) egress().EndPeriod();
      egress().ReleasePackets();
      WritePackets(writes_per_step_);
      egress().SendAcks();
      for (const Record& record : std::exchange(destination_.output, {})) {
        if (is_lost_(record)) continue;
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

  Ipv4Address source_address_ = 0;
  HostPortIndex source_port_ = 0;
  // For the records of both ToRs.
  std::function<bool(const Record&)> is_lost_ = [](const Record&) { return false; };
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

}  // namespace suvi
