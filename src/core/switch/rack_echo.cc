#include "core/switch/rack_echo.h"

#include "core/switch/host_port.h"
#include "core/transport/ingress.h"

namespace suvi {

bool RackEcho::HandleRecord(RoutedRecord record, std::span<HostPort> host_ports) {
  ByteReader reader(record.body());
  const bool is_reply = reader.Read<uint8_t>() != 0;
  const auto send_time = TimePoint(Duration(reader.Read<uint64_t>()));
  const EchoTarget target{record.source_rack(), reader.Read<uint8_t>(), reader.Read<uint8_t>()};
  if (reader.failed()) return false;
  if (!is_reply) {
    if (ShouldAnswer(target, host_ports)) {
      SendRecord(target, /*is_reply=*/true, send_time);
    } else if (target.port < host_ports.size()) {
      host_ports[target.port].SendEchoRequest({target.rack, target.source_port}, send_time);
    }
    return true;
  }
  if (send_time < TimePoint() || send_time > context_.now) return false;
  latest_replies_[target] = {send_time, context_.now - send_time};
  return true;
}

bool RackEcho::ShouldAnswer(EchoTarget target, std::span<HostPort> host_ports) {
  if (target.port == EchoTarget::kNoPort) return true;
  if (target.port == EchoTarget::kQuiesce) return ingress_.QuiesceRack(target.rack);
  if (target.port != EchoTarget::kUnusedRack && target.port != EchoTarget::kMovingRack)
    return false;
  const size_t kept_port_count = std::min<size_t>(target.source_port, host_ports.size());
  return (kept_port_count > 0 || context_.counters.GetInCustody() == 0) &&
         std::ranges::none_of(host_ports.subspan(kept_port_count), &HostPort::is_connected) &&
         (target.port == EchoTarget::kUnusedRack || PollQuiescence(host_ports.size()));
}

bool RackEcho::PollQuiescence(size_t port_count) {
  uint64_t connection_count = 0;
  for (size_t port = 0; port < port_count; ++port)
    connection_count += context_.counters.host_ports[port].connection_count.Get();
  // A connection ends the quiescence, and so may a restart of another ToR between two commands.
  const Duration max_gap =
      std::max<Duration>(std::chrono::seconds(1), context_.limits.stall_timeout);
  if (std::exchange(connection_count_, connection_count) != connection_count ||
      quiescence_poll_time_ < context_.now - max_gap) {
    quiescence_start_time_ = context_.now;
  }
  quiescence_poll_time_ = context_.now;
  bool has_all_answers = true;
  for (size_t rack = 0; rack < context_.config.addresses.rack_count(); ++rack) {
    if (rack == context_.config.id || router_.GetRouteStatus(rack) == RouteStatus::kNone) continue;
    has_all_answers &=
        Exchange({static_cast<RackId>(rack), EchoTarget::kQuiesce}, quiescence_start_time_)
            .has_value();
  }
  return has_all_answers;
}

std::optional<Duration> RackEcho::Exchange(EchoTarget target, TimePoint start_time) {
  const auto reply = latest_replies_.find(target);
  if (reply != latest_replies_.end() && reply->second.send_time >= start_time) {
    return reply->second.round_trip;
  }
  if (std::ranges::find(queued_targets_, target) == queued_targets_.end()) {
    queued_targets_.push_back(target);
  }
  return std::nullopt;
}

void RackEcho::SendRequests() {
  for (int count = 0; count < kMaxRequestsPerBatch && !queued_targets_.empty(); ++count) {
    SendRecord(queued_targets_.front(), /*is_reply=*/false, context_.now);
    queued_targets_.erase(queued_targets_.begin());
  }
}

void RackEcho::SendRecord(EchoTarget destination, bool is_reply, TimePoint send_time) {
  std::array<uint8_t, kRoutedHeaderSize + 11> record{};
  ByteWriter writer(record.data());
  WriteRoutedHeader(writer, static_cast<uint8_t>(RecordType::kAck) | kEchoFlag, destination.rack);
  writer.Write<uint8_t>(is_reply ? 1 : 0);
  writer.Write<uint64_t>(send_time.time_since_epoch().count());
  writer.Write<uint8_t>(destination.port);
  writer.Write<uint8_t>(destination.source_port);
  router_.SendControl(context_.pool.CopyRecord(record));
}

}  // namespace suvi
