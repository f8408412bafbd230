#include "management/csv/csv_number.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "core/config/values.h"

namespace suvi {
namespace {

// Whether `text` is like 1,400 or 12.345.678, with `separator` between groups of three digits.
bool HasDigitGroups(std::string_view text, char separator) {
  if (text.size() < 5 || text.size() % 4 == 0 || text.front() == '0') return false;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_digit = text[index] >= '0' && text[index] <= '9';
    if ((text.size() - index) % 4 == 0 ? text[index] != separator : !is_digit) return false;
  }
  return true;
}

}  // namespace

std::string NormalizeNumber(std::string_view text, char delimiter, bool is_integral) {
  std::string number = ReplaceAll(ReplaceAll(text, "\u00a0", " "), "\u202f", " ");
  for (const char separator : {' ', ',', '.'}) {
    if (!HasDigitGroups(number, separator)) continue;
    const bool is_decimal_mark = separator == (delimiter == ';' ? ',' : '.');
    if (separator == ' ' || std::count(text.begin(), text.end(), separator) > 1 ||
        (is_integral && separator == ',' && delimiter == ',')) {
      std::erase(number, separator);
      return number;
    }
    if (is_integral || (separator == ',' && !is_decimal_mark)) {
      throw InputError(
          fmt::format("{} is ambiguous: '{}' may group digits or mark decimals; write "
                      "the number without digit groups, and decimals with a point",
                      Quote(text), separator));
    }
  }
  if (std::count(text.begin(), text.end(), ',') == 1 && text.find('.') == std::string_view::npos) {
    number[number.find(',')] = '.';
  }
  return number;
}

}  // namespace suvi
