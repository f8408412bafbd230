#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace suvi {

// The fabric broke an invariant, or made no progress after it was healed.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws a Violation with the formatted message unless `condition` holds.
template <typename... Arguments>
void Require(bool condition, fmt::format_string<const Arguments&...> message,
             const Arguments&... arguments) {
  if (!condition) throw Violation(fmt::format(message, arguments...));
}

}  // namespace suvi
