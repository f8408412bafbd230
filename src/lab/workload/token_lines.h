// Other tools' text files: lines of tokens that whitespace separates.
#pragma once

#include <functional>
#include <span>
#include <string_view>

namespace suvi {

using Tokens = std::span<const std::string_view>;

// Calls `visit` for each line of `text` that has a token before any '#'. Lines may end in LF, CRLF
// or CR, and count from 1. An InputError from `visit` gets the prefix "<file_name>:<line>: ".
void ParseTokenLines(std::string_view text, std::string_view file_name,
                     const std::function<void(Tokens tokens, size_t line)>& visit);

// Whether `token` starts as a number does.
bool IsNumeric(std::string_view token);

}  // namespace suvi
