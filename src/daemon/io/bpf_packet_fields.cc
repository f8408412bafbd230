#include "daemon/io/bpf_packet_fields.h"

#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

namespace suvi {
namespace {

// Offsets in the frame.
constexpr size_t kIp = kEthernetHeaderSize;
constexpr size_t kEtherTypeOffset = kIp - sizeof kIpv4EtherType;
constexpr size_t kIpv4End = kIp + kMinIpv4HeaderSize;
constexpr size_t kIpv6End = kIp + kIpv6HeaderSize;
constexpr size_t kNextHeaderOffset = kIp + 6;
constexpr size_t kIpv6SourceOffset = kIp + offsetof(ip6_hdr, ip6_src);
constexpr size_t kIpv6DestinationOffset = kIp + offsetof(ip6_hdr, ip6_dst);
constexpr size_t kExtensionUnitSize = 8;
constexpr uint16_t kIpv6FragmentMask = 0xfff9;

uint32_t HashWords(IpAddress address) {
  uint32_t hash = 0;
  for (int word = bpf::kAddressWordCount - 1; word >= 0; --word) {
    hash = hash * kSteeringHashFactor + static_cast<uint32_t>(address.value() >> 32 * word);
  }
  return hash;
}

uint32_t HashIpv6Address(const uint8_t* address) {
  return HashWords(IpAddress::FromHalves(LoadInteger<uint64_t>(address),
                                         LoadInteger<uint64_t>(address + sizeof(uint64_t))));
}

}  // namespace

uint32_t HashAddress(IpAddress address) {
  return address.is_ipv4() ? address.ipv4() : HashWords(address);
}

std::optional<PacketFields> PacketFields::Read(Bytes frame) {
  if (frame.size() < kIpv4End) return std::nullopt;
  const auto ether_type = LoadInteger<uint16_t>(&frame[kEtherTypeOffset]);
  PacketFields fields;
  size_t offset = kIpv6End;
  bool is_later_fragment = false;
  if (ether_type == kIpv4EtherType) {
    fields = {LoadInteger<uint32_t>(&frame[kIp + offsetof(iphdr, saddr)]),
              LoadInteger<uint32_t>(&frame[kIp + offsetof(iphdr, daddr)]),
              frame[kIp + offsetof(iphdr, protocol)]};
    offset = kIp + size_t{4} * (frame[kIp] & 15);
    is_later_fragment =
        (LoadInteger<uint16_t>(&frame[kIp + offsetof(iphdr, frag_off)]) & IP_OFFMASK) != 0;
  } else if (ether_type == kIpv6EtherType && frame.size() >= kIpv6End &&
             !IsNeighborDiscovery(frame.subspan(kIp))) {
    fields = {HashIpv6Address(&frame[kIpv6SourceOffset]),
              HashIpv6Address(&frame[kIpv6DestinationOffset]), frame[kNextHeaderOffset]};
    uint16_t fragment_field = 0;
    for (size_t count = 0;
         count < kMaxExtensionHeaderCount && fragment_field == 0 &&
         IsExtensionHeader(fields.protocol) && offset + kExtensionUnitSize <= frame.size();
         ++count) {
      const uint8_t* header = &frame[offset];
      const bool is_fragment = std::exchange(fields.protocol, header[0]) == IPPROTO_FRAGMENT;
      if (is_fragment) fragment_field = LoadInteger<uint16_t>(header + 2) & kIpv6FragmentMask;
      offset += kExtensionUnitSize * (is_fragment ? 1 : header[1] + 1);
    }
    is_later_fragment = fragment_field > 1;
  } else {
    return std::nullopt;
  }
  if (HasPorts(fields.protocol) && !is_later_fragment && offset + sizeof ports <= frame.size()) {
    fields.ports = LoadInteger<uint32_t>(&frame[offset]);
  }
  return fields;
}

namespace bpf {
namespace {

// The offset of the next header, or zero if the frame has no IP packet. It outlasts a load from the
// packet.
constexpr uint8_t kOffset = BPF_REG_8;

Program StoreFrameBytes(int variable, uint8_t size_code, size_t offset) {
  return Join({LoadFrameBytes(size_code, offset), StoreVariable(variable, BPF_REG_0)});
}

Program StoreConstant(int variable, int32_t value) {
  return Join({Compute(BPF_MOV, BPF_REG_0, value), StoreVariable(variable, BPF_REG_0)});
}

Program SkipIfShorter(size_t frame_size, std::initializer_list<Program> body) {
  return Join({LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len)),
               SkipIf(BPF_REG_0, BPF_JLT, frame_size, body)});
}

// Runs `body` if the frame has `size` bytes from kOffset on.
Program SkipUnlessRemaining(int size, std::initializer_list<Program> body) {
  return Join({LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len)),
               Combine(BPF_MOV, BPF_REG_1, kOffset), Compute(BPF_ADD, BPF_REG_1, size),
               SkipIfRegisters(BPF_REG_0, BPF_JLT, BPF_REG_1, body)});
}

