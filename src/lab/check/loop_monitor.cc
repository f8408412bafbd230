#include "lab/check/loop_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "core/wire/channel_timestamp.h"

namespace suvi {
namespace {

// A looping copy is found if it returns within this many samples of its switch.
constexpr size_t kRememberedCopyCount = 1500;
// Half the range of a transmit timestamp. A retransmission repeats one after the whole range.
constexpr Duration kMaxLoopTime = kChannelTimestampRange / 2;

}  // namespace

uint64_t HashValues(std::initializer_list<uint64_t> values) {
  uint64_t hash = 1;
  for (const uint64_t value : values) hash = MixBits(hash ^ MixBits(value));
  return hash;
}

LoopMonitor::LoopMonitor(const WatchedFabric& fabric, bool can_duplicate_datagrams)
    : fabric_(fabric),
      can_duplicate_datagrams_(can_duplicate_datagrams),
      departures_(fabric.states.size(), RecentMap<TimePoint>(kRememberedCopyCount)) {}

void LoopMonitor::HandleSample(SwitchId sender, const HeaderSample& sample) {
  max_hop_count_ = std::max<uint32_t>(max_hop_count_, sample.visited_count + sample.omitted_count);
  const char* violation = FindViolation(sender, sample);
  if (violation == nullptr) return;
  violations_.Add([&] {
    const Topology& topology = fabric_.topology;
    std::vector<std::string_view> names;
    for (const SwitchLabel label : std::span(sample.visited).first(sample.visited_count)) {
      const std::optional<SwitchId> id = fabric_.labels.FindSwitch(label);
      names.push_back(id ? std::string_view(topology.switches[*id].name) : "an unknown switch");
    }
    return fmt::format("loop at {:.6f} s on {}: a copy for {} {} (its header lists {})",
                       ToSeconds(sample.time - fabric_.start_time),
                       FormatWire(topology, GetWire(topology, sender, sample.port)),
                       topology.switches[sample.destination_rack].name, violation,
                       fmt::join(names, ", "));
  });
}

void LoopMonitor::Finish(FabricEvidence& evidence) {
  evidence.max_hop_count = max_hop_count_;
  evidence.loops.Merge(violations_);
}

const char* LoopMonitor::FindViolation(SwitchId sender, const HeaderSample& sample) {
  const auto visited = std::span(sample.visited).first(sample.visited_count);
  if (visited.back() != fabric_.labels.GetLabel(sender)) return "does not list its sender last";
  const SwitchLabel next_hop =
      fabric_.labels.GetLabel(GetNeighbor(fabric_.topology, sender, sample.port));
  for (const SwitchLabel label : visited) {
    if (label == next_hop) return "is sent to a switch that it has visited";
    if (std::ranges::count(visited, label) > 1) return "lists a switch twice";
  }
  if (can_duplicate_datagrams_) return nullptr;

  const uint64_t copy = HashValues(
      {visited.front(), sample.destination_rack, sample.destination_port, sample.traffic_class,
       sample.ingress_incarnation, sample.sequence, sample.transmit_timestamp});
  if (const TimePoint* time = departures_[sender].Find(copy)) {
    if (sample.time - *time >= kMaxLoopTime) wrapped_copies_.insert(copy);
    if (!wrapped_copies_.contains(copy)) return "leaves this switch a second time";
  }
  departures_[sender].Store(copy, sample.time);
  return nullptr;
}

}  // namespace suvi
