// What the wires' delays exempt.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "lab/check/link_outages.h"
#include "lab/check/separation.h"

namespace suvi {

// A longer pause or silence counts as a failure in the statistics, and a shorter one as a delay.
inline constexpr int kFailurePeriods = 100;

class DelayLog {
 public:
  enum class OtherPath : uint8_t {
    kNone,
    // Each one had a link with a round trip of kLatePeriods or more.
    kLate,
    // Each timely one crosses a machine that the evidence does not cover.
    kUnobserved,
    kTimely,
  };

  // `evidence` must outlive the log.
  explicit DelayLog(const Evidence& evidence);

  // Looks for a path from the sender of `record` to its rack, in the kFailoverPeriods before
  // `time`.
  OtherPath FindOtherPath(const FailoverRecord& record, Duration time);
  // Whether the pauses behind the hop of `record` left it no path to the rack until the last send.
  // A silence counts if its switch was paused, or is on a machine that the evidence does not cover.
  // `repairs` are those that the fault log lacks.
  [[nodiscard]] bool IsHopIsolated(const FailoverRecord& record,
                                   std::span<const Fault> repairs = {}) const;
  // Returns how much longer than the topology's delays the news of a failure behind the live hop of
  // `record` can have taken to reach its sender. Empty if it crosses an uncovered machine.
  [[nodiscard]] std::optional<Duration> ComputeExcessDelay(const FailoverRecord& record) const;
  // Returns the same for the news of the death of ToR `destination` at ToR `source`.
  [[nodiscard]] Duration ComputeNewsDelay(RackId source, RackId destination,
                                          Interval interval) const;

 private:
  struct Connectivity {
    Separation live_links;
    Separation timely_links;
    Separation observed_links;
  };

  [[nodiscard]] FabricState GetState(Duration time) const;
  // Adds to that the pauses behind the hop. `silent_wires` gets those to uncovered switches.
  [[nodiscard]] FabricState GetFailureState(const FailoverRecord& record,
                                            std::vector<WireIndex>& silent_wires) const;
  [[nodiscard]] Connectivity ComputeConnectivity(Interval interval, bool is_hop_starved) const;
  // Returns, by SwitchId, the sum of the links' excess delays within `interval` on a shortest path
  // from `origin`, over the wires that `is_allowed` accepts; kNoTime for a switch without a path.
  [[nodiscard]] std::vector<Duration> SumExcesses(
      const FabricState& state, SwitchId origin, Interval interval,
      const std::function<bool(WireIndex)>& is_allowed) const;

  const Evidence& evidence_;
  PauseLog pauses_;
  // The measured ones, and those that pauses and silences imply.
  std::vector<LinkDelay> delays_;
  // Drains, restarts, and outages of over kFailurePeriods.
  std::vector<WireInterval> downtimes_;
  // The links of switches that ran no batch for over kStarvationPeriods.
  std::vector<WireInterval> starvations_;
  // Keyed by the first probe period of the interval, and by FailoverRecord::is_hop_starved.
  std::map<std::pair<int64_t, bool>, Connectivity> connectivities_;
};

}  // namespace suvi
