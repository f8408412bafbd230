// One-way delay against packet size, compared with a store-and-forward model of the links.
#include <netinet/in.h>

#include "core/wire/ip_packet.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

constexpr double kHostBps = 20e6;
constexpr double kFirstLinkBps = 10e6;
constexpr double kSecondLinkBps = 40e6;
constexpr Duration kDelay = 300us;
// Bounds what a record adds to an IP packet, with its share of datagram headers and probes.
constexpr size_t kMaxOverheadSize = 80;

// Hosts 0 and 1 are on rack a, host 2 is on rack b, and the switch m joins the racks.
Topology BuildLine(const std::string& batch_interval) {
  Topology topology;
  AddSwitch(topology, "a", 2, Rate::FromBitsPerSecond(kHostBps));
  AddSwitch(topology, "b", 1, Rate::FromBitsPerSecond(kHostBps));
  AddSwitch(topology, "m");
  AddLink(topology, 0, 2, Rate::FromBitsPerSecond(kFirstLinkBps), kDelay);
  AddLink(topology, 2, 1, Rate::FromBitsPerSecond(kSecondLinkBps), kDelay);
  AssignHostAddresses(topology);
  ApplyTestSettings(topology, {"probe_period=20ms", "batch_interval=" + batch_interval});
  return topology;
}

class TimingHosts : public HostDriver {
 public:
  explicit TimingHosts(TestFabric& fabric) : fabric_(fabric) {
    fabric.WaitUntilConverged();
    for (HostIndex host = 0; host < 3; ++host) connections_.push_back(fabric.ConnectHost(host));
    fabric.AttachHosts(*this);
    // Each ToR learns its hosts' MAC addresses.
    for (HostIndex host = 0; host < 3; ++host) MeasureDelays(host, (host + 1) % 3, 40, 1);
  }

  // Writes `packet_count` IP packets at once, and returns the time that each one took.
  std::vector<Duration> MeasureDelays(HostIndex source, HostIndex destination, size_t ip_size,
                                      size_t packet_count) {
    std::vector<uint8_t> frame(kEthernetHeaderSize + ip_size);
    frame[6] = 2;
    ByteWriter writer(&frame[12]);
    writer.Write<uint16_t>(kIpv4EtherType);
    writer.Write<uint32_t>(0x4500'0000 + ip_size);
    writer.Write<uint32_t>(0);
    writer.Write<uint32_t>(64 << 24 | IPPROTO_UDP << 16);
    writer.Write<uint32_t>(GetAddress(source));
    writer.Write<uint32_t>(GetAddress(destination));
    StoreInteger<uint16_t>(&frame[kEthernetHeaderSize + 10],
                           ComputeChecksum({&frame[kEthernetHeaderSize], kMinIpv4HeaderSize}));
    for (size_t index = 0; index < packet_count; ++index) {
      connections_[source]->to_switch.WriteFrame(frame);
    }
    send_time_ = fabric_.now();
    fabric_.WakeHost(source);
    fabric_.RunFor(303ms);
    return std::exchange(delays_, {});
  }

  TimePoint RunHost(HostIndex host, TimePoint now) override {
    while (const std::optional<Bytes> frame = connections_[host]->to_host.ReadFrame()) {
      if (LoadInteger<uint16_t>(&(*frame)[12]) == kIpv4EtherType) {
        delays_.push_back(now - send_time_);
      }
    }
    return kNever;
  }

 private:
  [[nodiscard]] Ipv4Address GetAddress(HostIndex host) const {
    const AddressPlan& addresses = fabric_.topology().addresses;
    return addresses.GetHostAddress(host < 2 ? HostLocation{0, static_cast<HostPortIndex>(host)}
                                             : HostLocation{1, 0});
  }

  TestFabric& fabric_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;
  TimePoint send_time_;
  std::vector<Duration> delays_;
};

// Returns when packet `index` of a burst of `size`-byte packets from host 0 reaches `destination`.
Duration ComputeWireTime(HostIndex destination, size_t size, size_t index) {
  const double bit_count = 8.0 * size;
  if (destination == 1) return FromSeconds((index + 2) * bit_count / kHostBps);
  return 2 * kDelay +
         FromSeconds(bit_count * (2 / kHostBps + (index + 1) / kFirstLinkBps + 1 / kSecondLinkBps));
}

class OneWayDelayTest : public testing::TestWithParam<std::string> {};

TEST_P(OneWayDelayTest, FollowsSerializationAndLinkDelay) {
  TestFabric fabric(BuildLine(GetParam()), {.max_clock_offset = 1s});
  TimingHosts hosts(fabric);
  const Duration batch_interval = fabric.topology().settings.batch_interval.value();
  for (const HostIndex destination : {1, 2}) {
    for (const size_t size : {40, 300, 1500}) {
      for (const size_t packet_count : {1, 30}) {
        const std::vector<Duration> delays =
            hosts.MeasureDelays(0, destination, size, packet_count);
        ASSERT_EQ(delays.size(), packet_count);
        // A lone packet waits only for wake-ups. A burst may use up the batching budget, and then
        // crosses the tiers in one interval, after at most one for its first and its last phase.
        const Duration max_wait =
            100us + (packet_count == 1 ? batch_interval / 20 : 3 * batch_interval);
        for (size_t index = 0; index < packet_count; ++index) {
          SCOPED_TRACE(testing::Message() << size << " bytes, packet " << index);
          EXPECT_GE(delays[index], ComputeWireTime(destination, size, index));
          EXPECT_LE(delays[index],
                    ComputeWireTime(destination, size + kMaxOverheadSize, index) + max_wait);
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(BatchIntervals, OneWayDelayTest, testing::Values("0us", "100us", "10ms"));

}  // namespace
}  // namespace suvi
