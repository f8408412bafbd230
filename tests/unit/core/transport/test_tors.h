// An ingress and an egress ToR whose records a test delivers by hand.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "core/transport/egress.h"
#include "core/transport/ingress.h"
#include "test_context.h"

namespace suvi {

using Record = std::vector<uint8_t>;

inline RoutedRecord ParseRecord(const Record& record) {
  // Throws, and so fails the test, if a ToR did not send the record that was expected of it.
  return RoutedRecord::Parse(record).value();
}

// Keeps what a ToR sends, for the test to deliver at any later time.
class RecordingRouter : public RecordRouter {
 public:
  explicit RecordingRouter(SwitchContext& context) : context_(context) {}

  [[nodiscard]] Incarnation GetIncarnation(RackId /*rack*/) const override {
    ++query_count;
    return advertised;
  }
  [[nodiscard]] RouteStatus GetRouteStatus(RackId /*rack*/) const override {
    ++query_count;
    if (advertised == 0) return RouteStatus::kNone;
    return is_suspect ? RouteStatus::kSuspect : RouteStatus::kTrusted;
  }
  [[nodiscard]] bool CanSend(RackId /*rack*/, TrafficClass /*scheduling_class*/) const override {
    return can_send && (log == nullptr || log->size() < max_log_size);
  }
  void SendData(Packet* packet, PathTiming /*timing*/, bool /*is_retransmission*/) override {
    SendControl(packet);
  }
  void SendControl(Packet* packet) override {
    uint8_t* record = packet->output().data();
    last_record.assign(record,
                       record + AppendVisited(record, packet->output_size, context_.config.id));
    if (log != nullptr) log->push_back(last_record);
    context_.pool.Release(packet);
  }
  void RecordRoundTrip(RackId /*rack*/, TrafficClass /*traffic_class*/, PortIndex /*port*/,
                       Duration /*round_trip*/) override {
    ++round_trip_count;
  }

  Incarnation advertised = 0;
  bool is_suspect = false;
  bool can_send = true;
  Record last_record;
  // Takes every record, if it is set.
  std::deque<Record>* log = nullptr;
  // CanSend is false while `log` has this many records.
  size_t max_log_size = SIZE_MAX;
  size_t round_trip_count = 0;
  // Calls of GetIncarnation and GetRouteStatus.
  mutable size_t query_count = 0;

 private:
  SwitchContext& context_;
};

// One incarnation of the ToR of rack 1.
struct EgressTor : TestContext {
  explicit EgressTor(uint64_t seed, const SwitchConfig& config = MakeTestConfig(1))
      : TestContext(config, seed) {
    egress.SetHostConnected(0, true);
  }

  // Writes the packets of `port` to its host, and returns the acknowledgment.
  Record Receive(const Record& record, HostPortIndex port = 0) {
    egress.HandleRecord(ParseRecord(record));
    egress.ReleasePackets();
    while (!is_host_blocked && WritePacket(port)) {
    }
    egress.SetHostBlocked(0, is_host_blocked);
    context.now += context.limits.ack_delay;
    egress.SendAcks();
    return std::exchange(router.last_record, {});
  }

  // Returns false if there is none.
  bool WritePacket(HostPortIndex port = 0) {
    Packet* packet = egress.PopPacket(port);
    if (packet != nullptr) WritePacket(port, packet);
    return packet != nullptr;
  }
  // For the result of Egress::PopPacket.
  void WritePacket(HostPortIndex port, Packet* packet) {
    packet->SetOutputWithHeader(kLengthPrefixSize);
    const std::array frames = {egress.DescribeFrame(port, *packet)};
    egress.log().BeginWrite(port, frames);
    egress.log().FinishWrite(port, frames);
    egress.HandleWritten(port, packet);
  }

  bool is_host_blocked = false;
  RecordingRouter router{context};
  Egress egress{context, router};
};

// One incarnation of the ToR of rack 0.
struct IngressTor : TestContext {
  IngressTor(uint64_t seed, const EgressTor& target, const SwitchConfig& config = MakeTestConfig(0))
      : TestContext(config, seed) {
    router.advertised = target.context.incarnation;
  }

  // Each returns the last record that it caused.
  Record SendPacket(size_t size = kMinIpv4HeaderSize, HostPortIndex source_port = 0,
                    HostPortIndex destination_port = 0) {
    std::vector<uint8_t> packet(size);
    packet[0] = 0x45;
    StoreInteger<uint16_t>(&packet[2], size);
    packet[8] = 64;
    StoreInteger<uint16_t>(&packet[10], ComputeChecksum(packet));
    counters->accepted.Add();
    ingress.AcceptPacket(source_port, IpPacket::Parse(packet).value(), /*flow_hash=*/1,
                         {1, destination_port});
    return Poll();
  }
  Record Receive(const Record& record) {
    Ack ack;
    EXPECT_TRUE(ParseAckRecord(ParseRecord(record), ack));
    ingress.HandleAck(1, ack);
    return Poll();
  }
  Record Poll() {
    ingress.Poll();
    return std::exchange(router.last_record, {});
  }

  // Passes each record to `deliver`, which returns the answer or an empty record.
  void RunFor(Duration duration, const std::function<Record(const Record&)>& deliver = {}) {
    const TimePoint end = context.now + duration;
    while (context.now < end) {
      context.now += limits.probe_period / 10;
      Record record = Poll();
      while (deliver && !record.empty()) {
        const Record answer = deliver(record);
        record = answer.empty() ? Record() : Receive(answer);
      }
    }
  }
  void RunFor(Duration duration, EgressTor& target) {
    RunFor(duration, [&](const Record& record) { return target.Receive(record); });
  }

  void SetRoute(Incarnation advertised) {
    router.advertised = advertised;
    ingress.HandleRouteChange(1);
  }
  [[nodiscard]] uint64_t GetLostCount() const {
    return counters->dropped.GetTotal() + counters->unconfirmed.GetTotal();
  }

  const SwitchLimits& limits = context.limits;
  RecordingRouter router{context};
  Ingress ingress{context, router};
};

}  // namespace suvi
