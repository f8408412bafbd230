#include "management/launch/apply/rack_usage.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "core/config/values.h"
#include "daemon/io/tap_device.h"
#include "management/launch/apply/config_files.h"
#include "management/launch/apply/switch_moves.h"
#include "management/launch/maintenance/drain_record.h"
#include "management/launch/maintenance/last_path.h"
#include "management/launch/ping.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

std::vector<EchoTarget> ListQuestions(const Fabric& fabric, const Topology& target) {
  const AddressPlan& addresses = fabric.topology().addresses;
  const AddressPlan& next = target.addresses;
  // The ToRs have the lowest ids, and no other switch routes by hosts.
  const bool keeps_tor =
      !fabric.local_switches().empty() && fabric.local_switches().front() < next.rack_count();
  const std::vector<SwitchId> moved_ids = ListPendingMoves(fabric, target);
  std::vector<EchoTarget> questions;
  for (size_t index = 0; index < addresses.rack_count(); ++index) {
    const auto rack = static_cast<RackId>(index);
    const HostPortIndex kept_count = rack < next.rack_count() ? next.GetHostCount(rack) : 0;
    if (std::ranges::binary_search(moved_ids, rack)) {
      questions.push_back({rack, EchoTarget::kMovingRack});
    } else if (!fabric.IsLocal(rack) && (keeps_tor || kept_count == 0) &&
               kept_count < addresses.GetHostCount(rack)) {
      questions.push_back({rack, EchoTarget::kUnusedRack, kept_count});
    }
  }
  return questions;
}

// Asks the ToRs of other racks through the local ToRs or, without one, by queries.
class RackPoller {
 public:
  explicit RackPoller(const Fabric& fabric)
      : inspector_(ReopenFabric(fabric), /*covers_all_machines=*/true) {}

  // Removes those of `questions` that have been answered. `ids` are the running local switches.
  void EraseAnsweredQuestions(const std::vector<SwitchId>& ids,
                              std::vector<EchoTarget>& questions) {
    const Fabric& fabric = inspector_.fabric();
    bool has_source = false;
    for (const SwitchId id : ids) {
      if (id >= fabric.topology().addresses.rack_count() || !DescribeFence(fabric, id).empty())
        continue;
      // An unfinished `apply` may have made it forget racks.
      has_source |= ReadRackCount(id) >= fabric.topology().addresses.rack_count();
      questions = PollEchoTargets(inspector_, id, questions, start_time_);
    }
    const auto view = has_source || questions.empty() ? std::nullopt : ReadFabricView(fabric);
    if (!view) return;
    const std::set<SwitchId> reached = FindFloodedSwitches(fabric, *view, ids);
    std::erase_if(questions, [&](EchoTarget question) {
      return !fabric.IsLocal(question.rack) && reached.contains(question.rack) && Query(question);
    });
  }

 private:
  size_t ReadRackCount(SwitchId id) {
    const auto [entry, is_new] = rack_counts_.try_emplace(id);
    if (is_new) entry->second = ReadRunningConfig(inspector_.fabric(), id).addresses.rack_count();
    return entry->second;
  }

  // The ToR sends the echo request to itself.
  bool Query(EchoTarget question) {
    const SwitchId id = question.rack;
    if (!remote_start_times_.contains(id) || inspector_.unknown_switches().contains(id)) {
      inspector_.FetchReports({&id, 1});
      if (!inspector_.fabric().IsVisible(id)) return false;
      remote_start_times_.try_emplace(id, inspector_.fabric().GetMachineTime(id).monotonic_time);
      if (inspector_.fabric().GetProcessStatus(id).state != SwitchState::kRunning) {
        remote_start_times_.erase(id);
        return false;
      }
    }
    return PollEchoTargets(inspector_, id, {&question, 1}, remote_start_times_[id]).empty();
  }

  Inspector inspector_;
  TimePoint start_time_ = GetMonotonicTime();
  std::map<SwitchId, size_t> rack_counts_;
  // On the clock of each ToR's machine.
  std::map<SwitchId, TimePoint> remote_start_times_;
};

[[noreturn]] void RefuseUsedRack(const Fabric& fabric, EchoTarget question, Duration timeout,
                                 bool is_in_minority) {
  const TopologySwitch& tor = fabric.topology().switches[question.rack];
  const bool is_moved = question.port == EchoTarget::kMovingRack;
  const std::string machine = FormatIpv4Address(tor.endpoint.address);
  const std::string hold_timeout = FormatDuration(fabric.topology().settings.hold_timeout);
  const std::string refusal = fmt::format("refusing to {} {}: after {}",
                                          is_moved                   ? "move"
                                          : question.source_port > 0 ? "remove hosts of"
                                                                     : "remove",
                                          tor.name, FormatDuration(timeout));
  if (is_in_minority) {
    throw OperationError(refusal +
                         ", this machine reaches too few of the racks to know whether it is in "
                         "use; --force takes it for unused");
  }
  if (is_moved) {
    throw OperationError(fmt::format(
        "{}, it may still have hosts or packets on machine {}, or a stopped ToR may have packets "
        "for it; disconnect its hosts, or stop that machine for hold_timeout ({})",
        refusal, machine, hold_timeout));
  }
  throw OperationError(fmt::format(
      "{}, {}; apply the file on machine {} first, or once that has been stopped for hold_timeout "
      "({})",
      refusal,
      question.source_port > 0 ? "one of them may still be connected"
                               : "it may still have hosts or packets",
      machine, hold_timeout));
}

}  // namespace

