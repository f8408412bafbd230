#include "lab/workload/host_frames.h"

#include <arpa/inet.h>

#include <cstring>

#include "base/random.h"
#include "core/gateway/gateway.h"
#include "core/wire/flow_hash.h"

namespace suvi {
namespace {

constexpr size_t kEthernetBytes = kFrameHeaderBytes - kPacketHeaderBytes;
constexpr size_t kIpBytes = 20;
constexpr size_t kArpBytes = 28;
constexpr size_t kNoticeBytes = kNoticeFrameBytes - kFrameHeaderBytes;
constexpr uint16_t kIpType = 0x0800;
constexpr uint16_t kArpType = 0x0806;
constexpr uint8_t kVersionAndLength = 0x45;
constexpr uint32_t kArpOverEthernet = 0x00010800;
constexpr uint32_t kArpRequest = 0x06040001;  // Address lengths and operation.
constexpr uint32_t kArpReply = 0x06040002;

// Byte offsets from the start of the IP header.
constexpr size_t kTotalLengthOffset = 2;
constexpr size_t kIdentificationOffset = 4;
constexpr size_t kFragmentOffset = 6;
constexpr size_t kProtocolOffset = 9;
constexpr size_t kChecksumOffset = 10;
constexpr size_t kSourceOffset = 12;
constexpr size_t kDestinationOffset = 16;
constexpr size_t kPortsOffset = 20;
constexpr size_t kUdpLengthOffset = 24;

constexpr uint32_t kFirstFlowPort = 1024;
constexpr uint64_t kFlowPortCount = 65536 - kFirstFlowPort;
constexpr uint64_t kPortPairCount = kFlowPortCount * kFlowPortCount;
constexpr uint32_t kNoticePort = kFirstFlowPort - 1;

constexpr uint32_t GetNoticePorts(uint8_t dscp) { return kNoticePort << 16 | (kNoticePort - dscp); }

// Payloads are slices of one table that stays in the L1 cache; this many slices differ.
constexpr size_t kPatternCount = 8192;
constexpr size_t kSequenceBytes = 2;
constexpr size_t kSendTimeBytes = 4;
// Leaves two pattern bytes, which reveal a corrupted send time.
constexpr size_t kMinTimedPayload = 8;

uint16_t Load16(const uint8_t* data) { return data[0] << 8 | data[1]; }
uint32_t Load32(const uint8_t* data) { return uint32_t{Load16(data)} << 16 | Load16(data + 2); }

void Store16(uint8_t* data, uint16_t value) {
  value = htons(value);
  std::memcpy(data, &value, sizeof(value));
}

void Store32(uint8_t* data, uint32_t value) {
  value = htonl(value);
  std::memcpy(data, &value, sizeof(value));
}

uint8_t GetDscp(Bytes packet) { return packet[1] >> 2; }

// RFC 1071. The result is zero for a header whose checksum field is correct.
uint16_t ComputeIpChecksum(const uint8_t* header) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < kIpBytes; offset += 2) sum += Load16(header + offset);
  sum = (sum & 0xffff) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

MacAddress GetHostMac(HostIndex host) {
  MacAddress mac = {0x02, 0x48};
  Store32(&mac[2], host);
  return mac;
}

void WriteEthernet(const MacAddress& destination, HostIndex source, uint16_t type, uint8_t* frame) {
  std::ranges::copy(destination, frame);
  std::ranges::copy(GetHostMac(source), frame + 6);
  Store16(frame + 12, type);
}

uint16_t ComputeNoticeCheck(const Notice& notice) {
  return MixBits(MixBits(uint64_t{notice.subject} << 32 | notice.value) +
                 static_cast<uint64_t>(notice.kind));
}

// The UDP length matches the IP length, and the UDP checksum is still zero.
bool HasIntactUdpHeader(Bytes packet) {
  return Load32(&packet[kUdpLengthOffset]) == (packet.size() - kIpBytes) << 16;
}

}  // namespace

FrameCodec::FrameCodec(const Topology& topology, const FlowTable& flows, uint64_t run_id)
    : addresses_(topology.addresses),
      classes_(topology.classes),
      flows_(flows),
      patterns_(kPatternCount + kMaxHostMtu) {
  Random random(run_id);
  run_key_ = random();
  port_offset_ = random() % kPortPairCount;
  for (uint8_t& byte : patterns_) byte = random();
  const auto highest_flow = std::ranges::min_element(
      flows.flows(), {}, [&](const Flow& flow) { return classes_.dscp_classes[flow.dscp]; });
  if (flows.size() > 0) signal_dscp_ = highest_flow->dscp;
  hosts_.resize(addresses_.host_count());
  for (size_t rack = 0; rack < addresses_.rack_count(); ++rack) {
    for (size_t port = 0; port < addresses_.GetHostCount(rack); ++port) {
      const HostLocation location{static_cast<RackId>(rack), static_cast<HostPortIndex>(port)};
      hosts_[addresses_.GetHostIndex(location)] = {addresses_.GetHostAddress(location),
                                                   location.rack};
    }
  }
}

