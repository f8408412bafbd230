#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/config/values.h"
#include "lab/workload/size_distribution.h"
#include "management/csv/csv.h"

namespace suvi {
namespace {

auto ThrowsInputError(const std::string& pattern) {
  return testing::ThrowsMessage<InputError>(testing::ContainsRegex(pattern));
}

template <typename Value>
Value ReadCell(Value (CsvRow::*getter)(size_t) const, char delimiter, std::string_view cell) {
  constexpr auto kColumns = std::to_array<CsvColumn>({{"name", true}, {"value", true}});
  Value value{};
  ParseCsv(fmt::format("name{0}value\na{0}\"{1}\"\n", delimiter, cell), "f.csv", kColumns,
           [&](const CsvRow& row) { value = (row.*getter)(1); });
  return value;
}

TEST(DigitGroupTest, AmbiguousCellWithAUnitNamesItsFileAndLine) {
  const auto is_refused = ThrowsInputError("f.csv:2: .* is ambiguous");
  for (const std::pair<char, const char*>& cell : {std::pair(',', "1,500 KB"),
                                                   {',', "+1,500KB"},
                                                   {'\t', "1,500\u00a0KB"},
                                                   {';', "1.500 KB"},
                                                   {';', "1,500 B"},
                                                   {',', "1.500 B"}}) {
    EXPECT_THAT([&] { ReadCell(&CsvRow::GetSize, cell.first, cell.second); }, is_refused)
        << cell.second;
  }
  EXPECT_THAT([] { ReadCell(&CsvRow::GetDuration, ',', "2,500 ms"); }, is_refused);
  EXPECT_THAT([] { ReadCell(&CsvRow::GetDuration, ';', "2.500 ms"); }, is_refused);
  EXPECT_THAT([] { ReadCell(&CsvRow::GetRate, ',', "1,000 Mbps"); }, is_refused);
}

TEST(DigitGroupTest, UnambiguousCellIsRead) {
  for (const auto& [delimiter, cell] : {std::pair(',', "1.500 MB"),
                                        {';', "1,500 MB"},
                                        {',', "1,5 MB"},
                                        {';', "1.5 MB"},
                                        {';', "1 500 KB"},
                                        {',', "1,500,000 B"},
                                        {';', "1.500.000 B"},
                                        {',', "1,500E+06"}}) {
    EXPECT_EQ(ReadCell(&CsvRow::GetSize, delimiter, cell), 1'500'000) << cell;
  }
  EXPECT_EQ(ReadCell(&CsvRow::GetSize, ',', "+1,000"), 1000);
}

TEST(DigitGroupTest, AmbiguousIntegerIsRefusedOutsideCsvFiles) {
  EXPECT_THAT([] { ParseInteger("16.000"); }, ThrowsInputError("ambiguous"));
  EXPECT_THAT([] { ParseSize("16.000"); }, ThrowsInputError("ambiguous"));
  EXPECT_THAT([] { ParseRate("500.000", UnitRule::kOptional); }, ThrowsInputError("ambiguous"));
  EXPECT_EQ(ParseInteger("16.0"), 16);
  EXPECT_EQ(ParseInteger("1.500e3"), 1500);
}

TEST(DigitGroupTest, AmbiguousSizeOfADistributionIsRefused) {
  for (const char* text : {"1;0\n16.000;1,0\n", "1;0\n16,000;1.0\n", "1\t0\n16.000\t100\n"}) {
    EXPECT_THAT([&] { SizeDistribution::Parse(text, "sizes.csv"); },
                ThrowsInputError("sizes.csv:2: .* is ambiguous"));
  }
  EXPECT_EQ(SizeDistribution::Parse("16.000 1.000\n", "sizes.txt").GetMean(), 16);
}

}  // namespace
}  // namespace suvi
