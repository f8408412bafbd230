// A ToR's routing, on arbitrary map updates from its two neighbors. Whatever the map holds, a
// source route must be within the hop limit and visit no switch twice.
#include <set>

#include "core/routing/route_table.h"
#include "fuzz_support.h"
#include "lab/sim/simulation.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

constexpr RackId kRackCount = 4;
constexpr RackId kOwnRack = 1;

void CheckDetours(const RouteTable& routes, RackId rack) {
  std::array<uint8_t, kRoutedHeaderSize + kMaxVisitedSize> bytes{};
  ByteWriter writer(bytes.data());
  WriteRoutedHeader(writer, static_cast<uint8_t>(RecordType::kAck), rack);
  const RoutedRecord record(
      Bytes(bytes).first(AppendVisited(bytes.data(), writer.size(), kOwnRack)));
  for (const PortIndex port : routes.GetDetourHops(rack)) {
    std::vector<SwitchLabel> path(routes.detours().FindDetour(rack).hop_count - 1);
    AbortUnless(port < 2 && path.size() < kMaxHopCount);
    if (!routes.detours().DrawPath(record, port, /*seed=*/1, path)) continue;
    std::set<SwitchLabel> labels = {kOwnRack, rack};
    for (const SwitchLabel label : path) AbortUnless(labels.insert(label).second);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const SwitchConfig config =
      MakeSwitchConfigs(ResolveSimulatedTopology(BuildRackLine(kRackCount)), {})[kOwnRack];
  static SwitchCounters counters;
  static SwitchContext context(config, counters, /*seed=*/1);
  RouteTable routes(context);
  for (const PortIndex port : {0, 1}) {
    routes.SetLinkState(port, {.has_session = true,
                               .has_recent_proof = true,
                               .is_live = true,
                               .grade = LinkGrade::kHealthy,
                               .rate = config.ports[port].rate});
  }
  uint64_t timestamp = 0;
  // Each update follows a byte of flags, and a length of one byte.
  for (ByteReader input({data, size}); !input.rest().empty(); ++timestamp) {
    const auto flags = input.Read<uint8_t>();
    const PortIndex port = flags & 1;
    const Bytes piece = input.ReadBytes(input.Read<uint8_t>());
    const std::vector<uint8_t> entries(piece.begin(), piece.end());
    if ((flags & 2) != 0) routes.flooder().ResetPeer(port, config.ports[port].neighbor_label);
    routes.flooder().HandleUpdate(port, {flags / 32U, entries}, (flags & 4) != 0 ? timestamp : 0);
    for (uint32_t count = (flags & 24) == 24 ? FabricMap::kSweepPeriods : 1; count > 0; --count) {
      routes.UpdateRoutes();
      routes.EndPeriod();
    }
    AbortUnless(routes.flooder().BuildUpdate(port, timestamp + 1).entries.size() <=
                kMaxMapUpdateSize);
    for (RackId rack = 0; rack < kRackCount; ++rack) CheckDetours(routes, rack);
  }
  return 0;
}

}  // namespace suvi
