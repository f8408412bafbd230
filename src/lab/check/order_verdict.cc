// Adds to the hosts' own findings the losses that no exception covers.
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "lab/check/earlier_input.h"
#include "lab/check/host_evidence.h"
#include "lab/check/machine_faults.h"
#include "lab/check/outage_log.h"
#include "lab/check/verdicts.h"

namespace suvi {
namespace {

// Packets of one source rack, by the crash that can have lost them.
struct CrashCounts {
  uint64_t unread = 0;
  // In the custody of a ToR that is dead at the end. Includes `unread`.
  uint64_t held = 0;
  // Includes `held`.
  uint64_t ingress = 0;
  uint64_t egress = 0;
  // Under either crash.
  uint64_t total = 0;
};

// Returns, by RackId, what each ToR counted under the reasons of a crash. The frames that a crashed
// ToR never accepted count only as far as OutageLog::GetMaxUnreadCount allows.
std::vector<CrashCounts> ListCountedLosses(const Evidence& evidence, OutageLog& outages) {
  std::vector<CrashCounts> counts(evidence.topology.addresses.rack_count());
  for (const LossRecord& loss : evidence.fabric.losses) {
    counts[loss.rack].held += loss.held_count;
    if (loss.reason == LossReason::kIngressCrash) {
      counts[loss.rack].ingress +=
          outages.HasLostState(loss.rack) ? loss.packet_count : loss.held_count;
    }
    if (loss.reason == LossReason::kEgressRestart) counts[loss.rack].egress += loss.packet_count;
  }
  for (size_t rack = 0; rack < counts.size(); ++rack) {
    // The reasons are counted for all ports together.
    const uint64_t max_count = CountRunLosses(evidence, rack);
    counts[rack].total = std::min(counts[rack].ingress + counts[rack].egress, max_count);
    if (outages.HasCrashed(rack)) {
      counts[rack].unread = std::clamp<int64_t>(
          CountUnreadPackets(evidence, rack) + CountHiddenInput(evidence, outages, rack), 0,
          outages.GetMaxUnreadCount(rack));
      counts[rack].held += counts[rack].unread;
      counts[rack].ingress += counts[rack].unread;
      counts[rack].total += counts[rack].unread;
    }
  }
  return counts;
}

void CheckCrashCounts(const Evidence& evidence, OutageLog& outages,
                      std::span<const CrashCounts> lost, bool has_other_losses,
                      Violations& violations) {
  const std::vector<bool> is_covered = ListCoveredSwitches(evidence.topology, evidence.fabric);
  const std::vector<CrashCounts> counted = ListCountedLosses(evidence, outages);
  uint64_t counted_total = 0;
  for (size_t rack = 0; rack < counted.size(); ++rack) {
    counted_total += counted[rack].total;
    for (const auto field : {&CrashCounts::unread, &CrashCounts::held, &CrashCounts::ingress,
                             &CrashCounts::egress, &CrashCounts::total}) {
      if (!is_covered[rack] || lost[rack].*field <= counted[rack].*field) continue;
      violations.Add([&] {
        return fmt::format(
            "flows from {} lost {} packets around ToR crashes, but only {} are counted under those "
            "crashes' reasons",
            evidence.topology.switches[rack].name, lost[rack].*field, counted[rack].*field);
      });
      break;
    }
  }
  // No single machine knows how many packets are missing at the end of a flow between two.
  const int64_t missing = CountMissingDataPackets(evidence);
  if (violations.count > 0 || has_other_losses || std::cmp_less_equal(missing, counted_total)) {
    return;
  }
  violations.Add([&] {
    return fmt::format(
        "{} data packets are missing, but only {} are counted as lost to a ToR crash", missing,
        counted_total);
  });
}

// Whether no fault on another machine can exempt `loss`. An outage of hold_timeout does not fit
// into a shorter gap, and a source ToR that crashed in the gap must have reset its neighbors'
// sessions before it delivered the next packet.
bool IsDecidedLocally(const Evidence& evidence, const FlowLoss& loss) {
  bool has_source_survived = evidence.IsCovered(loss.source);
  if (loss.is_inner_gap && evidence.fabric.totals.session_reset_count == 0) {
    for (size_t port = 0; port < evidence.topology.switches[loss.source].links.size(); ++port) {
      has_source_survived |= evidence.IsCovered(GetNeighbor(evidence.topology, loss.source, port));
    }
  }
  return has_source_survived && loss.has_resumed &&
         loss.end - loss.first_send <
             evidence.GetHoldTimeout(loss.source, {loss.first_send, loss.end});
}

struct LossFindings {
  size_t exempt_flow_count = 0;
  // Flows with a loss that the record, the counters or a fault of another machine decide.
  size_t unjudged_flow_count = 0;
};

LossFindings CheckLosses(const Evidence& evidence, Violations& violations) {
  const std::vector<bool> is_covered = ListCoveredSwitches(evidence.topology, evidence.fabric);
  OutageLog outages(evidence);
  std::vector<CrashCounts> lost(evidence.topology.addresses.rack_count());
  std::set<std::string_view> exempt_flows;
  std::set<std::string_view> unjudged_flows;
  bool has_long_outage = false;
  const bool is_partial = !HasAllSurvivors(evidence);
  for (const FlowLoss& loss : evidence.hosts.flow_losses) {
    const LossCauses causes = outages.FindCauses(loss);
    if (is_partial && (causes.empty() ? !IsDecidedLocally(evidence, loss)
                                      : !is_covered[loss.source] ||
                                            CanHaveHiddenInput(evidence, outages, loss.source))) {
      unjudged_flows.insert(loss.flow);
      continue;
    }
    if (causes.empty()) {
      violations.Add([&] {
        return fmt::format(
            "{} {} at {:.6f} s or later, without a crash of its source ToR, a loss of state or an "
            "outage of hold_timeout{}",
            loss.flow,
            loss.packet_count == 0
                ? "did not complete, and sent"
                : fmt::format("lost {} packets, the last sent", loss.packet_count),
            ToSeconds(loss.last_send),
            outages.FindLikelyCause(
                loss.source, loss.destination,
                {loss.first_send, loss.has_resumed ? loss.end : loss.notice_time}));
      });
      continue;
    }
    exempt_flows.insert(loss.flow);
    if (causes.long_outage) {
      has_long_outage |= is_covered[loss.source] && is_covered[loss.destination];
      continue;
    }
    CrashCounts& counts = lost[loss.source];
    counts.total += loss.packet_count;
    if (!causes.ingress_crash) counts.egress += loss.packet_count;
    if (causes.egress_state_loss) continue;
    counts.ingress += loss.packet_count;
    if (causes.ingress_state_loss) continue;
    counts.held += loss.packet_count;
    if (!causes.is_ingress_dead_at_end) counts.unread += loss.packet_count;
  }
  CheckCrashCounts(evidence, outages, lost, has_long_outage || !unjudged_flows.empty(), violations);
  return {exempt_flows.size(), unjudged_flows.size()};
}

}  // namespace

Verdict JudgeOrder(const Evidence& evidence) {
  const HostEvidence& hosts = evidence.hosts;
  Verdict verdict{.violations = hosts.order_violations};
  const LossFindings findings = CheckLosses(evidence, verdict.violations);
  const size_t exempt_count = hosts.excused_flow_count + findings.exempt_flow_count;
  verdict.detail = fmt::format("{} packets received: {} reordered, {} duplicated, {} corrupted",
                               hosts.packets.received, hosts.packets.reordered,
                               hosts.packets.duplicated, hosts.packets.corrupted);
  if (hosts.packets.sent == 0 && hosts.packets.received == 0)
    verdict.detail = "only the hosts of a flow file check what they receive";
  if (exempt_count > 0) {
    verdict.detail +=
        fmt::format("; {} flows lost packets to a ToR crash or to hold_timeout", exempt_count);
  }
  if (findings.unjudged_flow_count > 0) {
    verdict.detail += fmt::format("; {} flows lost packets that this result alone cannot judge",
                                  findings.unjudged_flow_count);
  }
  verdict.Decide(hosts.packets.received > 0, /*needs_merge=*/findings.unjudged_flow_count > 0);
  return verdict;
}

}  // namespace suvi
