#include "management/csv/csv.h"

#include <csv.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/parallel.h"
#include "base/text_file.h"
#include "core/config/values.h"
#include "management/csv/csv_number.h"
#include "management/csv/csv_row_splitter.h"

namespace suvi {
namespace {

constexpr size_t kMaxTitleLineCount = 100;
constexpr size_t kMaxHeaderSize = 1 << 16;
// The rows of a block stay in a core's cache until they are committed.
constexpr size_t kBlockSize = 512 << 10;
// A spreadsheet evaluates a field that starts with one of these, or hides the apostrophe.
constexpr std::string_view kFormulaCharacters = "=+-@'";

bool StartsLikeFormula(std::string_view text) {
  return !text.empty() && kFormulaCharacters.find(text.front()) != std::string_view::npos;
}

bool NeedsQuotes(char byte) {
  return byte == ',' || byte == ';' || byte == '\t' || byte == '"' || byte == '\r' ||
         byte == '\n' || byte == '#';
}

// Removes the first line from `text`, and returns it without its terminator.
std::string_view TakeLine(std::string_view& text) {
  // Chunks keep the search linear in a file that has only carriage returns.
  constexpr size_t kChunkSize = 256;
  size_t size = 0;
  for (size_t added_size = kChunkSize; added_size == kChunkSize; size += added_size) {
    const std::string_view chunk = text.substr(size, kChunkSize);
    const std::string_view start = chunk.substr(0, chunk.find('\n'));
    added_size = std::min(start.find('\r'), start.size());
  }
  const std::string_view line = text.substr(0, size);
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(text.size(), 1));
  return line;
}

// "Flow ID", "flow-id" and "flowId" all have the key of flow_id.
std::string GetColumnKey(std::string_view name) {
  std::string key = NormalizeName(name);
  std::erase_if(key, [](char byte) { return byte == '_' || byte == '(' || byte == ')'; });
  return key;
}

std::string JoinColumnNames(std::span<const CsvColumn> columns) {
  std::vector<std::string_view> names;
  names.reserve(columns.size());
  for (const CsvColumn& column : columns) names.push_back(column.name);
  return fmt::to_string(fmt::join(names, ","));
}

struct Header {
  char delimiter = ',';
  size_t line = 0;
  std::string_view text;
  std::string_view body;
  std::vector<std::string> names;
  // For each field, its index in the reader's columns.
  std::vector<std::optional<size_t>> columns;
};

// Fills header.names and header.columns, and returns the number of recognized names.
size_t MatchColumns(Header& header, std::span<const CsvColumn> columns) {
  RowSplitter splitter(header.delimiter);
  if (splitter.AddLine(header.text) != RowSplitter::Result::kRow) return 0;
  size_t match_count = 0;
  for (size_t field = 0; field < splitter.field_count(); ++field) {
    const std::string key = GetColumnKey(header.names.emplace_back(splitter.GetField(field)));
    const auto column = std::find_if(columns.begin(), columns.end(), [&](const CsvColumn& entry) {
      return GetColumnKey(entry.name) == key;
    });
    header.columns.emplace_back();
    if (column == columns.end()) continue;
    header.columns.back() = column - columns.begin();
    ++match_count;
  }
  return match_count;
}

// NumPy writes the header as a comment, so one there counts if the file has no other.
std::optional<Header> FindHeader(std::string_view text, std::span<const CsvColumn> columns) {
  std::optional<Header> commented_header;
  for (size_t line = 1; line <= kMaxTitleLineCount && !text.empty(); ++line) {
    std::string_view line_text = TakeLine(text);
    if (line_text.size() > kMaxHeaderSize) continue;
    const bool is_comment = line_text.starts_with('#');
    if (is_comment) line_text.remove_prefix(1);
    for (const char delimiter : {',', ';', '\t'}) {
      Header header{.delimiter = delimiter, .line = line, .text = line_text, .body = text};
      if (MatchColumns(header, columns) < std::min<size_t>(columns.size(), 2)) continue;
      if (!is_comment) return header;
      if (!commented_header) commented_header = std::move(header);
    }
  }
  return commented_header;
}

void CheckHeader(const Header& header, std::span<const CsvColumn> columns) {
  constexpr size_t kSimilarPrefixLength = 3;
  for (size_t column = 0; column < columns.size(); ++column) {
    const std::string_view name = columns[column].name;
    const auto count = std::count(header.columns.begin(), header.columns.end(), column);
    if (count > 1) throw InputError(fmt::format("the header has {} {} columns", count, name));
    if (count == 1) continue;
    for (size_t field = 0; field < header.names.size(); ++field) {
      if (!header.columns[field] &&
          GetColumnKey(header.names[field])
              .starts_with(GetColumnKey(name).substr(0, kSimilarPrefixLength))) {
        throw InputError(
            fmt::format("unknown column {}; did you mean {}?", Quote(header.names[field]), name));
      }
    }
    if (columns[column].is_required) {
      throw InputError(fmt::format("the header lacks the required column {}", name));
    }
  }
}

// Arranges the splitter's row in `fields`, by column. Returns false if the row is empty. Gives an
// unnamed column a name once it has a value, so that it is reported as ignored.
bool ArrangeFields(const RowSplitter& splitter, Header& header, std::span<const CsvColumn> columns,
                   std::span<std::string_view> fields) {
  std::fill(fields.begin(), fields.end(), std::string_view());
  bool has_value = false;
  for (size_t index = 0; index < splitter.field_count(); ++index) {
    std::string_view field = splitter.GetField(index);
    if (field.empty()) continue;
    has_value = true;
    if (index >= header.columns.size()) {
      throw InputError(fmt::format("the row has {} fields, but the header has {}",
                                   splitter.field_count(), header.columns.size()));
    }
    if (field.front() == '\'' && StartsLikeFormula(field.substr(1))) field.remove_prefix(1);
    if (const std::optional<size_t> column = header.columns[index]) {
      fields[*column] = field;
    } else if (header.names[index].empty()) {
      header.names[index] = fmt::format("(unnamed column {})", index + 1);
    }
  }
  for (size_t column = 0; has_value && column < columns.size(); ++column) {
    if (columns[column].is_required && fields[column].empty()) {
      throw InputError(fmt::format("{} is empty", columns[column].name));
    }
  }
  return has_value;
}

std::optional<std::string> DescribeIgnoredColumns(const Header& header,
                                                  std::span<const CsvColumn> columns,
                                                  std::string_view file_name) {
  std::vector<std::string> ignored;
  for (size_t field = 0; field < header.names.size(); ++field) {
    if (!header.columns[field] && !header.names[field].empty()) {
      ignored.push_back(Quote(header.names[field]));
    }
  }
  if (ignored.empty()) return std::nullopt;
  return fmt::format("{}:{}: ignored the unknown column{} {}; the known columns are {}", file_name,
                     header.line, ignored.size() == 1 ? "" : "s", fmt::join(ignored, ", "),
                     JoinColumnNames(columns));
}

// A spreadsheet's error values, such as #N/A and #DIV/0!, also start with '#'.
bool IsComment(std::string_view line, char delimiter) {
  if (!line.starts_with('#')) return false;
  const std::string_view field = line.substr(0, line.find(delimiter));
  const bool is_one_word = field.find(' ') == std::string_view::npos;
  return !(field == "#N/A" || (is_one_word && (field.ends_with('!') || field.ends_with('?'))));
}

// Whether most required fields begin with a digit.
bool LooksLikeData(std::span<const std::string_view> fields, std::span<const CsvColumn> columns) {
  size_t required_count = 0;
  size_t number_count = 0;
  for (size_t column = 0; column < columns.size(); ++column) {
    if (!columns[column].is_required) continue;
    ++required_count;
    if (fields[column].find_first_of("0123456789") == 0) ++number_count;
  }
  return 2 * number_count > required_count;
}

// Returns the first line above the header that looks like data, or whose fields `read_row` accepts.
std::optional<size_t> FindRowAboveHeader(
    std::string_view text, Header header, std::span<const CsvColumn> columns,
    const std::function<void(std::span<std::string_view>, size_t)>& read_row) {
  std::vector<std::string_view> fields(columns.size());
  for (size_t line = 1; line < header.line; ++line) {
    const std::string_view line_text = TakeLine(text);
    RowSplitter splitter(header.delimiter);
    if (IsComment(line_text, header.delimiter) ||
        splitter.AddLine(line_text) != RowSplitter::Result::kRow) {
      continue;
    }
    try {
      if (!ArrangeFields(splitter, header, columns, fields)) continue;
      if (!LooksLikeData(fields, columns)) read_row(fields, line);
      return line;
    } catch (const InputError&) {
      continue;  // A title row.
    }
  }
  return std::nullopt;
}

using RowVisitor = std::function<void(const CsvRow&)>;

// `visit` shows whether a line above the header is a row.
Header ReadHeader(std::string_view text, std::string_view file_name,
                  std::span<const CsvColumn> columns, const RowVisitor& visit) {
  const std::optional<Header> header = FindHeader(text, columns);
  if (!header) {
    ThrowFileError(file_name, 1, "expected the header row " + JoinColumnNames(columns));
  }
  try {
    CheckHeader(*header, columns);
  } catch (const InputError& error) {
    ThrowFileError(file_name, header->line, error.what());
  }
  const auto read_row = [&](std::span<std::string_view> fields, size_t line) {
    visit(CsvRow(columns, fields, header->delimiter, line));
  };
  if (const std::optional<size_t> line = FindRowAboveHeader(text, *header, columns, read_row)) {
    ThrowFileError(
        file_name, *line,
        fmt::format("this row is above the header in line {}; move the header to the top",
                    header->line));
  }
  return *header;
}

// Whole lines of a file's body.
struct Lines {
  std::string_view text;
  size_t first_line = 0;
};

// Returns false if `lines` end inside a quoted field, before the end of the file.
bool ParseRows(Lines lines, Header& header, std::string_view file_name,
               std::span<const CsvColumn> columns, const RowVisitor& visit) {
  // If the first column holds free text, a leading '#' is data.
  const bool has_comments = header.columns[0] && columns[*header.columns[0]].is_required;
  const bool is_last = lines.text.end() == header.body.end();
  RowSplitter splitter(header.delimiter);
  std::vector<std::string_view> fields(columns.size());
  RowSplitter::Result result = RowSplitter::Result::kRow;
  size_t row_line = header.line;
  try {
    for (size_t line = lines.first_line; !lines.text.empty(); ++line) {
      const std::string_view line_text = TakeLine(lines.text);
      if (result == RowSplitter::Result::kRow) {
        if (line_text == header.text || (has_comments && IsComment(line_text, header.delimiter)))
          continue;
        row_line = line;
      }
      result = splitter.AddLine(line_text);
      if (result == RowSplitter::Result::kMisplacedQuote) break;
      if (result == RowSplitter::Result::kRow && ArrangeFields(splitter, header, columns, fields)) {
        visit(CsvRow(columns, fields, header.delimiter, row_line));
      }
    }
    if (result == RowSplitter::Result::kRow) return true;
    if (result == RowSplitter::Result::kInsideQuotes && !is_last) return false;
    throw InputError("unbalanced quote; enclose the field in quotes and double those inside it");
  } catch (const InputError& error) {
    ThrowFileError(file_name, row_line, error.what());
  }
}

// Each block but the last ends with a line feed.
std::vector<Lines> SplitBlocks(const Header& header, size_t thread_count) {
  std::vector<Lines> blocks;
  for (std::string_view body = header.body; !body.empty();
       body.remove_prefix(blocks.back().text.size())) {
    blocks.push_back({body.substr(0, std::min(body.find('\n', kBlockSize), body.size()) + 1)});
  }
  RunOnThreads(std::min(thread_count, blocks.size()), blocks.size(), [&](size_t index) {
    for (std::string_view text = blocks[index].text; !text.empty(); TakeLine(text)) {
      ++blocks[index].first_line;
    }
  });
  size_t line = header.line + 1;
  for (Lines& block : blocks) line += std::exchange(block.first_line, line);
  return blocks;
}

}  // namespace

