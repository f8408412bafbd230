// The hosts' totals against the switches' counters, and the counters' reasons against the faults.
#include <fmt/format.h>

#include <algorithm>

#include "lab/check/host_evidence.h"
#include "lab/check/outage_log.h"
#include "lab/check/verdicts.h"
#include "management/topology/topology.h"

namespace suvi {
namespace {

template <typename... Arguments>
void Require(bool condition, Violations& violations, fmt::format_string<const Arguments&...> format,
             const Arguments&... arguments) {
  if (!condition) violations.Add([&] { return fmt::format(format, arguments...); });
}

bool IsExplained(const LossRecord& loss, OutageLog& outages) {
  switch (loss.reason) {
    case LossReason::kIngressCrash:
      return outages.HasCrashed(loss.rack);
    case LossReason::kEgressRestart:
    case LossReason::kHostDisconnected:
      return outages.HasAnyTorCrashed();
    case LossReason::kHoldTimeout:
      return outages.HasAnyTorCrashed() || outages.HasLongOutage(loss.rack);
    default:  // Traffic hosts send only valid packets.
      return false;
  }
}

void CheckReasons(const Evidence& evidence, OutageLog& outages, Violations& violations) {
  const Topology& topology = evidence.topology;
  const FabricEvidence& fabric = evidence.fabric;
  for (const LossRecord& loss : fabric.losses) {
    Require(IsExplained(loss, outages), violations,
            "{} gave up {} packets for the reason {}, which no fault explains",
            topology.switches[loss.rack].name, loss.packet_count, GetName(loss.reason));
  }
  for (const PortFailure& failure : evidence.hosts.port_failures) {
    // A host also gives up on the port of a ToR that stays paused.
    const RackId rack = GetHostLocation(topology, failure.host).rack;
    Require(outages.IsLossAllowed(rack, rack, {failure.time, failure.time}), violations,
            "the port of host {} failed at {:.6f} s without a fault of {}", failure.host,
            ToSeconds(failure.time), topology.switches[rack].name);
  }
  Require(fabric.totals.refused.GetTotal() == 0, violations, "the ToRs refused {} frames",
          fabric.totals.refused.GetTotal());
  Require(fabric.totals.final_in_custody == 0, violations,
          "{} packets are still in custody after draining", fabric.totals.final_in_custody);
}

// A destroyed machine leaves no evidence. If it had no ToR, it had no part of the totals either.
bool HasAllTotals(const Evidence& evidence) {
  const Topology& topology = evidence.topology;
  std::vector<bool> is_accounted = ListCoveredSwitches(topology, evidence.fabric);
  for (const FaultRecord& record : evidence.fabric.faults) {
    const Fault& fault = record.fault;
    if (fault.action == FaultAction::kKill && fault.target >= topology.addresses.rack_count()) {
      is_accounted[fault.target] = true;
    }
  }
  return std::ranges::count(is_accounted, false) == 0;
}

// Requires HasAllTotals.
void CheckTotals(const Evidence& evidence, bool has_tor_crashed, Violations& violations) {
  const FabricEvidence& fabric = evidence.fabric;
  const SwitchTotals& totals = fabric.totals;
  const PacketTotals& packets = evidence.hosts.packets;
  // Only a failed port, or a ToR that is still paused, leaves frames unread.
  const bool can_leave_unread =
      has_tor_crashed || !evidence.hosts.port_failures.empty() || totals.paused_in_custody > 0;
  Require(can_leave_unread ? totals.accepted <= packets.sent : totals.accepted == packets.sent,
          violations, "hosts sent {} packets, but the ToRs accepted {}", packets.sent,
          totals.accepted);

  const uint64_t arrived =
      packets.received + packets.duplicated + packets.corrupted + packets.foreign;
  Require(packets.received + packets.corrupted + totals.initial_in_custody >= totals.confirmed,
          violations, "the ToRs confirmed {} packets, but hosts received only {}", totals.confirmed,
          packets.received);
  Require(
      packets.received + totals.dropped.GetTotal() <= totals.accepted + totals.initial_in_custody,
      violations, "hosts received {} packets, but the ToRs accepted {} and dropped {}",
      packets.received, totals.accepted, totals.dropped.GetTotal());
  // A crash can fall between the write of a frame and its count.
  Require(has_tor_crashed || totals.initial_in_custody > 0 || totals.delivered == arrived,
          violations, "the ToRs delivered {} packets, but {} arrived at hosts", totals.delivered,
          arrived);

  const uint64_t discarded = totals.discarded[DiscardReason::kNoNextHop].Get();
  const bool has_fault =
      !fabric.faults.empty() || !fabric.drains.empty() || !fabric.unplanned_pauses.empty();
  Require(discarded == 0 || has_fault, violations,
          "{} copies were discarded for lack of a next hop, without any fault", discarded);
}

}  // namespace

Verdict JudgeAccounting(const Evidence& evidence) {
  const SwitchTotals& totals = evidence.fabric.totals;
  const PacketTotals& packets = evidence.hosts.packets;
  OutageLog outages(evidence.topology, evidence.fabric);
  Verdict verdict{.violations = evidence.fabric.loops};
  CheckReasons(evidence, outages, verdict.violations);
  if (!HasAllTotals(evidence)) {
    verdict.Decide(false);
    verdict.detail = "the totals need every machine's result; merge them with suvi report";
    return verdict;
  }
  CheckTotals(evidence, outages.HasAnyTorCrashed(), verdict.violations);
  verdict.Decide(packets.sent > 0);
  verdict.detail = fmt::format(
      "{} sent, {} received, {} dropped, {} unconfirmed, {} unread on failed ports; {} loops in {} "
      "sampled headers",
      packets.sent, packets.received, totals.dropped.GetTotal(), totals.unconfirmed.GetTotal(),
      packets.sent - std::min(packets.sent, totals.accepted), evidence.fabric.loops.count,
      evidence.fabric.sample_count);
  return verdict;
}

}  // namespace suvi