uint32_t FrameCodec::GetPorts(FlowIndex flow) const {
  const uint64_t pair = (flow + port_offset_) % kPortPairCount;
  return (kFirstFlowPort + pair % kFlowPortCount) << 16 | (kFirstFlowPort + pair / kFlowPortCount);
}

FlowKey FrameCodec::MakeKey(HostIndex source, HostIndex destination, uint32_t ports) const {
  return {hosts_[source].address, hosts_[destination].address, static_cast<uint16_t>(ports >> 16),
          static_cast<uint16_t>(ports), IPPROTO_UDP};
}

uint32_t FrameCodec::GetFlowHash(FlowIndex flow) const {
  return HashFlow(MakeKey(flows_[flow].source, flows_[flow].destination, GetPorts(flow)));
}

uint32_t FrameCodec::GetNoticeHash(Ipv4Address source, Ipv4Address destination, uint8_t dscp) {
  return HashFlow(
      {source, destination, kNoticePort, static_cast<uint16_t>(GetNoticePorts(dscp)), IPPROTO_UDP});
}

TrafficClass FrameCodec::GetFlowClass(FlowIndex flow) const {
  const Flow& row = flows_[flow];
  return classes_.Classify(row.dscp, MakeKey(row.source, row.destination, GetPorts(flow)));
}

uint8_t FrameCodec::GetNoticeDscp(const Notice& notice) const {
  return notice.kind <= NoticeKind::kIncomplete ? flows_[notice.subject].dscp : signal_dscp_;
}

TrafficClass FrameCodec::GetNoticeClass(HostIndex source, const Notice& notice) const {
  if (notice.kind == NoticeKind::kQuery) return GetFlowClass(notice.subject);
  const uint8_t dscp = GetNoticeDscp(notice);
  return classes_.Classify(dscp, MakeKey(source, notice.peer, GetNoticePorts(dscp)));
}

std::optional<FlowIndex> FrameCodec::FindFlow(uint32_t ports) const {
  const uint32_t source_port = ports >> 16;
  const uint32_t destination_port = ports & 0xffff;
  if (std::min(source_port, destination_port) < kFirstFlowPort) return std::nullopt;
  const uint64_t pair =
      (destination_port - kFirstFlowPort) * kFlowPortCount + source_port - kFirstFlowPort;
  const FlowIndex flow = (pair + kPortPairCount - port_offset_) % kPortPairCount;
  return flow < flows_.size() ? std::optional(flow) : std::nullopt;
}

std::optional<FlowIndex> FrameCodec::PeekFlow(Bytes frame) const {
  if (frame.size() < kFrameHeaderBytes) return std::nullopt;
  return FindFlow(Load32(&frame[kEthernetBytes + kPortsOffset]));
}

// The mask makes even a 1-byte payload depend on its flow.
uint16_t FrameCodec::GetSequenceMask(FlowIndex flow) const { return MixBits(run_key_ + flow); }

const uint8_t* FrameCodec::GetPattern(const DataPacket& packet) const {
  const uint64_t key = MixBits(run_key_ ^ (uint64_t{packet.flow} << 32 | packet.sequence));
  return &patterns_[MixBits(key + packet.send_time_us.value_or(0)) % kPatternCount];
}

size_t FrameCodec::WriteHeaders(HostIndex source, HostIndex destination, uint32_t ports,
                                uint8_t dscp, uint16_t identification, size_t payload_size,
                                uint8_t* frame) const {
  constexpr uint16_t kDontFragment = 0x4000;
  constexpr uint16_t kTtlAndProtocol = 64 << 8 | IPPROTO_UDP;
  WriteEthernet(AddressPlan::GetGatewayMac(hosts_[source].rack), source, kIpType, frame);
  uint8_t* packet = frame + kEthernetBytes;
  Store16(packet, kVersionAndLength << 8 | dscp << 2);
  Store16(packet + kTotalLengthOffset, kPacketHeaderBytes + payload_size);
  Store16(packet + kIdentificationOffset, identification);
  Store16(packet + kFragmentOffset, kDontFragment);
  Store16(packet + kProtocolOffset - 1, kTtlAndProtocol);
  Store16(packet + kChecksumOffset, 0);
  Store32(packet + kSourceOffset, hosts_[source].address);
  Store32(packet + kDestinationOffset, hosts_[destination].address);
  Store16(packet + kChecksumOffset, ComputeIpChecksum(packet));
  Store32(packet + kPortsOffset, ports);
  Store32(packet + kUdpLengthOffset, (kPacketHeaderBytes - kIpBytes + payload_size) << 16);
  return kFrameHeaderBytes + payload_size;
}

