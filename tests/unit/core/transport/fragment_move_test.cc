// A prefix moves from host port 0 to port 1 in the middle of a fragmented datagram.
#include <gmock/gmock.h>
#include <netinet/ip.h>

#include "core/transport/class_test_fixture.h"

namespace suvi {
namespace {

using testing::ElementsAre;

constexpr Ipv4Address kPrefix = 0x0a010000;
constexpr int kFragmentCount = 4;

// The parameter says whether a move restarts the ingress ToR.
class FragmentMoveTest : public ClassTest, public testing::WithParamInterface<bool> {
 protected:
  FragmentMoveTest()
      : ClassTest([](SwitchConfig& config) {
          config.addresses.AddPrefix({kPrefix, 16, {1, 0}});
        }) {
    egress().SetHostConnected(1, true);
  }

  // Continues the datagrams. Without `is_sent`, the uplink stays full until RunAndListPorts.
  void AcceptFragments(int count, bool is_sent) {
    source_.process->router.can_send = is_sent;
    for (; count > 0; --count, ++fragment_count_) {
      const int index = fragment_count_ % kFragmentCount;
      std::vector<uint8_t> bytes(200);
      bytes[0] = 0x45;
      StoreInteger<uint16_t>(&bytes[4], fragment_count_ / kFragmentCount);
      StoreInteger<uint16_t>(&bytes[6], (index + 1 < kFragmentCount ? IP_MF : 0) | index);
      bytes[8] = 64;
      bytes[9] = IPPROTO_UDP;
      StoreInteger<uint32_t>(&bytes[16], kPrefix + 1);
      StoreInteger<uint16_t>(&bytes[kNumberOffset], fragment_count_);
      SetIpSize(bytes.data(), bytes.size());
      source_.counters->accepted.Add();
      ingress().AcceptPacket(0, IpPacket::Parse(bytes).value(), /*flow_hash=*/1, {1, owner_});
    }
    RunFor(5 * kStep);
  }

  void MovePrefix() {
    owner_ = 1;
    source_.config.addresses = MakeTestConfig().addresses;
    source_.config.addresses.AddPrefix({kPrefix, 16, {1, owner_}});
    if (GetParam()) return RestartIngress();
    source_.process->context.config.addresses = source_.config.addresses;
    ingress().FollowPrefixes();
  }

  // Returns the host port that each fragment reaches, or -1.
  std::vector<int> RunAndListPorts() {
    source_.process->router.can_send = true;
    RunFor(200 * kStep);
    std::vector<int> ports(fragment_count_, -1);
    for (const int number : numbers_) ports.at(number) = 0;
    egress().ForEachQueuedPacket(1, [&](const Packet& packet) {
      ports.at(LoadInteger<uint16_t>(packet.ip_packet() + kNumberOffset)) = 1;
    });
    return ports;
  }

  HostPortIndex owner_ = 0;
  int fragment_count_ = 0;
};

TEST_P(FragmentMoveTest, RestThatIsNotAcceptedYetGoesToTheFormerHost) {
  AcceptFragments(2, /*is_sent=*/true);
  MovePrefix();
  AcceptFragments(6, /*is_sent=*/true);
  EXPECT_THAT(RunAndListPorts(), ElementsAre(0, 0, 0, 0, 1, 1, 1, 1));
}

TEST_P(FragmentMoveTest, QueuedRestStaysAndAQueuedDatagramMovesWhole) {
  AcceptFragments(2, /*is_sent=*/true);
  AcceptFragments(4, /*is_sent=*/false);
  MovePrefix();
  AcceptFragments(2, /*is_sent=*/false);
  EXPECT_THAT(RunAndListPorts(), ElementsAre(0, 0, 0, 0, 1, 1, 1, 1));
}

TEST_P(FragmentMoveTest, MovedRestFollowsItsFirstFragmentAfterACrash) {
  AcceptFragments(4, /*is_sent=*/false);
  MovePrefix();
  source_.process->router.can_send = true;
  source_.process->router.max_log_size = source_.output.size() + 1;
  ingress().Poll();
  RestartIngress();
  // The restored channel sends the rest once port 1 has the first fragment.
  RunFor(50 * kStep);
  Packet* first = egress().PopPacket(1);
  ASSERT_NE(first, nullptr);
  egress().HandleWritten(1, first);
  EXPECT_THAT(RunAndListPorts(), ElementsAre(-1, 1, 1, 1));
}

TEST_P(FragmentMoveTest, DatagramForADisconnectedHostMovesWhole) {
  egress().SetHostConnected(0, false);
  AcceptFragments(2, /*is_sent=*/true);
  MovePrefix();
  RunFor(50 * kStep);
  AcceptFragments(2, /*is_sent=*/true);
  EXPECT_THAT(RunAndListPorts(), ElementsAre(1, 1, 1, 1));
}

INSTANTIATE_TEST_SUITE_P(InProcessOrByRestart, FragmentMoveTest, testing::Bool());

}  // namespace
}  // namespace suvi
