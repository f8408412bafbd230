#include "management/launch/echo_host.h"

#include <netinet/ip_icmp.h>

#include <algorithm>

#include "base/system_time.h"
#include "core/wire/ipv4.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr size_t kReadSize = 4096;
// Type, code and checksum. The body follows: run_id, index and the time of sending.
constexpr size_t kIcmpPrefixSize = 4;
constexpr size_t kRequestBodySize = 16;

}  // namespace

EchoHost::EchoHost(const Fabric& fabric, HostIndex host, uint32_t run_id)
    : run_id_(run_id),
      socket_(CheckSystemCall(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")),
      input_(kReadSize, malformed_count_) {
  const HostLocation location = GetHostLocation(fabric.topology(), host);
  address_ = fabric.topology().addresses.GetHostAddress(location);
  gateway_address_ = fabric.topology().addresses.GetGatewayAddress(location.rack);
  gateway_mac_ = AddressPlan::GetGatewayMac(location.rack);
  const std::string path = fabric.GetHostSocketPath(host);
  CheckSystemCall(ConnectUnixSocket(socket_, path), path.c_str());
}

void EchoHost::QueueRequest(Ipv4Address destination, uint32_t index) {
  std::array<uint8_t, kRequestBodySize> body{};
  ByteWriter writer(body.data());
  writer.Write<uint32_t>(run_id_);
  writer.Write<uint32_t>(index);
  writer.Write<uint64_t>(GetMonotonicTime().time_since_epoch().count());
  QueueMessage(destination, ICMP_ECHO, body);
}

void EchoHost::QueueMessage(Ipv4Address destination, uint8_t type, Bytes body) {
  const size_t packet_size = kMinIpv4HeaderSize + kIcmpPrefixSize + body.size();
  const size_t offset = output_.size();
  output_.resize(offset + kLengthPrefixSize + kEthernetHeaderSize + packet_size);
  ByteWriter writer(&output_[offset]);
  writer.Write<uint32_t>(kEthernetHeaderSize + packet_size);
  writer.WriteBytes(gateway_mac_);
  // A locally administered MAC address that ends in the IP address.
  writer.Write<uint16_t>(0x0200);
  writer.Write<uint32_t>(address_);
  writer.Write<uint16_t>(kIpv4EtherType);

  uint8_t* packet = &output_[output_.size() - packet_size];
  packet[kMinIpv4HeaderSize] = type;
  std::ranges::copy(body, packet + kMinIpv4HeaderSize + kIcmpPrefixSize);
  FinishIcmpPacket(address_, destination, kIcmpPrefixSize + body.size(), packet);
}

void EchoHost::Flush() {
  if (output_.empty()) return;
  const ssize_t size =
      send(socket_.get(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size > 0) output_.erase(output_.begin(), output_.begin() + size);
}

void EchoHost::AddToPoll(PollSet& poll_set) {
  events_ = 0;
  if (socket_.is_open()) poll_set.Add(socket_, POLLIN, events_);
}

void EchoHost::ReceiveFrames(const ReplyHandler& handle_reply) {
  if (events_ == 0) return;
  const MutableBytes buffer = input_.PrepareInput();
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) socket_ = {};
    return;
  }
  input_.CommitInput(size);
  while (input_.HasFrame()) HandleFrame(input_.TakeFrame(), handle_reply);
}

void EchoHost::HandleFrame(Bytes frame, const ReplyHandler& handle_reply) {
  const auto packet = Ipv4Packet::Parse(frame.subspan(std::min(frame.size(), kEthernetHeaderSize)));
  if (!packet || packet->protocol() != IPPROTO_ICMP || packet->is_fragment()) return;
  ByteReader reader(packet->payload());
  const auto type = static_cast<uint8_t>(reader.Read<uint32_t>() >> 24);
  if (type == ICMP_ECHO) return QueueMessage(packet->source(), ICMP_ECHOREPLY, reader.rest());
  if (type != ICMP_ECHOREPLY || reader.Read<uint32_t>() != run_id_) return;
  const auto index = reader.Read<uint32_t>();
  const auto send_time = TimePoint(Duration(reader.Read<uint64_t>()));
  if (!reader.failed()) handle_reply(index, GetMonotonicTime() - send_time);
}

}  // namespace suvi
