#pragma once

#include <map>
#include <string>

#include "lab/campaign/test_frames.h"

namespace suvi {

enum class PacketState : uint8_t {
  kWritten,  // It is in the host's connection, or its ToR has read it.
  kUnread,   // Its port was removed before the ToR read it.
  kReceived,
};

struct LedgerEntry {
  TestPacket packet;
  uint32_t flow = 0;
  PacketState state = PacketState::kWritten;
  TimePoint send_time;
  TimePoint receipt_time = kNever;
};

// Every frame that the campaign's hosts sent, and its fate. It throws a Violation as soon as a host
// receives a packet out of order, twice, damaged or meant for another.
class PacketLedger {
 public:
  // Returns the flow's index. No two flows may have the same 5-tuple.
  uint32_t AddFlow(const TestFlow& flow);
  // Gives `packet` the next id, and returns its frame, which is valid until the next call.
  Bytes RecordSend(uint32_t flow, TestPacket packet, TimePoint now);
  void RecordUnread(uint32_t id) { entries_[id].state = PacketState::kUnread; }
  void RecordReceipt(HostIndex host, Bytes frame, TimePoint now);

  [[nodiscard]] const std::vector<TestFlow>& flows() const { return flows_; }
  // Indexed by TestPacket::id.
  [[nodiscard]] const std::vector<LedgerEntry>& entries() const { return entries_; }
  // Names the packet for a Violation's message.
  [[nodiscard]] std::string DescribePacket(uint32_t id) const;
  // Returns a line for each valid packet that its ToR may have read and that has not arrived.
  [[nodiscard]] std::string FormatMissingPackets(TimePoint time_zero) const;

 private:
  std::vector<TestFlow> flows_;
  // For each flow, one more than the id of the last packet received.
  std::vector<uint32_t> next_ids_;
  // The same for the IPv4 fragments of each source and destination host. In their sender's order,
  // Linux reassembles all datagrams that it would reassemble from a wire.
  std::map<std::pair<HostIndex, HostIndex>, uint32_t> next_fragment_ids_;
  std::vector<LedgerEntry> entries_;
  std::vector<uint8_t> frame_;
};

}  // namespace suvi
