// Why a flow was slow or incomplete. The evidence does not hold the path of each packet, so a cause
// is inferred from what happened, during the flow's life, on its hosts' links and on the shortest
// paths between its racks. A cause is named only if it can explain half of the flow's delay.
// docs/results.md lists the causes in their order.
#pragma once

#include "lab/check/run_result.h"
#include "lab/report/incidents.h"

namespace suvi {

enum class CauseKind : uint8_t {
  kSize,
  kSourceLink,
  kDestinationLink,
  kFabricLink,
  kFault,
  kSlowMachine,
  kUnknown,
};
template <>
inline constexpr auto kEnumNames<CauseKind> =
    std::to_array<std::string_view>({"its size", "source's link", "destination's link",
                                     "fabric link", "fault", "slow machine", "unknown"});

struct FlowCause {
  CauseKind kind = CauseKind::kUnknown;
  // The link, fault or figure that points to `kind`.
  std::string detail;
};

// Takes time in proportion to the run's flow count if `flow`, one of `result.flows`, completed.
// `is_underlay_limited` says that the network between machines set the pace of the whole run.
FlowCause FindLikelyCause(const RunResult& result, std::span<const Incident> incidents,
                          bool is_underlay_limited, const FlowResult& flow);

}  // namespace suvi
