// What the wires' delays excuse.
#pragma once

#include <map>
#include <vector>

#include "lab/check/separation.h"

namespace suvi {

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
  // Returns how much longer than the topology's delays the news of a failure behind the live hop of
  // `record` can have taken to reach its sender. Empty if it crosses an uncovered machine.
  [[nodiscard]] std::optional<Duration> ComputeExcessDelay(const FailoverRecord& record) const;

 private:
  struct Connectivity {
    Separation live_links;
    Separation timely_links;
    Separation observed_links;
  };

  [[nodiscard]] FabricState GetState(Duration time) const;
  [[nodiscard]] Connectivity ComputeConnectivity(Interval interval) const;
  // Returns each link's longest excess delay within `interval`, indexed like Topology::links.
  [[nodiscard]] std::vector<Duration> ListLinkExcesses(Interval interval) const;

  const Evidence& evidence_;
  // The measured ones, and those that pauses and silences imply.
  std::vector<LinkDelay> delays_;
  // Drains and restarts.
  std::vector<WireInterval> downtimes_;
  // Keyed by the first probe period of the interval.
  std::map<int64_t, Connectivity> connectivities_;
};

}  // namespace suvi
