// Which packets an IngressChannel gives up once its destination has expired; see GiveUpTimer.
#include "core/transport/ingress_channel.h"

namespace suvi {

void IngressChannel::GiveUpExpiredPackets() {
  const LossReason reason = give_up_timer_.GetLossReason(context_.now);
  const size_t old_queued_count = queued_count();
  TimePoint cutoff_time = give_up_timer_.GetCutoffTime(context_.now, /*is_space_needed=*/false);
  DropQueuedPackets(cutoff_time, ~HostPortSet(), reason);
  if (HostPortSet ports = FindPortsThatNeedSpace(); ports.any()) {
    const TimePoint time = give_up_timer_.GetCutoffTime(context_.now, /*is_space_needed=*/true);
    DropQueuedPackets(time, ports, reason);
    // One `base` gives up all sent packets, so none may be of a port that has room.
    ports = drop_budget_ > 0 ? FindPortsThatNeedSpace() : HostPortSet();
    const Packet* packet = sent_.front();
    while (packet != nullptr && ports[packet->source_port]) packet = packet->next_sent;
    if (packet == nullptr) cutoff_time = time;
  }
  const bool gives_up_sent_packets = !sent_.empty() && newest_accept_time_ <= cutoff_time;
  if (gives_up_sent_packets) {
    MarkUnsettled();
    GiveUpSentPackets(reason);
    // The new `base` lets the egress ToR discard its copies.
    RequestAck();
  }
  if ((gives_up_sent_packets || queued_count() < old_queued_count) &&
      !std::exchange(has_given_up_, true)) {
    context_.RecordEvent(EventKind::kHoldTimeout,
                         context_.config.addresses.GetHostIndex(destination_));
  }
}

bool IngressChannel::HasOtherFlow(HostPortIndex port) const {
  const DeliveryHistory& deliveries = ledger_.GetDeliveries(port);
  const Duration duration = context_.config.settings.hold_timeout;
  // If no other rack is reachable, a drop can help only a flow within this one.
  return give_up_timer_.IsRouteExpired(context_.now) && reachable_rack_count_ == 0
             ? deliveries.HasLocalDestination(duration)
             : deliveries.HasOtherDestination(destination_, duration);
}

// Nothing shows whether a flow has begun behind the head of a paused port's queue. A silent rack or
// a disconnected host must not stop such a flow. A connected host causes backpressure, as a slow
// reader does; see journal/space-behind-a-paused-port.md.
bool IngressChannel::CanHideOtherFlow() const {
  if (give_up_timer_.IsRouteExpired(context_.now)) return reachable_rack_count_ > 0;
  return !give_up_timer_.is_host_connected();
}

HostPortSet IngressChannel::FindPortsThatNeedSpace() {
  // Any packet's memory helps a port that a lack of memory pauses.
  for (size_t port = 0; port < context_.config.host_ports.size(); ++port) {
    if (!context_.custody->HasPacketSlotFor(port) && (CanHideOtherFlow() || HasOtherFlow(port)))
      return ~HostPortSet();
  }
  HostPortSet ports;
  accounts_.ForEach([&](HostPortIndex port, const Account& account) {
    // A running flow also needs the hold buffer, for its own short outages.
    ports[port] =
        account.size > 0 && ((ledger_.IsFull(port, /*is_stalled=*/false) && HasOtherFlow(port)) ||
                             (ledger_.IsFull(port, /*is_stalled=*/true) && CanHideOtherFlow()));
  });
  return ports;
}

void IngressChannel::DropQueuedPackets(TimePoint cutoff_time, HostPortSet ports,
                                       LossReason reason) {
  if (cutoff_time == TimePoint::min()) return;
  DropWaitingPackets(cutoff_time, ports, reason);
  PacketQueue packets = queue_.ExtractPacketsQueuedBy(cutoff_time, drop_budget_, ports);
  drop_budget_ -= packets.size();
  if (drop_budget_ == 0) give_up_timer_.ScheduleCheck(context_.now);
  packets.Drain([&](Packet* packet) {
    --accounts_[packet->source_port].queued_count;
    router_.HandleUndeliverablePacket(*packet);
    Release(packet, context_.counters.dropped[reason]);
  });
}

}  // namespace suvi