template <typename Parser>
auto CsvRow::ParseField(size_t column, bool is_integral, Parser parse) const {
  const std::string_view text = fields_[column];
  const auto needs_normalization = [&](char byte) {
    return byte == '.' ? is_integral : byte < '0' || byte > '9';
  };
  try {
    if (std::none_of(text.begin(), text.end(), needs_normalization)) return parse(text);
    return parse(NormalizeNumber(text, delimiter_, is_integral));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", columns_[column].name, error.what()));
  }
}

std::string CsvRow::GetNumberText(size_t column, bool is_integral) const {
  return ParseField(column, is_integral, [](std::string_view text) { return std::string(text); });
}

uint64_t CsvRow::GetInteger(size_t column, uint64_t minimum, uint64_t maximum) const {
  return ParseField(column, true,
                    [=](std::string_view text) { return ParseInteger(text, minimum, maximum); });
}

uint64_t CsvRow::GetSize(size_t column) const { return ParseField(column, true, ParseSize); }

Duration CsvRow::GetDuration(size_t column) const {
  return ParseField(column, false,
                    [](std::string_view text) { return ParseDuration(text, UnitRule::kOptional); });
}

Rate CsvRow::GetRate(size_t column) const {
  return ParseField(column, true,
                    [](std::string_view text) { return ParseRate(text, UnitRule::kOptional); });
}

