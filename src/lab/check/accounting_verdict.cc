// The hosts' totals against the switches' counters, and the counters' reasons against the faults.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lab/check/bucket_check.h"
#include "lab/check/earlier_input.h"
#include "lab/check/fabric_state.h"
#include "lab/check/host_evidence.h"
#include "lab/check/link_outages.h"
#include "lab/check/machine_faults.h"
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

// Some counts include packets of other programs or from before the run. A difference that those can
// explain proves nothing.
struct Findings {
  Violations& Select(bool can_be_other_traffic) {
    return can_be_other_traffic ? undecided : violations;
  }

  Violations violations;
  Violations undecided;
};

// Returns the totals of the run's ports. Only the counts by reason stay those of all ports.
SwitchTotals GetRunTotals(const Evidence& evidence) {
  SwitchTotals totals = evidence.fabric.totals;
  totals.accepted -= CountOtherTraffic(evidence, &OtherTraffic::accepted);
  totals.confirmed -= CountOtherTraffic(evidence, &OtherTraffic::confirmed);
  totals.delivered -= CountOtherTraffic(evidence, &OtherTraffic::delivered);
  return totals;
}

// Whether packets that other programs sent to the run's hosts can be in only one of
// the deliveries and the arrivals of `rack`. The hosts still receive them after the last read of
// the counters, and can stop before they have read all.
bool CanHaveOtherDeliveries(const Evidence& evidence, RackId rack) {
  const int64_t count = CountUnreceivedDeliveries(evidence, rack);
  const int64_t foreign_count = GetEntry(evidence.hosts.foreign_packets, rack);
  const uint64_t other_count = CountOtherTraffic(evidence, &OtherTraffic::accepted) +
                               CountOtherTraffic(evidence, &OtherTraffic::initial_in_custody) +
                               evidence.fabric.added_rack_packets;
  return other_count > 0 && foreign_count > 0 && count >= -foreign_count &&
         std::cmp_less_equal(count, other_count);
}

// Returns the racks to which `rack` can have sent data or notices, itself included.
std::vector<RackId> ListPeers(const Evidence& evidence, RackId rack) {
  std::vector<RackId> peers = {rack};
  for (const PairLoad& load : evidence.hosts.pair_loads) {
    if (load.source == rack) peers.push_back(load.destination);
    if (load.destination == rack) peers.push_back(load.source);
  }
  if (rack < evidence.hosts.notified_racks.size()) {
    std::ranges::copy(evidence.hosts.notified_racks[rack], std::back_inserter(peers));
  }
  // The flows of other machines' racks are unknown.
  const std::vector<bool> is_covered = ListCoveredSwitches(evidence.topology, evidence.fabric);
  for (size_t other = 0; other < evidence.topology.addresses.rack_count(); ++other) {
    if (!is_covered[other]) peers.push_back(other);
  }
  return peers;
}

// Whether the traffic hosts of `rack` can have left by `time`, because their machine's run was
// over.
bool HasRunEnded(const Evidence& evidence, RackId rack, Duration time) {
  const auto part = std::ranges::find(evidence.parts, GetMachine(evidence.topology, rack),
                                      &EvidencePart::address);
  return evidence.is_merged &&
         (part == evidence.parts.end() || part->duration <= time + kClockSkewBound);
}

// Returns the times at which an outage toward `peer` can have caused what `loss` gained within
// `count_time`. A machine that ends its run in an outage stays without hosts after it.
Interval GetOutageTime(const Evidence& evidence, const LossRecord& loss, RackId peer,
                       Interval count_time) {
  const bool has_left =
      loss.reason == LossReason::kHostDisconnected && HasRunEnded(evidence, peer, count_time.begin);
  return {has_left ? -kOpenEnd : count_time.begin, count_time.end};
}

