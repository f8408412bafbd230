#include "core/custody/custody_scan.h"

#include "core/custody/transaction.h"

namespace suvi {
namespace {

// Follows links that the digest has not confirmed yet.
std::vector<uint32_t> ListChunks(CustodyMemory& memory, uint64_t top_index,
                                 std::vector<bool>& is_listed) {
  std::vector<uint32_t> indexes;
  for (uint64_t index = top_index; index != 0;) {
    if (index >= is_listed.size() || is_listed[index])
      throw CustodyError("a chunk link is invalid");
    is_listed[index] = true;
    OpenChunk(memory, index * kChunkSize);
    indexes.push_back(index);
    index = LoadRecord<ChunkRecord>(&memory.bytes()[index * kChunkSize]).chunk_index;
  }
  std::ranges::reverse(indexes);
  return indexes;
}

// Adds the used slots of `size_class` to `contents`, and returns the digest of its chunks.
uint64_t ScanSlots(const uint8_t* base, uint32_t size_class, CustodyContents& contents) {
  uint64_t digest = 0;
  Slot slot{.size_class = size_class};
  for (const size_t chunk_index : contents.chunk_indexes[size_class]) {
    digest += HashRecord(base, chunk_index * kChunkSize);
    for (size_t index = 0; index < kSlotsPerChunk[size_class]; ++index, ++slot.index) {
      const size_t offset = chunk_index * kChunkSize + GetRecordOffset(index);
      if (LoadRecord<RawRecord>(base + offset) == RawRecord{}) continue;
      digest += HashRecord(base, offset);
      if (size_class == kDeliverySizeClass) {
        contents.delivery_slots.push_back(slot);
        const auto record = LoadRecord<DeliveryRecord>(base + offset);
        if (record.bits != 0 || record.is_replaced) ++contents.extra_delivery_record_count;
        continue;
      }
      contents.packet_slots.push_back(slot);
      const auto record = LoadRecord<PacketRecord>(base + offset);
      const uint8_t* packet = base + chunk_index * kChunkSize + GetPacketOffset(size_class, index);
      contents.max_packet_size =
          std::max(contents.max_packet_size,
                   GetLargestPacketSize(packet, record.ip_size, record.packet_count));
    }
  }
  return digest;
}

}  // namespace

CustodyContents ScanCustody(CustodyMemory& memory, std::optional<uint64_t> expected_digest) {
  OpenChunk(memory, 0);
  const uint8_t* base = memory.bytes().data();
  const auto& header = *reinterpret_cast<const CustodyHeader*>(base);
  if (header.identity.format != kCustodyFormat) throw CustodyError("it has another format");
  uint64_t digest = 0;
  for (size_t offset = sizeof(UndoLog); offset < offsetof(CustodyHeader, frames);
       offset += sizeof(RawRecord)) {
    digest += HashRecord(base, offset);
  }
  CustodyContents contents;
  std::vector<bool> is_listed(memory.bytes().size() / kChunkSize);
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    contents.chunk_indexes[size_class] =
        ListChunks(memory, header.top_chunks[size_class].chunk_index, is_listed);
    digest += ScanSlots(base, size_class, contents);
  }
  if (expected_digest && digest != expected_digest)
    throw CustodyError("its records differ from those of the last commit");
  return contents;
}

}  // namespace suvi
