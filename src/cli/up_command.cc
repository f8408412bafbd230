#include "base/cgroup_limits.h"
#include "base/errors.h"
#include "base/system_time.h"
#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/options.h"
#include "management/launch/supervision_record.h"

namespace suvi {
namespace {

class UpCommand : public Command {
 public:
  explicit UpCommand(CLI::App& app) {
    app.add_option("FILE", topology_path_, "Topology file")->required();
    AddRunDirectoryOption(app, options_.run_directory);
    AddMachineOption(app, options_.machine);
    AddSetOption(app, assignments_);
    AddDurationOption(app, "--timeout", options_.ready_timeout,
                      "Longest wait for routes to every rack (default: 60s)");
    app.add_flag("--no-wait", skips_wait_, "Return once the switches have opened their sockets");
    app.add_flag("!--no-pin", options_.allows_pinning, "Never pin a switch to one core");
    app.add_flag(
        "--foreground", is_foreground_,
        "Like --no-wait, but stay, restart switches that die, and stop them on SIGTERM or SIGINT");
  }

  ExitStatus Run() override {
    const TimePoint start_time = GetMonotonicTime();
    std::optional<Topology> topology;
    std::optional<SupervisionRecord> record;
    std::exception_ptr input_error;
    try {
      topology = LoadTopologyWithSettings(topology_path_, assignments_);
      if (is_foreground_) record.emplace(*topology, options_.machine);
    } catch (const std::exception&) {
      if (!is_foreground_) throw;
      // A fabric whose supervisor has died needs neither the topology file nor the key file.
      input_error = std::current_exception();
      record.emplace();
    }
    if (AreCgroupsHidden()) {
      PrintWarning("/sys/fs/cgroup is not mounted, so the switches cannot keep their memory limit");
    }
    if (skips_wait_ || is_foreground_) options_.ready_timeout.reset();

    // The fabric outlasts the reader of this output.
    if (is_foreground_) static_cast<void>(signal(SIGPIPE, SIG_IGN));
    StopSignals signals;
    signals.KeepBlockedUntilExit();
    // The supervisor may outlast the working directory.
    const auto canonical_run_directory = weakly_canonical(absolute(options_.run_directory));
    std::optional<Fabric> fabric;
    if (is_foreground_) {
      // The kernel then reaps the switches that the supervisor starts.
      static_cast<void>(signal(SIGCHLD, SIG_IGN));
      options_.on_created = [&](const std::filesystem::path& directory) {
        record->Create(directory);
      };
      fabric = record->ResumeFabric(options_.run_directory);
    }
    try {
      if (input_error) std::rethrow_exception(input_error);
    } catch (const std::exception& error) {
      if (!fabric) throw;
      PrintWarning(error.what());
    }
    if (!fabric) fabric = StartWithProgress("up", std::move(topology).value(), options_, signals);
    PrintSummary(*fabric, GetMonotonicTime() - start_time);
    if (is_foreground_) {
      SuperviseFabric(std::move(*fabric), canonical_run_directory,
                      [&] { return signals.IsStopRequested(); });
    }
    return ExitStatus::kSuccess;
  }

 private:
  // The exit status says whether the fabric is up, so a write error is only a warning.
  void PrintSummary(const Fabric& fabric, Duration elapsed) const {
    const Settings& settings = fabric.topology().settings;
    const std::string summary = fmt::format(
        "{} switches with {} host ports {} in {:.2f} s\n"
        "policy {}, probe_period {}, batch_interval {}, underlay_mtu {}\n",
        fabric.local_switches().size(), fabric.ListLocalHosts().size(),
        options_.ready_timeout ? "ready" : "started", ToSeconds(elapsed), GetName(settings.policy),
        FormatDuration(settings.probe_period.value()),
        FormatDuration(settings.batch_interval.value()), settings.underlay_mtu.value());
    static_cast<void>(signal(SIGPIPE, SIG_IGN));
    if (write(STDOUT_FILENO, summary.data(), summary.size()) < 0) {
      PrintWarning("the fabric is up, but its summary cannot be written to standard output");
    }
  }

  std::filesystem::path topology_path_;
  std::vector<std::string> assignments_;
  StartOptions options_;
  bool skips_wait_ = false;
  bool is_foreground_ = false;
};

const CommandRegistration<UpCommand> kRegistration(CommandGroup::kFabric, "up",
                                                   "Start this machine's switches");

}  // namespace
}  // namespace suvi
