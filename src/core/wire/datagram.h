// The two kinds of datagram on a link. Integers are big-endian.
//
//   hello    version:1 kind:1 receiver_port:2 nonce:8 echoed_nonce:8 mac:16
//   records  version:1 kind:1 receiver_port:2 token:8 sequence:2 continuation_size:2 bytes...
//
// The bytes of a link's `records` datagrams form a stream of records. The first continuation_size
// bytes of a datagram belong to a record that began in an earlier one.
#pragma once

#include <sys/uio.h>

#include <array>
#include <variant>

#include "base/switch_counters.h"

namespace suvi {

inline constexpr uint8_t kWireVersion = 1;
inline constexpr size_t kHelloSize = 36;
inline constexpr size_t kDatagramHeaderSize = 16;
// The IPv4 and UDP headers around a datagram.
inline constexpr size_t kUnderlayHeaderSize = 28;

struct Hello {
  uint64_t nonce = 0;
  uint64_t echoed_nonce = 0;
  std::array<uint8_t, 16> mac{};
};

struct RecordsHeader {
  uint64_t token = 0;
  uint16_t sequence = 0;
  uint16_t continuation_size = 0;
};

// Consecutive datagrams for one link, as a gather list. Every datagram but the last has
// `datagram_size` bytes, as UDP GSO requires, and every datagram starts a new piece.
struct DatagramBatch {
  static constexpr size_t kMaxDatagramCount = 64;  // UDP_MAX_SEGMENTS.
  static constexpr size_t kMaxPieceCount = 1024;   // IOV_MAX.
  static constexpr size_t kMaxSize = 65535 - kUnderlayHeaderSize;

  std::span<const iovec> pieces;
  size_t size = 0;
  size_t datagram_size = 0;
};

// Calls `visit` with each datagram of `batch`, as a batch of one.
template <typename Visitor>
void ForEachDatagram(const DatagramBatch& batch, Visitor visit) {
  size_t first_piece = 0;
  size_t size = 0;
  for (size_t index = 0; index < batch.pieces.size(); ++index) {
    size += batch.pieces[index].iov_len;
    if (size < batch.datagram_size && index + 1 < batch.pieces.size()) continue;
    visit(DatagramBatch{batch.pieces.subspan(first_piece, index + 1 - first_piece), size,
                        batch.datagram_size});
    first_piece = index + 1;
    size = 0;
  }
}

void WriteHello(PortIndex receiver_port, const Hello& hello, uint8_t* destination);
void WriteRecordsHeader(PortIndex receiver_port, const RecordsHeader& header, uint8_t* destination);

std::variant<IgnoreReason, Hello, RecordsHeader> ParseDatagram(Bytes datagram);

}  // namespace suvi
