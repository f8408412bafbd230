#include <thread>

#include "base/system_time.h"
#include "cli/fabric_command.h"
#include "cli/json_table.h"
#include "management/launch/fabric_directory.h"

namespace suvi {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct LinkSample {
  SwitchId id;
  PortIndex port;
  TimePoint time;
  WireCounters wire;
  LinkCounters link;
};

std::vector<LinkSample> SampleLinks(const Fabric& fabric) {
  std::vector<LinkSample> samples;
  for (const SwitchId id : fabric.local_switches()) {
    const SharedState state = fabric.GetSharedState(id);
    const SwitchCounters counters = fabric.ReadCounters(id);
    for (size_t port = 0; port < state.port_count(); ++port) {
      samples.push_back({id, static_cast<PortIndex>(port), GetMonotonicTime(),
                         state.GetWireCounters(port), counters.links[port]});
    }
  }
  return samples;
}

OrderedJson DescribeInterval(const Fabric& fabric, const LinkSample& first,
                             const LinkSample& last) {
  const Topology& topology = fabric.topology();
  const double rate_bps = fabric.GetSharedState(last.id).GetWireControl(last.port).rate_bps.Get();
  const double tx_bps = 8.0 * (last.wire.tx_bytes.Get() - first.wire.tx_bytes.Get()) /
                        ToSeconds(last.time - first.time);
  return {{"from", topology.switches[last.id].name},
          {"to", topology.switches[GetNeighbor(topology, last.id, last.port)].name},
          {"load_fraction", tx_bps / rate_bps},
          {"tx_bps", tx_bps},
          {"rate_bps", rate_bps},
          {"queue_bytes", last.link.queue_bytes.Get()},
          {"packets", last.wire.tx_data_packets.Get() - first.wire.tx_data_packets.Get()},
          {"retransmitted",
           last.link.tx_retransmitted_packets.Get() - first.link.tx_retransmitted_packets.Get()},
          {"lost_datagrams", last.link.lost_datagrams.Get() - first.link.lost_datagrams.Get()}};
}

class TopCommand : public FabricCommand {
 public:
  explicit TopCommand(CLI::App& app) : FabricCommand(app) {
    AddJsonFlag(app, is_json_);
    AddDurationOption(app, "--interval", interval_, "Length of each sample (default: 1s)");
    AddIntegerOption(app, "--count", sample_count_, 1, UINT64_MAX,
                     "Number of samples (default: unlimited on a terminal, otherwise 1)");
    AddIntegerOption(app, "--links", link_count_, 1, UINT32_MAX, "Links to list (default: 20)");
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    if (interval_ == Duration::zero()) throw InputError("--interval: must be greater than 0");
    const bool is_live = !is_json_ && isatty(STDOUT_FILENO) != 0;
    const DirectoryLock lock(fabric.directory());
    lock.Release();
    std::vector<LinkSample> previous = SampleLinks(fabric);
    for (uint64_t index = 0; index < sample_count_.value_or(is_live ? UINT64_MAX : 1); ++index) {
      std::this_thread::sleep_for(interval_);
      if (lock.IsDirectoryRemoved()) throw OperationError("the fabric was stopped");
      std::vector<LinkSample> current = SampleLinks(fabric);
      if (is_live) fmt::print("{}", kClearScreen);
      PrintRows("links", ListBusiestLinks(fabric, previous, current), is_json_);
      static_cast<void>(std::fflush(stdout));
      previous = std::move(current);
    }
  }

  OrderedJson ListBusiestLinks(const Fabric& fabric, const std::vector<LinkSample>& first,
                               const std::vector<LinkSample>& last) const {
    std::vector<OrderedJson> rows;
    for (size_t index = 0; index < last.size(); ++index) {
      rows.push_back(DescribeInterval(fabric, first[index], last[index]));
    }
    std::stable_sort(rows.begin(), rows.end(), [](const auto& left, const auto& right) {
      return left["load_fraction"] > right["load_fraction"];
    });
    rows.resize(std::min(rows.size(), link_count_));
    return rows;
  }

  bool is_json_ = false;
  Duration interval_ = std::chrono::seconds(1);
  std::optional<uint64_t> sample_count_;
  size_t link_count_ = 20;
};

const CommandRegistration<TopCommand> kRegistration(CommandGroup::kInspection, "top",
                                                    "Show the busiest links, live");

}  // namespace
}  // namespace suvi
