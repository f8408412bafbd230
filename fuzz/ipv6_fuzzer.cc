// The parsers of IPv6 packets and of neighbor discovery, and what takes their results. The steering
// program's view must agree with the core's, and each reply must be a valid packet within the MTU.
#include "core/gateway/ipv6_gateway.h"
#include "daemon/io/bpf_packet_fields.h"
#include "daemon/io/frame_segmenter.h"
#include "fuzz_support.h"
#include "ipv6_frames.h"

namespace suvi {
namespace {

const AddressPlan& GetAddresses() {
  static const AddressPlan addresses = [] {
    Topology topology = GetFileTopology();
    AssignIpv6Addresses(topology, ParseNetwork6("fd00:5::/48"));
    return topology.addresses;
  }();
  return addresses;
}

// The flags let the input past the checks that a mutation would rarely satisfy.
Frame BuildFrame(ByteReader input) {
  const auto flags = input.Read<uint8_t>();
  const std::array<IpAddress, 4> addresses = {
      IpAddress(), kLinkLocalGatewayAddress, Ipv6Frame().source,
      IpAddress::FromHalves(0xff02ULL << 48, 0x1'ff00'0001)};
  Ipv6Frame fields{addresses[flags & 3], addresses[flags >> 2 & 3], input.Read<uint8_t>()};
  fields.hop_limit = 255;
  fields.payload.assign(input.rest().begin(), input.rest().end());
  Frame frame = fields.Build();
  if ((flags & 0x10) != 0) {
    frame.resize(kEthernetHeaderSize);
    frame.insert(frame.end(), input.rest().begin(), input.rest().end());
  }
  frame.shrink_to_fit();
  return frame;
}

template <typename Writer>
void CheckReply(Writer write) {
  std::vector<uint8_t> output(kMinIpv6Mtu);
  output.resize(write(output.data()));
  if (output.empty()) return;
  const IpPacket reply = IpPacket::Parse(output).value();
  AbortUnless(reply.bytes().size() == output.size() && reply.protocol() == IPPROTO_ICMPV6 &&
              ComputeChecksum(reply.payload(), SumPseudoHeader(output.data(), IPPROTO_ICMPV6,
                                                               reply.payload().size())) == 0);
  AbortUnless(!IsNeighborDiscovery(output) || DiscoveryMessage::Parse(reply, MacAddress()));
}

void CheckSegments(Bytes frame) {
  const FrameSegmenter segmenter(
      {.flags = VirtioHeader::kNeedsChecksum, .gso_type = VirtioHeader::kGsoTcpV6, .gso_size = 100},
      frame);
  const size_t count = std::min(segmenter.frame_count(), segmenter.GetMaxRunCount());
  Frame output(segmenter.GetFrameSize(0, count));
  segmenter.CopyFrame(0, output, count);
  if (count > 1)
    AbortUnless(TcpRun::Parse(Bytes(output).subspan(kEthernetHeaderSize), count).has_value());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Frame frame = BuildFrame(ByteReader({data, size}));
  const std::optional<PacketFields> fields = PacketFields::Read(frame);
  CheckSegments(frame);
  const std::optional<IpPacket> packet = IpPacket::Parse(Bytes(frame).subspan(kEthernetHeaderSize));
  if (!packet || !packet->is_ipv6()) return 0;
  const Ipv6Gateway gateway(GetAddresses(), {}, kMinIpv6Mtu);
  if (IsNeighborDiscovery(packet->bytes())) {
    const auto message = DiscoveryMessage::Parse(*packet, MacAddress());
    if (message)
      CheckReply(
          [&](uint8_t* output) { return gateway.WriteNeighborAdvertisement(*message, output); });
    return 0;
  }
  const FlowKey key = GetFlowKey(*packet);
  if (!packet->is_fragment() && packet->payload().size() >= sizeof(uint32_t)) {
    AbortUnless(fields && fields->protocol == key.protocol &&
                fields->ports == static_cast<uint32_t>(key.GetTransportWord()));
  }
  IsListenerReport(*packet);
  ParseListenerQuery(*packet);
  CheckReply([&](uint8_t* output) { return gateway.WriteEchoReply(*packet, output); });
  for (const IcmpError error : {IcmpError::kFragmentationNeeded, IcmpError::kPortUnreachable}) {
    CheckReply([&](uint8_t* output) { return gateway.WriteIcmpError(error, *packet, output); });
  }
  return 0;
}

}  // namespace suvi
