// The body of an acknowledgment record. Fields marked "v" are varints.
//
//   host_port:1 ingress_incarnation:4 egress_incarnation:4 status:1, then
//   refusal  correct_incarnation:4
//   report   cumulative:v grant:v host_mtu:v max_lag:v [progress_count:4] [write_count:4]
//            [connection_count:v] arrival_count:v [mean_queue_delay:1 echoed_timestamp:5]
//            [partial_run_count:1 (sequence-cumulative:v parts:v)...] run:v...
//
// progress_count is present if the host is not ready, write_count if it is not connected, and the
// two fields after arrival_count if that is not zero. Flags in `status` mark connection_count and
// partial_run_count. The runs describe the sequences from `cumulative` on; each is length * 4 +
// CopyState. Apart from its delay samples, a report repeats everything that earlier ones said.
#pragma once

#include <array>

#include "core/wire/channel_timestamp.h"
#include "core/wire/record.h"
#include "core/wire/run.h"

namespace suvi {

enum class AckKind : uint8_t {
  kReport,
  kWrongEgress,  // correct_incarnation is the egress ToR's own.
  kWrongOwner,   // correct_incarnation is the channel's owner.
};

enum class CopyState : uint8_t { kMissing, kReceived, kResolved };

struct AckRun {
  uint32_t length;
  CopyState state;
};

// A run of packets of which only some parts have arrived. Its CopyState is kMissing.
struct PartialRun {
  uint64_t sequence;
  RunPartSet parts;
};

struct Ack {
  static constexpr size_t kMaxRunCount = 256;
  static constexpr size_t kMaxPartialRunCount = 32;

  [[nodiscard]] bool is_host_ready() const { return is_host_connected && !is_host_blocked; }

  HostPortIndex host_port = 0;
  TrafficClass traffic_class = kDefaultClass;
  // Both as in the packets that the acknowledgment answers.
  Incarnation ingress_incarnation = 0;
  Incarnation egress_incarnation = 0;
  AckKind kind = AckKind::kReport;
  Incarnation correct_incarnation = 0;
  // kOverloadFlag.
  bool has_overload_mark = false;

  bool is_host_connected = false;
  // Frames wait for a host that does not read.
  bool is_host_blocked = false;
  // No sequence below `cumulative` + kSequenceWindow will be resolved that is not already.
  bool is_sealed = false;
  // Counts the host port's connections and its written frames, of any channel. It wraps around.
  uint32_t progress_count = 0;
  // The same for reads only.
  uint32_t write_count = 0;
  // The same for connections only. It continues across restarts of the egress ToR, and is
  // reported as zero for a connected host.
  uint32_t connection_count = 0;
  // Since the previous report, a record has arrived after one that was sent this much later.
  ChannelTicks max_lag{};
  // The largest IP packet that the egress ToR accepts.
  uint16_t host_mtu = 0;
  // Every lower sequence is resolved.
  uint64_t cumulative = 0;
  // How many unresolved packets the channel may have.
  uint32_t grant = 0;
  // Copies that arrived since the previous report, their mean queue_delay, and the newest
  // timestamp among them.
  uint32_t arrival_count = 0;
  uint8_t mean_queue_delay = 0;
  ChannelTimestamp echoed_timestamp = 0;
  // Sequences after the runs are missing, unless there are kMaxRunCount runs.
  size_t run_count = 0;
  // The lowest ones, by ascending sequence.
  size_t partial_run_count = 0;
  std::array<AckRun, kMaxRunCount> runs;
  std::array<PartialRun, kMaxPartialRunCount> partial_runs;
};

constexpr size_t GetMaxAckSize(size_t run_count, size_t partial_run_count) {
  return kRoutedHeaderSize + 10 + 9 + 4 * 5 + 2 + 6 + 14 + 3 * run_count +
         (partial_run_count > 0 ? 1 + 12 * partial_run_count : 0);
}
inline constexpr size_t kMaxAckSize = GetMaxAckSize(Ack::kMaxRunCount, Ack::kMaxPartialRunCount);

// Returns the record's size.
size_t WriteAckRecord(RackId destination, const Ack& ack, uint8_t* record);

// Reads one field without validation; zero if the record is too short.
inline HostPortIndex PeekAckHostPort(RoutedRecord record) {
  return ByteReader(record.body()).Read<uint8_t>();
}

// Returns false if the record is malformed.
bool ParseAckRecord(RoutedRecord record, Ack& ack);

}  // namespace suvi
