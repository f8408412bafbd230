#pragma once

#include <limits>

#include "core/gateway/gateway.h"
#include "core/link/physical_layer.h"
#include "core/transport/egress.h"
#include "core/transport/ingress.h"

namespace suvi {

// One host's Ethernet port on a ToR: it sorts incoming frames between the gateway and the ingress
// channels, and frames what the gateway and the egress channels have for the host.
class HostPort {
 public:
  HostPort(SwitchContext& context, HostPortIndex index, PhysicalLayer& physical_layer,
           Ingress& ingress, Egress& egress);

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  void SetConnected(bool is_connected);
  void SetIsTap(bool is_tap) { is_tap_ = is_tap; }

  // Call at the end of a batch. An overloaded ToR limits what a stream port delivers in the next.
  void RenewInputBudget() {
    input_budget_ = context_.overload.GetInputBudget(context_.config.host_ports[index_].rate);
  }
  [[nodiscard]] bool CanAcceptFrame() const {
    return is_tap_ || (input_budget_ > 0 && ingress_.buffers().HasRoom(index_));
  }
  void HandleFrame(Bytes frame);

  // Writes what the host link allows, and returns when there is more to write.
  TimePoint Transmit();

 private:
  void HandleIpPacket(Ipv4Packet packet);
  void DropPacket(Ipv4Packet packet, LossReason reason, IcmpError error);
  // Queues what `write` puts into a buffer, if anything. Returns whether it wrote anything.
  template <typename Writer>
  bool SendGatewayFrame(uint16_t ether_type, Writer write);
  void Stage(Packet* packet, uint16_t ether_type);
  // Returns false while packets should wait for the answer to an ARP request.
  bool ResolveMac();
  // Whether the host link has finished serializing the staged `packet`.
  [[nodiscard]] bool HasCrossedLink(const Packet& packet) const {
    return packet.ready_time <= context_.driver_time;
  }
  size_t WriteStagedFrames();

  SwitchContext& context_;
  PhysicalLayer& physical_layer_;
  Ingress& ingress_;
  Egress& egress_;
  HostPortIndex index_;
  Gateway gateway_;
  bool is_connected_ = false;
  bool is_tap_;
  double input_budget_ = std::numeric_limits<double>::infinity();
  // Broadcast until the host has sent a frame.
  MacAddress host_mac_ = kBroadcastMac;
  // When the first and the next ARP request of this connection are sent.
  std::optional<TimePoint> first_arp_time_;
  TimePoint next_arp_time_;
  // Frames in the order in which they are written. The first may be partly written.
  PacketQueue staged_;
  size_t staged_byte_count_ = 0;
  size_t staged_gateway_count_ = 0;
};

}  // namespace suvi
