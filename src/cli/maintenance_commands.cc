// The subcommands drain, undrain and restart.
#include "cli/fabric_command.h"
#include "cli/stop_signals.h"
#include "management/launch/maintenance.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

constexpr std::chrono::seconds kDefaultTimeout{30};

class DrainCommand : public FabricCommand {
 public:
  explicit DrainCommand(CLI::App& app) : FabricCommand(app) {
    app.add_option("TARGET", target_, "A switch, or a link A:B")->required();
    AddDurationOption(app, "--timeout", timeout_,
                      "Longest wait for traffic to leave (default: 30s)");
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    DrainTraffic(fabric, ParseDrainTarget(fabric, target_), timeout_);
  }

  std::string target_;
  Duration timeout_ = kDefaultTimeout;
};

class UndrainCommand : public FabricCommand {
 public:
  explicit UndrainCommand(CLI::App& app) : FabricCommand(app) {
    app.add_option("TARGET", target_, "A switch, or a link A:B")->required();
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    UndrainTraffic(fabric, ParseDrainTarget(fabric, target_));
  }

  std::string target_;
};

class RestartCommand : public FabricCommand {
 public:
  explicit RestartCommand(CLI::App& app) : FabricCommand(app) {
    CLI::App* targets = app.add_option_group("Switches")->require_option(1);
    targets->add_option("SWITCH", names_, "The switches to restart, in order");
    targets->add_flag("--transit", selects_transit_, "Every local switch without host ports");
    AddDurationOption(app, "--timeout", timeout_, "Longest wait in each step (default: 30s)");
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    const Topology& topology = fabric.topology();
    const NameIndex name_index(topology);
    std::vector<SwitchId> ids;
    for (const std::string& name : names_) {
      ids.push_back(name_index.GetSwitch(name));
      fabric.RequireLocal(ids.back());
    }
    for (const SwitchId id : fabric.local_switches()) {
      if (selects_transit_ && topology.switches[id].host_ports.empty()) ids.push_back(id);
    }
    // An interruption takes effect between switches, so none is left stopped or drained.
    StopSignals signals;
    for (const SwitchId id : ids) {
      signals.ThrowIfStopRequested();
      RestartGracefully(fabric, id, timeout_);
      const bool is_drained = fabric.GetSharedState(id).is_drained().Get();
      fmt::print("{} restarted{}\n", topology.switches[id].name,
                 is_drained ? ", and is still drained" : "");
      static_cast<void>(std::fflush(stdout));
    }
  }

  std::vector<std::string> names_;
  bool selects_transit_ = false;
  Duration timeout_ = kDefaultTimeout;
};

const CommandRegistration<DrainCommand> kDrainRegistration(CommandGroup::kFabric, "drain",
                                                           "Move traffic off a switch or a link");
const CommandRegistration<UndrainCommand> kUndrainRegistration(
    CommandGroup::kFabric, "undrain", "Return a drained switch or link to service");
const CommandRegistration<RestartCommand> kRestartRegistration(
    CommandGroup::kFabric, "restart", "Restart switches gracefully, one after another");

}  // namespace
}  // namespace suvi
