// The datagrams on a link. Integers are big-endian.
//
//   hello    version:1 kind=0:1 receiver_port:2 is_session_ended:1 offer:16 echoed_offer:16
//            sender_nonce:16 receiver_nonce:16 zero:2 terms... mac:16 checksum:8
//   heartbeat: see core/wire/heartbeat.h
//   others   version:1 session_hint_and_kind:1 receiver_port:2 sequence:4 continuation_size:2
//            authenticator:6|8|24 payload...
//
// The payloads of a link's kRecords datagrams form a stream of records. The first continuation_size
// bytes of a payload belong to a record that began in an earlier one.
//
// Later wire versions must keep a hello's first four bytes and its checksum, so that any version
// can tell another one from a damaged datagram.
#pragma once

#include <sys/uio.h>

#include <array>
#include <variant>
#include <vector>

#include "base/switch_counters.h"

namespace suvi {

inline constexpr uint8_t kWireVersion = 6;
// The part of a header that precedes the authenticator.
inline constexpr size_t kFixedHeaderSize = 10;
// The whole header within one machine, where the authenticator is a token; and a sealed one.
inline constexpr size_t kDatagramHeaderSize = 16;
inline constexpr size_t kSealedHeaderSize = 34;
inline constexpr size_t kHelloMacSize = 16;
// The IPv4 and UDP headers around a datagram.
inline constexpr size_t kUnderlayHeaderSize = 28;
inline constexpr uint8_t kSessionHintCount = 64;

enum class DatagramKind : uint8_t { kHello, kRecords, kSizeMessage, kRepeatedRecords };
// Repetition N of the kRecords datagram S has its payload, and the sequence S * kRepeatStride + N.
inline constexpr uint64_t kRepeatStride = 64;

// All zero if absent.
using Nonce = std::array<uint8_t, 16>;

// core/link/session.h explains the fields.
struct HelloNonces {
  bool is_session_ended = false;
  Nonce offer{};
  Nonce echoed_offer{};
  Nonce sender_nonce{};
  Nonce receiver_nonce{};
};

// A view of a hello with a valid checksum. If its version is not kWireVersion, the rest is empty.
struct Hello {
  uint8_t version = kWireVersion;
  HelloNonces nonces;
  Bytes terms;
  Bytes authenticated_bytes;
  Bytes mac;
};

// The fixed header of a datagram within a session.
struct RecordsHeader {
  DatagramKind kind = DatagramKind::kRecords;
  // Below kSessionHintCount. It tells most datagrams of other sessions from damaged ones.
  uint8_t session_hint = 0;
  // Counts the session's datagrams of this kind and direction. The wire carries the low 32 bits;
  // see DatagramProtector::MaskSequence.
  uint64_t sequence = 0;
  uint16_t continuation_size = 0;
};

// Consecutive datagrams for one link, as a gather list. Every datagram but the last has
// `datagram_size` bytes, as UDP GSO requires, and every datagram starts a new piece.
struct DatagramBatch {
  static constexpr size_t kMaxDatagramCount = 64;  // UDP_MAX_SEGMENTS.
  static constexpr size_t kMaxPieceCount = 1024;   // IOV_MAX.
  static constexpr size_t kMaxSize = 65535 - kUnderlayHeaderSize;

  [[nodiscard]] size_t GetDatagramCount() const {
    return (size + datagram_size - 1) / datagram_size;
  }

  std::span<const iovec> pieces;
  size_t size = 0;
  size_t datagram_size = 0;
  // It holds only a routine probe, which the receiver may leave for its next batch.
  bool is_deferrable = false;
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

// Returns a hello up to its MAC, padded so that the finished one has at least `min_size` bytes.
std::vector<uint8_t> StartHello(PortIndex receiver_port, const HelloNonces& nonces, Bytes terms,
                                size_t min_size);
// Appends `mac` and the checksum.
void FinishHello(Bytes mac, std::vector<uint8_t>& hello);
void WriteRecordsHeader(PortIndex receiver_port, const RecordsHeader& header, uint8_t* destination);

// XXH3-64, which detects accidental changes only.
uint64_t ComputeChecksum(Bytes bytes, uint64_t seed);

inline bool IsHello(Bytes datagram) {
  return datagram.size() > 1 && datagram[1] == static_cast<uint8_t>(DatagramKind::kHello);
}
std::variant<IgnoreReason, Hello, RecordsHeader> ParseDatagram(Bytes datagram);

}  // namespace suvi
