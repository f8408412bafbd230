#include "management/launch/launcher.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/text_file.h"
#include "daemon/control/control_server.h"
#include "daemon/io/tap_device.h"
#include "management/client/control_client.h"
#include "management/launch/earlier_boot.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/holder_processes.h"
#include "management/launch/machine.h"
#include "management/launch/start_lock.h"
#include "management/launch/switch_program.h"
#include "management/launch/wait_until.h"

namespace suvi {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpawnOptions, cpus, nice_increment, creates_session,
                                   successor_config_file)

namespace {

namespace fs = std::filesystem;

// No switch's name has a plus sign.
constexpr const char* kProcessName = "fabric+launcher";
constexpr const char* kSocketName = "launcher.sock";
constexpr const char* kContextFileName = "fabric.context";
// For a command without --timeout. A request takes milliseconds.
constexpr std::chrono::seconds kResponseTimeout{30};
// Cleaners of /tmp usually keep files for days.
constexpr std::chrono::hours kFileTimeInterval{1};

// Describes what a child of this process would inherit.
std::string ReadContext() {
  std::string context = ReadTextFile("/proc/self/limits") + ReadTextFile("/proc/self/cgroup");
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    for (const char* prefix : {"Uid", "Gid", "Groups", "Cap", "NoNewPrivs", "Seccomp"}) {
      if (line.starts_with(prefix)) context += line + '\n';
    }
  }
  for (const fs::path& link : fs::directory_iterator("/proc/self/ns")) {
    context += fs::read_symlink(link).string() + '\n';
  }
  return context;
}

FileDescriptor LockContextFile(const fs::path& directory) {
  const fs::path path = directory / kContextFileName;
  FileDescriptor file(CheckSystemCall(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.c_str()));
  CheckSystemCall(static_cast<int>(TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX))), "flock");
  return file;
}

bool WaitForResponse(const std::function<bool()>& condition) {
  return WaitUntil(kResponseTimeout, condition);
}

// Keeps the programs that the switches have run executable, also for one that is dead.
class SwitchSpawner {
 public:
  explicit SwitchSpawner(fs::path directory) : directory_(std::move(directory)) {
    // `suvi up` spawns the first processes itself.
    spawned_programs_.Record("", OpenProgramFile(GetSwitchProgramPath(directory_)));
    for (const std::string& name : SwitchProcess::ListNames(directory_)) {
      spawned_programs_.Record(name, SwitchProcess(directory_, name).OpenProgram());
    }
  }

  // `previous` is empty for the installed program.
  void SpawnSwitch(const std::string& name, const SpawnOptions& options,
                   const std::optional<PreviousProgram>& previous) {
    const SwitchProcess process(directory_, name);
    FileDescriptor program = previous ? OpenProgram(process, *previous) : FileDescriptor();
    const bool is_installed = !program.is_open();
    if (previous && is_installed && !options.successor_config_file.empty()) {
      throw OperationError(fmt::format("the launcher does not have the program of {}", name));
    }
    if (is_installed) program = OpenProgramFile(GetSwitchProgramPath(directory_));
    replaced_programs_.Record(name, OpenProgram(process, {process.ReadOwnerProgramId()}));
    spawned_programs_.Record(name, std::move(program));
    process.Spawn(options, is_installed ? "" : spawned_programs_.FindPath(previous->id));
  }

 private:
  [[nodiscard]] FileDescriptor OpenProgram(const SwitchProcess& process,
                                           const PreviousProgram& program) const {
    for (const fs::path& path :
         {replaced_programs_.FindPath(program.id), spawned_programs_.FindPath(program.id),
          fs::path(fmt::format("/proc/{}/exe", process.GetPid())), program.path}) {
      FileDescriptor file = OpenProgramFile(path);
      if (file.is_open() &&
          ReadProgramId(fmt::format("/proc/self/fd/{}", file.get())) == program.id)
        return file;
    }
    return {};
  }

  fs::path directory_;
  RetainedPrograms spawned_programs_;
  RetainedPrograms replaced_programs_;
};

}  // namespace

