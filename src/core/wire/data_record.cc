#include "core/wire/data_record.h"

#include <algorithm>
#include <bit>

namespace suvi {
namespace {

// In a request, it marks a recall.
constexpr uint8_t kFragmentFlag = 0x04;
constexpr uint8_t kTakeoverFlag = 0x08;
constexpr size_t kFixedHeaderSize = kRoutedHeaderSize + 15 + kChannelTimestampSize;
constexpr size_t kPartFieldsSize = 4;

size_t GetVarintSize(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

// Reads the fields of a part, if the record of a run has one. Returns whether the rest is valid.
bool ParseRun(ByteReader& reader, DataHeader& header) {
  if (header.packet_count != 1) return IsValidRun(reader.rest(), header.packet_count);
  RunPart& part = header.part.emplace();
  part.index = reader.Read<uint8_t>();
  part.run_packet_count = reader.Read<uint8_t>();
  part.run_size = reader.Read<uint16_t>();
  return !reader.failed() && part.index < part.run_packet_count && part.run_packet_count >= 2 &&
         part.run_packet_count <= kMaxRunPacketCount && part.run_size <= kMaxRunSize &&
         part.run_size >= part.run_packet_count * kMinIpv4HeaderSize &&
         reader.rest().size() == part.size();
}

}  // namespace

size_t PrependDataHeader(RackId destination, const DataHeader& header, uint8_t* ip_packet) {
  const bool is_takeover = header.replaced_owner != 0;
  const bool is_run = header.packet_count > 1 || header.part;
  const uint64_t base_distance = header.sequence - header.base;
  const uint64_t predecessor_distance =
      header.predecessor < header.base ? 0 : header.sequence - header.predecessor;
  const size_t size = kFixedHeaderSize + GetVarintSize(header.sequence) +
                      GetVarintSize(base_distance) + GetVarintSize(predecessor_distance) +
                      (is_takeover ? sizeof(Incarnation) : 0) + (is_run ? 1 : 0) +
                      (header.part ? kPartFieldsSize : 0);
  ByteWriter writer(ip_packet - size);
  WriteRoutedHeader(
      writer,
      static_cast<uint8_t>(header.is_ack_request ? RecordType::kAckRequest : RecordType::kData) |
          (header.is_fragment || header.is_recall ? kFragmentFlag : 0) |
          (is_takeover ? kTakeoverFlag : 0) | (is_run ? kRunFlag : 0),
      destination, header.traffic_class | (header.is_backlog ? kBacklogFlag : 0));
  writer.Write<uint32_t>(header.flow_hash);
  writer.Write<uint16_t>(0);
  writer.Write<uint8_t>(header.host_port);
  if (is_run) writer.Write<uint8_t>(header.packet_count);
  writer.Write<uint32_t>(header.ingress_incarnation);
  writer.Write<uint32_t>(header.egress_incarnation);
  WriteChannelTimestamp(writer, header.timestamp);
  writer.WriteVarint(header.sequence);
  writer.WriteVarint(base_distance);
  writer.WriteVarint(predecessor_distance);
  if (is_takeover) writer.Write<uint32_t>(header.replaced_owner);
  if (header.part) {
    writer.Write<uint8_t>(header.part->index);
    writer.Write<uint8_t>(header.part->run_packet_count);
    writer.Write<uint16_t>(header.part->run_size);
  }
  return size;
}

uint32_t GetSamplingKey(RoutedRecord record) {
  const size_t offset = kFixedHeaderSize + (record.is_run() ? 1 : 0);
  ByteReader reader(record.bytes().subspan(std::min(offset, record.bytes().size())));
  return record.flow_hash() + reader.ReadVarint();
}

std::optional<DataRecord> ParseDataRecord(RoutedRecord record) {
  // It is built in place: copying it would wait for its narrow stores.
  std::optional<DataRecord> data(std::in_place);
  DataHeader& header = data->header;
  ByteReader reader(record.body());
  header.flow_hash = reader.Read<uint32_t>();
  reader.Read<uint8_t>();
  header.queue_delay = reader.Read<uint8_t>();
  header.host_port = reader.Read<uint8_t>();
  if (record.is_run()) header.packet_count = reader.Read<uint8_t>();
  header.ingress_incarnation = reader.Read<uint32_t>();
  header.egress_incarnation = reader.Read<uint32_t>();
  header.timestamp = ReadChannelTimestamp(reader);
  header.sequence = reader.ReadVarint();
  const uint64_t base_distance = reader.ReadVarint();
  const uint64_t predecessor_distance = reader.ReadVarint();
  if ((record.flags() & kTakeoverFlag) != 0) header.replaced_owner = reader.Read<uint32_t>();
  if (reader.failed() || base_distance >= std::min(header.sequence, kSequenceWindow) ||
      predecessor_distance > base_distance || header.ingress_incarnation == 0 ||
      (record.is_run() && !ParseRun(reader, header))) {
    data.reset();
    return data;
  }
  header.base = header.sequence - base_distance;
  header.predecessor = predecessor_distance == 0 ? 0 : header.sequence - predecessor_distance;
  (record.is_data() ? header.is_fragment : header.is_recall) =
      (record.flags() & kFragmentFlag) != 0;
  header.traffic_class = record.traffic_class();
  header.is_backlog = record.is_backlog();
  header.has_waited_in_stall = (record.flags() & kStallFlag) != 0;
  header.has_overload_mark = (record.flags() & kOverloadFlag) != 0;
  header.is_ack_request = !record.is_data();
  data->ip_packet = reader.rest();
  return data;
}

}  // namespace suvi
