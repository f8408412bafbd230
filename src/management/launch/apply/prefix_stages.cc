#include "management/launch/apply/prefix_stages.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "core/config/values.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

bool HasHost(const AddressPlan& plan, HostLocation host) {
  return host.rack < plan.rack_count() && host.port < plan.GetHostCount(host.rack);
}

bool Covers(const HostPrefix& outer, const HostPrefix& inner) {
  return outer.length <= inner.length && outer.prefix().Contains(inner.address);
}

// Returns the prefixes that `other` lacks, or gives to another host.
std::vector<HostPrefix> ListChangedPrefixes(const AddressPlan& plan, const AddressPlan& other) {
  std::map<IpPrefix, HostLocation> owners;
  for (const HostPrefix& prefix : other.prefixes) owners[prefix.prefix()] = prefix.host;
  std::vector<HostPrefix> prefixes = plan.prefixes;
  std::erase_if(prefixes, [&](const HostPrefix& prefix) {
    const auto owner = owners.find(prefix.prefix());
    return owner != owners.end() && owner->second == prefix.host;
  });
  return prefixes;
}

void WaitForFormerOwners(Transaction& transaction, bool waits_for_dead_tors,
                         const std::function<bool(HostLocation)>& is_awaited) {
  const Fabric& fabric = transaction.fabric();
  const auto find_obstacle = [&](SwitchId id) -> std::string {
    const std::string& name = fabric.topology().switches[id].name;
    if (fabric.ReadCounters(id).GetInCustody() == 0) return "";
    if (!waits_for_dead_tors && !fabric.IsAlive(id)) return "";
    try {
      const nlohmann::json response = fabric.SendRequest(id, {{"command", "list_former_owners"}});
      for (const nlohmann::json& entry : response.at("hosts")) {
        const HostLocation host{entry.at(0), entry.at(1)};
        if (!is_awaited(host)) continue;
        return fmt::format("{} still has packets for its former host on port {} of rack {}", name,
                           host.port, host.rack);
      }
    } catch (const OperationError& error) {
      return fmt::format("{}, and may have packets for its former host", error.what());
    }
    return "";
  };
  std::vector<SwitchId> ids = fabric.local_switches();
  std::erase_if(ids, [&](SwitchId id) { return id >= fabric.topology().addresses.rack_count(); });
  std::string obstacle;
  const auto are_packets_gone = [&] {
    while (!ids.empty() && (obstacle = find_obstacle(ids.back())).empty()) ids.pop_back();
    return ids.empty();
  };
  if (transaction.WaitUntil(are_packets_gone)) return;
  throw OperationError(fmt::format("refusing to move a prefix: after {}, {}",
                                   FormatDuration(transaction.timeout()), obstacle));
}

}  // namespace

PrefixStages::PrefixStages(std::vector<AddressPlan> running_plans, const AddressPlan& target)
    : running_plans_(std::move(running_plans)), target_(target) {}

bool PrefixStages::CanRouteNow(const HostPrefix& prefix) const {
  return std::ranges::all_of(running_plans_, [&](const AddressPlan& plan) {
    return HasHost(plan, prefix.host) && (prefix.address.is_ipv4() || plan.has_ipv6());
  });
}

// Nested prefixes that change must do so together, or a third host could get an address.
std::vector<HostPrefix> PrefixStages::ListInterimPrefixes(const AddressPlan& running) const {
  const std::vector<HostPrefix> added = ListChangedPrefixes(target_, running);
  const std::vector<HostPrefix> removed = ListChangedPrefixes(running, target_);
  std::vector<HostPrefix> late_roots;
  for (const HostPrefix& late : added) {
    if (CanRouteNow(late)) continue;
    HostPrefix root = late;
    for (const std::vector<HostPrefix>* changed : {&added, &removed}) {
      for (const HostPrefix& prefix : *changed) {
        if (Covers(prefix, root)) root = prefix;
      }
    }
    late_roots.push_back(root);
  }
  const auto is_late = [&](const HostPrefix& prefix) {
    return std::ranges::any_of(late_roots, [&](const auto& root) { return Covers(root, prefix); });
  };
  AddressPlan interim;
  interim.prefixes = target_.prefixes;
  std::erase_if(interim.prefixes, is_late);
  for (const HostPrefix& prefix : running.prefixes) {
    if (is_late(prefix) && HasHost(target_, prefix.host) &&
        (prefix.address.is_ipv4() || target_.has_ipv6())) {
      interim.AddPrefix(prefix);
    }
  }
  return interim.prefixes;
}

