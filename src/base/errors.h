#pragma once

#include <stdexcept>
#include <string>

namespace suvi {

// Bad usage or bad input: exit status 2. A message about a file starts with "<file>:<line>: ".
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The operation failed: exit status 3, as for any other exception.
class OperationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Writes "warning: <message>" to standard error.
void PrintWarning(const std::string& message);

// Throws std::system_error for errno, with `operation` as its context, if `result` is negative.
// Returns `result` otherwise.
int CheckSystemCall(int result, const char* operation);

}  // namespace suvi
