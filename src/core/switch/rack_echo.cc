#include "core/switch/rack_echo.h"

#include "core/switch/host_port.h"

namespace suvi {

bool RackEcho::HandleRecord(RoutedRecord record, std::span<HostPort> host_ports) {
  ByteReader reader(record.body());
  const bool is_reply = reader.Read<uint8_t>() != 0;
  const auto send_time = TimePoint(Duration(reader.Read<uint64_t>()));
  const EchoTarget target{record.source_rack(), reader.Read<uint8_t>(), reader.Read<uint8_t>()};
  if (reader.failed()) return false;
  if (!is_reply) {
    const size_t kept_port_count = std::min<size_t>(target.source_port, host_ports.size());
    const bool is_unused =
        (kept_port_count > 0 || context_.counters.GetInCustody() == 0) &&
        std::ranges::none_of(host_ports.subspan(kept_port_count), &HostPort::is_connected);
    if (target.port == EchoTarget::kNoPort ||
        (target.port == EchoTarget::kUnusedRack && is_unused)) {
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
