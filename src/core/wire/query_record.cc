#include "core/wire/query_record.h"

namespace suvi {
namespace {

constexpr size_t kMaxFixedSize = 29;
constexpr uint8_t kFlagsAndType = static_cast<uint8_t>(RecordType::kProbe) | kQueryFlag;

std::vector<SwitchLabel> ReadLabels(ByteReader& reader, size_t count) {
  std::vector<SwitchLabel> labels;
  while (labels.size() < count && !reader.failed()) labels.push_back(reader.Read<SwitchLabel>());
  return labels;
}

bool HasValidPayload(const QueryRecord& record) {
  if (record.offset % kQueryPieceSize != 0) return false;
  switch (record.kind) {
    case QueryKind::kRequest:
      return record.payload.size() <= kMaxQuestionSize;
    case QueryKind::kAnswer:
      return record.answer_size <= kMaxAnswerSize &&
             (record.offset < record.answer_size || record.offset == 0) &&
             record.payload.size() ==
                 std::min<size_t>(record.answer_size - record.offset, kQueryPieceSize);
    case QueryKind::kDeadEnd:
      return record.payload.empty();
  }
  return false;
}

}  // namespace

std::vector<uint8_t> FormatQueryRecord(const QueryRecord& record) {
  std::vector<uint8_t> bytes(kMaxFixedSize + record.payload.size() +
                             (record.route.size() + record.down_neighbors.size()) *
                                 sizeof(SwitchLabel));
  ByteWriter writer(bytes.data());
  writer.Write<uint8_t>(kFlagsAndType);
  writer.Write<uint16_t>(0);
  writer.Write<uint8_t>(static_cast<uint8_t>(record.kind));
  writer.Write<uint16_t>(record.hop_index);
  writer.Write<uint32_t>(record.client_id);
  writer.Write<uint32_t>(record.request_id);
  writer.Write<uint16_t>(record.route.size());
  for (const SwitchLabel label : record.route) writer.Write<SwitchLabel>(label);
  if (record.kind != QueryKind::kRequest) {
    writer.Write<uint8_t>(record.down_neighbors.size());
    for (const SwitchLabel label : record.down_neighbors) writer.Write<SwitchLabel>(label);
  }
  if (record.kind != QueryKind::kDeadEnd) writer.Write<uint32_t>(record.offset);
  if (record.kind == QueryKind::kAnswer) {
    writer.Write<uint32_t>(record.answer_size);
    writer.Write<uint32_t>(record.answer_hash);
  }
  writer.WriteBytes(record.payload);
  bytes.resize(writer.size());
  StoreInteger<uint16_t>(&bytes[1], bytes.size());
  return bytes;
}

std::optional<QueryRecord> ParseQueryRecord(Bytes bytes) {
  ByteReader reader(bytes);
  if (reader.Read<uint8_t>() != kFlagsAndType || reader.Read<uint16_t>() != bytes.size()) {
    return std::nullopt;
  }
  QueryRecord record{.kind = QueryKind(reader.Read<uint8_t>()),
                     .hop_index = reader.Read<uint16_t>(),
                     .client_id = reader.Read<uint32_t>(),
                     .request_id = reader.Read<uint32_t>()};
  record.route = ReadLabels(reader, reader.Read<uint16_t>());
  if (record.kind != QueryKind::kRequest) {
    record.down_neighbors = ReadLabels(reader, reader.Read<uint8_t>());
  }
  if (record.kind != QueryKind::kDeadEnd) record.offset = reader.Read<uint32_t>();
  if (record.kind == QueryKind::kAnswer) {
    record.answer_size = reader.Read<uint32_t>();
    record.answer_hash = reader.Read<uint32_t>();
  }
  record.payload.assign(reader.rest().begin(), reader.rest().end());
  if (reader.failed() || record.hop_index >= record.route.size() ||
      record.route.size() > kMaxQueryRouteSize || !HasValidPayload(record)) {
    return std::nullopt;
  }
  return record;
}

}  // namespace suvi
