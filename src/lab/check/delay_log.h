// What the wires' delays excuse under `failover`.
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
    kTimely,
  };

  // `evidence` must outlive the log.
  explicit DelayLog(const Evidence& evidence);

  // Looks for a path from the sender of `record` to its rack, in the kFailoverPeriods before
  // `time`.
  OtherPath FindOtherPath(const FailoverRecord& record, Duration time);
  // Returns how much longer than the topology's delays the news of a failure behind the live hop of
  // `record` can have taken to reach its sender.
  [[nodiscard]] Duration ComputeExcessDelay(const FailoverRecord& record) const;

 private:
  struct Connectivity {
    Separation all_links;
    Separation timely_links;
  };

  [[nodiscard]] FabricState GetState(Duration time) const;
  [[nodiscard]] Connectivity ComputeConnectivity(Interval interval) const;

  const Evidence& evidence_;
  // The measured ones, and those that pauses and silences imply.
  std::vector<LinkDelay> delays_;
  // Keyed by the first probe period of the interval.
  std::map<int64_t, Connectivity> connectivities_;
};

}  // namespace suvi
