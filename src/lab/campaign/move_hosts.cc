#include "lab/campaign/move_hosts.h"

#include <utility>

#include "core/config/values.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

constexpr size_t kLengthSize = 4;

}  // namespace

size_t MoveHosts::CountReceivedPackets() const {
  return std::ranges::count(packets_, true, &SentPacket::is_received);
}

Bytes MoveHosts::BuildFrame(const SentPacket& sent) {
  const HostLocation source = GetHostLocation(topology_, sent.source);
  BuildTestFrame({.source = sent.source,
                  .destination = sent.destination,
                  .source_address = topology_.addresses.GetHostAddress(source),
                  .destination_address = topology_.addresses.GetHostAddress(
                      GetHostLocation(topology_, sent.destination)),
                  .protocol = IPPROTO_UDP,
                  .ports = 1,
                  .gateway_mac = AddressPlan::GetGatewayMac(source.rack)},
                 sent.packet, frame_);
  return frame_;
}

void MoveHosts::ConnectRack(SimulatedSwitch& tor, uint32_t move_generation) {
  Rack& rack = racks_.emplace_back(Rack{&tor, move_generation});
  for (size_t port = 0; port < tor.config().host_ports.size(); ++port) {
    const HostIndex host = topology_.addresses.first_hosts[tor.config().id] + port;
    rack.connections.push_back(tor.AcceptConnection(port));
    rack.connections.back()->to_switch.WriteFrame(BuildFrame(
        {.packet = {.defect = FrameDefect::kArpRequest}, .source = host, .destination = host}));
  }
}

void MoveHosts::RecordKnownMove(const SimulatedSwitch& tor, RackId rack, uint32_t move_generation,
                                TimePoint now) {
  std::ranges::find(racks_, &tor, &Rack::tor)
      ->known_move_times.try_emplace({rack, move_generation}, now);
}

void MoveHosts::RunHosts(TimePoint now, double probability,
                         const std::function<bool(const SimulatedSwitch&)>& may_send) {
  for (size_t index = 0; index < racks_.size(); ++index) {
    Rack& rack = racks_[index];
    for (size_t port = 0; port < rack.connections.size(); ++port) {
      const HostIndex host = topology_.addresses.first_hosts[rack.tor->config().id] + port;
      SimulatedConnection& connection = *rack.connections[port];
      while (const std::optional<Bytes> frame = connection.to_host.ReadFrame())
        ReceiveFrame(rack, host, *frame);
      if (may_send(*rack.tor) && choices_.DrawChance(probability)) {
        const SentPacket sent{{.id = static_cast<uint32_t>(packets_.size()),
                               .size = choices_.Pick<uint16_t>({TestPacket::kMinSize, 500})},
                              index,
                              host,
                              choices_.DrawBelow(topology_.addresses.host_count()),
                              now};
        if (const Bytes frame = BuildFrame(sent);
            connection.to_switch.GetFreeSpace() >= kLengthSize + frame.size()) {
          connection.to_switch.WriteFrame(frame);
          packets_.push_back(sent);
        }
      }
      rack.tor->NoticeHostActivity(port, now);
    }
  }
}

void MoveHosts::ReceiveFrame(Rack& rack, HostIndex host, Bytes frame) {
  const std::optional<uint32_t> id = ParseTestPacketId(frame);
  if (!id) return;
  Require(*id < packets_.size(), "host {} received packet {}, which was never sent", host, *id);
  SentPacket& sent = packets_[*id];
  const auto require = [&](bool condition, std::string_view problem) {
    if (condition) return;
    throw Violation(fmt::format("{}: host {} on {} received {}", problem, host,
                                FormatIpv4Address(rack.tor->config().endpoint.address),
                                DescribePacket(sent)));
  };
  const auto knew_replacement = [&](const Rack& observer, const Rack& other) {
    return std::ranges::any_of(observer.known_move_times, [&](const auto& entry) {
      const auto& [rack_id, generation] = entry.first;
      return rack_id == other.tor->config().id && generation > other.move_generation &&
             entry.second <= sent.send_time;
    });
  };
  const Rack& source = racks_[sent.rack_index];
  require(!std::exchange(sent.is_received, true), "duplicate");
  require(host == sent.destination, "misdelivered");
  require(*id >= std::exchange(rack.next_ids[{sent.rack_index, sent.source, host}], *id + 1),
          "reordered");
  require(IsForwardedIntact(BuildFrame(sent), frame), "corrupted");
  require(!knew_replacement(source, rack), "delivered by a replaced ToR");
  require(!knew_replacement(rack, source), "taken from a replaced ToR");
}

std::string MoveHosts::DescribePacket(const SentPacket& sent) const {
  return fmt::format("packet {} from host {} on {} to host {}", sent.packet.id, sent.source,
                     FormatIpv4Address(racks_[sent.rack_index].tor->config().endpoint.address),
                     sent.destination);
}

std::string MoveHosts::FindMissingPacket(
    size_t first_id, const std::function<bool(const SimulatedSwitch&, RackId)>& is_required) const {
  for (const SentPacket& sent : std::span(packets_).subspan(first_id)) {
    if (!sent.is_received && is_required(*racks_[sent.rack_index].tor,
                                         GetHostLocation(topology_, sent.destination).rack))
      return DescribePacket(sent);
  }
  return "";
}

void MoveHosts::CheckCounters() const {
  std::vector<uint64_t> received_counts(racks_.size());
  for (const SentPacket& sent : packets_)
    received_counts[sent.rack_index] += sent.is_received ? 1 : 0;
  for (size_t index = 0; index < racks_.size(); ++index) {
    const SimulatedSwitch& tor = *racks_[index].tor;
    if (tor.state() != ProcessState::kRunning) continue;
    const SwitchCounters& counters = tor.shared_state().counters();
    const uint64_t received_count = received_counts[index];
    Require(counters.confirmed.Get() <= received_count &&
                received_count <= counters.accepted.Get() - counters.dropped.GetTotal(),
            "{} on {} counts {} accepted, {} confirmed and {} dropped packets, but {} arrived",
            tor.config().name, FormatIpv4Address(tor.config().endpoint.address),
            counters.accepted.Get(), counters.confirmed.Get(), counters.dropped.GetTotal(),
            received_count);
  }
}

}  // namespace suvi
