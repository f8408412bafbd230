#include <set>

#include "cli/inspection_command.h"
#include "cli/json_table.h"
#include "cli/progress.h"
#include "management/launch/ping.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

constexpr size_t kMaxListedFailureCount = 100;

OrderedJson DescribeResult(PingResult result) {
  std::sort(result.round_trips.begin(), result.round_trips.end());
  OrderedJson round_trip = OrderedJson::object();
  if (!result.round_trips.empty()) {
    round_trip = {{"min_s", ToSeconds(result.round_trips.front())},
                  {"p50_s", ToSeconds(result.round_trips[result.round_trips.size() / 2])},
                  {"max_s", ToSeconds(result.round_trips.back())}};
  }
  OrderedJson failures = OrderedJson::array();
  for (const auto& [source, destination] : result.failures) {
    if (failures.size() == kMaxListedFailureCount) break;
    failures.push_back({{"src_host", source}, {"dst_host", destination}});
  }
  return {{"sent", result.request_count},
          {"answered", result.round_trips.size()},
          {"round_trip", round_trip},
          {"failures", failures}};
}

// Returns a request for each pair of `hosts` that the source's ToR can test. If `are_named`, a host
// that is not one of `free_hosts` must itself answer those that are.
std::vector<PingRequest> ListRequests(const Fabric& fabric, std::span<const HostIndex> hosts,
                                      std::span<const HostIndex> free_hosts, bool are_named) {
  const auto is_free = [&](HostIndex host) { return std::ranges::binary_search(free_hosts, host); };
  const bool requires_host_replies = are_named && std::ranges::any_of(hosts, is_free);
  const auto must_reply = [&](HostIndex host) { return requires_host_replies && !is_free(host); };
  std::vector<PingRequest> requests;
  for (const HostIndex source : hosts) {
    const RackId rack = GetHostLocation(fabric.topology(), source).rack;
    if (!fabric.IsVisible(rack) || fabric.GetProcessStatus(rack).state != SwitchState::kRunning) {
      continue;
    }
    // Its replies test that direction.
    if (must_reply(source)) continue;
    for (const HostIndex destination : hosts) {
      if (destination != source)
        requests.push_back({{source, destination}, must_reply(destination)});
    }
  }
  return requests;
}

// Returns the racks of `hosts`, or all if that is empty.
std::vector<SwitchId> ListRacks(const Topology& topology, std::span<const HostIndex> hosts) {
  std::set<SwitchId> racks;
  for (const HostIndex host : hosts) racks.insert(GetHostLocation(topology, host).rack);
  for (size_t rack = 0; hosts.empty() && rack < topology.addresses.rack_count(); ++rack)
    racks.insert(rack);
  return {racks.begin(), racks.end()};
}

class PingCommand : public InspectionCommand {
 public:
  explicit PingCommand(CLI::App& app) : InspectionCommand(app) {
    CLI::Option* hosts = app.add_option(
        "HOST", host_names_, "Host indexes or addresses (default: one host of each local rack)");
    app.add_flag("--all-hosts", selects_all_hosts_, "Use every free port")->excludes(hosts);
    AddDurationOption(app, "--timeout", timeout_, "Longest wait for a reply (default: 3s)");
    AddJsonFlag(app, is_json_);
  }

 private:
  void Inspect(Inspector& inspector) override {
    const Fabric& fabric = inspector.fabric();
    std::vector<HostIndex> hosts = ParseHosts(fabric.topology());
    inspector.FetchReports(ListRacks(fabric.topology(), hosts));
    const std::vector<HostIndex> free_hosts = ListFreeHosts(fabric);
    if (hosts.empty()) hosts = SelectDefaultHosts(inspector, free_hosts);
    const std::vector<PingRequest> requests =
        ListRequests(fabric, hosts, free_hosts, /*are_named=*/!host_names_.empty());
    if (requests.empty()) {
      throw OperationError("ping needs two hosts, of which one is at a local, running ToR");
    }

    ProgressReporter progress("ping");
    PingResult replies = PingHosts(inspector, requests, timeout_, [&](size_t reply_count) {
      progress.Update(reply_count, requests.size());
    });
    progress.Clear();
    const OrderedJson result = DescribeResult(std::move(replies));
    is_json_ ? PrintJson(AddUnknownSwitches(inspector, result))
             : PrintSummary(result, hosts.size());
    if (!is_json_) WarnOfUnknownSwitches(inspector);
    if (!result["failures"].empty()) throw OperationError("some echo requests got no reply");
    if (!inspector.unknown_switches().empty())
      throw OperationError("some ToRs could not be asked to send echo requests");
  }

  // Host port 0 represents a rack without a free one.
  std::vector<HostIndex> SelectDefaultHosts(const Inspector& inspector,
                                            const std::vector<HostIndex>& free_hosts) const {
    const Fabric& fabric = inspector.fabric();
    std::vector<HostIndex> hosts;
    for (size_t rack = 0; rack < fabric.topology().addresses.rack_count(); ++rack) {
      if (!fabric.IsLocal(rack) && !inspector.covers_all_machines()) continue;
      std::vector<HostIndex> rack_hosts = ListRackHosts(fabric.topology().addresses, rack);
      const HostIndex first_host = rack_hosts.front();
      std::erase_if(rack_hosts,
                    [&](HostIndex host) { return !std::ranges::binary_search(free_hosts, host); });
      if (rack_hosts.empty()) rack_hosts = {first_host};
      hosts.insert(hosts.end(), rack_hosts.begin(),
                   selects_all_hosts_ ? rack_hosts.end() : rack_hosts.begin() + 1);
    }
    return hosts;
  }

  std::vector<HostIndex> ParseHosts(const Topology& topology) const {
    const NameIndex names(topology);
    std::set<HostIndex> hosts;
    for (const std::string& name : host_names_) hosts.insert(names.GetHost(name));
    if (hosts.size() == 1) throw InputError("ping needs at least two different hosts, or none");
    return {hosts.begin(), hosts.end()};
  }

  static void PrintSummary(const OrderedJson& result, size_t host_count) {
    if (!result["failures"].empty()) PrintTable(result["failures"]);
    fmt::print("{} of {} requests between {} hosts answered; round trip {}\n",
               result["answered"].dump(), result["sent"].dump(), host_count,
               FormatField("", result["round_trip"]));
  }

  std::vector<std::string> host_names_;
  bool selects_all_hosts_ = false;
  Duration timeout_ = std::chrono::seconds(3);
  bool is_json_ = false;
};

const CommandRegistration<PingCommand> kRegistration(CommandGroup::kInspection, "ping",
                                                     "Ping between all pairs of racks or hosts");

}  // namespace
}  // namespace suvi