void RequireUnusedHosts(const Fabric& fabric, const Topology& target,
                        const std::vector<HostIndex>& ignored_hosts) {
  const std::vector<SwitchId> moved_ids = ListMovedSwitches(fabric.topology(), target);
  for (const HostIndex host : fabric.ListLocalHosts()) {
    const auto [rack, port] = GetHostLocation(fabric.topology(), host);
    const bool is_moved = std::ranges::binary_search(moved_ids, rack);
    if ((!is_moved && host < target.addresses.host_count()) ||
        std::ranges::count(ignored_hosts, host) > 0) {
      continue;
    }
    if (fabric.IsHostConnected(host) || ReadTapRecord(fabric.directory(), host)) {
      throw OperationError(
          fmt::format("refusing to {} host {}: it has a client, a namespace or a TAP device",
                      is_moved ? "move" : "remove", host));
    }
  }
}

std::vector<RackId> WaitForUnusedRacks(Transaction& transaction, const Fabric& fabric,
                                       const Topology& target, bool is_forced) {
  std::vector<EchoTarget> questions = ListQuestions(fabric, target);
  if (questions.empty()) return {};
  RackPoller poller(fabric);
  std::vector<RackId> unused_moved_racks;
  // Links are briefly down after a stall or a restart, so a rack must stay unreachable this long.
  const Duration outage_duration = GetPathCheckInterval(fabric.topology().settings);
  TimePoint reachable_time = GetMonotonicTime();
  EchoTarget open_question = questions.front();
  bool is_in_minority = false;
  const auto are_racks_unused = [&] {
    std::vector<SwitchId> ids = fabric.local_switches();
    std::erase_if(ids, [&](SwitchId id) {
      return fabric.GetProcessStatus(id).state != SwitchState::kRunning;
    });
    const std::vector<EchoTarget> asked_questions = questions;
    poller.EraseAnsweredQuestions(ids, questions);
    for (const EchoTarget question : asked_questions) {
      if (question.port == EchoTarget::kMovingRack && std::ranges::count(questions, question) == 0)
        unused_moved_racks.push_back(question.rack);
    }
    // Another machine may have finished the file meanwhile.
    const std::vector<SwitchId> pending_ids = ListPendingMoves(fabric, target);
    std::erase_if(questions, [&](EchoTarget question) {
      return question.port == EchoTarget::kMovingRack &&
             !std::ranges::binary_search(pending_ids, question.rack);
    });
    if (questions.empty()) return true;
    const std::optional<FabricView> view = ids.empty() ? std::nullopt : ReadFabricView(fabric);
    if (ids.empty()) {
      throw OperationError(
          "cannot check that the removed hosts of other machines are unused: no local switch "
          "answers");
    }
    std::vector<RackId> racks;
    for (const EchoTarget question : questions) racks.push_back(question.rack);
    if (view) EraseForgottenRacks(fabric, *view, ids, target.addresses.host_count(), racks);
    const bool may_trust_silence =
        is_forced || (view && HasMostRacks(fabric, FindReachedSwitches(fabric, *view)));
    std::vector<RackId> reachable_racks = racks;
    if (view) EraseExpiredRacks(fabric, *view, ids, reachable_racks);
    is_in_minority = reachable_racks.empty() && !racks.empty() && !may_trust_silence;
    if (!is_in_minority) racks = reachable_racks;
    if (racks.empty()) return GetMonotonicTime() >= reachable_time + outage_duration;
    reachable_time = GetMonotonicTime();
    open_question = *std::ranges::find(questions, racks.front(), &EchoTarget::rack);
    return false;
  };
  const Duration timeout = std::max(transaction.timeout(), 2 * outage_duration);
  if (!transaction.WaitUntil(are_racks_unused, timeout - transaction.timeout()))
    RefuseUsedRack(fabric, open_question, timeout, is_in_minority);
  return unused_moved_racks;
}

void RequireNoReturnedHosts(const Fabric& fabric, const std::vector<RackId>& racks) {
  if (racks.empty()) return;
  Inspector inspector(ReopenFabric(fabric), /*covers_all_machines=*/true);
  inspector.FetchReports(racks);
  for (const auto& [id, report] : inspector.fabric().reports()) {
    const SwitchCounters& counters = inspector.fabric().GetSharedState(id).counters();
    if (counters.GetInCustody() > 0 ||
        std::ranges::any_of(counters.is_host_connected, &SharedValue<bool>::Get)) {
      throw OperationError(fmt::format("refusing to move {}: a host has connected to it again",
                                       fabric.topology().switches[id].name));
    }
  }
}

}  // namespace suvi
