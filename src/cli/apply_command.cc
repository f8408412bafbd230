#include "cli/transaction_command.h"
#include "management/launch/apply/reconfiguration.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/generation.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

constexpr const char* kAppliedFileName = "applied.yaml";

class ApplyCommand : public TransactionCommand {
 public:
  explicit ApplyCommand(CLI::App& app) : TransactionCommand(app) {
    app.add_option("FILE", topology_path_, "Topology file")->required();
    AddMachineOption(app, machine_);
    AddSetOption(app, assignments_);
    app.add_flag("--dry-run", is_dry_run_, "Print the differences, and change nothing");
    app.add_flag("--force", is_forced_,
                 "Remove or move switches without reaching most racks, which can take a last path");
  }

 private:
  void ReadInputs() override { file_ = LoadTopologyWithSettings(topology_path_, assignments_); }

  void RunTransaction(Transaction& transaction) override {
    Reconfiguration reconfiguration(transaction, file_, machine_, is_forced_);
    const TopologyChange& change = reconfiguration.change();
    if (change.differences.empty()) fmt::print("no differences\n");
    for (const std::string& line : change.differences) fmt::print("{}\n", line);
    for (const std::string& line : change.kept_values) fmt::print("{}\n", line);
    if (const uint32_t generation = ReadRevision(transaction.fabric()).generation;
        generation != reconfiguration.generation()) {
      fmt::print("generation {} -> {}\n", generation, reconfiguration.generation());
    }
    fmt::print("{} local switches to reconfigure\n", reconfiguration.outdated_switch_count());
    if (is_dry_run_ && reconfiguration.outdated_switch_count() > 0)
      fmt::print("{} of them need a new process\n", reconfiguration.CountNewProcesses());
    static_cast<void>(std::fflush(stdout));
    if (is_dry_run_) return;

    // A machine that starts later must agree with the others on the values that they kept.
    const std::filesystem::path applied_path = run_directory() / kAppliedFileName;
    const PendingRunDirectoryFile applied_file(applied_path, FormatPortableTopology(change.target));
    reconfiguration.Apply([&](const std::string& switch_name, std::string_view action) {
      fmt::print("{} {}\n", switch_name, action);
      static_cast<void>(std::fflush(stdout));
    });
    applied_file.Commit();
    if (!change.kept_values.empty() &&
        (ListMachines(change.target).size() > 1 || !change.target.addresses.host_indexes.empty())) {
      fmt::print("to start a machine of this fabric, give `suvi up` a copy of {}\n",
                 applied_path.string());
    }
    FlushOutputOrWarn();
  }

  std::filesystem::path topology_path_;
  std::optional<MachineAddress> machine_;
  std::vector<std::string> assignments_;
  bool is_dry_run_ = false;
  bool is_forced_ = false;
  Topology file_;
};

const CommandRegistration<ApplyCommand> kRegistration(
    CommandGroup::kFabric, "apply", "Bring the running fabric to a changed topology file");

}  // namespace
}  // namespace suvi
