#include "workload_test_support.h"

namespace suvi {
namespace {

using testing::ElementsAre;

TEST(FlowFile, ReadsEveryColumnAndForwardReferences) {
  const FlowTable flows = ParseRows(
      "b,0.25,1,2,5000,8e6,500,second,a @first,4\n"
      "a,0,3,4,1,,,first,,\n");
  ASSERT_EQ(flows.size(), 2);
  EXPECT_EQ(flows[0].start, std::chrono::milliseconds(250));
  EXPECT_EQ(flows[0].GetPacketCount(), 10);
  EXPECT_EQ(flows[0].GetSendOffset(3), Duration::zero());
  EXPECT_EQ(flows[0].GetSendOffset(5), std::chrono::milliseconds(2));
  EXPECT_EQ(flows[1].packet_bytes, 1400);
  const std::span<const Dependency> after = flows.GetDependencies(0);
  EXPECT_THAT(std::vector(after.begin(), after.end()),
              ElementsAre(Dependency{1, false}, Dependency{flows[1].job, true}));
}

TEST(FlowFile, WritesWhatItReads) {
  const std::string rows =
      "\"x,y\",0.000000001,1,2,5000,1234,500,'=job,,4\n"
      "7,12.05,3,4,1,,,,\"'@=job x,y\",\n";
  EXPECT_EQ(FormatFlows(ParseRows(rows)), std::string(kFlowHeader) + rows);
}

TEST(FlowFile, ReadsDscpNumbersAndNamesAndWritesNumbers) {
  const auto parse_dscp = [](const std::string& text) {
    return ParseFlowFile("flow_id,start_s,src_host,dst_host,size_bytes,DSCP\na,0,0,1,1," + text,
                         "flows.csv");
  };
  for (const auto& [text, dscp] : std::vector<std::pair<std::string, int>>{
           {"", 0}, {"63", 63}, {"26.0", 26}, {"af31", 26}, {"CS1", 8}, {"EF", 46}, {"LE", 1}}) {
    EXPECT_EQ(parse_dscp(text)[0].dscp, dscp) << text;
    EXPECT_EQ(ParseFlowFile(FormatFlows(parse_dscp(text)), "flows.csv")[0].dscp, dscp) << text;
  }
  for (const std::string text : {"64", "-1", "AF51", "AF14", "CS8", "bulk"}) {
    EXPECT_THAT([&] { parse_dscp(text); }, ThrowsInputError("flows.csv:2: dscp")) << text;
  }
}

TEST(FlowFile, ReadsASpreadsheetExportLikeACleanFile) {
  const FlowTable flows = ParseFlowFile(
      "My flows\r\n\r\nSRC_HOST;Dst_Host;flow_id;start_s;size_bytes\r\n1;2;a;0,5;100\r\n;;;;\r\n",
      "flows.csv");
  EXPECT_EQ(FormatFlows(flows), FormatFlows(ParseRows("a,0.5,1,2,100,,,,,\n")));
}

TEST(FlowFile, IdsAreTextEvenIfTheyLookLikeNumbers) {
  const FlowTable flows = ParseRows("1,0,0,1,1,,,,,\n01,0,0,1,1,,,,,\n900,0,0,1,1,,,,01,\n");
  EXPECT_EQ(flows.GetDependencies(2)[0].index, 1);
}

TEST(FlowFile, ADependencyMayBeAnIntegerIdWrittenAsAFloat) {
  EXPECT_EQ(ParseRows("5,0,0,1,1,,,,7.0,\n7,0,0,1,1,,,,,\n").GetDependencies(0)[0].index, 1);
}

TEST(FlowFile, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a,0,0,1,1,,,,,\n\na,0,0,1,1,,,,,\n", "flows.csv:4: flow_id"},
      {"0,0,0,1,1,,,,,\n0,0,0,1,1,,,,,\n", "already used in line 2"},
      {"a,0,0,1,1\n1,0,0,1,1\na,0,0,1,1\n1,0,0,1,1\n", "flows.csv:4: flow_id \"a\" is already"},
      {"a,0,0,1,1,,,,b,\n", "flows.csv:2: `after` names the unknown flow_id"},
      {"a,0,0,1,1,,,,@b,\n", "flows.csv:2: `after` names the unknown job"},
      {"a,0,0,1,1,,,j,@j,\n", "dependency cycle"},
      // The first row is only downstream of the cycle.
      {"a,0,0,1,1,,,,b,\nb,0,0,1,1,,,,c,\nc,0,0,1,1,,,,b,\n", "flows.csv:3: flow"},
      {"a,0,1,1,1,,,,,\n", "flows.csv:2: src_host and dst_host"},
      {"a,0,0,1,0,,,,,\n", "flows.csv:2: size_bytes is 0"},
      {"a,0,0,1,20000000,,1,,,\n", "expected 1 to 16777216"},
      {"a,0,0,1,1e12,1,,,,\n", "1,000 days"},
      {"@a,0,0,1,1,,,,,\n", "marks a job"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { ParseRows(entry.first); }, ThrowsInputError(entry.second));
  }
}

TEST(FlowFile, ChecksHostsAndPacketSizesAgainstTheTopology) {
  const Topology topology = MakeSmallTopology();
  const auto parse_row = [&](const std::string& row) {
    return ParseFlowFile(std::string(kFlowHeader) + row, "flows.csv", &topology);
  };
  EXPECT_EQ(parse_row("a,0,0,63,9999,,1472,,,\n").size(), 1);
  EXPECT_THAT([&] { parse_row("a,0,0,64,1,,,,,\n"); }, ThrowsInputError("dst_host is 64"));
  EXPECT_THAT([&] { parse_row("a,0,0,1,9999,,1473,,,\n"); }, ThrowsInputError("at most 1472"));
}

}  // namespace
}  // namespace suvi
