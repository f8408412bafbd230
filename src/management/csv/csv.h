// The reader of every CSV input. It accepts what spreadsheets and editors write: commas, semicolons
// or tabs, any line ending, quotes, padding, empty rows, comment rows that start with '#', title
// rows above the header, and header names in any order and letter case.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/units.h"

namespace suvi {

struct CsvColumn {
  std::string_view name;
  // A required column must be in the header, and nonempty in every row.
  bool is_required = false;
};

// One data row, valid during the visitor's call. `column` indexes the reader's `columns`. The
// numeric accessors accept a decimal comma where it is unambiguous, and name the column in errors.
class CsvRow {
 public:
  CsvRow(std::span<const CsvColumn> columns, std::span<const std::string_view> fields,
         char delimiter, size_t line)
      : columns_(columns), fields_(fields), delimiter_(delimiter), line_(line) {}

  [[nodiscard]] size_t line() const { return line_; }
  [[nodiscard]] bool HasValue(size_t column) const { return !fields_[column].empty(); }
  // Trimmed; empty if the file lacks the column.
  [[nodiscard]] std::string_view GetText(size_t column) const { return fields_[column]; }
  // The same, without digit groups and with a decimal point. In an integral column, "1.400" is
  // ambiguous.
  [[nodiscard]] std::string GetNumberText(size_t column, bool is_integral = false) const;
  [[nodiscard]] uint64_t GetInteger(size_t column, uint64_t minimum = 0,
                                    uint64_t maximum = UINT64_MAX) const;
  // Bytes, seconds and bit/s, unless the field has a unit.
  [[nodiscard]] uint64_t GetSize(size_t column) const;
  [[nodiscard]] Duration GetDuration(size_t column) const;
  [[nodiscard]] Rate GetRate(size_t column) const;

 private:
  template <typename Parser>
  auto ParseField(size_t column, bool is_integral, Parser parse) const;

  std::span<const CsvColumn> columns_;
  std::span<const std::string_view> fields_;
  char delimiter_;
  size_t line_;
};

// Calls `visit` for each data row of `text`. Every InputError, including one that `visit` throws,
// gets the prefix "<file_name>:<line>: ". A column that `columns` lacks is ignored, unless its name
// looks like a misspelling of an absent column. Returns a warning that names the ignored columns,
// if there are any.
std::optional<std::string> ParseCsv(std::string_view text, std::string_view file_name,
                                    std::span<const CsvColumn> columns,
                                    const std::function<void(const CsvRow&)>& visit);

// Collects consecutive rows of a file.
class CsvBlock {
 public:
  virtual ~CsvBlock() = default;

  // Runs concurrently with the calls for other blocks.
  virtual void AddRow(const CsvRow& row) = 0;
  // Runs for one block at a time, in the order of the file, and before the error of any later row
  // is thrown. An error of its own must name its line.
  virtual void Commit() = 0;
};

// As ParseCsv, for a file that may be large, on up to `thread_count` threads. A block can be
// discarded without Commit.
std::optional<std::string> ParseCsvBlocks(
    std::string_view text, std::string_view file_name, std::span<const CsvColumn> columns,
    size_t thread_count, const std::function<std::unique_ptr<CsvBlock>()>& create_block);

// Whether one of the first rows of `text` is a header with the column `name`.
bool HasCsvColumn(std::string_view text, std::string_view name);

// Returns `text` as one field of a comma-separated row. Text that a spreadsheet would evaluate as a
// formula gets a leading apostrophe, which ParseCsv removes again.
std::string EscapeCsvField(std::string_view text);

}  // namespace suvi