void RunLauncher(const fs::path& directory) {
  prctl(PR_SET_NAME, "suvi-launcher");
  // The kernel then reaps the switches.
  static_cast<void>(signal(SIGCHLD, SIG_IGN));
  fs::current_path(directory);
  const std::vector<FileDescriptor> cleaner_locks = ProtectFromCleaners(directory);
  // A child shares this lock until it holds its own.
  const FileDescriptor lock = LockContextFile(directory);
  // The socket appears under its name only when it accepts connections.
  const std::string temporary_name = std::string(kSocketName) + ".partial";
  ControlServer server(temporary_name);
  fs::rename(temporary_name, kSocketName);

  SwitchSpawner spawner(directory);
  HolderWatch holders(directory, {0, 1});
  const auto handle_request = [&](const nlohmann::json& request, ControlConnection& connection) {
    if (request.at("command") == "check") {
      RaiseDescriptorLimit(request.at("descriptor_count"));
    } else {
      std::optional<PreviousProgram> previous;
      if (request.at("program") == SwitchProgram::kPrevious) {
        previous = {request.at("previous_program_id"), request.at("previous_program")};
      }
      spawner.SpawnSwitch(request.at("name"), request.at("options"), previous);
    }
    connection.Respond(nlohmann::json::object());
  };
  TimePoint refresh_time;
  for (PollSet poll_set;; poll_set.Clear()) {
    if (GetMonotonicTime() >= refresh_time) {
      RefreshFileTimes(directory);
      refresh_time = GetMonotonicTime() + kFileTimeInterval;
    }
    server.AddToPoll(poll_set);
    poll_set.Wait(std::min<Duration>(holders.AddToPoll(poll_set), kFileTimeInterval));
    holders.RestartDeadHolders();
    server.HandleRequests(handle_request);
    server.WriteOutput();
  }
}

Launcher::Launcher(const fs::path& directory, WaitFunction wait_until)
    : directory_(directory),
      process_(directory, kProcessName),
      wait_until_(wait_until ? std::move(wait_until) : WaitForResponse) {}

void Launcher::Start(bool creates_session) const {
  if (IsAlive()) return;
  StartLock lock(directory_, kProcessName);
  lock.Acquire();
  lock.RequireFabric();
  SpawnUnlessAlive(creates_session);
}

void Launcher::TryStart() const {
  if (IsAlive()) return;
  StartLock lock(directory_, kProcessName);
  if (!lock.TryAcquire()) return lock.ResumeHolder();
  if (!lock.IsFabricStopped()) SpawnUnlessAlive(/*creates_session=*/true);
}

void Launcher::SpawnUnlessAlive(bool creates_session) const {
  if (IsAlive()) return;
  // The soft limit is part of the context, and each command may raise it.
  RaiseDescriptorLimit(0);
  const fs::path context_path = directory_ / kContextFileName;
  if (!fs::exists(context_path)) WriteTextFile(context_path, ReadContext());
  if (ReadTextFile(context_path) != ReadContext()) {
    throw OperationError(fmt::format(
        "the fabric's launcher has died, and only a command with the privileges, namespaces and "
        "limits of `suvi up` may start it again; they are listed in {}",
        context_path.string()));
  }
  DiscardTimesOfEarlierBoot(directory_);
  fs::remove(directory_ / kSocketName);
  const fs::path program = GetSwitchProgramPath(directory_).replace_filename("suvi");
  process_.SpawnProgram(program, {program.c_str(), kLauncherOption, directory_.c_str()},
                        {.creates_session = creates_session});
}

void Launcher::ReplaceContext() const {
  StartLock lock(directory_, kProcessName);
  lock.ResumeHolder();
  lock.Acquire();
  Stop();
  fs::remove(directory_ / kContextFileName);
  SpawnUnlessAlive(/*creates_session=*/true);
}

void Launcher::Stop() const {
  WaitForExit(process_.SendSignal(SIGKILL));
  if (fs::exists(directory_ / kContextFileName)) LockContextFile(directory_);
}

void Launcher::SendRequest(const nlohmann::json& request) const {
  ControlClient client(directory_, kSocketName, "the fabric's launcher", kResponseTimeout);
  client.WriteRequest(request);
  // The usual response needs no second poll.
  constexpr int kPollDurationMs = 20;
  pollfd entry{.fd = client.connection().get(), .events = POLLIN};
  const auto has_response = [&] { return poll(&entry, 1, kPollDurationMs) > 0; };
  if (!has_response() && !wait_until_(has_response)) {
    throw OperationError("the fabric's launcher did not respond before the timeout");
  }
  client.ReadResponse();
}

void Launcher::RequireReady(size_t descriptor_count) const {
  Start();
  wait_until_([&] { return fs::exists(directory_ / kSocketName) || !IsAlive(); });
  SendRequest({{"command", "check"}, {"descriptor_count", descriptor_count}});
}

void Launcher::SpawnSwitch(const std::string& name, const SpawnOptions& options,
                           SwitchProgram program, const PreviousProgram& previous_program) const {
  RequireReady(0);
  SendRequest({{"command", "spawn"},
               {"name", name},
               {"options", options},
               {"program", program},
               {"previous_program_id", previous_program.id},
               {"previous_program", previous_program.path}});
}

std::string Launcher::FindNetworkNamespace() const try {
  std::string path = fmt::format("/proc/{}/ns/net", process_.GetPid());
  if (fs::equivalent(path, "/proc/thread-self/ns/net")) return "";
  const NamespaceScope scope(path);
  return path;
} catch (const std::exception&) {
  return "";
}

}  // namespace suvi
