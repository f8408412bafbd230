// String helpers for parsers and their error messages.
#pragma once

#include <string>
#include <string_view>

namespace suvi {

std::string_view Trim(std::string_view text);
std::string ReplaceAll(std::string_view text, std::string_view pattern,
                       std::string_view replacement);
// Changes only ASCII letters.
std::string ToLower(std::string_view text);
// Returns `text` trimmed, in lower case, and with '_' for each '-' and space.
std::string NormalizeName(std::string_view text);
// Returns `text` in quotes, shortened and with control characters escaped, for an error message.
std::string Quote(std::string_view text);

}  // namespace suvi
