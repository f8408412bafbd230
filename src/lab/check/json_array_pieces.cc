#include "lab/check/json_array_pieces.h"

#include <algorithm>

namespace suvi {
namespace {

// Returns the index of the quote that ends the string that begins at `index`, or the text's size.
size_t FindStringEnd(std::string_view text, size_t index) {
  for (++index; index < text.size() && text[index] != '"';) index += text[index] == '\\' ? 2 : 1;
  return std::min(index, text.size());
}

// `text` follows an opening bracket. Returns the pieces up to the closing one, or to its end.
std::vector<std::string_view> SplitElements(std::string_view text, size_t piece_size) {
  std::vector<std::string_view> pieces;
  size_t begin = 0;
  size_t index = 0;
  for (size_t depth = 1; index < text.size(); ++index) {
    const char byte = text[index];
    if (byte == '"') {
      index = FindStringEnd(text, index);
    } else if (byte == '[' || byte == '{') {
      ++depth;
    } else if (byte == ']' || byte == '}') {
      if (--depth == 0) break;
      // An element must follow the comma, since an empty piece would hide it.
      const std::string_view next = text.substr(index + 1, 2);
      if (depth > 1 || index - begin < piece_size || (next != ",[" && next != ",{")) continue;
      pieces.push_back(text.substr(begin, index + 1 - begin));
      begin = index + 2;
    }
  }
  pieces.push_back(text.substr(begin, index - begin));
  return pieces;
}

}  // namespace

CutJson CutJsonArrays(std::string_view text, std::span<const std::string_view> names,
                      size_t piece_size) {
  CutJson cut{.pieces = std::vector<std::vector<std::string_view>>(names.size())};
  size_t copied_size = 0;
  for (size_t index = text.find('"'); index < text.size(); index = text.find('"', index + 1)) {
    const size_t begin = index + 1;
    index = FindStringEnd(text, index);
    const size_t name = std::ranges::find(names, text.substr(begin, index - begin)) - names.begin();
    if (name == names.size() || !cut.pieces[name].empty() || text.substr(index, 3) != "\":[")
      continue;
    const std::vector<std::string_view> pieces = SplitElements(text.substr(index + 3), piece_size);
    cut.pieces[name].assign(pieces.begin() + 1, pieces.end());
    cut.remainder.append(text.begin() + copied_size, pieces.front().end());
    index = copied_size = pieces.back().end() - text.begin();
  }
  cut.remainder += text.substr(copied_size);
  return cut;
}

}  // namespace suvi
