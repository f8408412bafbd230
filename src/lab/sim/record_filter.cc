#include "lab/sim/record_filter.h"

#include <algorithm>

namespace suvi {

DatagramFilter MakeRecordFilter(std::function<bool(SwitchId receiver, Bytes record)> is_lost) {
  return [is_lost = std::move(is_lost)](DatagramTrain& datagram) {
    std::vector<uint8_t>& bytes = datagram.bytes;
    const auto parsed = ParseDatagram(bytes);
    const auto* header = std::get_if<RecordsHeader>(&parsed);
    if (header == nullptr || header->kind != DatagramKind::kRecords) return;
    size_t offset = kDatagramHeaderSize + header->continuation_size;
    while (offset + kRecordPrefixSize <= bytes.size()) {
      const size_t size = GetRecordSize(Bytes(bytes).subspan(offset));
      if (size < kRecordPrefixSize || offset + size > bytes.size()) return;
      if (is_lost(datagram.destination, Bytes(bytes).subspan(offset, size))) {
        bytes.erase(bytes.begin() + offset, bytes.begin() + offset + size);
      } else {
        offset += size;
      }
    }
  };
}

DatagramFilter MakeReportFilter(std::function<bool(const Ack&)> is_lost) {
  return MakeRecordFilter([is_lost = std::move(is_lost)](SwitchId receiver, Bytes bytes) {
    if (GetRecordType(bytes) != RecordType::kAck) return false;
    const std::optional<RoutedRecord> record = RoutedRecord::Parse(bytes);
    Ack ack;
    return record && record->destination_rack() == receiver && ParseAckRecord(*record, ack) &&
           is_lost(ack);
  });
}

}  // namespace suvi
