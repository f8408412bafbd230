// The datagram and record parsers, on a sequence of arbitrary datagrams.
#include "core/link/record_reader.h"
#include "core/wire/ack_record.h"
#include "core/wire/data_record.h"
#include "core/wire/probe_record.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

void ParseRecord(Bytes bytes) {
  if (GetRecordType(bytes) == RecordType::kProbe) {
    ParseProbe(bytes);
    return;
  }
  const std::optional<RoutedRecord> record = RoutedRecord::Parse(bytes);
  if (!record) return;
  if (GetRecordType(bytes) == RecordType::kAck) {
    Ack ack;
    AbortUnless(!ParseAckRecord(*record, ack) || ack.run_count <= Ack::kMaxRunCount);
  } else if (const std::optional<DataRecord> parsed = ParseDataRecord(*record)) {
    const DataHeader& header = parsed->header;
    AbortUnless(header.base > 0 && header.sequence - header.base < kSequenceWindow &&
                header.predecessor < header.sequence);
    AbortUnless(!header.part ||
                header.part->offset() + parsed->ip_packet.size() <= header.part->run_size);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Counter discarded_piece_count;
  RecordReader reader(discarded_piece_count);
  // Each datagram follows a length of one byte, and has its own allocation for ASan to guard.
  for (Bytes rest(data, size); !rest.empty();) {
    const Bytes piece = rest.subspan(1, std::min<size_t>(rest[0], rest.size() - 1));
    rest = rest.subspan(1 + piece.size());
    const std::vector<uint8_t> datagram(piece.begin(), piece.end());
    const auto parsed = ParseDatagram(datagram);
    if (const auto* header = std::get_if<RecordsHeader>(&parsed)) {
      reader.Read(*header, Bytes(datagram).subspan(kDatagramHeaderSize), ParseRecord);
    }
  }
  return 0;
}

}  // namespace suvi