// Whether a fault explains what `loss` gained within `count_time`. Also true if the fault can be in
// the result of another machine.
bool IsExplained(const Evidence& evidence, const LossRecord& loss, std::span<const RackId> peers,
                 Interval count_time, OutageLog& outages) {
  switch (loss.reason) {
    case LossReason::kIngressCrash:
      return loss.packet_count == loss.held_count || outages.HasLostState(loss.rack, count_time);
    case LossReason::kEgressRestart:
      return !HasAllSurvivors(evidence) || std::ranges::any_of(peers, [&](RackId peer) {
        return outages.HasPeerLostState(loss.rack, peer, count_time);
      });
    case LossReason::kHostDisconnected:
    case LossReason::kHoldTimeout:
      return !HasAllSurvivors(evidence) || std::ranges::any_of(peers, [&](RackId peer) {
        return outages.HasLongOutage(loss.rack, peer,
                                     GetOutageTime(evidence, loss, peer, count_time));
      });
    default:  // Traffic hosts send only valid packets.
      return false;
  }
}

// See OutageLog::FindLikelyCause.
std::string_view FindLikelyCause(const LossRecord& loss, std::span<const RackId> peers,
                                 OutageLog& outages) {
  if (loss.reason != LossReason::kHoldTimeout && loss.reason != LossReason::kHostDisconnected) {
    return "";
  }
  for (const Interval count_time : loss.count_times) {
    for (const RackId peer : peers) {
      const std::string_view cause = outages.FindLikelyCause(loss.rack, peer, count_time);
      if (!cause.empty()) return cause;
    }
  }
  return "";
}

// A count without dates can have risen at any time.
template <typename Predicate>
bool AreAllExplained(std::span<const Interval> count_times, Predicate is_explained) {
  return count_times.empty() ? is_explained(Interval{-kOpenEnd, kOpenEnd})
                             : std::ranges::all_of(count_times, is_explained);
}

// Also true if a ToR is dead at the end.
bool HasTorLostState(const Evidence& evidence, const OutageLog& outages) {
  return std::ranges::any_of(evidence.fabric.switches, [&](SwitchId id) {
    return id < evidence.topology.addresses.rack_count() &&
           (outages.HasLostState(id) || outages.IsDeadAtEnd(id));
  });
}

void CheckLossReasons(const Evidence& evidence, OutageLog& outages, Findings& findings) {
  const FabricEvidence& fabric = evidence.fabric;
  // By RackId: lower bounds on the losses that no fault explains, of all ports and of the run's.
  std::vector<uint64_t> unexplained_counts(evidence.topology.addresses.rack_count());
  std::vector<uint64_t> unexplained_run_counts = unexplained_counts;
  for (const LossRecord& loss : fabric.losses) {
    const bool is_crash = loss.reason == LossReason::kIngressCrash;
    if (!is_crash && CountRunLosses(evidence, loss.rack) == 0) continue;
    const std::vector<RackId> peers = ListPeers(evidence, loss.rack);
    const auto is_explained = [&](Interval time) {
      return IsExplained(evidence, loss, peers, time, outages);
    };
    if (AreAllExplained(loss.count_times, is_explained)) continue;
    bool is_partly_explained = std::ranges::any_of(loss.count_times, is_explained);
    uint64_t run_count = 0;
    for (const CountRise& rise : loss.run_rises) {
      if (is_explained(rise.time)) {
        is_partly_explained = true;
      } else {
        run_count += rise.packet_count;
      }
    }
    unexplained_run_counts[loss.rack] += run_count;
    unexplained_counts[loss.rack] +=
        is_partly_explained ? std::max<uint64_t>(run_count, 1) : loss.packet_count;
    const uint64_t initial_count = GetEntry(fabric.initial_custody_packets, loss.rack) +
                                   CountHiddenInput(evidence, outages, loss.rack);
    const uint64_t other_count = CountOtherTraffic(evidence, &OtherTraffic::given_up, loss.rack);
    findings
        .Select(!is_crash && unexplained_run_counts[loss.rack] <= initial_count &&
                unexplained_counts[loss.rack] <= other_count + initial_count)
        .Add([&] {
          return fmt::format("{} gave up {} packets for the reason {}, which no fault explains{}",
                             evidence.topology.switches[loss.rack].name, loss.packet_count,
                             GetName(loss.reason), FindLikelyCause(loss, peers, outages));
        });
  }
}

