#include "base/errors.h"

#include <cerrno>
#include <system_error>

namespace suvi {

int CheckSystemCall(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

}  // namespace suvi