bool PrefixStages::HasEarlyMove(const AddressPlan& running) const {
  AddressPlan interim = running;
  interim.prefixes = ListInterimPrefixes(running);
  const auto has_owner_in = [](const AddressPlan& plan, const AddressPlan& other) {
    return std::ranges::any_of(ListChangedPrefixes(plan, other), [&](const HostPrefix& prefix) {
      return other.FindPrefixOwner(prefix.address).has_value();
    });
  };
  return has_owner_in(running, interim) || has_owner_in(interim, running);
}

void PrefixStages::ApplyFirstStage(AddressPlan& plan) const {
  plan.prefixes = ListInterimPrefixes(plan);
  plan.sources = target_.sources;
  std::erase_if(plan.sources, [&](const HostPrefix& source) { return !CanRouteNow(source); });
}

void RequireStagedPrefixMoves(const Topology& running, const Topology& target) {
  if (ListMachines(running).size() == 1 && ListMachines(target).size() == 1) return;
  const std::vector<HostPrefix> added = ListChangedPrefixes(target.addresses, running.addresses);
  for (const HostPrefix& former : ListChangedPrefixes(running.addresses, target.addresses)) {
    const bool is_rack_removed = former.host.rack >= target.addresses.rack_count();
    // A removed rack's addresses can also fall to a shorter prefix that is unchanged.
    for (const HostPrefix& next : is_rack_removed ? target.addresses.prefixes : added) {
      const bool takes_addresses =
          Covers(next, former) || (Covers(former, next) && std::ranges::count(added, next) > 0);
      if (!takes_addresses || (!is_rack_removed && HasHost(running.addresses, next.host))) continue;
      throw OperationError(fmt::format(
          "refusing to move prefix {} and {} with one file on several machines; {} first",
          FormatIpPrefix(former.prefix()),
          is_rack_removed ? "remove its former host's rack" : "add its new host",
          is_rack_removed ? "move or remove the prefix" : "add the host"));
    }
  }
}

bool RemovesPrefixOwner(const AddressPlan& running, const AddressPlan& target) {
  return !target.prefixes.empty() &&
         std::ranges::any_of(running.prefixes, [&](const HostPrefix& prefix) {
           return !HasHost(target, prefix.host);
         });
}

void RequireRunningOwnerTors(const Fabric& fabric, const AddressPlan& target) {
  const AddressPlan& running = fabric.topology().addresses;
  const auto holds_packets = [&](SwitchId id) {
    return id < running.rack_count() && fabric.ReadCounters(id).GetInCustody() > 0;
  };
  for (const HostPrefix& prefix : running.prefixes) {
    const RackId rack = prefix.host.rack;
    if (HasHost(target, prefix.host) || !fabric.IsLocal(rack) || fabric.IsAlive(rack) ||
        std::ranges::none_of(fabric.local_switches(), holds_packets)) {
      continue;
    }
    throw OperationError(fmt::format(
        "refusing to remove the host of prefix {0}: {1} is dead, and so cannot return the packets "
        "for it; run `suvi restart {1}` first, or move the prefix with an earlier file",
        FormatIpPrefix(prefix.prefix()), fabric.topology().switches[rack].name));
  }
}

void WaitForPacketsOfRemovedOwners(Transaction& transaction, const AddressPlan& target) {
  WaitForFormerOwners(transaction, /*waits_for_dead_tors=*/true,
                      [&](HostLocation host) { return !HasHost(target, host); });
}

void WaitForPacketsOfTapOwners(Transaction& transaction) {
  const Fabric& fabric = transaction.fabric();
  const AddressPlan& addresses = fabric.topology().addresses;
  // The move away from a dead ToR must not wait for it.
  WaitForFormerOwners(transaction, /*waits_for_dead_tors=*/false, [&](HostLocation host) {
    return HasHost(addresses, host) && fabric.IsLocal(host.rack) && fabric.IsAlive(host.rack) &&
           ReadTapRecord(fabric.directory(), addresses.GetHostIndex(host));
  });
}

}  // namespace suvi