void CheckReasons(const Evidence& evidence, OutageLog& outages, Findings& findings) {
  Violations& violations = findings.violations;
  const Topology& topology = evidence.topology;
  const FabricEvidence& fabric = evidence.fabric;
  CheckLossReasons(evidence, outages, findings);
  for (const PortFailure& failure : evidence.hosts.port_failures) {
    // A host also gives up on the port of a ToR that stays paused.
    const RackId rack = GetHostLocation(topology, failure.host).rack;
    // Faults before the start have time zero.
    const Duration time = std::max(failure.time, Duration::zero());
    const FlowLoss loss{{}, rack, rack, 0, failure.time, failure.time, time, true};
    const LossCauses causes = outages.FindCauses(loss);
    const bool has_cause = failure.was_held ? causes.long_outage : !causes.empty();
    Require(outages.StaysStoppedFrom(rack, time) || has_cause, violations,
            "the port of host {} failed at {:.6f} s without a fault of {} that explains it",
            failure.host, ToSeconds(failure.time), topology.switches[rack].name);
  }
  for (const RackId rack : fabric.input_loss_racks) {
    const auto loss = std::ranges::find(fabric.input_losses, rack, &InputLoss::rack);
    const bool is_explained = loss == fabric.input_losses.end()
                                  ? outages.HasLostState(rack)
                                  : AreAllExplained(loss->count_times, [&](Interval time) {
                                      return outages.HasLostState(rack, time);
                                    });
    Require(is_explained, violations, "{} counts input_lost without a loss of state",
            topology.switches[rack].name);
  }
  const ReasonCounters<RefusalReason>& refused = fabric.totals.refused;
  const uint64_t overflow_count = CountOtherTraffic(evidence, &OtherTraffic::tap_overflow);
  const uint64_t refused_count = refused.GetTotal() - refused[RefusalReason::kInputLost].Get() -
                                 CountOtherTraffic(evidence, &OtherTraffic::refused) -
                                 CountOtherTraffic(evidence, &OtherTraffic::tap_kernel_drop) -
                                 overflow_count;
  // It includes `overflow_count`.
  const uint64_t port_refused_count =
      CountOtherTraffic(evidence, &OtherTraffic::port_refused_frames);
  Require(refused_count == 0, findings.Select(refused_count + overflow_count <= port_refused_count),
          "the ToRs refused {} frames", refused_count);
  std::string tor_names;
  for (const RackId rack : fabric.custody_racks) {
    tor_names += (tor_names.empty() ? ", at " : ", ") + topology.switches[rack].name;
  }
  Require(fabric.totals.final_in_custody == 0, violations,
          "{} packets are still in custody after draining{}", fabric.totals.final_in_custody,
          tor_names);
}

void CheckAccepted(const Evidence& evidence, const OutageLog& outages, Findings& findings) {
  const Topology& topology = evidence.topology;
  bool can_leave_unread = false;
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    const int64_t max_count = outages.GetMaxUnreadCount(rack);
    const int64_t count = CountUnreadPackets(evidence, rack);
    can_leave_unread |= max_count > 0;
    Require(count <= max_count, findings.violations, "{} never accepted {} packets of its hosts",
            topology.switches[rack].name, count);
  }
  const uint64_t accepted = GetRunTotals(evidence).accepted;
  const uint64_t sent = evidence.hosts.packets.sent;
  Require(accepted == sent || (accepted < sent && can_leave_unread), findings.violations,
          "hosts sent {} packets, but the ToRs accepted {}", sent, accepted);
}

// With a destroyed machine's ToRs, the totals include packets to and from hosts that left no
// record. The data packets between the other racks can still be compared.
void CheckSurvivors(const Evidence& evidence, OutageLog& outages, Findings& findings) {
  const std::vector<bool> is_covered = ListCoveredSwitches(evidence.topology, evidence.fabric);
  const bool has_cause = std::ranges::any_of(evidence.hosts.flow_losses, [&](const FlowLoss& loss) {
    return is_covered[loss.source] && is_covered[loss.destination] &&
           !outages.FindCauses(loss).empty();
  });
  const SwitchTotals totals = GetRunTotals(evidence);
  const uint64_t counted = totals.dropped.GetTotal() + totals.unconfirmed.GetTotal() -
                           CountOtherTraffic(evidence, &OtherTraffic::given_up) +
                           totals.paused_in_custody + evidence.hosts.packets.sent -
                           totals.accepted + CountHiddenInput(evidence, outages);
  const int64_t missing = CountMissingDataPackets(evidence);
  Require(missing == 0 || (has_cause && missing > 0 && std::cmp_less_equal(missing, counted)),
          findings.violations, "{} data packets between the surviving racks are not accounted for",
          missing);
}

