#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "management/csv/csv.h"

namespace suvi {
namespace {

constexpr auto kColumns = std::to_array<CsvColumn>({{"size_bytes", true}, {"label"}});

std::string FormatRow(const CsvRow& row) {
  return fmt::format("{}|{}|{}\n", row.line(), row.GetSize(0), row.GetText(1));
}

class TextBlock final : public CsvBlock {
 public:
  explicit TextBlock(std::string& output) : output_(output) {}

  void AddRow(const CsvRow& row) override { text_ += FormatRow(row); }
  void Commit() override { output_ += text_; }

 private:
  std::string& output_;
  std::string text_;
};

// Returns the rows, and then the warning or the error.
std::string ReadAll(std::string_view text, bool has_blocks) {
  std::string output;
  try {
    const auto warning = has_blocks
                             ? ParseCsvBlocks(text, "f.csv", kColumns, /*thread_count=*/4,
                                              [&] { return std::make_unique<TextBlock>(output); })
                             : ParseCsv(text, "f.csv", kColumns,
                                        [&](const CsvRow& row) { output += FormatRow(row); });
    return output + warning.value_or("");
  } catch (const InputError& error) {
    return output + error.what();
  }
}

TEST(CsvBlocksTest, GiveTheRowsWarningAndErrorOfOnePass) {
  // Each is longer than a block.
  std::string rows;
  std::string mixed_rows;
  for (int index = 0; index < 3000; ++index) {
    const std::string row = fmt::format("{},{:x<200}", index, "");
    rows += row + '\n';
    mixed_rows += row + std::array{"\r\n", "\r", "\n# it's \"odd\n", "\n\n"}[index % 4];
  }
  const std::string quoted_rows = "7,\"" + rows + "\"\n";
  for (const std::string& middle :
       {std::string(), mixed_rows, quoted_rows, quoted_rows + "bad,\n", "7,\"" + rows,
        std::string("1,a,unnamed\n"), std::string("1,a\"b\n"), "bad,\n" + rows + "worse,\n"}) {
    const std::string text = fmt::format("title\nsize_bytes,label,\n{0}{1}{0}9", rows, middle);
    EXPECT_TRUE(ReadAll(text, true) == ReadAll(text, false)) << middle.substr(0, 20);
  }
}

}  // namespace
}  // namespace suvi
