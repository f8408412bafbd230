#pragma once

#include <cmath>
#include <vector>

#include "core/runtime/switch_context.h"

namespace suvi {

// Charges each packet in custody to its host port's ingress buffer, or to the port's share of the
// hold buffer, which takes the packets of stalled channels so that they do not block their sender's
// other traffic. No port's backlog takes room from another port.
class IngressBuffers {
 public:
  explicit IngressBuffers(SwitchContext& context)
      : context_(context), ports_(context.config.host_ports.size()) {
    for (size_t index = 0; index < ports_.size(); ++index) {
      ports_[index].free_hold_count = (context.limits.hold_buffer + index) / ports_.size();
    }
  }

  [[nodiscard]] size_t GetPacketCount(HostPortIndex port) const { return ports_[port].count; }
  // At least the packets from this one's port to its destination, without the hold buffer.
  [[nodiscard]] size_t GetBacklog(const Packet& packet) const {
    return ports_[packet.source_port].destination_counts[GetDestinationBucket(packet)];
  }
  [[nodiscard]] bool HasCapacity(HostPortIndex port) const {
    return ports_[port].charge < GetCapacity();
  }

  // For a host that cannot be paused: the last quarter of its buffer is kept for flows that have
  // less than the average in it.
  [[nodiscard]] bool HasCapacityForFlow(HostPortIndex port, uint32_t flow_hash) const {
    const Port& state = ports_[port];
    return 4 * state.charge < 3 * GetCapacity() ||
           (HasCapacity(port) &&
            state.flow_counts[flow_hash % kFlowBucketCount] * state.flow_count < state.count);
  }

  // The buffer holds `scale` times as many packets of a path that needs them; see GetBufferScale.
  void Charge(Packet& packet, double scale) {
    Port& port = ports_[packet.source_port];
    packet.buffer_charge = kFullCharge;
    if (scale > 1) {
      packet.buffer_charge = static_cast<uint8_t>(
          std::ceil(kFullCharge / std::min(scale, context_.limits.max_ingress_scale)));
    }
    port.charge += packet.buffer_charge;
    ++port.count;
    ++port.destination_counts[GetDestinationBucket(packet)];
    port.flow_count += port.flow_counts[packet.flow_hash % kFlowBucketCount]++ == 0 ? 1 : 0;
  }

  // Does nothing if the packet is there already, or its port's share is full.
  void MoveToHoldBuffer(Packet& packet) {
    size_t& free_count = ports_[packet.source_port].free_hold_count;
    if (packet.is_in_hold_buffer || free_count == 0) return;
    DecrementOccupancy(packet);
    packet.is_in_hold_buffer = true;
    --free_count;
  }

  // Ends custody of the packet, and adds it to `outcome`.
  void Release(Packet* packet, Counter& outcome) {
    DecrementOccupancy(*packet);
    outcome.Add();
    context_.pool.Release(packet);
  }

 private:
  static constexpr size_t kFlowBucketCount = 256;
  static constexpr size_t kDestinationBucketCount = 64;
  // The fixed-point unit of one packet.
  static constexpr uint8_t kFullCharge = 128;

  struct Port {
    size_t count = 0;
    size_t charge = 0;
    size_t free_hold_count = 0;
    size_t flow_count = 0;
    std::array<uint32_t, kFlowBucketCount> flow_counts{};
    std::array<uint32_t, kDestinationBucketCount> destination_counts{};
  };

  [[nodiscard]] size_t GetDestinationBucket(const Packet& packet) const {
    return context_.config.addresses.GetHostIndex(packet.destination) % kDestinationBucketCount;
  }

  [[nodiscard]] size_t GetCapacity() const { return context_.limits.ingress_buffer * kFullCharge; }

  void DecrementOccupancy(const Packet& packet) {
    Port& port = ports_[packet.source_port];
    if (packet.is_in_hold_buffer) {
      ++port.free_hold_count;
      return;
    }
    port.charge -= packet.buffer_charge;
    --port.count;
    --port.destination_counts[GetDestinationBucket(packet)];
    port.flow_count -= --port.flow_counts[packet.flow_hash % kFlowBucketCount] == 0 ? 1 : 0;
  }

  SwitchContext& context_;
  std::vector<Port> ports_;
};

}  // namespace suvi
