#include "cli/inspection_command.h"
#include "cli/json_table.h"
#include "management/launch/metrics.h"

namespace suvi {
namespace {

class StatsCommand : public InspectionCommand {
 public:
  explicit StatsCommand(CLI::App& app) : InspectionCommand(app) {
    AddJsonFlag(app, is_json_);
    CLI::Option* links =
        app.add_flag("--links", shows_links_, "Print a table of links instead of switches");
    app.add_flag("--hosts", shows_hosts_, "Print a table of host ports instead")->excludes(links);
  }

 private:
  void Inspect(Inspector& inspector) override {
    const Fabric& fabric = inspector.fabric();
    inspector.FetchAllReports();
    OrderedJson stats = CollectStats(fabric);
    if (is_json_) return PrintJson(AddUnknownSwitches(inspector, std::move(stats)));
    if (shows_links_) {
      PrintTable(stats["links"],
                 {"from", "to", "up", "rate_bps", "round_trip_s", "tx_bytes", "tx_data_packets",
                  "tx_retransmitted_packets", "lost_datagrams", "queue_full_packets"});
    } else if (shows_hosts_) {
      PrintTable(stats["hosts"]);
    } else {
      PrintTable(stats["switches"], {"name", "accepted", "delivered", "retransmitted", "flowlets",
                                     "lateness_p99_s", "discarded"});
    }
    fmt::print("\n");
    for (const auto& total : stats["totals"].items()) {
      fmt::print("{:20} {}\n", total.key(), FormatField(total.key(), total.value()));
    }
    WarnOfUnknownSwitches(inspector);
  }

  bool is_json_ = false;
  bool shows_links_ = false;
  bool shows_hosts_ = false;
};

const CommandRegistration<StatsCommand> kRegistration(CommandGroup::kFabric, "stats",
                                                      "Print the counters since `suvi up`");

}  // namespace
}  // namespace suvi
