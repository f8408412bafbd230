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

// Whether the logged outage of a rack to which the run sent no data explains all of `loss`.
bool IsLossOfOtherPackets(const Evidence& evidence, const LossRecord& loss, OutageLog& outages) {
  return loss.reason == LossReason::kHoldTimeout && !loss.count_times.empty() &&
         std::ranges::all_of(loss.count_times, [&](Interval time) {
           for (size_t rack = 0; rack < evidence.hosts.data_packets_to.size(); ++rack) {
             if (evidence.hosts.data_packets_to[rack] == 0 && rack != loss.rack &&
                 outages.HasLongOutage(loss.rack, rack, time)) {
               return true;
             }
           }
           return false;
         });
}

// Returns how many packets reached hosts, or were given up, that neither the run nor another port
// had sent, and that no ToR held at the start.
int64_t CountUnexplainedPackets(const Evidence& evidence, OutageLog& outages) {
  const FabricEvidence& fabric = evidence.fabric;
  // A packet that was held at the start need not arrive if it already had, or was then given up.
  int64_t held_count = static_cast<int64_t>(fabric.totals.initial_in_custody) -
                       std::max<int64_t>(fabric.initial_delivered_custody, 0);
  auto count = static_cast<int64_t>(
      evidence.hosts.packets.foreign + CountOtherTraffic(evidence, &OtherTraffic::delivered) -
      CountOtherTraffic(evidence, &OtherTraffic::confirmed) - fabric.added_rack_packets);
  for (const LossRecord& loss : fabric.losses) {
    const auto lost_count = static_cast<int64_t>(loss.packet_count - loss.held_count);
    if (CanHaveHiddenInput(evidence, outages, loss.rack) &&
        IsLossOfOtherPackets(evidence, loss, outages)) {
      count += std::min(lost_count, static_cast<int64_t>(CountRunLosses(evidence, loss.rack)));
    } else {
      held_count -= std::min(GetEntry(fabric.initial_custody_packets, loss.rack), lost_count);
    }
  }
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

int64_t CountHiddenInput(const Evidence& evidence, OutageLog& outages, std::optional<RackId> rack) {
  int64_t max_count = 0;
  for (const RackId stopped_rack : ListInitiallyStoppedRacks(evidence.fabric)) {
    if (rack.value_or(stopped_rack) != stopped_rack) continue;
    max_count += static_cast<int64_t>(GetMaxUncountedInput(evidence, outages, stopped_rack));
  }
  return max_count == 0 ? 0 : std::min(max_count, CountUnexplainedPackets(evidence, outages));
}

}  // namespace suvi
