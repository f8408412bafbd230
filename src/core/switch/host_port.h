#pragma once

#include <limits>
#include <map>

#include "core/gateway/ipv6_gateway.h"
#include "core/gateway/loop_filter.h"
#include "core/gateway/neighbor.h"
#include "core/gateway/reply_permits.h"
#include "core/switch/client_history.h"
#include "core/switch/host_links.h"
#include "core/switch/rack_echo.h"
#include "core/transport/egress.h"
#include "core/transport/ingress.h"

namespace suvi {

// One host's Ethernet port on a ToR: it sorts incoming frames between the gateway and the ingress
// channels, and frames what the gateway and the egress channels have for the host.
class HostPort {
 public:
  HostPort(SwitchContext& context, HostPortIndex index, HostLinks& host_links, Ingress& ingress,
           Egress& egress, RackEcho& echo);

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  void SetConnected(bool is_connected);
  void HandleStall(Duration duration);
  void RecordProgress();
  // For a port that joins the TCP segments of one write: lets frames wait for the rest of theirs.
  void SetCoalescing(bool is_coalescing);

  // For a port with one queue, which is paused while the class of its latest packet is.
  [[nodiscard]] bool CanAcceptFrame() const {
    if (!last_class_) return GetAcceptedClasses() == kAllClasses;
    return CanAcceptAnyClass() && ingress_.ledger().HasCapacity(index_, *last_class_);
  }
  [[nodiscard]] ClassSet GetAcceptedClasses() const;
  // For a port that can keep one destination's frames back.
  [[nodiscard]] bool CanAcceptFrameFor(IpAddress destination, TrafficClass traffic_class) const {
    const std::optional<HostLocation> host = context_.config.addresses.FindOwner(destination);
    return !host || ingress_.HasCapacity(index_, {*host, traffic_class});
  }
  // The batch ends while the host link's rate or a full buffer holds the input back.
  void RecordInputWait() { ingress_.RecordInputWait(index_); }
  void RequestSpace() { ingress_.RequestSpace(index_); }
  // Stale input is that of a host that has left. It is forwarded, but its MAC address is ignored.
  void SetInputStale(bool is_stale) { is_input_stale_ = is_stale; }
  // One commit counts the frame in rx_frames and rx_bytes, and accepts or refuses it.
  // With a `packet_count` above 1, its packet is a valid run, and ReserveRunSlot has returned true.
  void HandleFrame(Bytes frame, size_t packet_count = 1);
  bool ReserveRunSlot() { return context_.custody->ReserveRunSlot(); }
  // A run is a small part of its channel's window, so a slow or lossy path gets single packets.
  size_t GetMaxRunPacketCount(IpAddress destination, TrafficClass traffic_class);
  // For a frame of the connected host that HandleFrame cannot take yet.
  void LearnMacAddress(Bytes frame);
  // Answers a packet of this host with an ICMP error, within a rate limit.
  void SendHostUnreachable(const Packet& packet);
  // Sends the host an ICMP echo request from the address of `source`. RackEcho gets the reply.
  void SendEchoRequest(HostLocation source, TimePoint send_time);

  // Only with IPv6. Sends an unsolicited router advertisement.
  void AdvertiseIfDue();

  // Writes what the host link allows, and returns when there is more to write.
  TimePoint Transmit();

  [[nodiscard]] HostConnectionState GetConnectionState() const;
  // For a host that has stayed connected since the previous process.
  void RestoreConnection();

 private:
  // True while a further reply would be discarded, although the host takes what is written.
  [[nodiscard]] bool MustWriteReplies() const {
    return staged_gateway_count_ == SwitchLimits::kGatewayBuffer && is_connected_ &&
           !is_write_blocked_ && !resume_time_;
  }
  [[nodiscard]] bool CanAcceptAnyClass() const {
    return !MustWriteReplies() && context_.custody->HasPacketSlotFor(index_);
  }
  void DispatchFrame(Bytes frame);
  void Refuse(RefusalReason reason) {
    transaction_.Count(context_.counters.refused[reason], input_packet_count_);
    transaction_.Count(context_.counters.host_ports[index_].refused, input_packet_count_);
  }
  void HandleArp(Bytes arp);
  void HandleDhcpPacket(IpPacket packet);
  void HandleIpv4Packet(IpPacket packet, Bytes source_mac);
  // Accepts a packet of a valid source, or drops it.
  void ForwardPacket(IpPacket packet, Bytes source_mac);
  // For a `source` other than the host's own address. It may use up the permit of a stored frame.
  bool AcceptSource(IpAddress source);
  void PermitReplies(const Packet& packet);
  void HandleGatewayPacket(IpPacket packet, Bytes source_mac);
  void SendIcmpError(IcmpError error, IpPacket cause, Bytes destination_mac);
  void HandleEchoReply(IpAddress destination, TimePoint send_time);
  // These take the MAC address in an announcement, and the source of another frame; see Neighbor.
  void AnnounceNeighbor(Bytes mac, bool defers_request = true);
  void ObserveNeighbor(Bytes mac, bool defers_request = true);
  void ConfirmNeighbor(const MacAddress& address, bool defers_request);
  void ResetNeighbor();
  // Queues what `write` puts into a buffer, if anything. Returns whether it wrote anything.
  template <typename Writer>
  bool SendGatewayFrame(Bytes destination_mac, uint16_t ether_type, Writer write);
  // Reserves the link's time. WriteHeader must follow.
  void Stage(Packet* packet);
  void WriteHeader(const Packet& packet, Bytes destination_mac, uint16_t ether_type);
  // Stages the egress's packets while staged_ has less than `max_size` bytes.
  void StagePackets(double max_size);
  [[nodiscard]] bool HasPackets() const { return !unstaged_.empty() || egress_.HasPackets(index_); }
  void RequestNeighborIfDue();
  // Sends an ARP request if one is due. Returns the time from which packets may be staged.
  TimePoint ResolveNeighbor();
  void HandleResolutionTimeout();
  // Whether the host link has finished serializing the staged `packet`.
  [[nodiscard]] bool HasCrossedLink(const Packet& packet) const {
    return packet.ready_time <= context_.now;
  }
  // Returns until when staged frames, none of which completes a segment, wait for later ones.
  [[nodiscard]] TimePoint GetCoalescingDeadline(Rate rate) const;
  size_t WriteStagedFrames(size_t max_frame_count);
  void DiscardAbandonedFrames();

