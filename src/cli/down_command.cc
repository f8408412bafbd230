#include "cli/command.h"
#include "cli/options.h"
#include "management/launch/lifecycle.h"

namespace suvi {
namespace {

class DownCommand : public Command {
 public:
  explicit DownCommand(CLI::App& app) { AddRunDirectoryOption(app, run_directory_); }

  ExitStatus Run() override {
    fmt::print("{} switches stopped\n", StopFabric(run_directory_));
    FlushOutputOrWarn();
    return ExitStatus::kSuccess;
  }

 private:
  std::filesystem::path run_directory_;
};

const CommandRegistration<DownCommand> kRegistration(
    CommandGroup::kFabric, "down", "Stop this machine's switches and remove their files");

}  // namespace
}  // namespace suvi
