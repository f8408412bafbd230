#include "core/wire/ack_record.h"

#include "core/wire/data_record.h"

namespace suvi {
namespace {

constexpr uint8_t kKindMask = 0x03;
constexpr uint8_t kConnectedFlag = 0x04;
constexpr uint8_t kBlockedFlag = 0x08;
constexpr uint8_t kConnectionCountFlag = 0x10;
constexpr uint8_t kSealedFlag = 0x20;
constexpr uint8_t kPartialRunFlag = 0x40;

}  // namespace

size_t WriteAckRecord(RackId destination, const Ack& ack, uint8_t* record) {
  ByteWriter writer(record);
  WriteRoutedHeader(
      writer, static_cast<uint8_t>(RecordType::kAck) | (ack.has_overload_mark ? kOverloadFlag : 0),
      destination, ack.traffic_class);
  writer.Write<uint8_t>(ack.host_port);
  writer.Write<uint32_t>(ack.ingress_incarnation);
  writer.Write<uint32_t>(ack.egress_incarnation);
  writer.Write<uint8_t>(
      static_cast<uint8_t>(ack.kind) | (ack.is_host_connected ? kConnectedFlag : 0) |
      (ack.is_host_blocked ? kBlockedFlag : 0) | (ack.is_sealed ? kSealedFlag : 0) |
      (ack.connection_count != 0 ? kConnectionCountFlag : 0) |
      (ack.partial_run_count != 0 ? kPartialRunFlag : 0));
  if (ack.kind != AckKind::kReport) {
    writer.Write<uint32_t>(ack.correct_incarnation);
    return writer.size();
  }
  writer.WriteVarint(ack.cumulative);
  writer.WriteVarint(ack.grant);
  writer.WriteVarint(ack.host_mtu);
  writer.WriteVarint(ack.max_lag.count());
  if (!ack.is_host_ready()) writer.Write<uint32_t>(ack.progress_count);
  if (!ack.is_host_connected) writer.Write<uint32_t>(ack.write_count);
  if (ack.connection_count != 0) writer.WriteVarint(ack.connection_count);
  writer.WriteVarint(ack.arrival_count);
  if (ack.arrival_count != 0) {
    writer.Write<uint8_t>(ack.mean_queue_delay);
    WriteChannelTimestamp(writer, ack.echoed_timestamp);
  }
  if (ack.partial_run_count != 0) writer.Write<uint8_t>(ack.partial_run_count);
  for (const PartialRun& run : std::span(ack.partial_runs).first(ack.partial_run_count)) {
    writer.WriteVarint(run.sequence - ack.cumulative);
    writer.WriteVarint(run.parts);
  }
  for (const AckRun& run : std::span(ack.runs).first(ack.run_count)) {
    writer.WriteVarint(run.length * 4U + static_cast<uint8_t>(run.state));
  }
  return writer.size();
}

bool ParseAckRecord(RoutedRecord record, Ack& ack) {
  ByteReader reader(record.body());
  ack.has_overload_mark = (record.flags() & kOverloadFlag) != 0;
  ack.traffic_class = record.traffic_class();
  ack.host_port = reader.Read<uint8_t>();
  ack.ingress_incarnation = reader.Read<uint32_t>();
  ack.egress_incarnation = reader.Read<uint32_t>();
  const auto status = reader.Read<uint8_t>();
  ack.kind = AckKind(status & kKindMask);
  if (ack.kind != AckKind::kReport) {
    ack.correct_incarnation = reader.Read<uint32_t>();
    return !reader.failed() && ack.kind <= AckKind::kWrongOwner;
  }
  ack.is_host_connected = (status & kConnectedFlag) != 0;
  ack.is_host_blocked = (status & kBlockedFlag) != 0;
  ack.is_sealed = (status & kSealedFlag) != 0;
  ack.cumulative = reader.ReadVarint();
  ack.grant = reader.ReadVarint();
  ack.host_mtu = reader.ReadVarint();
  ack.max_lag = ChannelTicks(reader.ReadVarint() % kChannelTimestampCount);
  if (!ack.is_host_ready()) ack.progress_count = reader.Read<uint32_t>();
  if (!ack.is_host_connected) ack.write_count = reader.Read<uint32_t>();
  ack.connection_count = (status & kConnectionCountFlag) != 0 ? reader.ReadVarint() : 0;
  ack.arrival_count = reader.ReadVarint();
  if (ack.arrival_count != 0) {
    ack.mean_queue_delay = reader.Read<uint8_t>();
    ack.echoed_timestamp = ReadChannelTimestamp(reader);
  }
  ack.partial_run_count = (status & kPartialRunFlag) != 0 ? reader.Read<uint8_t>() : 0;
  if (ack.partial_run_count > Ack::kMaxPartialRunCount) return false;
  for (PartialRun& run : std::span(ack.partial_runs).first(ack.partial_run_count)) {
    run.sequence = ack.cumulative + reader.ReadVarint();
    run.parts = reader.ReadVarint();
  }
  for (ack.run_count = 0; !reader.rest().empty() && !reader.failed(); ++ack.run_count) {
    const uint64_t run = reader.ReadVarint();
    const auto state = CopyState(run % 4);
    if (ack.run_count == Ack::kMaxRunCount || run / 4 > kSequenceWindow ||
        state > CopyState::kResolved) {
      return false;
    }
    ack.runs[ack.run_count] = {static_cast<uint32_t>(run / 4), state};
  }
  return !reader.failed();
}

}  // namespace suvi