size_t FrameCodec::WriteData(FlowIndex flow, uint32_t sequence, uint32_t send_time_us,
                             MutableBytes buffer) const {
  const Flow& row = flows_[flow];
  const size_t size = row.GetPayloadBytes(sequence);
  DataPacket packet{flow, sequence};
  if (size >= kMinTimedPayload) packet.send_time_us = send_time_us;

  uint8_t* payload = &buffer[kFrameHeaderBytes];
  std::memcpy(payload, GetPattern(packet), size);
  const uint16_t high_bits = (sequence >> 16) ^ GetSequenceMask(flow);
  payload[0] = high_bits;
  if (size > 1) payload[1] = high_bits >> 8;
  if (packet.send_time_us) Store32(payload + kSequenceBytes, send_time_us);
  return WriteHeaders(row.source, row.destination, GetPorts(flow), row.dscp, sequence, size,
                      buffer.data());
}

size_t FrameCodec::WriteNotice(HostIndex source, const Notice& notice, MutableBytes buffer) const {
  const uint8_t dscp = GetNoticeDscp(notice);
  if (notice.kind == NoticeKind::kQuery) {
    return WriteHeaders(source, notice.peer, GetPorts(notice.subject), dscp, 0, 0, buffer.data());
  }
  uint8_t* payload = &buffer[kFrameHeaderBytes];
  Store32(payload, run_key_);
  Store32(payload + 4, notice.subject);
  Store32(payload + 8, notice.value);
  Store16(payload + 12, static_cast<uint16_t>(notice.kind));
  Store16(payload + 14, ComputeNoticeCheck(notice));
  return WriteHeaders(source, notice.peer, GetNoticePorts(dscp), dscp, ComputeNoticeCheck(notice),
                      kNoticeBytes, buffer.data());
}

size_t FrameCodec::WriteArp(HostIndex source, const std::optional<ArpRequest>& request,
                            MutableBytes buffer) const {
  const ArpRequest target =
      request.value_or(ArpRequest{{}, addresses_.GetGatewayAddress(hosts_[source].rack)});
  WriteEthernet(request ? target.sender_mac : kBroadcastMac, source, kArpType, buffer.data());
  uint8_t* packet = &buffer[kEthernetBytes];
  Store32(packet, kArpOverEthernet);
  Store32(packet + 4, request ? kArpReply : kArpRequest);
  std::ranges::copy(GetHostMac(source), packet + 8);
  Store32(packet + 14, hosts_[source].address);
  std::ranges::copy(target.sender_mac, packet + 18);
  Store32(packet + 24, target.sender_address);
  return kEthernetBytes + kArpBytes;
}

ReceivedFrame FrameCodec::Parse(HostIndex receiver, Bytes frame) const {
  if (frame.size() < kEthernetBytes) return UnusableFrame::kNotIp;
  Bytes packet = frame.subspan(kEthernetBytes);
  const uint16_t type = Load16(&frame[12]);
  if (type == kArpType) return ParseArp(receiver, packet);
  // The traffic hosts send no IPv6, so the gateway has only neighbor discovery for them.
  if (type == kIpv6EtherType && !IsNeighborDiscovery(packet)) return UnusableFrame::kForeign;
  if (type != kIpType) return UnusableFrame::kNotIp;

  if (packet.size() < kIpBytes) return UnusableFrame::kCorrupted;
  if (packet[0] != kVersionAndLength) return UnusableFrame::kForeign;
  const size_t total_length = Load16(&packet[kTotalLengthOffset]);
  if (ComputeIpChecksum(packet.data()) != 0 || total_length > packet.size()) {
    return UnusableFrame::kCorrupted;
  }
  const bool is_fragment = (Load16(&packet[kFragmentOffset]) & 0x3fff) != 0;
  if (packet[kProtocolOffset] != IPPROTO_UDP || is_fragment || total_length < kPacketHeaderBytes) {
    const Ipv4Address gateway = addresses_.GetGatewayAddress(hosts_[receiver].rack);
    if (Load32(&packet[kSourceOffset]) == gateway) return UnusableFrame::kFromGateway;
    // The ToR writes such a request itself, with the address of the source host.
    const std::optional<IpPacket> parsed = IpPacket::Parse(packet);
    return parsed && Gateway::IsPingRequest(*parsed) ? UnusableFrame::kFromGateway
                                                     : UnusableFrame::kForeign;
  }
  packet = packet.first(total_length);
  return Load16(&packet[kPortsOffset]) == kNoticePort ? ParseNotice(receiver, packet)
                                                      : ParseFlowPacket(receiver, packet);
}

