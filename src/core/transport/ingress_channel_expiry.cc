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

// Whether the port has sent to a host that still takes packets, at most give_up_timeout before this
// channel stalled. The frames that wait behind a paused port cannot be seen.
bool IngressChannel::HasOtherFlow(HostPortIndex port) const {
  const TimePoint min_time = give_up_timer_.progress_time() - context_.limits.give_up_timeout;
  return std::ranges::any_of(ledger_.GetDeliveries(port), [&](const auto& delivery) {
    return delivery.time >= min_time && delivery.destination != destination_ &&
           IsRouteUsable(router_.GetRouteStatus(delivery.destination.rack));
  });
}

// A port without another flow gets backpressure instead.
HostPortSet IngressChannel::FindPortsThatNeedSpace() {
  // Any packet's memory helps a port that a lack of memory pauses.
  for (size_t port = 0; port < context_.config.host_ports.size(); ++port) {
    if (!context_.custody->HasPacketSlotFor(port) && HasOtherFlow(port)) return ~HostPortSet();
  }
  HostPortSet ports;
  accounts_.ForEach([&](HostPortIndex port, const Account& account) {
    ports[port] = account.size > 0 && ledger_.IsShortOfSpace(port) && HasOtherFlow(port);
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
