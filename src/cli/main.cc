#include <csignal>

#include "cli/command.h"
#include "management/launch/launcher.h"

// The launcher's log takes the message of an exception that ends it.
// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) {
  // A write beyond RLIMIT_FSIZE then fails as on a full file system.
  static_cast<void>(signal(SIGXFSZ, SIG_IGN));
  if (argc == 3 && std::string_view(argv[1]) == suvi::kLauncherOption) suvi::RunLauncher(argv[2]);
  return static_cast<int>(suvi::RunCommandLine(argc, argv));
}