// Returns BucketFindings::ambiguous_count. `earlier_count` packets from before the run can have
// been confirmed in it.
size_t CheckBuckets(const Evidence& evidence, uint64_t earlier_count, Findings& findings) {
  const FabricEvidence& fabric = evidence.fabric;
  const auto [count, ambiguous_count] = CompareBuckets(evidence);
  // The buckets are of all ports, and their first read can lag one commit.
  const bool has_other_traffic = std::ranges::any_of(fabric.other_traffic, [](const auto& traffic) {
    return traffic.accepted + traffic.confirmed > 0;
  });
  Require(count <= earlier_count, findings.Select(has_other_traffic),
          "the ToRs confirmed {} packets that never arrived", count);
  return ambiguous_count;
}

void CheckReceived(const Evidence& evidence, uint64_t earlier_count, Findings& findings) {
  const SwitchTotals totals = GetRunTotals(evidence);
  const PacketTotals& packets = evidence.hosts.packets;
  const uint64_t max_confirmed = packets.received + packets.corrupted + earlier_count;
  Require(totals.confirmed <= max_confirmed, findings.violations,
          "the ToRs confirmed {} packets, but hosts received only {}", totals.confirmed,
          packets.received);
  // In the final totals, packets that arrived but stay unconfirmed offset such a difference.
  const uint64_t peak_count = evidence.fabric.peak_undelivered_confirmations;
  Require(peak_count <= totals.initial_in_custody, findings.violations,
          "the ToRs once had confirmed {} more packets than they had delivered", peak_count);
  const uint64_t other_loss_count = CountOtherTraffic(evidence, &OtherTraffic::given_up);
  Require(packets.received + totals.dropped.GetTotal() <=
              totals.accepted + totals.initial_in_custody + other_loss_count,
          findings.violations, "hosts received {} packets, but the ToRs accepted {} and dropped {}",
          packets.received, totals.accepted, totals.dropped.GetTotal());
}

void CheckCopies(const Evidence& evidence, const OutageLog& outages, Findings& findings) {
  const FabricEvidence& fabric = evidence.fabric;
  const SwitchTotals totals = GetRunTotals(evidence);
  const PacketTotals& packets = evidence.hosts.packets;
  const uint64_t arrived =
      packets.received + packets.duplicated + packets.corrupted + packets.foreign;
  // After a loss of state or a final death, each rack is compared separately.
  const bool has_lost_state = HasTorLostState(evidence, outages);
  bool can_be_other_traffic = !fabric.other_traffic.empty() || fabric.added_rack_packets > 0;
  for (size_t rack = 0; can_be_other_traffic && rack < fabric.delivered_packets.size(); ++rack) {
    can_be_other_traffic =
        CountUnreceivedDeliveries(evidence, rack) == 0 || CanHaveOtherDeliveries(evidence, rack);
  }
  // A packet from before the run can have been written before the first read, or to another port.
  const auto is_within_initial_custody = [&](int64_t difference) {
    return std::cmp_less_equal(std::abs(difference), totals.initial_in_custody);
  };
  Require(
      has_lost_state || is_within_initial_custody(static_cast<int64_t>(totals.delivered - arrived)),
      findings.Select(can_be_other_traffic),
      "the ToRs delivered {} packets, but {} arrived at hosts", totals.delivered, arrived);
  for (size_t rack = 0; has_lost_state && rack < fabric.delivered_packets.size(); ++rack) {
    const int64_t count = CountUnreceivedDeliveries(evidence, rack);
    // A crash can fall between the write of a frame and its count, which the next start corrects.
    Require(is_within_initial_custody(count) || (count < 0 && outages.IsDeadAtEnd(rack)),
            findings.Select(CanHaveOtherDeliveries(evidence, rack)),
            "the deliveries of {} differ by {} from the arrivals at its hosts",
            evidence.topology.switches[rack].name, count);
  }

  const uint64_t discarded = totals.discarded[DiscardReason::kNoNextHop].Get();
  const bool has_fault = !ListEffectiveFaults(evidence.topology, fabric.faults).empty() ||
                         !fabric.drains.empty() || !ListUnplannedOutages(evidence).empty();
  Require(discarded == 0 || has_fault, findings.violations,
          "{} copies were discarded for lack of a next hop, without any fault", discarded);
}

