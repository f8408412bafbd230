#include "lab/check/earlier_input.h"

#include <algorithm>
#include <optional>
#include <set>

#include "lab/check/host_evidence.h"
#include "lab/check/outage_log.h"

namespace suvi {
namespace {

std::set<RackId> ListInitiallyStoppedRacks(const FabricEvidence& fabric) {
  const size_t rack_count =
      std::min(fabric.accepted_packets.size(), fabric.initial_custody_packets.size());
  std::set<RackId> racks;
  for (const FaultRecord& record : fabric.faults) {
    if (record.preceded_run && !record.fault.is_link_fault() && record.fault.target < rack_count)
      racks.insert(record.fault.target);
  }
  return racks;
}

void MoveToInitialCustody(FabricEvidence& fabric, RackId rack, uint64_t packet_count) {
  fabric.accepted_packets[rack] -= packet_count;
  fabric.totals.accepted -= packet_count;
  fabric.initial_custody_packets[rack] += packet_count;
  fabric.totals.initial_in_custody += packet_count;
}

// Returns how many more of the accepted packets of `rack` can be earlier input. Each stands for a
// packet of the run that the ToR has left unread, and that therefore never arrived.
uint64_t GetMaxUncountedInput(const Evidence& evidence, const OutageLog& outages, RackId rack) {
  const int64_t unread_count = std::max<int64_t>(CountUnreadPackets(evidence, rack), 0);
  uint64_t count =
      std::min<uint64_t>(evidence.fabric.accepted_packets[rack],
                         std::max<int64_t>(outages.GetMaxUnreadCount(rack) - unread_count, 0));
  if (evidence.is_complete()) {
    const PacketTotals& packets = evidence.hosts.packets;
    count = std::min(count, packets.sent - std::min(packets.sent, packets.received + unread_count));
  }
  return count;
}

}  // namespace

void CountEarlierInput(Evidence& evidence) {
  for (const RackId rack : ListInitiallyStoppedRacks(evidence.fabric)) {
    MoveToInitialCustody(evidence.fabric, rack,
                         std::max<int64_t>(-CountUnreadPackets(evidence, rack), 0));
  }
}

Verdict JudgeWithEarlierInput(const Evidence& evidence, Verdict (*judge)(const Evidence&)) {
  Verdict verdict = judge(evidence);
  if (verdict.outcome != Outcome::kFail) return verdict;
  const OutageLog outages(evidence);
  std::optional<Evidence> alternative;
  for (const RackId rack : ListInitiallyStoppedRacks(evidence.fabric)) {
    const uint64_t count = GetMaxUncountedInput(evidence, outages, rack);
    if (count == 0) continue;
    if (!alternative) alternative = evidence;
    MoveToInitialCustody(alternative->fabric, rack, count);
  }
  if (!alternative || judge(*alternative).outcome == Outcome::kFail) return verdict;
  return {.detail = verdict.detail +
                    "; undecided because a ToR can have accepted frames from before the run: " +
                    verdict.violations.examples.front()};
}

}  // namespace suvi
