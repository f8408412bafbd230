#pragma once

#include "cli/command.h"
#include "cli/options.h"
#include "cli/stop_signals.h"
#include "management/launch/maintenance/transaction.h"

namespace suvi {

// A subcommand that changes the fabric in --run-dir in one Transaction.
class TransactionCommand : public Command {
 public:
  explicit TransactionCommand(CLI::App& app) {
    AddRunDirectoryOption(app, run_directory_);
    AddDurationOption(app, "--timeout", timeout_, "Longest wait in each step (default: 30s)");
  }

  ExitStatus Run() final {
    // A reader of the output that exits is no request to stop.
    static_cast<void>(signal(SIGPIPE, SIG_IGN));
    ReadInputs();
    StopSignals signals;
    signals.KeepBlockedUntilExit();
    Transaction transaction(run_directory_, timeout_, [&] { return signals.CountStopRequests(); });
    try {
      RunTransaction(transaction);
    } catch (const std::exception&) {
      // After `suvi down`, a step can fail on any missing file.
      transaction.RequireFabricUp();
      throw;
    }
    return ExitStatus::kSuccess;
  }

 protected:
  [[nodiscard]] const std::filesystem::path& run_directory() const { return run_directory_; }

 private:
  // Runs without the lock, since an input can be a pipe that blocks.
  virtual void ReadInputs() {}
  virtual void RunTransaction(Transaction& transaction) = 0;

  std::filesystem::path run_directory_;
  Duration timeout_ = std::chrono::seconds(30);
};

}  // namespace suvi
