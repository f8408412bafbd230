#include "core/switch/rack_echo.h"

namespace suvi {

bool RackEcho::HandleRecord(RoutedRecord record) {
  ByteReader reader(record.body());
  const bool is_reply = reader.Read<uint8_t>() != 0;
  const auto send_time = TimePoint(Duration(reader.Read<uint64_t>()));
  if (reader.failed()) return false;
  if (!is_reply) {
    SendRecord(record.source_rack(), /*is_reply=*/true, send_time);
    return true;
  }
  if (send_time < TimePoint() || send_time > context_.now) return false;
  latest_replies_[record.source_rack()] = {send_time, context_.now - send_time};
  return true;
}

std::vector<RackEchoReply> RackEcho::Exchange(std::span<const RackId> racks, TimePoint start_time) {
  std::vector<RackEchoReply> replies;
  for (const RackId rack : racks) {
    const auto reply = latest_replies_.find(rack);
    if (reply != latest_replies_.end() && reply->second.send_time >= start_time) {
      replies.push_back({rack, reply->second.round_trip});
    } else if (std::ranges::find(queued_racks_, rack) == queued_racks_.end()) {
      queued_racks_.push_back(rack);
    }
  }
  return replies;
}

void RackEcho::SendRequests() {
  for (int count = 0; count < kMaxRequestsPerBatch && !queued_racks_.empty(); ++count) {
    SendRecord(queued_racks_.front(), /*is_reply=*/false, context_.now);
    queued_racks_.erase(queued_racks_.begin());
  }
}

void RackEcho::SendRecord(RackId destination, bool is_reply, TimePoint send_time) {
  std::array<uint8_t, kRoutedHeaderSize + 9> record{};
  ByteWriter writer(record.data());
  WriteRoutedHeader(writer, static_cast<uint8_t>(RecordType::kAck) | kEchoFlag, destination);
  writer.Write<uint8_t>(is_reply ? 1 : 0);
  writer.Write<uint64_t>(send_time.time_since_epoch().count());
  router_.SendControl(context_.pool.CopyRecord(record));
}

}  // namespace suvi
