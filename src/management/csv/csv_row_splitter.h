#pragma once

#include <csv.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/text.h"

namespace suvi {

// Joins lines into rows of fields. libcsv's callbacks only collect, so no exception crosses it.
class RowSplitter {
 public:
  enum class Result : uint8_t { kRow, kInsideQuotes, kMisplacedQuote };

  explicit RowSplitter(char delimiter) {
    csv_init(&parser_, CSV_STRICT | CSV_REPALL_NL);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, kFieldBufferIncrement);
  }
  RowSplitter(const RowSplitter&) = delete;
  RowSplitter& operator=(const RowSplitter&) = delete;
  ~RowSplitter() { csv_free(&parser_); }

  // The fields of a row stay valid until the next call, and while `line` does.
  Result AddLine(std::string_view line) {
    if (is_row_complete_) {
      fields_.clear();
      // Most rows need neither libcsv's state machine nor its copy.
      if (SplitSimpleLine(line)) return Result::kRow;
      parsed_fields_.clear();
      is_row_complete_ = false;
    }
    if (!Parse(line) || !Parse("\n")) return Result::kMisplacedQuote;
    if (!is_row_complete_) return Result::kInsideQuotes;
    fields_.assign(parsed_fields_.begin(), parsed_fields_.end());
    return Result::kRow;
  }

  [[nodiscard]] size_t field_count() const { return fields_.size(); }
  [[nodiscard]] std::string_view GetField(size_t index) const { return Trim(fields_[index]); }

 private:
  // libcsv grows its field buffer by this much at a time.
  static constexpr size_t kFieldBufferIncrement = 1 << 16;

  // Returns false unless each field has either no quote, or only the two that enclose it.
  bool SplitSimpleLine(std::string_view line) {
    const auto delimiter = static_cast<char>(csv_get_delim(&parser_));
    const auto ends_field = [delimiter](char byte) { return byte == delimiter || byte == '"'; };
    for (const char* start = line.begin();;) {
      const char* end = std::find_if(start, line.end(), ends_field);
      if (end == start && end != line.end() && *end == '"') {
        end = std::find(++start, line.end(), '"');
        if (end == line.end()) return false;
        fields_.emplace_back(start, end++);
      } else {
        fields_.emplace_back(start, end);
      }
      if (end == line.end()) return true;
      if (*end != delimiter) return false;
      start = end + 1;
    }
  }

  bool Parse(std::string_view text) {
    const auto on_field = [](void* data, size_t size, void* context) {
      static_cast<RowSplitter*>(context)->parsed_fields_.emplace_back(
          static_cast<const char*>(data), size);
    };
    const auto on_row = [](int /*terminator*/, void* context) {
      static_cast<RowSplitter*>(context)->is_row_complete_ = true;
    };
    return csv_parse(&parser_, text.data(), text.size(), on_field, on_row, this) == text.size();
  }

  csv_parser parser_{};
  std::vector<std::string> parsed_fields_;
  std::vector<std::string_view> fields_;
  bool is_row_complete_ = true;
};

}  // namespace suvi
