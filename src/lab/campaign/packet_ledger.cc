#include "lab/campaign/packet_ledger.h"

#include <utility>

#include "lab/campaign/violation.h"

namespace suvi {

uint32_t PacketLedger::AddFlow(const TestFlow& flow) {
  flows_.push_back(flow);
  next_ids_.push_back(0);
  return flows_.size() - 1;
}

Bytes PacketLedger::RecordSend(uint32_t flow, TestPacket packet, TimePoint now) {
  packet.id = entries_.size();
  entries_.push_back({packet, flow, PacketState::kWritten, now});
  BuildTestFrame(flows_[flow], packet, frame_);
  return frame_;
}

void PacketLedger::RecordReceipt(HostIndex host, Bytes frame, TimePoint now) {
  const std::optional<uint32_t> id = ParseTestPacketId(frame);
  if (!id) return;
  Require(*id < entries_.size(), "host {} received packet {}, which was never sent", host, *id);
  LedgerEntry& entry = entries_[*id];
  const TestFlow& flow = flows_[entry.flow];
  const auto require = [&](bool condition, std::string_view problem) {
    if (condition) return;
    throw Violation(fmt::format("{}: host {} received {}", problem, host, DescribePacket(*id)));
  };
  require(entry.state != PacketState::kReceived, "duplicate");
  require(*id >= next_ids_[entry.flow], "reordered");
  require(host == flow.destination, "misdelivered");
  if (entry.packet.fragment != FragmentKind::kWhole && flow.source_address.is_ipv4()) {
    require(*id >= std::exchange(next_fragment_ids_[{flow.source, host}], *id + 1),
            "passed by a later fragment");
  }
  require(entry.packet.defect == FrameDefect::kNone, "defective packet forwarded");
  BuildTestFrame(flow, entry.packet, frame_);
  require(IsForwardedIntact(frame_, frame), "corrupted");
  entry.state = PacketState::kReceived;
  entry.receipt_time = now;
  next_ids_[entry.flow] = *id + 1;
}

std::string PacketLedger::DescribePacket(uint32_t id) const {
  const LedgerEntry& entry = entries_[id];
  const TestFlow& flow = flows_[entry.flow];
  return fmt::format("{} {} of flow {} from host {} to host {}",
                     entry.packet.fragment == FragmentKind::kWhole ? "packet" : "fragment", id,
                     entry.flow, flow.source, flow.destination);
}

std::string PacketLedger::FormatMissingPackets(TimePoint time_zero) const {
  std::string text;
  for (const LedgerEntry& entry : entries_) {
    if (entry.state != PacketState::kWritten || entry.packet.defect != FrameDefect::kNone) continue;
    text += fmt::format("missing: {}, sent at {:.6f} s\n", DescribePacket(entry.packet.id),
                        ToSeconds(entry.send_time - time_zero));
  }
  return text;
}

}  // namespace suvi
