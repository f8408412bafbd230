#include "lab/check/earlier_input.h"

#include <algorithm>
#include <set>

#include "lab/check/host_evidence.h"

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

// Returns how many packets reached hosts that neither the run nor another port had sent, and that
// no ToR held at the start.
int64_t CountUnexplainedArrivals(const Evidence& evidence) {
  const FabricEvidence& fabric = evidence.fabric;
  // A packet that was held at the start need not arrive if it already had, or was then given up.
  int64_t held_count = static_cast<int64_t>(fabric.totals.initial_in_custody) -
                       std::max<int64_t>(fabric.initial_delivered_custody, 0);
  for (const LossRecord& loss : fabric.losses) {
    held_count -= std::min(GetEntry(fabric.initial_custody_packets, loss.rack),
                           static_cast<int64_t>(loss.packet_count - loss.held_count));
  }
  const auto count = static_cast<int64_t>(
      evidence.hosts.packets.foreign + CountOtherTraffic(evidence, &OtherTraffic::delivered) -
      CountOtherTraffic(evidence, &OtherTraffic::confirmed) - fabric.added_rack_packets);
  return std::max<int64_t>(count - std::max<int64_t>(held_count, 0), 0);
}

}  // namespace

void CountEarlierInput(Evidence& evidence) {
  for (const RackId rack : ListInitiallyStoppedRacks(evidence.fabric)) {
    MoveToInitialCustody(evidence.fabric, rack,
                         std::max<int64_t>(-CountUnreadPackets(evidence, rack), 0));
  }
}

bool CanHaveHiddenInput(const Evidence& evidence, const OutageLog& outages, RackId rack) {
  return ListInitiallyStoppedRacks(evidence.fabric).contains(rack) &&
         GetMaxUncountedInput(evidence, outages, rack) > 0;
}

int64_t CountHiddenInput(const Evidence& evidence, const OutageLog& outages,
                         std::optional<RackId> rack) {
  int64_t max_count = 0;
  for (const RackId stopped_rack : ListInitiallyStoppedRacks(evidence.fabric)) {
    if (rack.value_or(stopped_rack) != stopped_rack) continue;
    max_count += static_cast<int64_t>(GetMaxUncountedInput(evidence, outages, stopped_rack));
  }
  return max_count == 0 ? 0 : std::min(max_count, CountUnexplainedArrivals(evidence));
}

}  // namespace suvi
