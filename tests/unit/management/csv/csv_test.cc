#include "management/csv/csv.h"

#include <fmt/format.h>

#include "base/random.h"
#include "core/config/values.h"
#include "input_error_matcher.h"

namespace suvi {
namespace {

using testing::ElementsAre;

constexpr auto kColumns =
    std::to_array<CsvColumn>({{"start_s", true}, {"size_bytes", true}, {"label"}});

std::vector<std::string> ReadRows(std::string_view text) {
  std::vector<std::string> rows;
  ParseCsv(text, "f.csv", kColumns, [&](const CsvRow& row) {
    rows.push_back(
        fmt::format("{}|{}|{}", ToSeconds(row.GetDuration(0)), row.GetSize(1), row.GetText(2)));
  });
  return rows;
}

TEST(CsvTest, ReadsFilesAsPeopleSaveThem) {
  for (const char* text : {
           "start_s,size_bytes,label\n0.5,1400,a\n2,1,\n",
           "start_s,size_bytes,label\r\n0.5,1400,a\r\n2,1",
           "start_s,size_bytes,label\r0.5,1400,a\r2,1\r",
           "sep=;\nstart_s;size_bytes;label\n0,500;1400;a\n;;\n2;1;\n",
           "start_s\tsize_bytes\tlabel\n0.5\t1400\ta\n2\t1\t\n",
           "My \"test\n\nLabel, Size Bytes, Start (s), notes,\na, 1.4KB, 500ms, x,\n\n, 1, 2\n",
           "\"start_s\",\"size_bytes\",\"label\"\n\"0,5\",\"1,400\",\"a\"\n# note\n2.0,1.0,\"\"\n",
           "start_s;size_bytes;label\n0,5;1\u00a0400;a\n#1;5;b\n2;1;\n",
           "# start_s,size_bytes,label\n5e-1,1.4e+03,a\n2,1\n",
           "start_s,size_bytes,label\n0.5,1400,a\nstart_s,size_bytes,label\n2,1,\n",
       }) {
    EXPECT_THAT(ReadRows(text), ElementsAre("0.5|1400|a", "2|1|")) << text;
  }
}

TEST(CsvTest, ErrorsNameFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "f.csv:1: expected the header row start_s,size_bytes,label"},
      {"title\nstart_s,label\n", "f.csv:2: the header lacks the required column size_bytes"},
      {"start_s,size_bytes,labels\n", "f.csv:1: unknown column \"labels\"; did you mean label?"},
      {"start_s,size_bytes,START_S\n", "f.csv:1: the header has 2 start_s columns"},
      {"start_s,size_bytes\r\n\r\n0,5,1\r\n", "f.csv:3: the row has 3 fields"},
      {"start_s,size_bytes\n#DIV/0!,1\n", "f.csv:2: start_s: expected a time"},
      {"start_s,size_bytes\n1,\n", "f.csv:2: size_bytes is empty"},
      {"start_s,size_bytes,label\n1,1,\"a\nb\"\nx,1\n", "f.csv:4: start_s: expected a time"},
      {"start_s,size_bytes,label\n1,1,\"a\n2,2,b\n", "f.csv:2: unbalanced quote"},
      {"start_s;size_bytes\n1;1.000\n", "f.csv:2: size_bytes: \"1.000\" is ambiguous"},
      {"start_s,size_bytes\n\"1,500\",1\n", "f.csv:2: start_s: \"1,500\" is ambiguous"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { ReadRows(entry.first); }, ThrowsInputError(entry.second));
  }
}

TEST(CsvTest, ReadsEveryFormOfQuotedField) {
  EXPECT_THAT(ReadRows("start_s,size_bytes,label\n"
                       R"("1","2","a,b")"
                       "\n"
                       R"("1",2,"")"
                       "\n"
                       R"(1, "2" ,"a""b")"
                       "\n"
                       R"("1","2","a)"
                       "\nb\"\n"),
              ElementsAre("1|2|a,b", "1|2|", "1|2|a\"b", "1|2|a\nb"));
  for (const std::string row : {R"(1,2,"a"b)", R"(1,2,a"b")", R"(1,2,")"}) {
    EXPECT_THAT([&] { ReadRows("start_s,size_bytes,label\n" + row); },
                ThrowsInputError("f.csv:2: unbalanced quote"));
  }
}

TEST(CsvTest, FindsTheEndOfLinesOfAnyLength) {
  for (const char* terminator : {"\n", "\r", "\r\n"}) {
    for (size_t size = 1; size < 600; ++size) {
      const std::string label(size, 'a');
      ASSERT_THAT(
          ReadRows(fmt::format("start_s,size_bytes,label{0}1,2,{1}{0}3,4,{1}", terminator, label)),
          ElementsAre("1|2|" + label, "3|4|" + label));
    }
  }
}

TEST(CsvTest, LeadingHashIsDataInAFreeTextColumn) {
  EXPECT_THAT(ReadRows("label,start_s,size_bytes\n#1,0,5\n"), ElementsAre("0|5|#1"));
}

TEST(CsvTest, EscapedTextIsNoFormulaAndReadsBack) {
  EXPECT_EQ(EscapeCsvField("=1+1"), "'=1+1");
  constexpr std::string_view kAlphabet = "a,;\t\"\n'=@# ";
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::string text(random.DrawBelow(6), ' ');
    for (char& byte : text) byte = kAlphabet[random.DrawBelow(kAlphabet.size())];
    text = std::string(Trim(text));
    ASSERT_THAT(ReadRows("start_s,size_bytes,label\n1,1," + EscapeCsvField(text)),
                ElementsAre("1|1|" + text));
  }
}

}  // namespace
}  // namespace suvi
