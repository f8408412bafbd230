// The process that starts a running fabric's switches on behalf of later commands.
//
// Capabilities, seccomp filters, namespaces, the cgroup and resource limits can only be inherited.
// The launcher inherits this context from `suvi up`, so a switch never has that of the command
// that restarted it. It sleeps between requests, and forwarding does not depend on it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/units.h"
#include "management/launch/switch_process.h"
#include "management/launch/wait_until.h"

namespace suvi {

// Command line: suvi --launcher FABRIC_DIRECTORY
inline constexpr const char* kLauncherOption = "--launcher";
[[noreturn]] void RunLauncher(const std::filesystem::path& directory);

// A switch's previous program is the one that it ran before the command replaced its process.
enum class SwitchProgram : uint8_t { kInstalled, kPrevious };

struct PreviousProgram {
  ProgramId id;
  // For a launcher that has started since, if it may open this path.
  std::filesystem::path path;
};

// A handle.
class Launcher {
 public:
  // `wait_until` waits for each response; without it, that wait has a timeout of its own.
  explicit Launcher(const std::filesystem::path& directory, WaitFunction wait_until = {});

  // Does nothing if the launcher runs. The first call defines the fabric's context, and a later one
  // throws OperationError if the caller has another.
  // `creates_session` is as in SpawnOptions.
  void Start(bool creates_session = true) const;
  // The same, but does nothing while another process has the launcher's StartLock.
  void TryStart() const;
  // Starts the launcher anew, and makes the caller's context that of the fabric.
  void ReplaceContext() const;
  // When it returns, each switch that the launcher has spawned holds its lock. The caller must
  // hold the launcher's StartLock.
  void Stop() const;
  [[nodiscard]] bool IsAlive() const { return process_.IsAlive(); }

  // Calls Start, and returns once all earlier requests are served. Throws OperationError if the
  // launcher does not answer, or if a switch may not open `descriptor_count` descriptors.
  void RequireReady(size_t descriptor_count) const;
  // As SwitchProcess::Spawn. Starts the launcher again if it has died. If the previous program is
  // gone, it throws OperationError for a successor, and gives a dead switch the installed one.
  void SpawnSwitch(const std::string& name, const SpawnOptions& options, SwitchProgram program,
                   const PreviousProgram& previous_program = {}) const;
  // Returns the file of the fabric's network namespace; empty if the caller is in it, or may not
  // enter it.
  [[nodiscard]] std::string FindNetworkNamespace() const;
  // Returns 0 if the launcher is dead.
  [[nodiscard]] pid_t GetPid() const { return process_.GetPid(); }

 private:
  // The caller holds the launcher's StartLock.
  void SpawnUnlessAlive(bool creates_session) const;
  void SendRequest(const nlohmann::json& request) const;

  std::filesystem::path directory_;
  SwitchProcess process_;
  WaitFunction wait_until_;
};

}  // namespace suvi
