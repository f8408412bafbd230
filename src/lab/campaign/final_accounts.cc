#include "lab/campaign/final_accounts.h"

#include "lab/campaign/violation.h"

namespace suvi {
namespace {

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
                    account.GetReadCount(FrameDefect::kWrongFamily));
  const uint64_t confirmed = counters.confirmed.Get();
  const uint64_t unconfirmed = counters.unconfirmed.GetTotal();
  Require(confirmed <= account.arrived_count && account.arrived_count <= confirmed + unconfirmed,
          "{} counts {} confirmed and {} unconfirmed, but {} arrived", process.config().name,
          confirmed, unconfirmed, account.arrived_count);
}

}  // namespace

void CheckCounters(const SimulatedFabric& fabric, const Scenario& scenario,
                   const PacketLedger& ledger) {
  const std::vector<RackAccount> accounts = SumLedger(scenario, ledger);
  for (size_t rack = 0; rack < accounts.size(); ++rack) {
    CheckRackCounters(fabric.switches()[rack], accounts[rack]);
  }
}

}  // namespace suvi
