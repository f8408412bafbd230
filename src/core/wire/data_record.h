// The body of a data record. Fields marked "v" are varints.
//
//   flow_hash:4 flowlet_id:1 queue_delay:1 host_port:1 [packet_count:1] ingress_incarnation:4
//   egress_incarnation:4 timestamp:5 sequence:v sequence-base:v sequence-predecessor:v
//   [replaced_owner:4] [part_index:1 run_packet_count:1 run_size:2] ip_packet...
//
// A record with kRunFlag and a `packet_count` of 1 has a part of a run instead of an IP packet.
// A request for an acknowledgment has the same body, without an IP packet. A data record without
// one is a placeholder: it takes the sequence of a packet that the egress ToR cannot accept.
#pragma once

#include "core/wire/channel_timestamp.h"
#include "core/wire/record.h"
#include "core/wire/run.h"

namespace suvi {

inline constexpr size_t kMaxDataHeaderSize = kRoutedHeaderSize + 20 + 9 + 2 * 3 + 4;

// Before its labels. A part has a longer header, and at most half of the bytes.
inline constexpr size_t kMaxRunRecordSize = kMaxDataHeaderSize + 1 + kMaxRunSize;

// A flag of data records: the ingress ToR has sent an earlier copy.
inline constexpr uint8_t kRetransmissionFlag = 0x10;

// A channel's unresolved sequences span at most this many values, so a distance takes 3 bytes. A
// fabric uses as much of it as its paths need; see SwitchLimits::sequence_window.
inline constexpr uint64_t kSequenceWindow = 1 << 18;

struct DataHeader {
  uint32_t flow_hash = 0;
  // Set on the way; the writer leaves it zero.
  uint8_t queue_delay = 0;
  HostPortIndex host_port = 0;
  TrafficClass traffic_class = kDefaultClass;
  // kBacklogFlag.
  bool is_backlog = false;
  Incarnation ingress_incarnation = 0;
  Incarnation egress_incarnation = 0;
  ChannelTimestamp timestamp = 0;
  uint64_t sequence = 0;
  // The lowest sequence that the ingress ToR still holds. The first is 1.
  uint64_t base = 0;
  // Zero if it lies below `base`.
  uint64_t predecessor = 0;
  // The ingress incarnation from which this one takes the channel over, or zero.
  Incarnation replaced_owner = 0;
  bool is_fragment = false;
  bool is_ack_request = false;
  // Only in a request: it recalls the packets up to `sequence`; see transport/ingress_recall.cc.
  bool is_recall = false;
  // Set on the way, as kStallFlag and kOverloadFlag.
  bool has_waited_in_stall = false;
  bool has_overload_mark = false;
  // Above 1 for a run.
  uint8_t packet_count = 1;
  std::optional<RunPart> part;
};

struct DataRecord {
  DataHeader header;
  Bytes ip_packet;
};

// Writes the record's headers so that they end at `ip_packet`, and returns their size.
size_t PrependDataHeader(RackId destination, const DataHeader& header, uint8_t* ip_packet);

// Depends only on the flow hash and the sequence, and costs less than parsing the record.
uint32_t GetSamplingKey(RoutedRecord record);

// Reads one field without validation; zero if the record is too short.
inline HostPortIndex PeekDataHostPort(RoutedRecord record) {
  return record.bytes().size() > kQueueDelayOffset + 1 ? record.bytes()[kQueueDelayOffset + 1] : 0;
}

// Identifies the channel of a data record or a request in the whole fabric.
inline uint64_t GetChannelKey(RoutedRecord record) {
  return uint64_t{record.source_rack()} << 32 | uint64_t{record.destination_rack()} << 16 |
         uint64_t{record.traffic_class()} << 8 | PeekDataHostPort(record);
}

std::optional<DataRecord> ParseDataRecord(RoutedRecord record);

}  // namespace suvi
