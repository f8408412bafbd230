// A new configuration gives a prefix to another host while packets for it are in custody.
#include <gtest/gtest-spi.h>

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

// Returns the host port for which a successor holds a packet that was accepted for port 0.
int FindPortAfterMove(bool is_transmitted) {
  constexpr Ipv4Address kPrefix = 0x0a010000;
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
    ingress.Restore(/*is_expired=*/false);
    if (port == 0) {
      std::vector<uint8_t> packet(kMinIpv4HeaderSize, 0x45);
      StoreInteger<uint32_t>(&packet[16], kPrefix + 1);
      SetIpv4Size(packet.data(), packet.size());
      ingress.Accept(0, Ipv4Packet::Parse(packet).value(), /*flow_hash=*/1, {1, 0});
    }
    ingress.Poll();
    ingress.ForEachChannel(
        [&](const IngressChannel& channel) { held_port = channel.destination().port; });
  }
  return held_port;
}

TEST(PrefixMoveTest, PacketThatWasNeverTransmittedFollowsItsPrefix) {
  EXPECT_EQ(FindPortAfterMove(/*is_transmitted=*/false), 1);
}

// No record proves that the former host has not received it, and never will.
TEST(KnownIssueTest, TransmittedPacketFollowsItsPrefix) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(FindPortAfterMove(/*is_transmitted=*/true), 1),
                          "FindPortAfterMove");
}

}  // namespace
}  // namespace suvi
