#pragma once

#include "cli/command.h"
#include "cli/options.h"
#include "management/launch/fabric.h"

namespace suvi {

// A subcommand that acts on the fabric in --run-dir.
class FabricCommand : public Command {
 public:
  explicit FabricCommand(CLI::App& app) { AddRunDirectoryOption(app, run_directory_); }

  ExitStatus Run() final {
    RunOnFabric(Fabric::Open(run_directory_));
    return ExitStatus::kSuccess;
  }

 private:
  virtual void RunOnFabric(const Fabric& fabric) = 0;

  std::filesystem::path run_directory_;
};

}  // namespace suvi
