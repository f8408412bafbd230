// A heartbeat datagram. Integers are big-endian.
//
//   version:1 kind=4:1 receiver_port:2 flags:1 session_tag:4 timestamp:8 echo:8 echo_delay:3 mac:8
//
// core/link/heartbeat_agent.h explains the fields.
#pragma once

#include "core/wire/byte_io.h"
#include "core/wire/datagram.h"

namespace suvi {

// Byte 1. No datagram of a session has it, because its two low bits are those of a hello.
inline constexpr uint8_t kHeartbeatKind = 4;
inline constexpr size_t kHeartbeatBodySize = 28;
inline constexpr size_t kHeartbeatMacSize = 8;
inline constexpr size_t kHeartbeatSize = kHeartbeatBodySize + kHeartbeatMacSize;
inline constexpr uint32_t kMaxHeartbeatEchoDelay = (1 << 24) - 1;

using HeartbeatBytes = std::array<uint8_t, kHeartbeatSize>;

// Times are in microseconds.
struct Heartbeat {
  bool operator==(const Heartbeat&) const = default;

  // The sender's batches are late, and it requests an answer.
  bool is_late = false;
  // The sender has long had no echo on this link.
  bool is_unanswered = false;
  // Zero if the sender has no session.
  uint32_t session_tag = 0;
  uint64_t timestamp = 0;
  // The last timestamp that the sender has received, and the time since then, which saturates.
  uint64_t echo = 0;
  uint32_t echo_delay = 0;
  // The sender's batches have recently been on time.
  bool is_timely = false;
};

inline bool IsHeartbeat(Bytes datagram) {
  return datagram.size() > 1 && datagram[0] == kWireVersion && datagram[1] == kHeartbeatKind;
}

// Leaves the MAC zero.
inline HeartbeatBytes WriteHeartbeat(PortIndex receiver_port, const Heartbeat& heartbeat) {
  HeartbeatBytes bytes{};
  ByteWriter writer(bytes.data());
  writer.Write<uint8_t>(kWireVersion);
  writer.Write<uint8_t>(kHeartbeatKind);
  writer.Write<uint16_t>(receiver_port);
  writer.Write<uint8_t>((heartbeat.is_late ? 1 : 0) | (heartbeat.is_unanswered ? 2 : 0) |
                        (heartbeat.is_timely ? 4 : 0));
  writer.Write<uint32_t>(heartbeat.session_tag);
  writer.Write<uint64_t>(heartbeat.timestamp);
  writer.Write<uint64_t>(heartbeat.echo);
  writer.Write<uint8_t>(heartbeat.echo_delay >> 16);
  writer.Write<uint16_t>(heartbeat.echo_delay);
  return bytes;
}

// Does not check the MAC.
inline std::variant<IgnoreReason, Heartbeat> ParseHeartbeat(Bytes datagram) {
  if (datagram.size() != kHeartbeatSize || !IsHeartbeat(datagram)) return IgnoreReason::kMalformed;
  ByteReader reader(datagram.subspan(4));
  const auto flags = reader.Read<uint8_t>();
  Heartbeat heartbeat{(flags & 1) != 0, (flags & 2) != 0, reader.Read<uint32_t>(),
                      reader.Read<uint64_t>(), reader.Read<uint64_t>()};
  heartbeat.echo_delay = uint32_t{reader.Read<uint8_t>()} << 16;
  heartbeat.echo_delay |= reader.Read<uint16_t>();
  heartbeat.is_timely = (flags & 4) != 0;
  return heartbeat;
}

}  // namespace suvi
