#include <set>

#include "cli/fabric_command.h"
#include "cli/json_table.h"
#include "cli/progress.h"
#include "management/launch/machine.h"
#include "management/launch/ping.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

constexpr size_t kMaxListedFailureCount = 100;
constexpr size_t kSpareDescriptorCount = 8;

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

class PingCommand : public FabricCommand {
 public:
  explicit PingCommand(CLI::App& app) : FabricCommand(app) {
    CLI::Option* hosts = app.add_option(
        "HOST", host_names_, "Host indexes or addresses (default: a free port of each local rack)");
    app.add_flag("--all-hosts", selects_all_hosts_, "Use every free local port")->excludes(hosts);
    AddDurationOption(app, "--timeout", timeout_, "Longest wait for a reply (default: 3s)");
    AddJsonFlag(app, is_json_);
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    const std::vector<HostIndex> free_hosts = ListFreeHosts(fabric);
    const std::vector<HostIndex> destinations = host_names_.empty()
                                                    ? SelectDefaultHosts(fabric, free_hosts)
                                                    : ParseHosts(fabric.topology());
    std::vector<HostIndex> sources;
    std::set_intersection(free_hosts.begin(), free_hosts.end(), destinations.begin(),
                          destinations.end(), std::back_inserter(sources));
    if (sources.empty() || destinations.size() < 2) {
      throw OperationError("ping needs two hosts, of which one is a local port without a client");
    }
    RaiseDescriptorLimit(sources.size() + kSpareDescriptorCount);

    ProgressReporter progress("ping");
    const size_t request_count = sources.size() * (destinations.size() - 1);
    const OrderedJson result =
        DescribeResult(PingHosts(fabric, sources, destinations, timeout_, [&](size_t reply_count) {
          progress.Update(reply_count, request_count);
        }));
    progress.Clear();
    is_json_ ? PrintJson(result) : PrintSummary(result, destinations.size());
    if (!result["failures"].empty()) throw OperationError("some echo requests got no reply");
  }

  // A rack whose ToR is not running stays in the selection, so that it shows as a failure.
  std::vector<HostIndex> SelectDefaultHosts(const Fabric& fabric,
                                            const std::vector<HostIndex>& free_hosts) const {
    std::vector<HostIndex> hosts;
    std::optional<RackId> previous_rack;
    for (const HostIndex host : fabric.ListLocalHosts()) {
      const RackId rack = GetHostLocation(fabric.topology(), host).rack;
      if (rack == previous_rack && !selects_all_hosts_) continue;
      if (std::binary_search(free_hosts.begin(), free_hosts.end(), host) ||
          fabric.GetProcessStatus(rack).state != SwitchState::kRunning) {
        hosts.push_back(host);
        previous_rack = rack;
      }
    }
    return hosts;
  }

  std::vector<HostIndex> ParseHosts(const Topology& topology) const {
    const NameIndex names(topology);
    std::set<HostIndex> hosts;
    for (const std::string& name : host_names_) hosts.insert(names.GetHost(name));
    if (hosts.size() < 2) throw InputError("ping needs at least two different hosts, or none");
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
