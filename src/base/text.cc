#include "base/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace suvi {
namespace {

// Debian's Abseil has a string_view of its own, to which std::string_view does not convert.
absl::string_view ToAbseilView(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

std::string_view Trim(std::string_view text) {
  constexpr std::string_view kNoBreakSpace = "\u00a0";
  const auto is_graphic = [](char byte) { return byte > ' ' && byte <= '~'; };
  if (!text.empty() && is_graphic(text.front()) && is_graphic(text.back())) return text;
  const auto is_space = [](char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); };
  while (!text.empty()) {
    if (is_space(text.front())) {
      text.remove_prefix(1);
    } else if (is_space(text.back())) {
      text.remove_suffix(1);
    } else if (text.starts_with(kNoBreakSpace)) {
      text.remove_prefix(kNoBreakSpace.size());
    } else if (text.ends_with(kNoBreakSpace)) {
      text.remove_suffix(kNoBreakSpace.size());
    } else {
      break;
    }
  }
  return text;
}

std::string ReplaceAll(std::string_view text, std::string_view pattern,
                       std::string_view replacement) {
  return absl::StrReplaceAll(ToAbseilView(text),
                             {{ToAbseilView(pattern), ToAbseilView(replacement)}});
}

std::string ToLower(std::string_view text) { return absl::AsciiStrToLower(ToAbseilView(text)); }

std::string NormalizeName(std::string_view text) {
  std::string name = ToLower(Trim(text));
  std::replace_if(
      name.begin(), name.end(), [](char byte) { return byte == '-' || byte == ' '; }, '_');
  return name;
}

std::string Quote(std::string_view text) {
  constexpr size_t kMaxLength = 80;
  return fmt::format("{:?}{}", text.substr(0, kMaxLength), text.size() > kMaxLength ? "..." : "");
}

}  // namespace suvi
