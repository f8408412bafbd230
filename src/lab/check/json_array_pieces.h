// A JSON tree takes ten times the memory of its text, and one thread. So the long arrays of a large
// file are parsed apart from it, in pieces.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace suvi {

struct CutJson {
  // The text in which each array has only its first piece.
  std::string remainder;
  // For each name: the further pieces, each a list of elements without brackets.
  std::vector<std::vector<std::string_view>> pieces;
};

// Cuts the first array that is the value of each of `names` into pieces of about `piece_size`
// bytes. It looks only at brackets and strings: `text` is valid if the remainder and all pieces
// are.
CutJson CutJsonArrays(std::string_view text, std::span<const std::string_view> names,
                      size_t piece_size);

}  // namespace suvi
