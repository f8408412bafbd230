#include "cli/fabric_command.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

class FaultCommand : public FabricCommand {
 public:
  explicit FaultCommand(CLI::App& app) : FabricCommand(app) {
    app.add_option("ACTION", action_, fmt::to_string(fmt::join(kEnumNames<FaultAction>, ", ")))
        ->required();
    app.add_option("TARGET", target_, "A switch, or a link A:B")->required();
    app.add_option("VALUE", value_, "The rate, delay or loss fraction of a set- action");
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    const Fault fault = ParseFault(action_, target_, value_, fabric.topology());
    // Not an error: every machine of a fabric gets the same command.
    if (!fabric.ApplyFault(fault)) {
      fmt::print(stderr, "{} is not on this machine; nothing changed\n",
                 FormatFaultTarget(fault, fabric.topology()));
    }
  }

  std::string action_;
  std::string target_;
  std::string value_;
};

const CommandRegistration<FaultCommand> kRegistration(CommandGroup::kFabric, "fault",
                                                      "Inject one fault into a switch or a link");

}  // namespace
}  // namespace suvi
