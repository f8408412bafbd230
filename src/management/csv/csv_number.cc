#include "management/csv/csv_number.h"

#include <algorithm>

#include "core/config/values.h"

namespace suvi {

std::string NormalizeNumber(std::string_view text, char delimiter, bool is_integral) {
  const std::string quantity = ReplaceAll(ReplaceAll(text, "\u00a0", " "), "\u202f", " ");
  const std::string_view mantissa = GetMantissa(quantity);
  std::string number(quantity.data(), mantissa.data() + mantissa.size());
  const std::string suffix = quantity.substr(number.size());
  const std::string_view unit = Trim(suffix);
  // Neither scientific notation nor a percentage has digit groups.
  const bool can_have_groups = unit.find_first_of("eE%") != 0;
  // With a unit, such as KB, an integer column can have decimals too.
  const bool is_integer = is_integral && unit.empty();
  for (const char separator : {' ', ',', '.'}) {
    if (!can_have_groups || !HasDigitGroups(mantissa, separator)) continue;
    const bool is_decimal_mark = separator == (delimiter == ';' ? ',' : '.');
    if (separator == ' ' || std::ranges::count(mantissa, separator) > 1 ||
        (is_integer && separator == ',' && delimiter == ',')) {
      std::erase(number, separator);
      return number + suffix;
    }
    if (is_integer || (!is_decimal_mark && (separator == ',' || !unit.empty()))) {
      ThrowAmbiguousNumber(text, separator);
    }
  }
  if (std::ranges::count(number, ',') == 1 && number.find('.') == std::string::npos) {
    number[number.find(',')] = '.';
  }
  return number + suffix;
}

}  // namespace suvi
