// The format of a ToR's custody memory, in the machine's byte order. It consists of chunks:
//
//   chunk 0:  CustodyHeader
//   others:   ChunkRecord, one record for each slot, padding, one buffer for each slot
//
// A record has 32 bytes, and is all zero while unused. The chunks of one size class form a stack.
// Any change to this file needs a new kCustodyFormat.
#pragma once

#include <array>
#include <stdexcept>

#include "base/counter.h"
#include "core/config/address_plan.h"
#include "core/custody/custody_interface.h"
#include "core/wire/data_record.h"

namespace suvi {

inline constexpr uint64_t kCustodyFormat = 0x02'63'69'76'75'73;  // "suvic", then 2.
inline constexpr size_t kChunkSize = CustodyMemory::kChunkSize;

// The memory must not be trusted. The message says why.
class CustodyError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

using RawRecord = std::array<uint64_t, 4>;

// Slots of class 0 have no buffer, and hold a DeliveryRecord. The others hold a PacketRecord.
inline constexpr std::array<uint32_t, 9> kSlotBufferSizes = {0,    192,  512,   1600, 2304,
                                                             4640, 9312, 16320, 31616};
inline constexpr size_t kSizeClassCount = kSlotBufferSizes.size();
inline constexpr size_t kDeliverySizeClass = 0;
// Where a buffer holds its IP packet. The bytes around that are scratch space.
inline constexpr size_t kStoredPacketOffset = 58;
static_assert(kStoredPacketOffset + kMaxRunSize >= kMaxRunRecordSize);
static_assert(kStoredPacketOffset + kMaxRunSize + kMaxVisitedSize <= kSlotBufferSizes.back());

inline constexpr auto kSlotsPerChunk = [] {
  std::array<uint32_t, kSizeClassCount> counts{};
  std::ranges::transform(kSlotBufferSizes, counts.begin(), [](uint32_t buffer_size) {
    return (kChunkSize - sizeof(RawRecord)) / (sizeof(RawRecord) + buffer_size);
  });
  return counts;
}();

// Both are offsets in a chunk.
constexpr size_t GetRecordOffset(size_t slot_index) { return (1 + slot_index) * sizeof(RawRecord); }
constexpr size_t GetPacketOffset(size_t size_class, size_t slot_index) {
  return kChunkSize - (kSlotsPerChunk[size_class] - slot_index) * kSlotBufferSizes[size_class] +
         kStoredPacketOffset;
}

constexpr size_t GetSizeClass(size_t ip_size) {
  size_t size_class = 1;
  while (kSlotBufferSizes[size_class] < kStoredPacketOffset + ip_size + kMaxVisitedSize) {
    ++size_class;
  }
  return size_class;
}

struct IdentityRecord {
  uint64_t format = kCustodyFormat;
  // When the channel timestamp was zero. Reports in flight echo it, so it must continue.
  TimePoint clock_origin;
  Incarnation incarnation = 0;
  Ipv4Address gateway_address = 0;
  uint32_t rack = 0;
  // The largest that this incarnation's configurations have had.
  uint16_t rack_count = 0;
  uint16_t host_port_count = 0;
};

struct SequenceRecord {
  // No channel has used this sequence or a higher one.
  uint64_t end = 0;
  // The classes of which a sent packet was ever given up; see transport/ingress_classes.cc.
  uint64_t unsettled_classes = 0;
  std::array<uint64_t, 2> padding{};
};

// In the header, the top of a stack; in a chunk, the link to the one below it. Zero ends the stack.
struct ChunkRecord {
  uint64_t chunk_index = 0;
  std::array<uint64_t, 3> padding{};
};

// Of a connected host.
struct HostRecord {
  MacAddress mac{};
  bool is_valid = false;
  std::array<uint8_t, 25> padding{};
};

// A packet in an ingress channel.
struct PacketRecord {
  [[nodiscard]] bool is_sent() const { return target != 0; }

  // The sequence or, before the first transmission, the number of the commit that accepted it. A
  // recalled packet has the negated number of the commit that put it in front of the others.
  uint64_t number = 0;
  uint64_t checksum = 0;
  // The egress incarnation to which it was sent.
  Incarnation target = 0;
  uint32_t flow_hash = 0;
  // Zero in a placeholder.
  uint16_t ip_size = 0;
  RackId destination_rack = 0;
  HostPortIndex destination_port = 0;
  HostPortIndex source_port = 0;
  TrafficClass traffic_class = 0;
  uint8_t is_fragment : 1 = 0;
  // It keeps its destination if its prefix moves; see transport/ingress_recall.cc.
  uint8_t is_pinned : 1 = 0;
  uint8_t packet_count : 6 = 0;
};

struct EgressChannelKey {
  RackId source_rack = 0;
  HostPortIndex port = 0;
  TrafficClass traffic_class = kDefaultClass;
};

// Sequences that an egress channel has resolved for `owner`. That window's one record without bits
// says that all below `sequence` are. In its other records, bit N stands for `sequence` + N.
struct DeliveryRecord {
  [[nodiscard]] EgressChannelKey key() const { return {source_rack, port, traffic_class}; }
  // For the record without bits: no copy with a lower sequence may be written any more.
  [[nodiscard]] uint64_t GetWritableBegin() const {
    return sequence + (is_sealed ? kSequenceWindow : 0);
  }

  uint64_t sequence = 0;
  uint64_t bits = 0;
  uint64_t padding = 0;
  Incarnation owner = 0;
  RackId source_rack = 0;
  HostPortIndex port = 0;
  TrafficClass traffic_class : 6 = 0;
  // The channel has another owner now.
  uint8_t is_replaced : 1 = 0;
  // See Egress::SealChannel.
  uint8_t is_sealed : 1 = 0;
};

// A write to a host whose result is not yet in the delivery records.
struct WriteRecord {
  // See WriteProgress.
  uint64_t commit_count = 0;
  // Of the first `frame_count` entries of CustodyHeader::frames.
  uint64_t checksum = 0;
  uint64_t frame_count = 0;
  uint64_t port = 0;
};

struct FrameEntry {
  // The window's, before the write. Zero if the frame resolves no sequence.
  uint64_t cumulative;
  // The packet's sequence minus `cumulative`.
  uint32_t distance;
  // Zero if the packet's sender is the channel's owner.
  Incarnation replaced_owner;
  // Zero for a gateway frame.
  uint16_t packet_count;
  uint16_t traffic_class;
  RackId source_rack;
  // On a stream: with the length prefix and the Ethernet header of each packet.
  uint16_t size;
};

// The former contents of what the open transaction has changed.
struct UndoLog {
  static constexpr size_t kCapacity = 15;

  struct Entry {
    uint64_t offset;
    RawRecord contents;
  };

  // The commit count times kCapacity + 1, plus the number of entries.
  Counter state;
  std::array<Entry, kCapacity> entries;
};

struct CustodyHeader {
  UndoLog undo_log;
  // The records.
  IdentityRecord identity;
  WriteRecord write;
  SequenceRecord sequences;
  std::array<ChunkRecord, kSizeClassCount> top_chunks;
  std::array<HostRecord, kMaxHostsPerRack> hosts;

  std::array<FrameEntry, WriteProgress::kMaxFrameCount> frames;
};
static_assert(sizeof(CustodyHeader) <= kChunkSize);

}  // namespace suvi