Program StoreIpv4Fields(bool has_ipv6) {
  Program program = Join({StoreFrameBytes(kTypeOfService, BPF_B, kIp + offsetof(iphdr, tos)),
                          StoreFrameBytes(kProtocol, BPF_B, kIp + offsetof(iphdr, protocol)),
                          StoreFrameBytes(kDatagramId, BPF_H, kIp + offsetof(iphdr, id)),
                          StoreFrameBytes(kDestination, BPF_W, kIp + offsetof(iphdr, daddr)),
                          StoreFrameBytes(kSource, BPF_W, kIp + offsetof(iphdr, saddr)),
                          LoadFrameBytes(BPF_H, kIp + offsetof(iphdr, frag_off)),
                          Compute(BPF_AND, BPF_REG_0, IP_MF | IP_OFFMASK),
                          StoreVariable(kFragmentField, BPF_REG_0), LoadFrameBytes(BPF_B, kIp),
                          Combine(BPF_MOV, kOffset, BPF_REG_0), Compute(BPF_AND, kOffset, 15),
                          Compute(BPF_LSH, kOffset, 2), Compute(BPF_ADD, kOffset, kIp)});
  if (!has_ipv6) return program;
  program = Join({program, StoreConstant(kIpv4Miss, 0)});
  for (int word = 0; word < kAddressWordCount; ++word) {
    program = Join({program, StoreVariable(kSourceWords + word, BPF_REG_0),
                    StoreVariable(kDestinationWords + word, BPF_REG_0)});
  }
  return program;
}

// Stores the words of the address at `offset`, and their hash.
Program StoreIpv6Address(int first_word, int hash, size_t offset) {
  Program program = Compute(BPF_MOV, kOffset, 0);
  for (int word = 0; word < kAddressWordCount; ++word) {
    program = Join({program, Compute32(BPF_MUL, kOffset, kSteeringHashFactor),
                    StoreFrameBytes(first_word + word, BPF_W, offset + word * sizeof(uint32_t)),
                    Combine(BPF_ADD, kOffset, BPF_REG_0)});
  }
  return Join({program, Compute32(BPF_ADD, kOffset, 0), StoreVariable(hash, kOffset)});
}

// Moves kOffset and kProtocol past the extension headers.
Program SkipExtensionHeaders() {
  uint64_t type_mask = 0;
  for (uint8_t type = 0; type < 64; ++type) type_mask |= uint64_t{IsExtensionHeader(type)} << type;
  // Register 0 has the header's first word. The length byte of a Fragment header is reserved.
  const Program read_fragment_header =
      Join({Combine(BPF_MOV, BPF_REG_1, BPF_REG_0), Compute(BPF_AND, BPF_REG_1, 1),
            Compute(BPF_MUL, BPF_REG_1, IP_MF), Compute(BPF_AND, BPF_REG_0, UINT16_MAX),
            Compute(BPF_RSH, BPF_REG_0, 3), Combine(BPF_OR, BPF_REG_0, BPF_REG_1),
            StoreVariable(kFragmentField, BPF_REG_0), Combine(BPF_MOV, BPF_REG_1, kOffset),
            Compute(BPF_ADD, BPF_REG_1, offsetof(ip6_frag, ip6f_ident) + sizeof(uint16_t)),
            LoadFrameBytesAt(BPF_H, BPF_REG_1), StoreVariable(kDatagramId, BPF_REG_0),
            Compute(BPF_MOV, BPF_REG_0, 0)});
  const Program skip_header =
      Join({LoadFrameBytesAt(BPF_W, kOffset), LoadVariable(BPF_REG_2, kProtocol),
            Combine(BPF_MOV, BPF_REG_1, BPF_REG_0), Compute32(BPF_RSH, BPF_REG_1, 24),
            StoreVariable(kProtocol, BPF_REG_1),
            SkipIf(BPF_REG_2, BPF_JNE, IPPROTO_FRAGMENT, {read_fragment_header}),
            Compute(BPF_RSH, BPF_REG_0, 16), Compute(BPF_AND, BPF_REG_0, UINT8_MAX),
            Compute(BPF_ADD, BPF_REG_0, 1), Compute(BPF_MUL, BPF_REG_0, kExtensionUnitSize),
            Combine(BPF_ADD, kOffset, BPF_REG_0)});
  Program program;
  for (size_t count = 0; count < kMaxExtensionHeaderCount; ++count) {
    const Program step = SkipUnlessRemaining(kExtensionUnitSize,
                                             {skip_header, LoadVariable(BPF_REG_0, kFragmentField),
                                              SkipIf(BPF_REG_0, BPF_JNE, 0, {program})});
    program =
        Join({LoadVariable(BPF_REG_0, kProtocol),
              SkipIf(BPF_REG_0, BPF_JGE, 64,
                     {LoadConstant(BPF_REG_1, type_mask), Combine(BPF_RSH, BPF_REG_1, BPF_REG_0),
                      Compute(BPF_AND, BPF_REG_1, 1), SkipIf(BPF_REG_1, BPF_JEQ, 0, {step})})});
  }
  return program;
}

