#include "base/errors.h"

#include <cerrno>
#include <cstdio>
#include <system_error>

namespace suvi {

void PrintWarning(const std::string& message) {
  static_cast<void>(std::fprintf(stderr, "warning: %s\n", message.c_str()));
}

int CheckSystemCall(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

}  // namespace suvi
