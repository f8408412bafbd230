#include <map>
#include <thread>

#include "base/system_time.h"
#include "cli/inspection_command.h"
#include "cli/json_table.h"
#include "management/launch/fabric_directory.h"

namespace suvi {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct LinkSample : LinkEndSnapshot {
  SwitchId id;
  TimePoint time;
};

struct HostSample {
  HostLocation location;
  TimePoint time;
  HostPortCounters port;
};

// By switch, and by its neighbor or host port.
template <typename Sample>
using SampleMap = std::map<std::pair<SwitchId, size_t>, Sample>;

struct FabricSample {
  SampleMap<LinkSample> links;
  SampleMap<HostSample> hosts;
};

FabricSample SampleFabric(Inspector& inspector) {
  inspector.FetchAllReports();
  const Fabric& fabric = inspector.fabric();
  FabricSample sample;
  for (const SwitchId id : fabric.ListVisibleSwitches()) {
    const SwitchCounters counters = fabric.ReadCounters(id);
    const TimePoint time = fabric.GetMachineTime(id).monotonic_time;
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      sample.links[{id, end.neighbor}] = {end, id, time};
    }
    for (size_t port = 0; port < fabric.topology().switches[id].host_ports.size(); ++port) {
      sample.hosts[{id, port}] = {
          {id, static_cast<HostPortIndex>(port)}, time, counters.host_ports[port]};
    }
  }
  return sample;
}

OrderedJson DescribeInterval(const Fabric& fabric, const HostSample& first,
                             const HostSample& last) {
  const TopologySwitch& tor = fabric.topology().switches[last.location.rack];
  const HostIndex host = fabric.topology().addresses.GetHostIndex(last.location);
  const auto get_increase = [&](Counter HostPortCounters::*counter) {
    return (last.port.*counter).Get() - (first.port.*counter).Get();
  };
  const double seconds = ToSeconds(last.time - first.time);
  const double sent_bps = 8.0 * get_increase(&HostPortCounters::rx_bytes) / seconds;
  const double received_bps = 8.0 * get_increase(&HostPortCounters::tx_bytes) / seconds;
  const double rate_bps = tor.host_ports[last.location.port].rate.bits_per_second();
  return {
      {"host", host},         {"name", GetHostName(fabric.topology(), host)},
      {"switch", tor.name},   {"load_fraction", std::max(sent_bps, received_bps) / rate_bps},
      {"sent_bps", sent_bps}, {"received_bps", received_bps},
      {"rate_bps", rate_bps}, {"blocked_writes", get_increase(&HostPortCounters::blocked_writes)}};
}

OrderedJson DescribeInterval(const Fabric& fabric, const LinkSample& first,
                             const LinkSample& last) {
  const Topology& topology = fabric.topology();
  const double rate_bps = last.control.rate_bps.Get();
  const double tx_bps = 8.0 * (last.wire.tx_bytes.Get() - first.wire.tx_bytes.Get()) /
                        ToSeconds(last.time - first.time);
  return {{"from", topology.switches[last.id].name},
          {"to", topology.switches[last.neighbor].name},
          {"load_fraction", tx_bps / rate_bps},
          {"tx_bps", tx_bps},
          {"rate_bps", rate_bps},
          {"round_trip_s", ToSeconds(last.link.round_trip.Get())},
          {"queue_bytes", last.link.queue_bytes.Get()},
          {"packets", last.wire.tx_data_packets.Get() - first.wire.tx_data_packets.Get()},
          {"retransmitted",
           last.link.tx_retransmitted_packets.Get() - first.link.tx_retransmitted_packets.Get()},
          {"lost_datagrams", last.link.lost_datagrams.Get() - first.link.lost_datagrams.Get()}};
}

// Another machine's counters begin again with its `suvi up`, and its clock with its boot.
bool IsSuccessor(const LinkSample& first, const LinkSample& last) {
  return last.time > first.time && last.wire.tx_bytes.Get() >= first.wire.tx_bytes.Get();
}

bool IsSuccessor(const HostSample& first, const HostSample& last) {
  return last.time > first.time && last.port.rx_bytes.Get() >= first.port.rx_bytes.Get() &&
         last.port.tx_bytes.Get() >= first.port.tx_bytes.Get();
}

template <typename Sample>
OrderedJson ListBusiest(const Fabric& fabric, const SampleMap<Sample>& first,
                        const SampleMap<Sample>& last, size_t row_count) {
  std::vector<OrderedJson> rows;
  rows.reserve(last.size());
  for (const auto& [key, sample] : last) {
    if (first.contains(key) && IsSuccessor(first.at(key), sample))
      rows.push_back(DescribeInterval(fabric, first.at(key), sample));
  }
  std::stable_sort(rows.begin(), rows.end(), [](const auto& left, const auto& right) {
    return left["load_fraction"] > right["load_fraction"];
  });
  rows.resize(std::min(rows.size(), row_count));
  return rows;
}

class TopCommand : public InspectionCommand {
 public:
  explicit TopCommand(CLI::App& app) : InspectionCommand(app) {
    AddJsonFlag(app, is_json_);
    AddDurationOption(app, "--interval", interval_, "Length of each sample (default: 1s)");
    AddIntegerOption(app, "--count", sample_count_, 1, UINT64_MAX,
                     "Number of samples (default: unlimited on a terminal, otherwise 1)");
    AddIntegerOption(app, "--links", link_count_, 1, UINT32_MAX, "Links to list (default: 20)");
    AddIntegerOption(app, "--hosts", host_count_, 0, UINT32_MAX,
                     "Host ports to list (default: 10)");
  }

 private:
  void Inspect(Inspector& inspector) override {
    const Fabric& fabric = inspector.fabric();
    if (interval_ == Duration::zero()) throw InputError("--interval: must be greater than 0");
    const bool is_live = !is_json_ && isatty(STDOUT_FILENO) != 0;
    const DirectoryLock lock(fabric.directory());
    lock.Release();
    FabricSample previous = SampleFabric(inspector);
    for (uint64_t index = 0; index < sample_count_.value_or(is_live ? UINT64_MAX : 1); ++index) {
      std::this_thread::sleep_for(interval_);
      lock.RequireDirectory();
      if (fabric.IsOutdated())
        throw OperationError("the topology has changed; run `suvi top` again");
      FabricSample current = SampleFabric(inspector);
      if (is_live) fmt::print("{}", kClearScreen);
      PrintInterval(inspector, previous, current);
      static_cast<void>(std::fflush(stdout));
      previous = std::move(current);
    }
  }

  void PrintInterval(const Inspector& inspector, const FabricSample& first,
                     const FabricSample& last) const {
    const Fabric& fabric = inspector.fabric();
    const OrderedJson links = ListBusiest(fabric, first.links, last.links, link_count_);
    const OrderedJson hosts = ListBusiest(fabric, first.hosts, last.hosts, host_count_);
    if (is_json_)
      return PrintJson(AddUnknownSwitches(inspector, {{"links", links}, {"hosts", hosts}}));
    PrintTable(links);
    if (!hosts.empty()) {
      fmt::print("\n");
      PrintTable(hosts);
    }
    WarnOfUnknownSwitches(inspector);
  }

  bool is_json_ = false;
  Duration interval_ = std::chrono::seconds(1);
  std::optional<uint64_t> sample_count_;
  size_t link_count_ = 20;
  size_t host_count_ = 10;
};

const CommandRegistration<TopCommand> kRegistration(CommandGroup::kInspection, "top",
                                                    "Show the busiest links and host ports, live");

}  // namespace
}  // namespace suvi
