// A new configuration gives a prefix to another host while packets for it are in custody.
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

constexpr Ipv4Address kPrefix = 0x0a010000;

void AcceptPacket(Ingress& ingress, HostPortIndex destination_port) {
  std::vector<uint8_t> packet(kMinIpv4HeaderSize, 0x45);
  // No fragment.
  StoreInteger<uint16_t>(&packet[6], 0);
  StoreInteger<uint32_t>(&packet[16], kPrefix + 1);
  SetIpSize(packet.data(), packet.size());
  ingress.AcceptPacket(0, IpPacket::Parse(packet).value(), /*flow_hash=*/1, {1, destination_port});
}

// Returns the host port for which a successor holds a packet that was accepted for port 0.
int FindPortAfterMove(bool is_transmitted) {
  const auto counters = std::make_unique<SwitchCounters>();
  AnonymousCustodyMemory memory(64 * kChunkSize);
  int held_port = -1;
  for (const HostPortIndex port : {0, 1}) {
    SwitchConfig config = MakeTestConfig();
    config.addresses.AddPrefix({kPrefix, 16, {1, port}});
    SwitchContext context(config, *counters, 1, &memory);
    RecordingRouter router(context);
    router.advertised = is_transmitted ? 7 : 0;
    Ingress ingress(context, router);
    ingress.Restore();
    if (port == 0) AcceptPacket(ingress, 0);
    ingress.Poll();
    ingress.ForEachChannel(
        [&](const IngressChannel& channel) { held_port = channel.destination().port; });
  }
  return held_port;
}

TEST(PrefixMoveTest, PacketThatWasNeverTransmittedFollowsItsPrefix) {
  EXPECT_EQ(FindPortAfterMove(/*is_transmitted=*/false), 1);
}

// The prefix moves from port 0 to port 1 after the first transmission, whose report is lost. The
// egress ToR answers all later records. Returns the number of packets that port 1 receives.
size_t CountPacketsAtNewOwner(bool is_former_host_connected) {
  const auto counters = std::make_unique<SwitchCounters>();
  AnonymousCustodyMemory memory(64 * kChunkSize);
  EgressTor egress(2);
  egress.egress.SetHostConnected(0, is_former_host_connected);
  egress.egress.SetHostConnected(1, true);
  for (const HostPortIndex port : {0, 1}) {
    SwitchConfig config = MakeTestConfig();
    config.addresses.AddPrefix({kPrefix, 16, {1, port}});
    SwitchContext context(config, *counters, 1, &memory);
    RecordingRouter router(context);
    router.advertised = egress.context.incarnation;
    Ingress ingress(context, router);
    ingress.Restore();
    if (port == 0) AcceptPacket(ingress, 0);
    for (int period = 0; period < (port == 0 ? 1 : 100); ++period) {
      ingress.Poll();
      context.now += context.limits.probe_period;
      if (router.last_record.empty()) continue;
      const Record answer = egress.Receive(std::exchange(router.last_record, {}));
      Ack ack;
      if (port == 1 && ParseAckRecord(ParseRecord(answer), ack)) ingress.HandleAck(1, ack);
    }
  }
  size_t packet_count = 0;
  egress.egress.ForEachQueuedPacket(1, [&](const Packet&) { ++packet_count; });
  return packet_count;
}

TEST(PrefixMoveTest, PacketThatTheFormerHostHasReceivedIsNotRepeated) {
  EXPECT_EQ(CountPacketsAtNewOwner(/*is_former_host_connected=*/true), 0);
}

// Without an answer, the ToR has the same state as in the previous test.
TEST(PrefixMoveTest, TransmittedPacketStaysWithoutAnAnswer) {
  EXPECT_EQ(FindPortAfterMove(/*is_transmitted=*/true), 0);
}

TEST(PrefixMoveTest, PacketThatADisconnectedHostHasMissedFollowsItsPrefix) {
  EXPECT_EQ(CountPacketsAtNewOwner(/*is_former_host_connected=*/false), 1);
}

}  // namespace
}  // namespace suvi
