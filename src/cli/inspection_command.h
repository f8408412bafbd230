#pragma once

#include "cli/command.h"
#include "cli/json_table.h"
#include "cli/options.h"
#include "management/launch/inspect/inspector.h"

namespace suvi {

CLI::Option* AddAllFlag(CLI::App& app, bool& covers_all_machines);
// One row for each switch that has not answered.
OrderedJson ListUnknownSwitches(const Inspector& inspector);
// With --all, adds those rows to `document` as "unknown".
OrderedJson AddUnknownSwitches(const Inspector& inspector, OrderedJson document);
// Names them on stderr, by machine.
void WarnOfUnknownSwitches(const Inspector& inspector);

// A subcommand that only reads the fabric in --run-dir, and has --all.
class InspectionCommand : public Command {
 public:
  explicit InspectionCommand(CLI::App& app) {
    AddRunDirectoryOption(app, run_directory_);
    AddAllFlag(app, covers_all_machines_);
  }

  ExitStatus Run() final {
    Inspector inspector(run_directory_, covers_all_machines_);
    Inspect(inspector);
    return ExitStatus::kSuccess;
  }

 private:
  virtual void Inspect(Inspector& inspector) = 0;

  std::filesystem::path run_directory_;
  bool covers_all_machines_ = false;
};

}  // namespace suvi
