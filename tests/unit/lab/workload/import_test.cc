#include "lab/workload/import.h"

#include "workload_test_support.h"

namespace suvi {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns the flow file without its header.
std::string FormatRows(const ImportResult& result) {
  const std::string text = FormatFlows(result.flows);
  return text.substr(text.find('\n') + 1);
}

TEST(ImportHtsim, TriggersBecomeDependencies) {
  const ImportResult result = ImportHtsim(
      "# A comment\r\nNodes 8\r\nConnections 6\r\nTriggers 3\r\n"
      "trigger id 1 oneshot\r\n"
      "0->1 id 11 start 2500000 size 100 send_done_trigger 1 recv_done_trigger 2 \r\n"
      "1->2 id 12 size 200 trigger 1 send_done_trigger 2 prio 5 addon\r\n"
      "2->3 id 13 trigger 2 size 300 send_done_trigger 3\r\n"
      "3->4 id 14 trigger 2 size 400 send_done_trigger 3\r\n"
      "4->5 id 15 trigger 3 size 500\r\n"
      "5->6 trigger 3 size 600\r\n"
      "trigger id 2 barrier count 2\r\ntrigger id 3 multishot",
      "a.cm", {});
  EXPECT_EQ(FormatRows(result),
            "11,0.0000025,0,1,100,,,barrier-2,\n"
            "12,0,1,2,200,,,barrier-2,11\n"
            "13,0,2,3,300,,,,@barrier-2\n"
            "14,0,3,4,400,,,,@barrier-2\n"
            "15,0,4,5,500,,,,13\n"
            "line-11,0,5,6,600,,,,14\n");
  EXPECT_THAT(result.warnings, ElementsAre(HasSubstr("a.cm:13: multishot")));
}

TEST(ImportHtsim, AnUnlimitedFlowNeedsASizeOrADuration) {
  const std::string text = "Connections 1\n0->1 start 0 size 0\n";
  const Topology topology = MakeSmallTopology();
  EXPECT_THAT([&] { ImportHtsim(text, "a.cm", {}); }, ThrowsInputError("--unlimited-size"));
  EXPECT_EQ(ImportHtsim(text, "a.cm", {.unlimited_size_bytes = 7}).flows[0].size_bytes, 7);
  const ImportOptions options{.topology = &topology, .unlimited_duration = std::chrono::seconds(1)};
  EXPECT_NEAR(ImportHtsim(text, "a.cm", options).flows[0].GetFrameBytes(), 100e6 / 8, 42);
}

TEST(ImportHtsim, StartTimesNeverMergeSilently) {
  const auto import = [](const std::string& first, const std::string& second,
                         std::optional<TimeUnit> unit = {}) {
    return ImportHtsim(
        "Connections 2\n0->1 start " + first + " size 1\n0->1 start " + second + " size 1\n",
        "a.cm", {.time_unit = unit});
  };
  EXPECT_THAT([&] { import("25", "70"); }, ThrowsInputError("--time-unit us"));
  const ImportResult result = import("25", "70.5", TimeUnit::kMicrosecond);
  EXPECT_EQ(FormatRows(result), "0,0.000025,0,1,1,,,,\n1,0.0000705,0,1,1,,,,\n");
  EXPECT_THAT(result.warnings, ElementsAre());
  EXPECT_THAT(import("25", "70", TimeUnit::kPicosecond).warnings,
              ElementsAre(HasSubstr("a.cm:2: start 0 and start 25 are the same nanosecond")));
  EXPECT_THAT(import("5000001", "5000002").warnings, ElementsAre(HasSubstr("--time-unit ps")));
  EXPECT_THAT(import("1000", "2000").warnings, ElementsAre(HasSubstr("within 1 us")));
  EXPECT_THAT(import("0", "0").warnings, ElementsAre());
  EXPECT_THAT([&] { import("0", "1e6", TimeUnit::kSecond); }, ThrowsInputError("over 10 days"));
}

TEST(ImportHtsim, ErrorsNameTheLineAndTheCause) {
  const std::string row = "0->1 start 0 size 1\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"Nodes 2\nConnections 2\n" + row, "a.cm:2: the header declares 2 connections"},
      {"Connections 1\n" + row + row, "a.cm:3: the header declares 1 connections"},
      {"Nodes 2\n", "a.cm:1: expected `Connections N`"},
      {"Connections 1\n" + row + "notes\n", "a.cm:3: expected SRC->DST"},
      {"Connections 1\n0->1 start 0\n", "a.cm:2: a connection needs `size`"},
      {"Connections 1\n0->1 id 1 trigger 1 start 0 size 1\n", "follows `trigger`"},
      {"Connections 1\n0->1 id 1 trigger 4 size 1\n", "a.cm:2: trigger 4 is not declared"},
      {"Connections 2\n0->1 id 1 start 0 size 1\n0->1 id 1 start 0 size 1\n", "a.cm:3: id 1"},
      {"Connections 1\nTriggers 1\n0->1 trigger 1 size 1\ntrigger id 1 oneshot\n",
       "a.cm:4: oneshot trigger 1 needs 1 signals"},
      {"Connections 1\nTriggers 1\n0->1 trigger 1 size 1 send_done_trigger 1\ntrigger id 1 oneshot",
       "a.cm:3: the connection's trigger depends"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { ImportHtsim(entry.first, "a.cm", {}); }, ThrowsInputError(entry.second));
  }
}

TEST(ImportNs3, ReadsBothDialectsAndWarnsOfSpareRecords) {
  const std::string expected = "0,2.000000061,0,7,2000,,,,\n1,2.5,1,6,1,,,,\n";
  const ImportResult hpcc =
      ImportNs3("2\n0 7 3 100 2000 2.000000061\n1 6 3\n100 0 2.5", "f", ImportFormat::kHpcc, {});
  EXPECT_EQ(FormatRows(hpcc), expected);
  EXPECT_THAT(hpcc.warnings, ElementsAre());
  const ImportResult conweave = ImportNs3(
      "2\r\n0\t7 3 2000 2.000000061\r\n1 6 3 0 2.5\r\n2 5 3 9 3\r\n3 4 3 9 3\r\n\r\nFirst line: "
      "count",
      "f", ImportFormat::kConweave, {});
  EXPECT_EQ(FormatRows(conweave), expected);
  EXPECT_THAT(conweave.warnings, ElementsAre(HasSubstr("f:4: ignored 2 records")));
}

TEST(ImportNs3, RefusesTooFewRecordsAndTheWrongDialect) {
  const auto import_hpcc = [](const char* text) { ImportNs3(text, "f", ImportFormat::kHpcc, {}); };
  EXPECT_THAT([&] { import_hpcc("2\n0 7 3 100 2000 2\n"); },
              ThrowsInputError("f:1: the file declares 2 flows, but has 1"));
  EXPECT_THAT([&] { import_hpcc("1\n0 7 3 2000 2\n0 7 3 2000 2\n"); },
              ThrowsInputError("f:2: the record has 5 fields, but --format hpcc has 6; try"));
  EXPECT_THAT([&] { import_hpcc("0 7 3 100 2000 2\n"); }, ThrowsInputError("number of flows"));
}

}  // namespace
}  // namespace suvi
