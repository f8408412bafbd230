// How Edge and HostPort go on from custody memory, and from the connections that stay open.
#include "core/switch/edge.h"

namespace suvi {

HostConnectionState HostPort::GetConnectionState() const {
  HostConnectionState state{.is_connected = is_connected_};
  const auto record_size = [&](const Packet& packet) {
    state.max_packet_size = std::max<size_t>(state.max_packet_size, packet.largest_packet_size());
  };
  staged_.ForEach(record_size);
  unstaged_.ForEach(record_size);
  egress_.ForEachQueuedPacket(index_, record_size);
  return state;
}

void HostPort::RestoreConnection() {
  is_connected_ = true;
  egress_.SetHostConnected(index_, true);
  if (neighbor_.mac() == kBroadcastMac) return;
  // The address may be old, or the host may have changed it since the previous process.
  neighbor_.Confirm(neighbor_.mac(), context_.now - Neighbor::kRequestInterval);
}

std::vector<HostConnectionState> Edge::ListConnections() const {
  std::vector<HostConnectionState> connections(host_ports_.size());
  std::ranges::transform(host_ports_, connections.begin(), &HostPort::GetConnectionState);
  return connections;
}

void Edge::Restore(const InheritedState& state) {
  Custody& custody = *context_.custody;
  context_.pool.SetReadyTime(context_.now);
  if (custody.is_recovered()) {
    // The additional tick makes this process's timestamps later than all of its predecessor's.
    context_.timestamp_origin = custody.header().identity.clock_origin - ChannelTicks(1);
    egress_.Restore(state.write_progress);
    ingress_.Restore();
    ingress_.RecordOwnOutage(context_.now - context_.counters.commits.batch_time.Get());
  } else {
    egress_.log().FinishInterruptedWrite(state.write_progress);
  }
  for (size_t port = 0; port < kMaxHostsPerRack; ++port) {
    const bool is_kept = port < host_ports_.size() && state.kept_connections[port];
    if (is_kept) host_ports_[port].RestoreConnection();
    context_.counters.is_host_connected[port].Set(is_kept);
  }
  for (size_t port = host_ports_.size(); port < egress_.port_count(); ++port) {
    custody.CommitHost(port, {});
  }
}

}  // namespace suvi
