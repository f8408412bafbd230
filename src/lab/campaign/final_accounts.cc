#include "lab/campaign/final_accounts.h"

#include <algorithm>

#include "lab/campaign/violation.h"

namespace suvi {
namespace {

constexpr Duration kLongAgo = -std::chrono::hours(1);

// What the ledger says about one ToR.
struct RackAccount {
  std::array<uint64_t, static_cast<size_t>(FrameDefect::kArpRequest) + 1> read_counts{};
  uint64_t arrived_count = 0;    // From this rack's hosts.
  uint64_t delivered_count = 0;  // To this rack's hosts.

  [[nodiscard]] uint64_t GetReadCount(FrameDefect defect) const {
    return read_counts[static_cast<size_t>(defect)];
  }
};

RackId GetRack(const Scenario& scenario, HostIndex host) {
  return GetHostLocation(scenario.topology, host).rack;
}

// Returns when `rack` last started after a crash; kLongAgo if it never crashed.
Duration GetLastRestartTime(const Scenario& scenario, RackId rack) {
  Duration time = kLongAgo;
  for (const Fault& fault : scenario.faults) {
    if (fault.action <= FaultAction::kWipe && fault.target == rack) time = fault.time;
  }
  return time;
}

Duration GetLastReconnectTime(const Scenario& scenario, HostIndex host) {
  Duration time = GetLastRestartTime(scenario, GetRack(scenario, host));
  for (const HostOutage& outage : scenario.outages) {
    if (outage.host == host && outage.is_disconnected) time = std::max(time, outage.end);
  }
  return time;
}

uint64_t GetLossCount(const SwitchCounters& counters, LossReason reason) {
  return counters.dropped[reason].Get() + counters.unconfirmed[reason].Get();
}

std::vector<RackAccount> SumLedger(const Scenario& scenario, const PacketLedger& ledger) {
  std::vector<RackAccount> accounts(scenario.topology.addresses.rack_count());
  for (const LedgerEntry& entry : ledger.entries()) {
    if (entry.state == PacketState::kUnread) continue;
    const TestFlow& flow = ledger.flows()[entry.flow];
    RackAccount& source = accounts[GetRack(scenario, flow.source)];
    ++source.read_counts[static_cast<size_t>(entry.packet.defect)];
    if (entry.state != PacketState::kReceived) continue;
    ++source.arrived_count;
    ++accounts[GetRack(scenario, flow.destination)].delivered_count;
  }
  return accounts;
}

void CheckRackCounters(const SimulatedSwitch& process, const RackAccount& account) {
  const SwitchCounters& counters = process.shared_state().counters();
  const auto require_equal = [&](std::string_view name, uint64_t actual, uint64_t expected) {
    Require(actual == expected, "{} counts {} {}; the hosts' records give {}",
            process.config().name, actual, name, expected);
  };
  uint64_t accepted_count = account.GetReadCount(FrameDefect::kNone);
  for (const auto& [defect, reason] : {std::pair{FrameDefect::kTooBig, LossReason::kTooBig},
                                       {FrameDefect::kTtlOne, LossReason::kHostTtl},
                                       {FrameDefect::kNoSuchHost, LossReason::kNoSuchHost}}) {
    require_equal(GetName(reason), counters.dropped[reason].Get(), account.GetReadCount(defect));
    accepted_count += account.GetReadCount(defect);
  }
  require_equal("accepted", counters.accepted.Get(), accepted_count);
  require_equal("in_custody", counters.GetInCustody(), 0);
  require_equal("delivered", counters.delivered.Get(), account.delivered_count);
  require_equal("refused", counters.refused.GetTotal(),
                account.GetReadCount(FrameDefect::kTruncatedEthernet) +
                    account.GetReadCount(FrameDefect::kTruncatedPacket) +
                    account.GetReadCount(FrameDefect::kIpv6));
  const uint64_t confirmed = counters.confirmed.Get();
  const uint64_t unconfirmed = counters.unconfirmed.GetTotal();
  Require(confirmed <= account.arrived_count && account.arrived_count <= confirmed + unconfirmed,
          "{} counts {} confirmed and {} unconfirmed, but {} arrived", process.config().name,
          confirmed, unconfirmed, account.arrived_count);
}

void CheckLossReasons(const SimulatedSwitch& process, const Scenario& scenario) {
  bool has_any_restart = false;
  bool has_any_reconnect = false;
  for (HostIndex host = 0; host < scenario.topology.addresses.host_count(); ++host) {
    has_any_restart |= GetLastRestartTime(scenario, GetRack(scenario, host)) != kLongAgo;
    has_any_reconnect |= GetLastReconnectTime(scenario, host) != kLongAgo;
  }
  const auto require_cause = [&](LossReason reason, bool has_cause) {
    const uint64_t count = GetLossCount(process.shared_state().counters(), reason);
    Require(count == 0 || has_cause, "{} lost {} packets to {}, which did not occur",
            process.config().name, count, GetName(reason));
  };
  require_cause(LossReason::kIngressCrash,
                GetLastRestartTime(scenario, process.config().id) != kLongAgo);
  require_cause(LossReason::kEgressRestart, has_any_restart);
  require_cause(LossReason::kHostDisconnected, has_any_reconnect);
  require_cause(LossReason::kHoldTimeout,
                scenario.topology.settings.hold_timeout < std::chrono::seconds(1));
}

}  // namespace

void CheckLosses(const SimulatedFabric& fabric, const Scenario& scenario, TimePoint start_time,
                 const PacketLedger& ledger) {
  // The ingress ToR learns of a reconnection only through the fabric, which may be broken until the
  // scenario ends, so a packet sent later can still be lost. CheckDelivery bounds that.
  std::vector<uint64_t> unexcused_counts(scenario.topology.addresses.rack_count());
  for (const LedgerEntry& entry : ledger.entries()) {
    if (entry.state != PacketState::kWritten || entry.packet.defect != FrameDefect::kNone) continue;
    const TestFlow& flow = ledger.flows()[entry.flow];
    const RackId rack = GetRack(scenario, flow.source);
    if (GetLastRestartTime(scenario, rack) >= entry.send_time - start_time) continue;
    if (GetLastReconnectTime(scenario, flow.destination) != kLongAgo) continue;
    const SwitchCounters& counters = fabric.switches()[rack].shared_state().counters();
    if (++unexcused_counts[rack] > GetLossCount(counters, LossReason::kHoldTimeout)) {
      throw Violation("lost without an exception: " + ledger.DescribePacket(entry.packet.id));
    }
  }
}

void CheckCounters(const SimulatedFabric& fabric, const Scenario& scenario,
                   const PacketLedger& ledger) {
  const std::vector<RackAccount> accounts = SumLedger(scenario, ledger);
  for (size_t rack = 0; rack < accounts.size(); ++rack) {
    CheckRackCounters(fabric.switches()[rack], accounts[rack]);
    CheckLossReasons(fabric.switches()[rack], scenario);
  }
}

}  // namespace suvi
