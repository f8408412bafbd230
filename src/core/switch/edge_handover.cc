// The methods of Edge and HostPort that export and import core/transport/handover_state.h.
#include <fmt/core.h>

#include "base/errors.h"
#include "core/switch/edge.h"

namespace suvi {
namespace {

void CheckCompatibility(const EdgeState& state, const SwitchConfig& config) {
  if (state.rack != config.id ||
      state.gateway_address != config.addresses.GetGatewayAddress(config.id)) {
    throw OperationError(
        fmt::format("the configuration of {} changes its rack or its subnet", config.name));
  }
  EdgeState::ForEachPacket(state, [&](Bytes packet) {
    if (packet.size() <= config.settings.host_mtu) return;
    throw OperationError(fmt::format("{} holds a packet of {} bytes, but host_mtu is {}",
                                     config.name, packet.size(), config.settings.host_mtu));
  });
}

// Returns the egress state of `port`, with its staged packets back at the front of the queue.
EgressPortState UnstagePackets(const HostPortState& port) {
  EgressPortState state = port.egress;
  auto position = state.queue.begin();
  for (const StagedFrameState& frame : port.staged_frames) {
    if (frame.packet.owner != 0) position = std::next(state.queue.insert(position, frame.packet));
  }
  return state;
}

}  // namespace

HostPortState HostPort::ExportState() {
  HostPortState state{is_connected_, neighbor_.mac(), {}, egress_.ExportPort(index_)};
  staged_.ForEach([&](const Packet& packet) {
    StagedFrameState& frame = state.staged_frames.emplace_back();
    const Bytes header = packet.output().subspan(kLengthPrefixSize, kEthernetHeaderSize);
    std::copy_n(header.begin(), frame.destination_mac.size(), frame.destination_mac.begin());
    frame.ether_type = LoadInteger<uint16_t>(&header[2 * sizeof(MacAddress)]);
    frame.packet = Egress::ExportPacket(packet);
  });
  std::vector<EgressPacketState>& queue = state.egress.queue;
  auto position = queue.begin();
  unstaged_.ForEach([&](const Packet& packet) {
    position = std::next(queue.insert(position, Egress::ExportPacket(packet)));
  });
  return state;
}

void HostPort::ImportState(const HostPortState& state) {
  is_connected_ = state.is_connected;
  if (state.host_mac != kBroadcastMac) neighbor_.Confirm(state.host_mac, context_.now);
  egress_.SetHostConnected(index_, is_connected_);
  egress_.ImportPort(index_, state.egress);
  may_have_partial_write_ = !state.staged_frames.empty();
  for (const StagedFrameState& frame : state.staged_frames) {
    if (frame.packet.owner == 0) ++staged_gateway_count_;
    Stage(egress_.ImportPacket(index_, frame.packet), frame.destination_mac, frame.ether_type);
  }
}

EdgeState Edge::ExportState() {
  EdgeState state{
      .gateway_address = context_.config.addresses.GetGatewayAddress(context_.config.id),
      .rack = context_.config.id,
      .incarnation = context_.incarnation,
      .timestamp = context_.GetChannelTimestamp(),
      .ingress = ingress_.ExportState()};
  for (HostPort& port : host_ports_) state.host_ports.push_back(port.ExportState());
  for (size_t port = host_ports_.size(); port < egress_.port_count(); ++port) {
    state.host_ports.push_back({.host_mac = kBroadcastMac, .egress = egress_.ExportPort(port)});
  }
  return state;
}

void Edge::ImportState(const EdgeState& state) {
  CheckCompatibility(state, context_.config);
  context_.pool.SetReadyTime(context_.now);
  context_.timestamp_origin = state.timestamp + 1;
  ingress_.ImportState(state.ingress);
  for (size_t port = 0; port < state.host_ports.size(); ++port) {
    const HostPortState& port_state = state.host_ports[port];
    if (port < host_ports_.size()) {
      host_ports_[port].ImportState(port_state);
      continue;
    }
    context_.counters.is_host_connected[port].Set(false);
    egress_.ImportPort(port, UnstagePackets(port_state));
  }
}

}  // namespace suvi
