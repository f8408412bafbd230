// Why a flow or a job was slow, or a flow incomplete, in words for the page.
#pragma once

#include "lab/report/flow_delay.h"

namespace suvi {

struct TimePart {
  CauseKind kind = CauseKind::kSize;
  Duration time{};
  // The fault, or the site with the most time among those of `kind`.
  std::string detail;
};

struct FlowCause {
  // Those of the part that explains the delay best.
  CauseKind kind = CauseKind::kNotRecorded;
  std::string detail;
  // In descending order of time. They add up to the whole time, or are empty.
  std::vector<TimePart> parts;
};

struct IdentifiedFlow {
  const FlowResult* result = nullptr;
  std::string_view id;
};

class CauseFinder {
 public:
  // Both arguments must outlive the finder.
  CauseFinder(const RunResult& result, std::span<const Incident> incidents);

  FlowCause ExplainFlow(const IdentifiedFlow& flow);
  // `flows` are completed ones of `job`, of which each began after another had ended.
  FlowCause ExplainJob(const JobResult& job, std::span<const IdentifiedFlow> flows);

 private:
  // `flow` is the most delayed of those that `parts` are from.
  [[nodiscard]] FlowCause DescribeParts(const DelayParts& parts, Duration ideal_time,
                                        const FlowResult& flow) const;
  [[nodiscard]] std::string DescribeSite(const WaitSite& site, const FlowResult& flow) const;

  const Evidence& evidence_;
  DelayAnalyzer analyzer_;
};

}  // namespace suvi
