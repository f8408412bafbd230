#include "management/topology/fault_file.h"

#include "input_error_matcher.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

TEST(FaultFileTest, SortsByTimeAndAcceptsUnits) {
  const Topology topology = BuildClos(GetPreset("small"));
  const std::vector<Fault> faults = ParseFaults(
      "At_s;Action;Target;Value\n"
      "2;Restart;SPINE-0-0\n"
      "0,5;set_rate;agg-0-0 : tor-0-0;2,5e7\n"
      "500ms;set-delay;tor-0-0:agg-0-0;0,002\n"
      "1;set-loss;tor-0-0:agg-0-0;1%\n",
      "f.csv", topology);
  const std::string expected =
      "at_s,action,target,value\n"
      "0.5,set-rate,agg-0-0:tor-0-0,25Mbit\n"
      "0.5,set-delay,tor-0-0:agg-0-0,2ms\n"
      "1,set-loss,tor-0-0:agg-0-0,0.01\n"
      "2,restart,spine-0-0,\n";
  EXPECT_EQ(FormatFaultFile(faults, topology), expected);
  EXPECT_EQ(FormatFaultFile(ParseFaults(expected, "f.csv", topology), topology), expected);
}

TEST(FaultFileTest, ErrorsNameFileLineAndCause) {
  const Topology topology = BuildClos(GetPreset("small"));
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"1,crash,tor-0-0", "unknown action \"crash\""},
      {"1,kill,tor-9-9", "kill: unknown switch"},
      {"1,kill,tor-0-0:agg-0-0", "kill: expected a switch"},
      {"1,pause,tor-0-0,2s", "pause: expected no value"},
      {"1,cut,tor-0-0", "cut: expected a link"},
      {"1,set-rate,tor-0-0:agg-0-0", "set-rate: expected a rate"},
      {"1,set-loss,tor-0-0:agg-0-0,5", "set-loss: expected a fraction"},
      {"-1,kill,tor-0-0", "at_s: expected a value that is not negative"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { ParseFaults("at_s,action,target,value\n" + entry.first, "f.csv", topology); },
                ThrowsInputError("f.csv:2: " + entry.second));
  }
}

}  // namespace
}  // namespace suvi
