#include "core/wire/datagram.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "core/wire/byte_io.h"

namespace suvi {
namespace {

constexpr size_t kPrefixSize = 4;
constexpr int kKindBitCount = 2;
constexpr size_t kChecksumSize = 8;
constexpr size_t kTermsOffset = kPrefixSize + 1 + 4 * sizeof(Nonce) + sizeof(uint16_t);
// The hello of wire version 1 has no checksum, and always this size.
constexpr size_t kVersion1HelloSize = 36;

ByteWriter StartDatagram(uint8_t kind, PortIndex receiver_port, uint8_t* destination) {
  ByteWriter writer(destination);
  writer.Write<uint8_t>(kWireVersion);
  writer.Write<uint8_t>(kind);
  writer.Write<uint16_t>(receiver_port);
  return writer;
}

std::variant<IgnoreReason, Hello, RecordsHeader> ParseHello(Bytes datagram) {
  if (datagram[0] == 1 && datagram.size() == kVersion1HelloSize) return Hello{.version = 1};
  const Bytes body = datagram.first(datagram.size() - kChecksumSize);
  if (LoadInteger<uint64_t>(&datagram[body.size()]) != ComputeChecksum(body, 0)) {
    return IgnoreReason::kChecksum;
  }
  if (datagram[0] != kWireVersion) return Hello{.version = datagram[0]};
  if (body.size() < kTermsOffset + kHelloMacSize) return IgnoreReason::kMalformed;

  Hello hello{.authenticated_bytes = body.first(body.size() - kHelloMacSize),
              .mac = body.last(kHelloMacSize)};
  hello.terms = hello.authenticated_bytes.subspan(kTermsOffset);
  HelloNonces& nonces = hello.nonces;
  nonces.is_session_ended = body[kPrefixSize] != 0;
  Bytes rest = body.subspan(kPrefixSize + 1);
  for (Nonce* nonce :
       {&nonces.offer, &nonces.echoed_offer, &nonces.sender_nonce, &nonces.receiver_nonce}) {
    std::copy_n(rest.begin(), nonce->size(), nonce->begin());
    rest = rest.subspan(nonce->size());
  }
  return hello;
}

}  // namespace

uint64_t ComputeChecksum(Bytes bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::vector<uint8_t> StartHello(PortIndex receiver_port, const HelloNonces& nonces, Bytes terms,
                                size_t min_size) {
  constexpr size_t kTrailerSize = kHelloMacSize + kChecksumSize;
  std::vector<uint8_t> hello(std::max(kTermsOffset + terms.size() + kTrailerSize, min_size) -
                             kTrailerSize);
  ByteWriter writer =
      StartDatagram(static_cast<uint8_t>(DatagramKind::kHello), receiver_port, hello.data());
  writer.Write<uint8_t>(nonces.is_session_ended ? 1 : 0);
  for (const Nonce& nonce :
       {nonces.offer, nonces.echoed_offer, nonces.sender_nonce, nonces.receiver_nonce}) {
    writer.WriteBytes(nonce);
  }
  writer.Write<uint16_t>(0);
  writer.WriteBytes(terms);
  return hello;
}

void FinishHello(Bytes mac, std::vector<uint8_t>& hello) {
  hello.insert(hello.end(), mac.begin(), mac.end());
  const uint64_t checksum = ComputeChecksum(hello, 0);
  hello.resize(hello.size() + kChecksumSize);
  StoreInteger<uint64_t>(&hello[hello.size() - kChecksumSize], checksum);
}

void WriteRecordsHeader(PortIndex receiver_port, const RecordsHeader& header,
                        uint8_t* destination) {
  ByteWriter writer =
      StartDatagram(header.session_hint << kKindBitCount | static_cast<uint8_t>(header.kind),
                    receiver_port, destination);
  writer.Write<uint32_t>(header.sequence);
  writer.Write<uint16_t>(header.continuation_size);
}

std::variant<IgnoreReason, Hello, RecordsHeader> ParseDatagram(Bytes datagram) {
  if (datagram.size() < kDatagramHeaderSize) return IgnoreReason::kMalformed;
  if (IsHello(datagram)) return ParseHello(datagram);
  if (datagram[0] != kWireVersion) return IgnoreReason::kVersion;
  const auto kind = static_cast<DatagramKind>(datagram[1] & ((1 << kKindBitCount) - 1));
  if (kind == DatagramKind::kHello) return IgnoreReason::kMalformed;
  ByteReader reader(datagram.subspan(kPrefixSize));
  return RecordsHeader{kind, static_cast<uint8_t>(datagram[1] >> kKindBitCount),
                       reader.Read<uint32_t>(), reader.Read<uint16_t>()};
}

}  // namespace suvi
