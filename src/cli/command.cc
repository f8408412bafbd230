#include "cli/command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <tuple>
#include <vector>

#include "base/errors.h"
#include "base/version.h"
#include "cli/arguments.h"

namespace suvi {
namespace {

constexpr auto kGroupTitles =
    std::to_array({"Input files", "Fabric", "Experiments", "Inspection", "Real hosts"});

std::vector<CommandDefinition>& GetDefinitions() {
  static std::vector<CommandDefinition> definitions;
  return definitions;
}

// The next file would take the number of a closed descriptor, and get the messages. Reading a
// closed standard input and writing a closed standard output remain errors.
void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    CheckSystemCall(open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY),
                    "/dev/null");
  }
}

ExitStatus ParseAndRun(int argument_count, const char* const* arguments) {
  CLI::App app("A software datacenter fabric with probe-driven flowlet load balancing.", "suvi");
  app.set_version_flag("--version", "suvi " + FormatVersion(GetVersionNumber()));
  app.require_subcommand(0, 1);
  app.footer("Exit status: 0 success, 1 broken promise, 2 bad usage or input, 3 failed operation.");

  std::vector<CommandDefinition>& definitions = GetDefinitions();
  std::sort(definitions.begin(), definitions.end(), [](const auto& left, const auto& right) {
    return std::tie(left.group, left.name) < std::tie(right.group, right.name);
  });
  std::vector<std::pair<const CLI::App*, std::unique_ptr<Command>>> commands;
  for (const CommandDefinition& definition : definitions) {
    CLI::App* subcommand =
        app.add_subcommand(std::string(definition.name), std::string(definition.description));
    subcommand->group(kGroupTitles.at(static_cast<size_t>(definition.group)));
    commands.emplace_back(subcommand, definition.create(*subcommand));
  }

  try {
    ParseArguments(app, {arguments + 1, arguments + std::max(argument_count, 1)});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kBadInput;
  }
  for (const auto& [subcommand, command] : commands) {
    if (subcommand->parsed()) return command->Run();
  }
  std::cerr << app.help();
  return ExitStatus::kBadInput;
}

bool FlushOutput() { return std::fflush(stdout) == 0 && std::ferror(stdout) == 0; }

}  // namespace

void FlushOutputOrWarn() {
  if (!FlushOutput()) PrintWarning("the command succeeded, but cannot write to standard output");
  std::clearerr(stdout);
}

void RegisterCommand(const CommandDefinition& definition) {
  GetDefinitions().push_back(definition);
}

mode_t GetInheritedUmask() {
  // RunCommandLine makes the first call, and sets the mask again.
  static const mode_t inherited_umask = umask(0);
  return inherited_umask;
}

ExitStatus RunCommandLine(int argument_count, const char* const* arguments) {
  // SIG_IGN is inherited across exec, and would make waitpid fail with ECHILD.
  static_cast<void>(signal(SIGCHLD, SIG_DFL));
  // Later commands must be able to use and remove the fabric's files.
  umask(GetInheritedUmask() & ~S_IRWXU);
  try {
    ReserveStandardDescriptors();
    const ExitStatus status = ParseAndRun(argument_count, arguments);
    if (!FlushOutput()) throw OperationError("cannot write to standard output");
    return status;
  } catch (const InputError& error) {
    std::cerr << error.what() << '\n';
    return ExitStatus::kBadInput;
  } catch (const std::exception& error) {
    std::cerr << "suvi: " << error.what() << '\n';
    return ExitStatus::kOperationFailed;
  }
}

}  // namespace suvi