ReceivedFrame FrameCodec::ParseArp(HostIndex receiver, Bytes packet) const {
  if (packet.size() < kArpBytes || Load32(packet.data()) != kArpOverEthernet ||
      Load32(&packet[4]) != kArpRequest || Load32(&packet[24]) != hosts_[receiver].address) {
    return UnusableFrame::kNotIp;
  }
  ArpRequest request{.sender_address = Load32(&packet[14])};
  std::ranges::copy(packet.subspan(8, 6), request.sender_mac.begin());
  return request;
}

ReceivedFrame FrameCodec::ParseNotice(HostIndex receiver, Bytes packet) const {
  const Bytes payload = packet.subspan(kPacketHeaderBytes);
  const std::optional<HostLocation> source = addresses_.FindHost(Load32(&packet[kSourceOffset]));
  if (!source || payload.size() != kNoticeBytes ||
      Load32(payload.data()) != static_cast<uint32_t>(run_key_)) {
    return UnusableFrame::kForeign;
  }
  const uint16_t kind = Load16(&payload[12]);
  const Notice notice{static_cast<NoticeKind>(kind), addresses_.GetHostIndex(*source),
                      Load32(&payload[4]), Load32(&payload[8])};
  if (notice.kind == NoticeKind::kQuery || kind > static_cast<uint16_t>(NoticeKind::kBacklog) ||
      Load16(&payload[14]) != ComputeNoticeCheck(notice) || !HasIntactUdpHeader(packet) ||
      Load32(&packet[kPortsOffset]) != GetNoticePorts(GetDscp(packet)) ||
      Load32(&packet[kDestinationOffset]) != hosts_[receiver].address) {
    return UnusableFrame::kCorrupted;
  }
  return notice;
}

ReceivedFrame FrameCodec::ParseFlowPacket(HostIndex receiver, Bytes packet) const {
  const std::optional<FlowIndex> found_flow = FindFlow(Load32(&packet[kPortsOffset]));
  if (!found_flow) return UnusableFrame::kForeign;
  const FlowIndex flow = *found_flow;
  const Flow& row = flows_[flow];
  if (Load32(&packet[kSourceOffset]) != hosts_[row.source].address ||
      Load32(&packet[kDestinationOffset]) != hosts_[row.destination].address) {
    return UnusableFrame::kForeign;
  }
  if (row.destination != receiver || GetDscp(packet) != row.dscp) return UnusableFrame::kCorrupted;
  if (packet.size() == kPacketHeaderBytes && HasIntactUdpHeader(packet)) {
    return Notice{NoticeKind::kQuery, row.source, flow};
  }
  return ParseData(flow, packet);
}

DataPacket FrameCodec::ParseData(FlowIndex flow, Bytes packet) const {
  const Flow& row = flows_[flow];
  const Bytes payload = packet.subspan(kPacketHeaderBytes);
  DataPacket result{flow};
  if (payload.empty() || !HasIntactUdpHeader(packet)) return result;

  const uint16_t mask = GetSequenceMask(flow);
  uint32_t high_bits = (payload[0] ^ mask) & 0xff;
  if (payload.size() > 1) {
    high_bits |= (payload[1] << 8 ^ mask) & 0xff00;
  } else {
    // Such a packet is the flow's last, or its flow has at most 2^24 packets.
    high_bits |= (row.GetPacketCount() - 1) >> 16 & 0xff00;
  }
  result.sequence = high_bits << 16 | Load16(&packet[kIdentificationOffset]);
  if (uint64_t{result.sequence} * row.packet_bytes >= row.size_bytes ||
      payload.size() != row.GetPayloadBytes(result.sequence)) {
    return result;
  }
  size_t offset = std::min(kSequenceBytes, payload.size());
  if (payload.size() >= kMinTimedPayload) {
    result.send_time_us = Load32(&payload[offset]);
    offset += kSendTimeBytes;
  }
  result.is_intact = std::memcmp(payload.data() + offset, GetPattern(result) + offset,
                                 payload.size() - offset) == 0;
  return result;
}

}  // namespace suvi
