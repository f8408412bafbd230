// A ToR's handling of arbitrary frames from a host.
#include <netinet/in.h>

#include "core/wire/ip_packet.h"
#include "draining_hosts.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

// Lets the input past the checks that a mutation would rarely satisfy.
void RepairIpHeader(std::vector<uint8_t>& frame, const AddressPlan& addresses) {
  if (frame.size() < kEthernetHeaderSize + kMinIpv4HeaderSize) return;
  StoreInteger<uint16_t>(&frame[12], kIpv4EtherType);
  uint8_t* header = &frame[kEthernetHeaderSize];
  const size_t packet_size = frame.size() - kEthernetHeaderSize;
  header[0] = 0x40 | (header[0] & 0x0f);
  StoreInteger<uint16_t>(header + 2, packet_size);
  StoreInteger<uint32_t>(header + 12, addresses.network + 2 + header[15] % 2);
  StoreInteger<uint32_t>(header + 16, addresses.network + header[19] % 5);
  StoreInteger<uint16_t>(header + 10, 0);
  const size_t header_size = std::min<size_t>((header[0] & 0x0f) * 4, packet_size);
  StoreInteger<uint16_t>(header + 10, ComputeChecksum({header, header_size}));
}

// The same for IPv6. The source is one of the port's, and the destination a gateway or a host.
void RepairIpv6Header(std::vector<uint8_t>& frame, const AddressPlan& addresses,
                      HostPortIndex port) {
  if (frame.size() < kEthernetHeaderSize + kIpv6HeaderSize + 4) return;
  StoreInteger<uint16_t>(&frame[12], kIpv6EtherType);
  uint8_t* header = &frame[kEthernetHeaderSize];
  const MutableBytes payload = std::span(frame).subspan(kEthernetHeaderSize + kIpv6HeaderSize);
  const uint64_t network = addresses.network6.address.high;
  WriteIpv6Header(IpAddress::FromHalves(network + port, header[23] % 4),
                  IpAddress::FromHalves(network + header[31] % 3, header[39] % 4), header[6],
                  payload.size(), header, header[7]);
  if (header[6] != IPPROTO_ICMPV6) return;
  StoreInteger<uint16_t>(&payload[2], 0);
  StoreInteger<uint16_t>(
      &payload[2],
      ComputeChecksum(payload, SumPseudoHeader(header, IPPROTO_ICMPV6, payload.size())));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Topology topology = BuildRackLine(1);
  if (size % 2 == 0) {
    AssignIpv6Addresses(topology, ParseNetwork6("fd00:5::/48"));
    topology.settings.host_mtu = kMinIpv6Mtu;
  }
  SimulatedFabric fabric(topology, MachineModel{}, /*seed=*/1);
  DrainingHosts hosts(fabric);
  for (ByteReader input({data, size}); !input.rest().empty() && !input.failed();) {
    const auto flags = input.Read<uint8_t>();
    std::vector<uint8_t> frame(input.Read<uint8_t>() * ((flags & 4) != 0 ? 6 : 1));
    for (uint8_t& byte : std::span(frame).first(std::min<size_t>(frame.size(), 96))) {
      byte = input.Read<uint8_t>();
    }
    if ((flags & 2) != 0) RepairIpHeader(frame, fabric.topology().addresses);
    if ((flags & 8) != 0) RepairIpv6Header(frame, fabric.topology().addresses, flags & 1);
    hosts.Send(flags & 1, frame);
  }
  fabric.RunFor(10 * fabric.probe_period());
  AbortUnless(fabric.IsIdle());
  return 0;
}

}  // namespace suvi