std::optional<std::string> ParseCsv(std::string_view text, std::string_view file_name,
                                    std::span<const CsvColumn> columns,
                                    const std::function<void(const CsvRow&)>& visit) {
  Header header = ReadHeader(text, file_name, columns, visit);
  ParseRows({header.body, header.line + 1}, header, file_name, columns, visit);
  return DescribeIgnoredColumns(header, columns, file_name);
}

std::optional<std::string> ParseCsvBlocks(
    std::string_view text, std::string_view file_name, std::span<const CsvColumn> columns,
    size_t thread_count, const std::function<std::unique_ptr<CsvBlock>()>& create_block) {
  const Header initial_header =
      ReadHeader(text, file_name, columns, [&](const CsvRow& row) { create_block()->AddRow(row); });
  Header header = initial_header;
  // Returns the second stage, which returns false if `lines` end inside a quoted field.
  const auto parse_block = [&](Lines lines) -> std::function<bool()> {
    const std::shared_ptr<CsvBlock> block = create_block();
    Header block_header = initial_header;
    std::exception_ptr error;
    try {
      const auto add_row = [&](const CsvRow& row) { block->AddRow(row); };
      if (!ParseRows(lines, block_header, file_name, columns, add_row)) return [] { return false; };
    } catch (const InputError&) {
      error = std::current_exception();
    }
    return [&header, block, error, names = std::move(block_header.names)] {
      block->Commit();
      if (error) std::rethrow_exception(error);
      for (size_t field = 0; field < names.size(); ++field) {
        if (header.names[field].empty()) header.names[field] = names[field];
      }
      return true;
    };
  };
  // Each block is presumed to begin outside a quoted field. From one that ends inside one, the rest
  // of the file is parsed as a whole.
  std::optional<Lines> rest;
  const std::vector<Lines> blocks = SplitBlocks(header, thread_count);
  RunInOrder(std::min(thread_count, blocks.size()), blocks.size(), [&](size_t index) {
    return [&, lines = blocks[index], commit = parse_block(blocks[index])] {
      if (!rest && !commit()) rest = {{lines.text.begin(), header.body.end()}, lines.first_line};
    };
  });
  if (rest) parse_block (*rest)();
  return DescribeIgnoredColumns(header, columns, file_name);
}

bool HasCsvColumn(std::string_view text, std::string_view name) {
  return FindHeader(text, std::array{CsvColumn{name}}).has_value();
}

std::string EscapeCsvField(std::string_view text) {
  std::string field(text);
  if (StartsLikeFormula(Trim(text))) field.insert(0, 1, '\'');
  if (std::ranges::none_of(text, NeedsQuotes)) return field;
  std::string quoted(csv_write(nullptr, 0, field.data(), field.size()), '\0');
  csv_write(quoted.data(), quoted.size(), field.data(), field.size());
  return quoted;
}

}  // namespace suvi
