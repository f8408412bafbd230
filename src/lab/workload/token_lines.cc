#include "lab/workload/token_lines.h"

#include <vector>

#include "base/errors.h"
#include "base/text_file.h"

namespace suvi {

void ParseTokenLines(std::string_view text, std::string_view file_name,
                     const std::function<void(Tokens tokens, size_t line)>& visit) {
  std::vector<std::string_view> tokens;
  size_t line = 1;
  size_t token_begin = 0;
  bool is_comment = false;
  for (size_t offset = 0; offset <= text.size(); ++offset) {
    const char character = offset < text.size() ? text[offset] : '\n';
    const bool is_line_end =
        character == '\n' || (character == '\r' && !text.substr(offset).starts_with("\r\n"));
    if (static_cast<unsigned char>(character) > ' ' && character != '#') continue;
    if (offset > token_begin && !is_comment) {
      tokens.push_back(text.substr(token_begin, offset - token_begin));
    }
    token_begin = offset + 1;
    is_comment = !is_line_end && (is_comment || character == '#');
    if (!is_line_end) continue;
    try {
      if (!tokens.empty()) visit(tokens, line);
    } catch (const InputError& error) {
      ThrowFileError(file_name, line, error.what());
    }
    tokens.clear();
    ++line;
  }
}

bool IsNumeric(std::string_view token) { return token.find_first_of("0123456789+-.") == 0; }

}  // namespace suvi