  // These are in host_port_ipv6.cc.
  [[nodiscard]] Ipv6Gateway GetIpv6Gateway() const {
    return {context_.config.addresses, {context_.config.id, index_}, context_.limits.host_mtu};
  }
  void HandleIpv6Packet(Bytes bytes, Bytes source_mac);
  void HandleDiscoveryPacket(IpPacket packet, Bytes source_mac);
  void LearnFromIpv6Packet(Bytes bytes, Bytes source_mac);
  void LearnIpv6Address(const DiscoveryMessage& message);
  void LearnIpv6Address(IpAddress address, Bytes mac, bool is_announcement);
  void ChooseSolicitedAddress();
  void StartStationSearch();
  void SendNeighborSolicitation();
  void SendRouterAdvertisement(const MacAddress& destination);

  SwitchContext& context_;
  Transaction& transaction_;
  HostLinks& host_links_;
  Ingress& ingress_;
  Egress& egress_;
  RackEcho& echo_;
  HostPortIndex index_;
  Gateway gateway_;
  // Empty before this process has accepted a packet.
  std::optional<TrafficClass> last_class_;
  bool is_connected_ = false;
  bool is_coalescing_ = false;
  bool is_input_stale_ = false;
  // Of the frame that HandleFrame has.
  uint8_t input_packet_count_ = 1;
  // The host could take no frame at the last Transmit, and when it last became able to.
  bool was_host_unavailable_ = false;
  TimePoint available_time_;
  // Nothing is written before this time; see HandleStall.
  std::optional<TimePoint> resume_time_;
  // The port has refused the first staged frame.
  bool is_write_blocked_ = false;
  ClientHistory history_;
  Neighbor neighbor_;
  // No error of a kind is sent before its time.
  std::map<IcmpError, TimePoint> next_error_times_;
  LoopFilter loop_filter_;
  // Packets that were staged for an earlier connection, and precede those of `egress_`.
  PacketQueue unstaged_;
  // Frames in the order in which they are written.
  PacketQueue staged_;
  size_t staged_byte_count_ = 0;
  size_t staged_gateway_count_ = 0;
  // Echo requests without a reply. It bounds the control records that the host can cause.
  size_t pending_echo_count_ = 0;
  ReplyPermits reply_permits_{context_.config.settings.hold_timeout};
  // Of the IPv6 address for which the port solicits.
  uint64_t station_interface_id_ = AddressPlan::kHostInterfaceId;
  // This process has had a frame from the neighbor.
  bool is_station_confirmed_ = false;
  // No address of the host in the port's prefix is known; see Ipv6Gateway::WriteStationSearch.
  bool is_searching_station_ = false;
  // Frames with the MAC address of an earlier connection may still wait in the host.
  bool has_earlier_neighbor_ = false;
  TimePoint next_advertisement_time_ = TimePoint::min();
};

template <typename Writer>
bool HostPort::SendGatewayFrame(Bytes destination_mac, uint16_t ether_type, Writer write) {
  Packet* packet = context_.pool.Allocate();
  packet->ip_size = write(packet->ip_packet());
  if (packet->ip_size == 0) {
    context_.pool.Release(packet);
    return false;
  }
  if (staged_gateway_count_ == SwitchLimits::kGatewayBuffer) {
    context_.Discard(packet, DiscardReason::kGatewayFrame);
  } else {
    ++staged_gateway_count_;
    Stage(packet);
    WriteHeader(*packet, destination_mac, ether_type);
  }
  return true;
}

}  // namespace suvi
