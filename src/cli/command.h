// The subcommand framework. Each subcommand is one file in this directory:
//
//   class DownCommand : public Command {
//    public:
//     explicit DownCommand(CLI::App& app) { AddRunDirectoryOption(app, run_directory_); }
//     ExitStatus Run() override { ...; return ExitStatus::kSuccess; }
//
//    private:
//     std::filesystem::path run_directory_;
//   };
//   const CommandRegistration<DownCommand> kRegistration(CommandGroup::kFabric, "down", "...");
#pragma once

#include <sys/types.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <string_view>

namespace suvi {

enum class ExitStatus : uint8_t {
  kSuccess = 0,
  kPromiseBroken = 1,
  kBadInput = 2,         // Also the result of an InputError.
  kOperationFailed = 3,  // Also the result of any other exception.
};

// The sections of `suvi --help`, in order.
enum class CommandGroup : uint8_t { kFiles, kFabric, kExperiments, kInspection, kHosts };

// The constructor declares the options; Run is called after they are parsed.
class Command {
 public:
  virtual ~Command() = default;
  virtual ExitStatus Run() = 0;
};

struct CommandDefinition {
  CommandGroup group;
  std::string_view name;
  std::string_view description;
  std::unique_ptr<Command> (*create)(CLI::App& app);
};

void RegisterCommand(const CommandDefinition& definition);

template <typename CommandType>
struct CommandRegistration {
  CommandRegistration(CommandGroup group, const char* name, const char* description) {
    RegisterCommand({group, name, description, [](CLI::App& app) -> std::unique_ptr<Command> {
                       return std::make_unique<CommandType>(app);
                     }});
  }
};

// Returns the umask that the process had before RunCommandLine.
mode_t GetInheritedUmask();

// For a command that has changed the fabric, whose exit status must say so even if its output is
// lost.
void FlushOutputOrWarn();

// Parses the arguments, runs the subcommand that they name, and prints any error to stderr.
ExitStatus RunCommandLine(int argument_count, const char* const* arguments);

}  // namespace suvi
