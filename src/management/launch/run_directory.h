#pragma once

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace suvi {

inline std::filesystem::path GetDefaultRunDirectory() {
  const char* value = std::getenv("SUVI_RUN_DIR");
  if (value != nullptr && *value != '\0') return value;
  // Not $XDG_RUNTIME_DIR: it differs between login, cron and sudo, and is removed at logout, while
  // the switches keep running.
  return "/tmp/suvi-" + std::to_string(geteuid());
}

}  // namespace suvi
