// The subcommands drain, undrain and restart.
#include "cli/fabric_command.h"
#include "cli/transaction_command.h"
#include "management/launch/maintenance/maintenance.h"
#include "management/launch/switch_program.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

void AddTargetOptions(CLI::App& app, std::string& target, bool& selects_machine) {
  CLI::App* targets = app.add_option_group("Target")->require_option(1);
  targets->add_option("TARGET", target, "A switch, or a link A:B");
  targets->add_flag("--machine", selects_machine, "Every local switch without host ports");
}

class DrainCommand : public TransactionCommand {
 public:
  explicit DrainCommand(CLI::App& app) : TransactionCommand(app) {
    AddTargetOptions(app, target_, selects_machine_);
  }

 private:
  void RunTransaction(Transaction& transaction) override {
    if (selects_machine_) return DrainMachine(transaction);
    DrainTraffic(transaction, ParseDrainTarget(transaction.fabric(), target_));
  }

  std::string target_;
  bool selects_machine_ = false;
};

class UndrainCommand : public FabricCommand {
 public:
  explicit UndrainCommand(CLI::App& app) : FabricCommand(app) {
    AddTargetOptions(app, target_, selects_machine_);
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    UndrainTraffic(fabric, selects_machine_ ? ListTransitTargets(fabric)
                                            : std::vector{ParseDrainTarget(fabric, target_)});
  }

  std::string target_;
  bool selects_machine_ = false;
};

class RestartCommand : public TransactionCommand {
 public:
  explicit RestartCommand(CLI::App& app) : TransactionCommand(app) {
    CLI::App* targets = app.add_option_group("Switches")->require_option(1);
    targets->add_option("SWITCH", names_, "The switches to restart, in order");
    targets->add_flag("--transit", selects_transit_, "Every local switch without host ports");
  }

 private:
  void RunTransaction(Transaction& transaction) override {
    const Fabric& fabric = transaction.fabric();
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
    const std::filesystem::path program = GetSwitchProgramPath(fabric.directory());
    if (program.parent_path() != std::filesystem::read_symlink("/proc/self/exe").parent_path()) {
      PrintWarning(fmt::format("the switches run their fabric's {}, not the one beside this suvi",
                               program.string()));
    }
    RestartGracefully(transaction, ids, [&](SwitchId id) {
      const bool is_drained = fabric.GetSharedState(id).is_drained().Get();
      fmt::print("{} restarted{}\n", topology.switches[id].name,
                 is_drained ? ", and is still drained" : "");
      static_cast<void>(std::fflush(stdout));
    });
    FlushOutputOrWarn();
  }

  std::vector<std::string> names_;
  bool selects_transit_ = false;
};

const CommandRegistration<DrainCommand> kDrainRegistration(CommandGroup::kFabric, "drain",
                                                           "Move traffic off a switch or a link");
const CommandRegistration<UndrainCommand> kUndrainRegistration(
    CommandGroup::kFabric, "undrain", "Return a drained switch or link to service");
const CommandRegistration<RestartCommand> kRestartRegistration(
    CommandGroup::kFabric, "restart", "Restart switches gracefully, one after another");

}  // namespace
}  // namespace suvi