Program StoreIpv6Fields() {
  // Sets kOffset to zero for neighbor discovery.
  const Program check_type =
      SkipIfShorter(kIpv6End + 1, {LoadFrameBytes(BPF_B, kIpv6End),
                                   Compute32(BPF_SUB, BPF_REG_0, ND_ROUTER_SOLICIT),
                                   SkipIf(BPF_REG_0, BPF_JGT, ND_REDIRECT - ND_ROUTER_SOLICIT,
                                          {Compute(BPF_MOV, kOffset, 0)})});
  return Join({StoreConstant(kIpv4Miss, -1), StoreConstant(kFragmentField, 0),
               StoreVariable(kDatagramId, BPF_REG_0), LoadFrameBytes(BPF_H, kIp),
               Compute(BPF_RSH, BPF_REG_0, 4), Compute(BPF_AND, BPF_REG_0, UINT8_MAX),
               StoreVariable(kTypeOfService, BPF_REG_0),
               StoreIpv6Address(kSourceWords, kSource, kIpv6SourceOffset),
               StoreIpv6Address(kDestinationWords, kDestination, kIpv6DestinationOffset),
               Compute(BPF_MOV, kOffset, kIpv6End),
               StoreFrameBytes(kProtocol, BPF_B, kNextHeaderOffset),
               SkipIf(BPF_REG_0, BPF_JNE, IPPROTO_ICMPV6, {check_type}),
               SkipIf(kOffset, BPF_JEQ, 0, {SkipExtensionHeaders()})});
}

Program StorePorts() {
  Program has_ports = Compute(BPF_MOV, BPF_REG_2, 0);
  for (int protocol = 0; protocol <= UINT8_MAX; ++protocol) {
    if (!HasPorts(protocol)) continue;
    has_ports =
        Join({has_ports, SkipIf(BPF_REG_1, BPF_JNE, protocol, {Compute(BPF_MOV, BPF_REG_2, 1)})});
  }
  const Program load_ports = SkipUnlessRemaining(
      sizeof(uint32_t), {LoadFrameBytesAt(BPF_W, kOffset), StoreVariable(kPorts, BPF_REG_0)});
  return Join({StoreConstant(kPorts, 0),
               SkipIfLaterFragment({LoadVariable(BPF_REG_1, kProtocol), has_ports,
                                    SkipIf(BPF_REG_2, BPF_JEQ, 0, {load_ports})}),
               // No rule sees the ports of a fragment.
               LoadVariable(BPF_REG_1, kPorts),
               SkipUnlessFragment({Compute(BPF_MOV, BPF_REG_1, 0)}),
               Combine(BPF_MOV, BPF_REG_2, BPF_REG_1), Compute(BPF_RSH, BPF_REG_1, 16),
               Compute(BPF_AND, BPF_REG_2, UINT16_MAX), StoreVariable(kSourcePort, BPF_REG_1),
               StoreVariable(kDestinationPort, BPF_REG_2)});
}

}  // namespace

Program SkipIfLaterFragment(std::initializer_list<Program> body) {
  return Join(
      {LoadVariable(BPF_REG_0, kFragmentField), SkipIf(BPF_REG_0, BPF_JSET, IP_OFFMASK, body)});
}

Program SkipUnlessFragment(std::initializer_list<Program> body) {
  return Join({LoadVariable(BPF_REG_0, kFragmentField), SkipIf(BPF_REG_0, BPF_JEQ, 0, body)});
}

Program SkipUnlessIpPacket(bool has_ipv6, std::initializer_list<Program> body) {
  const auto store_fields = [](uint16_t ether_type, size_t frame_size, const Program& program) {
    return SkipIfShorter(frame_size, {LoadFrameBytes(BPF_H, kEtherTypeOffset),
                                      SkipIf(BPF_REG_0, BPF_JNE, ether_type, {program})});
  };
  return Join({Compute(BPF_MOV, kOffset, 0),
               store_fields(kIpv4EtherType, kIpv4End, StoreIpv4Fields(has_ipv6)),
               has_ipv6 ? SkipIf(kOffset, BPF_JNE, 0,
                                 {store_fields(kIpv6EtherType, kIpv6End, StoreIpv6Fields())})
                        : Program(),
               SkipIf(kOffset, BPF_JEQ, 0, {StorePorts(), Join(body)})});
}

}  // namespace bpf
}  // namespace suvi
