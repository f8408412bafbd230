// What a ToR passes to its successor: the least state that keeps order, custody and exact counters.
// Windows, round trips and timers start afresh, and the ingress ToRs resend the copies that waited
// for a predecessor here. Hosts are named by rack and port, so the successor's configuration may
// differ. Every Bytes member points into memory that must stay unchanged until the import.
#pragma once

#include <vector>

#include "base/units.h"
#include "core/config/address_plan.h"

namespace suvi {

struct IngressPacketState {
  // Empty in a placeholder.
  Bytes ip_packet;
  uint32_t flow_hash = 0;
  bool is_fragment = false;
  HostPortIndex source_port = 0;
  // Zero until the first transmission.
  uint64_t sequence = 0;
  uint64_t predecessor = 0;
};

struct IngressChannelState {
  HostLocation destination;
  // As in ChannelIdentity.
  uint64_t next_sequence = 1;
  Incarnation target = 0;
  Incarnation advertised = 0;
  // The transmitted ones by sequence, and then the others in the order of their queue.
  std::vector<IngressPacketState> packets;
};

struct IngressState {
  // No channel has used this sequence, not even one whose destination has been removed.
  uint64_t unused_sequence = 1;
  // Those that have ever had a packet.
  std::vector<IngressChannelState> channels;
};

// A released packet, or with `owner` zero the payload of a gateway frame.
struct EgressPacketState {
  Bytes ip_packet;
  uint32_t flow_hash = 0;
  bool is_fragment = false;
  RackId source_rack = 0;
  Incarnation owner = 0;
  uint64_t sequence = 0;
};

struct EgressChannelState {
  RackId source_rack = 0;
  Incarnation owner = 0;
  uint64_t cumulative = 0;
  // Above `cumulative`.
  std::vector<uint64_t> resolved_sequences;
};

struct EgressPortState {
  uint32_t progress_count = 0;
  // Copies that waited for a predecessor. The successor counts them as discarded.
  uint64_t held_count = 0;
  // Those that have an owner.
  std::vector<EgressChannelState> channels;
  std::vector<EgressPacketState> queue;
};

struct StagedFrameState {
  MacAddress destination_mac{};
  uint16_t ether_type = 0;
  EgressPacketState packet;
};

struct HostPortState {
  bool is_connected = false;
  MacAddress host_mac{};
  // In the order of writing. The first may be partly written.
  std::vector<StagedFrameState> staged_frames;
  EgressPortState egress;
};

// Empty for a switch that is not a ToR.
struct EdgeState {
  // Calls `visit` for each Bytes member of `state`, always in the same order.
  template <typename State, typename Visitor>
  static void ForEachPacket(State& state, Visitor visit) {
    for (auto& channel : state.ingress.channels) {
      for (auto& packet : channel.packets) visit(packet.ip_packet);
    }
    for (auto& port : state.host_ports) {
      for (auto& frame : port.staged_frames) visit(frame.packet.ip_packet);
      for (auto& packet : port.egress.queue) visit(packet.ip_packet);
    }
  }

  Ipv4Address gateway_address = 0;
  RackId rack = 0;
  Incarnation incarnation = 0;
  // Reports that are on their way echo this clock, so the successor continues it.
  uint32_t timestamp = 0;
  IngressState ingress;
  std::vector<HostPortState> host_ports;
};

}  // namespace suvi
