#include "core/wire/datagram.h"

#include <algorithm>

#include "core/wire/byte_io.h"

namespace suvi {
namespace {

constexpr uint8_t kHelloKind = 0;
constexpr uint8_t kRecordsKind = 1;

ByteWriter StartDatagram(uint8_t kind, PortIndex receiver_port, uint8_t* destination) {
  ByteWriter writer(destination);
  writer.Write<uint8_t>(kWireVersion);
  writer.Write<uint8_t>(kind);
  writer.Write<uint16_t>(receiver_port);
  return writer;
}

}  // namespace

void WriteHello(PortIndex receiver_port, const Hello& hello, uint8_t* destination) {
  ByteWriter writer = StartDatagram(kHelloKind, receiver_port, destination);
  writer.Write<uint64_t>(hello.nonce);
  writer.Write<uint64_t>(hello.echoed_nonce);
  writer.WriteBytes(hello.mac);
}

void WriteRecordsHeader(PortIndex receiver_port, const RecordsHeader& header,
                        uint8_t* destination) {
  ByteWriter writer = StartDatagram(kRecordsKind, receiver_port, destination);
  writer.Write<uint64_t>(header.token);
  writer.Write<uint16_t>(header.sequence);
  writer.Write<uint16_t>(header.continuation_size);
}

std::variant<IgnoreReason, Hello, RecordsHeader> ParseDatagram(Bytes datagram) {
  if (datagram.size() < kDatagramHeaderSize) return IgnoreReason::kMalformed;
  if (datagram[0] != kWireVersion) return IgnoreReason::kVersion;
  ByteReader reader(datagram.subspan(4));
  if (datagram[1] == kRecordsKind) {
    return RecordsHeader{reader.Read<uint64_t>(), reader.Read<uint16_t>(), reader.Read<uint16_t>()};
  }
  if (datagram[1] != kHelloKind || datagram.size() != kHelloSize) return IgnoreReason::kMalformed;
  Hello hello{reader.Read<uint64_t>(), reader.Read<uint64_t>()};
  std::copy_n(reader.rest().begin(), hello.mac.size(), hello.mac.begin());
  return hello;
}

}  // namespace suvi
