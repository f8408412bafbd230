#include "lab/campaign/final_accounts.h"

#include <algorithm>
#include <map>

#include "lab/campaign/violation.h"

namespace suvi {
namespace {

// The reasons for which a valid packet may be lost.
constexpr std::array kExceptions = {LossReason::kIngressCrash, LossReason::kEgressRestart,
                                    LossReason::kHostDisconnected, LossReason::kHoldTimeout};
// For each of kExceptions, the last send time that it excuses.
using ExcusedTimes = std::array<Duration, kExceptions.size()>;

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

void CheckRackCounters(const SimulatedSwitch& process, const RackAccount& account, bool is_wiped) {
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
  const uint64_t uncounted_count = std::min(
      account.delivered_count - std::min(account.delivered_count, counters.delivered.Get()),
      is_wiped ? process.uncounted_frame_count() : 0);
  require_equal("delivered", counters.delivered.Get() + uncounted_count, account.delivered_count);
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

// Every subset of the reasons must count at least the packets that only those reasons excuse.
void CheckRackLosses(const SimulatedSwitch& process, const Scenario& scenario,
                     const OutageHistory& history, const PacketLedger& ledger) {
  const RackId rack = process.config().id;
  const SwitchCounters& counters = process.shared_state().counters();
  std::map<HostIndex, ExcusedTimes> excused_times;
  const auto get_excuses = [&](const LedgerEntry& entry) {
    const HostIndex host = ledger.flows()[entry.flow].destination;
    const auto [times, is_new] = excused_times.try_emplace(host);
    if (is_new) {
      times->second = {
          history.GetLastWipeTime(rack), history.GetLastEgressRestartTime(GetRack(scenario, host)),
          history.GetLastDisconnectionTime(rack, host), history.GetLastTimeoutTime(rack, host)};
    }
    unsigned excuses = 0;
    for (size_t index = 0; index < kExceptions.size(); ++index) {
      if (entry.send_time - history.time_zero() <= times->second[index]) excuses |= 1U << index;
    }
    return excuses;
  };

  std::array<int64_t, 1U << kExceptions.size()> spare_counts{};
  for (unsigned subset = 0; subset < spare_counts.size(); ++subset) {
    for (size_t index = 0; index < kExceptions.size(); ++index) {
      if ((subset >> index & 1U) != 0)
        spare_counts[subset] += GetLossCount(counters, kExceptions[index]);
    }
  }
  const bool has_losses = spare_counts.back() > 0;
  unsigned possible_excuses = 0;
  for (const LedgerEntry& entry : ledger.entries()) {
    if (entry.packet.defect != FrameDefect::kNone ||
        GetRack(scenario, ledger.flows()[entry.flow].source) != rack ||
        (!has_losses && entry.state != PacketState::kWritten)) {
      continue;
    }
    const unsigned excuses = get_excuses(entry);
    possible_excuses |= excuses;
    if (entry.state != PacketState::kWritten) continue;
    for (unsigned subset = 0; subset < spare_counts.size(); ++subset) {
      if ((excuses & ~subset) != 0 || --spare_counts[subset] >= 0) continue;
      throw Violation(fmt::format("lost without an exception: {}, sent at {:.6f} s",
                                  ledger.DescribePacket(entry.packet.id),
                                  ToSeconds(entry.send_time - history.time_zero())));
    }
  }
  for (size_t index = 0; index < kExceptions.size(); ++index) {
    const uint64_t count = GetLossCount(counters, kExceptions[index]);
    Require(count == 0 || (possible_excuses >> index & 1U) != 0,
            "{} lost {} packets to {}, which did not occur", process.config().name, count,
            GetName(kExceptions[index]));
  }
}

}  // namespace

void CheckLosses(const SimulatedFabric& fabric, const Scenario& scenario,
                 const OutageHistory& history, const PacketLedger& ledger) {
  for (size_t rack = 0; rack < scenario.topology.addresses.rack_count(); ++rack) {
    CheckRackLosses(fabric.switches()[rack], scenario, history, ledger);
  }
}

void CheckCounters(const SimulatedFabric& fabric, const Scenario& scenario,
                   const PacketLedger& ledger) {
  const std::vector<RackAccount> accounts = SumLedger(scenario, ledger);
  for (size_t rack = 0; rack < accounts.size(); ++rack) {
    const bool is_wiped = std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
      return fault.action == FaultAction::kWipe && fault.target == rack;
    });
    CheckRackCounters(fabric.switches()[rack], accounts[rack], is_wiped);
  }
}

}  // namespace suvi
