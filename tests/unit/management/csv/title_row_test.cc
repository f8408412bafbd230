#include <gtest/gtest.h>

#include <array>

#include "base/errors.h"
#include "management/csv/csv.h"

namespace suvi {
namespace {

void ParseBelowRow(const std::string& row) {
  constexpr auto kColumns =
      std::to_array<CsvColumn>({{"name", true}, {"start", true}, {"size", true}});
  ParseCsv(row + "\nname,start,size\na,0,1\n", "test.csv", kColumns,
           [](const CsvRow& fields) { EXPECT_EQ(fields.GetSize(2), 1); });
}

TEST(TitleRowTest, InvalidDataRowIsNoTitle) {
  EXPECT_THROW(ParseBelowRow("backup,0.5,\"1,500 KB\""), InputError);
  for (const char* title :
       {"Flows of 2026,,", "2026", "text,seconds,bytes", "Export,2026-01-05,x"}) {
    EXPECT_NO_THROW(ParseBelowRow(title)) << title;
  }
}

}  // namespace
}  // namespace suvi
