#include <csignal>

#include "cli/command.h"
#include "management/launch/holder_processes.h"
#include "management/launch/launcher.h"

// The launcher's log takes the message of an exception that ends it.
// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) {
  // A write beyond RLIMIT_FSIZE then fails as on a full file system. Unlike SIG_IGN, a handler
  // does not pass to the program of `suvi netns exec`.
  if (signal(SIGXFSZ, SIG_IGN) != SIG_IGN) static_cast<void>(signal(SIGXFSZ, [](int) {}));
  if (argc == 3 && std::string_view(argv[1]) == suvi::kLauncherOption) suvi::RunLauncher(argv[2]);
  if (argc == 4 && std::string_view(argv[1]) == suvi::kHolderOption) {
    suvi::RunHolder(argv[2], std::stoul(argv[3]));
  }
  return static_cast<int>(suvi::RunCommandLine(argc, argv));
}