// Whether a header listed an unknown switch before any covered machine can have added one.
bool HasUnexplainedSwitch(const FabricEvidence& fabric) {
  return fabric.unknown_switch_time != kOpenEnd &&
         fabric.unknown_switch_time + kClockSkewBound < fabric.topology_change_time;
}

}  // namespace

Verdict JudgeAccounting(const Evidence& evidence) {
  const SwitchTotals totals = GetRunTotals(evidence);
  const PacketTotals& packets = evidence.hosts.packets;
  OutageLog outages(evidence);
  Findings findings{.violations = evidence.fabric.loops};
  CheckReasons(evidence, outages, findings);
  if (!HasAllSurvivors(evidence)) {
    Verdict verdict{.detail = "checked for loops and for packets left in custody",
                    .violations = std::move(findings.violations)};
    verdict.Decide(false, /*needs_merge=*/true);
    return verdict;
  }
  CheckAccepted(evidence, outages, findings);
  CheckCopies(evidence, outages, findings);
  const size_t rack_count = evidence.topology.addresses.rack_count();
  const bool has_all_racks = std::cmp_equal(
      std::ranges::count_if(evidence.fabric.switches, [&](SwitchId id) { return id < rack_count; }),
      rack_count);
  size_t ambiguous_count = 0;
  if (has_all_racks) {
    const uint64_t earlier_count = totals.initial_in_custody + CountHiddenInput(evidence, outages);
    CheckReceived(evidence, earlier_count, findings);
    ambiguous_count = CheckBuckets(evidence, earlier_count, findings);
  } else {
    CheckSurvivors(evidence, outages, findings);
  }
  // A destroyed machine can have added the switch.
  const bool has_unexplained_switch = HasUnexplainedSwitch(evidence.fabric);
  Require(!has_unexplained_switch || !evidence.is_complete(), findings.violations,
          "a header listed an unknown switch at {:.6f} s",
          ToSeconds(evidence.fabric.unknown_switch_time));
  Verdict verdict{.violations = std::move(findings.violations)};
  verdict.Decide(packets.sent > 0 && ambiguous_count == 0 && findings.undecided.count == 0 &&
                 !has_unexplained_switch &&
                 (has_all_racks || !evidence.hosts.data_packets_to.empty()));
  verdict.detail =
      packets.sent == 0
          ? "only the hosts of a flow file count their packets"
          : fmt::format(
                "{} sent, {} received, {} dropped, {} unconfirmed, {} unread on failed ports",
                packets.sent, packets.received, totals.dropped.GetTotal(),
                totals.unconfirmed.GetTotal(),
                packets.sent - std::min(packets.sent, totals.accepted));
  verdict.detail += fmt::format("; {} loops in {} sampled headers", evidence.fabric.loops.count,
                                evidence.fabric.sample_count);
  if (!has_all_racks) verdict.detail += "; judged between the surviving racks";
  if (ambiguous_count > 0) {
    verdict.detail += fmt::format(
        "; undecided because unconfirmed arrivals after a wipe can hide a loss in {} buckets",
        ambiguous_count);
  }
  if (has_unexplained_switch) verdict.detail += "; a header listed an unknown switch";
  if (const uint64_t count = CountOtherTraffic(evidence, &OtherTraffic::given_up); count > 0) {
    verdict.detail += fmt::format("; {} of the lost packets were other programs'", count);
  }
  if (findings.undecided.count > 0) {
    verdict.detail += "; undecided because other programs used the fabric: " +
                      findings.undecided.examples.front();
  }
  return verdict;
}

}  // namespace suvi
