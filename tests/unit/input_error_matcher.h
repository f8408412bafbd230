#pragma once

#include <gmock/gmock.h>

#include <string>

#include "base/errors.h"

namespace suvi {

// Matches a callable that throws an InputError whose message contains `text`.
inline auto ThrowsInputError(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

}  // namespace suvi
