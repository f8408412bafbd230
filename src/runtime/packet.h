#pragma once

#include <optional>

#include "base/intrusive_queue.h"
#include "base/object_pool.h"
#include "base/port_set.h"
#include "base/switch_counters.h"
#include "wire/data_record.h"

namespace suvi {

// A switch's decision for one copy.
struct HopChoice {
  PortIndex port = 0;
  std::optional<FallbackReason> fallback;
};

// What the ingress ToR knows about the latest copy of a packet that it has sent.
enum class SendState : uint8_t { kInFlight, kReceived, kLost };

// A buffer with its metadata. A packet is copied into it once, and written to a socket from it.
// The buffer holds a record in transit, or an IP packet with room for headers and trailers.
struct Packet {
  static constexpr size_t kHeadroom = kMaxDataHeaderSize;

  uint8_t* buffer() { return reinterpret_cast<uint8_t*>(this + 1); }
  uint8_t* ip_packet() { return buffer() + kHeadroom; }

  // The bytes to send: a record in a link queue, or a frame for a host.
  MutableBytes output() { return {buffer() + output_offset, output_size}; }
  // Sets the output to the IP packet and the `header_size` bytes in front of it.
  void SetOutputWithHeader(size_t header_size) {
    output_offset = kHeadroom - header_size;
    output_size = header_size + ip_size;
  }

  // The link of whichever queue holds the packet, and when the packet entered that queue.
  Packet* next = nullptr;
  TimePoint queue_time;
  uint16_t output_offset = 0;
  uint16_t output_size = 0;
  // An ingress channel and a link queue can hold the same packet.
  uint8_t reference_count = 1;
  // Selects the pool that the packet returns to.
  bool is_small = false;
  HopChoice hop;
  PortSet usable_ports;

  // At the edge.
  uint64_t sequence = 0;
  uint64_t predecessor = 0;
  uint32_t flow_hash = 0;
  uint16_t ip_size = 0;
  bool is_fragment = false;

  // At the ingress ToR.
  HostPortIndex source_port = 0;
  Packet* next_sent = nullptr;
  Packet* next_unreceived = nullptr;
  TimePoint send_time;
  SendState send_state = SendState::kInFlight;
  bool is_retransmitted = false;
  bool is_in_hold_buffer = false;

  // At the egress ToR. A frame that the gateway made has no owner.
  RackId source_rack = 0;
  Incarnation owner = 0;
};

using PacketQueue = IntrusiveQueue<Packet, &Packet::next>;

class PacketPool {
 public:
  PacketPool(size_t capacity, size_t buffer_size)
      : slots_(capacity, buffer_size), small_slots_(capacity, kSmallBufferSize) {}

  Packet* Allocate() { return slots_.Create(); }

  // Returns a packet whose buffer may be as short as `buffer_size`.
  Packet* Allocate(size_t buffer_size) {
    if (buffer_size > kSmallBufferSize) return Allocate();
    Packet* packet = small_slots_.Create();
    packet->is_small = true;
    return packet;
  }

  Packet* CopyIpPacket(Bytes ip_packet) {
    Packet* packet = Allocate(Packet::kHeadroom + ip_packet.size() + kMaxVisitedSize);
    std::copy(ip_packet.begin(), ip_packet.end(), packet->ip_packet());
    packet->ip_size = ip_packet.size();
    return packet;
  }

  void Release(Packet* packet) {
    if (--packet->reference_count == 0) (packet->is_small ? small_slots_ : slots_).Destroy(packet);
  }

 private:
  // Small packets in slots of their own occupy a fifth of the pages; see journal/switch-cost.md.
  static constexpr size_t kSmallBufferSize = 320 - sizeof(Packet);

  ObjectPool<Packet> slots_;
  ObjectPool<Packet> small_slots_;
};

}  // namespace suvi
