// The parts of the evaluation that only a large fabric reaches.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "lab/check/evidence_json.h"
#include "lab/check/json_array_pieces.h"
#include "lab/check/usable_paths.h"
#include "scripted_run.h"

namespace suvi {
namespace {

using testing::ElementsAre;

TEST(LargeEvidence, PathsOfManySourcesEqualThoseOfSingleSearches) {
  constexpr size_t kRackCount = 150;
  const Evidence evidence{.topology = BuildClos({.pods = 15,
                                                 .tors_per_pod = 10,
                                                 .aggs_per_pod = 2,
                                                 .spines_per_plane = 2,
                                                 .link_rate = kLinkRate})};
  const Topology& topology = evidence.topology;
  const size_t wire_count = 2 * topology.links.size();
  Random random(1);
  for (int trial = 0; trial < 20; ++trial) {
    std::vector<WireInterval> unusable;
    for (int cut = 0; cut < 8 * trial; ++cut) {
      unusable.push_back({random.DrawBelow(wire_count), {}, kOpenEnd});
    }
    UsablePaths paths(evidence, unusable, {{}, kPeriod});
    const auto search = [&](RackId rack) {
      return paths.ComputeDistances(rack, [](WireIndex) { return true; });
    };
    std::vector<std::vector<RackId>> destinations(kRackCount);
    std::vector<bool> expected(wire_count);
    for (int pair = 0; pair < 12; ++pair) {
      const RackId source = random.DrawBelow(kRackCount);
      const RackId destination = destinations[source].emplace_back(random.DrawBelow(kRackCount));
      const std::vector<uint16_t> from_source = search(source);
      const std::vector<uint16_t> to_destination = search(destination);
      ASSERT_EQ(paths.GetDistances(source), from_source);
      for (WireIndex wire = 0; wire < wire_count; ++wire) {
        const int length = from_source[GetSender(topology, wire)] + 1 +
                           to_destination[GetReceiver(topology, wire)];
        if (paths.IsUsable(wire) && length == from_source[destination]) expected[wire] = true;
      }
    }
    std::vector<bool> is_marked(wire_count);
    paths.MarkShortestPaths(destinations, is_marked);
    EXPECT_EQ(is_marked, expected) << trial;
  }
}

TEST(LargeEvidence, ArraysAreCutOnlyBetweenTheirElements) {
  constexpr auto kNames = std::to_array<std::string_view>({"a", "b"});
  const CutJson cut = CutJsonArrays(
      R"({"x":"\"a\":[[1],[2]]","a":[[1,[2],[3]],["],["],{}],"b":[],"a":[[4],[5]]})", kNames, 1);
  EXPECT_EQ(cut.remainder, R"({"x":"\"a\":[[1],[2]]","a":[[1,[2],[3]]],"b":[],"a":[[4],[5]]})");
  EXPECT_THAT(cut.pieces, ElementsAre(ElementsAre(R"(["],["])", "{}"), ElementsAre()));
}

TEST(LargeEvidence, CutTextIsValidOnlyIfTheWholeIs) {
  constexpr auto kNames = std::to_array<std::string_view>({"a"});
  constexpr std::string_view kBytes = R"([]{},:"\1a)";
  Random random(1);
  for (int trial = 0; trial < 5000; ++trial) {
    std::string text = R"({"a":[[1],{"a":"]"},[[2],[3]],[4]],"c":1})";
    text[random.DrawBelow(text.size())] = kBytes[random.DrawBelow(kBytes.size())];
    text.erase(random.DrawBelow(text.size()), trial % 2 == 0 ? 0 : random.DrawBelow(text.size()));
    const CutJson cut = CutJsonArrays(text, kNames, 1);
    const bool are_pieces_valid = std::ranges::all_of(cut.pieces[0], [](std::string_view piece) {
      return nlohmann::json::accept(fmt::format("[{}]", piece));
    });
    ASSERT_EQ(are_pieces_valid && nlohmann::json::accept(cut.remainder),
              nlohmann::json::accept(text))
        << text;
  }
}

TEST(LargeEvidence, LongArraysAreReadWhole) {
  RunResult result{.evidence = {.topology = MakeTestTopology()}};
  Evidence& evidence = result.evidence;
  evidence.fabric.link_load.bytes.resize(2 * evidence.topology.links.size());
  evidence.hosts.offered_bytes.resize(evidence.topology.addresses.rack_count());
  for (uint32_t index = 0; index < 15'000; ++index) {
    evidence.fabric.waits.push_back({.flow_key = index});
    evidence.hosts.pair_loads.push_back({.first_bin = index});
    evidence.hosts.host_loads.push_back({.sent = {.bytes = {index}}});
  }
  const std::string text = FormatEvidenceJson(result);
  EXPECT_TRUE(FormatEvidenceJson(ParseEvidenceJson(text)) == text);
}

}  // namespace
}  // namespace suvi
