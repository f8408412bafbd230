// Numbers as spreadsheets write them in different locales.
#pragma once

#include <string>
#include <string_view>

namespace suvi {

// Rewrites digit groups and a decimal comma. A file's delimiter tells its locale's decimal mark:
// where the number's own form does not settle the question, that and the column's type must agree.
// Throws InputError if they do not. A unit after the number is kept.
std::string NormalizeNumber(std::string_view text, char delimiter, bool is_integral);

}  // namespace suvi
