#pragma once

#include <vector>

#include "core/runtime/switch_context.h"

namespace suvi {

// Charges each packet in custody to its host port's share, or to the hold buffer, which takes the
// packets of stalled channels so that they do not block their senders' other traffic.
class IngressBuffers {
 public:
  explicit IngressBuffers(SwitchContext& context)
      : context_(context), ports_(context.config.host_ports.size()) {}

  [[nodiscard]] size_t GetPacketCount(HostPortIndex port) const { return ports_[port].count; }
  [[nodiscard]] bool HasRoom(HostPortIndex port) const {
    return ports_[port].count < context_.limits.ingress_buffer;
  }

  // For a host that cannot be paused: the last quarter of its share is kept for flows that have
  // less than the average in it.
  [[nodiscard]] bool HasRoomForFlow(HostPortIndex port, uint32_t flow_hash) const {
    const Port& state = ports_[port];
    return 4 * state.count < 3 * context_.limits.ingress_buffer ||
           (HasRoom(port) &&
            state.flow_counts[flow_hash % kFlowBucketCount] * state.flow_count < state.count);
  }

  void Charge(const Packet& packet) {
    Port& port = ports_[packet.source_port];
    ++port.count;
    port.flow_count += port.flow_counts[packet.flow_hash % kFlowBucketCount]++ == 0 ? 1 : 0;
  }

  // Does nothing if the packet is there already or the hold buffer is full.
  void MoveToHoldBuffer(Packet& packet) {
    if (packet.is_in_hold_buffer || hold_count_ == context_.limits.hold_buffer) return;
    Refund(packet);
    packet.is_in_hold_buffer = true;
    ++hold_count_;
  }

  // Ends custody of the packet, and adds it to `outcome`.
  void Release(Packet* packet, Counter& outcome) {
    Refund(*packet);
    outcome.Add();
    context_.pool.Release(packet);
  }

 private:
  static constexpr size_t kFlowBucketCount = 256;

  struct Port {
    size_t count = 0;
    size_t flow_count = 0;
    std::array<uint32_t, kFlowBucketCount> flow_counts{};
  };

  void Refund(const Packet& packet) {
    if (packet.is_in_hold_buffer) {
      --hold_count_;
      return;
    }
    Port& port = ports_[packet.source_port];
    --port.count;
    port.flow_count -= --port.flow_counts[packet.flow_hash % kFlowBucketCount] == 0 ? 1 : 0;
  }

  SwitchContext& context_;
  std::vector<Port> ports_;
  size_t hold_count_ = 0;
};

}  // namespace suvi
