// A ToR's handling of arbitrary frames from a host.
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

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  SimulatedFabric fabric(BuildRackLine(1), MachineModel{}, /*seed=*/1);
  DrainingHosts hosts(fabric);
  for (ByteReader input({data, size}); !input.rest().empty() && !input.failed();) {
    const auto flags = input.Read<uint8_t>();
    std::vector<uint8_t> frame(input.Read<uint8_t>() * ((flags & 4) != 0 ? 3 : 1));
    for (uint8_t& byte : std::span(frame).first(std::min<size_t>(frame.size(), 64))) {
      byte = input.Read<uint8_t>();
    }
    if ((flags & 2) != 0) RepairIpHeader(frame, fabric.topology().addresses);
    hosts.Send(flags & 1, frame);
  }
  fabric.RunFor(10 * fabric.probe_period());
  AbortUnless(fabric.IsIdle());
  return 0;
}

}  // namespace suvi
