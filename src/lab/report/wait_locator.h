// Finds, from the wait samples, where a flow was held at one instant.
//
// Backpressure moves a wait upstream: a paused host port waits for an ingress queue, and that for
// the packets of its channel in the fabric, as does the resequencer. So the search follows those
// steps downstream, and among the packets in the fabric takes the one with the longest wait.
#pragma once

#include <set>

#include "lab/check/flow_statistics.h"
#include "lab/report/fault_timeline.h"

namespace suvi {

enum class CauseKind : uint8_t {
  kSize,
  kSourceLink,
  kPausedPort,
  kIngress,
  kFabricLink,
  kNoRoute,
  kRetransmission,
  kResequencing,
  kDestinationLink,
  kBatching,
  kSlowMachine,
  kFault,
  kShortWaits,
  // Only in a job.
  kOtherFlows,
  kNotRecorded,
};
template <>
inline constexpr auto kEnumNames<CauseKind> = std::to_array<std::string_view>(
    {"its size", "source's link", "paused port", "ingress window", "fabric link", "no route",
     "retransmission", "resequencing", "destination's link", "batching", "slow machine", "fault",
     "short waits", "between flows", "not recorded"});

struct WaitSite {
  auto operator<=>(const WaitSite&) const = default;

  // Never kFault.
  CauseKind kind = CauseKind::kShortWaits;
  // These two are as in WaitSpan, but kDestinationLink has its host. An outage has kIngress.
  WaitKind wait_kind = WaitKind::kPortPause;
  uint32_t location = 0;
  // The packet was the completion notice.
  bool is_notice = false;
  // The packets at the site were of another channel, and had filled the buffer of the host's port.
  bool is_behind_pause = false;
};

enum class Attribution : uint8_t {
  // The fault was at the site.
  kDirect,
  // It was on another link of the site's hop, whose traffic the site had to carry.
  kDisplaced,
  // It had held the traffic that the site then had to carry.
  kBacklog,
};

struct Wait {
  WaitSite site;
  // The fault behind the wait, and the share of the instant that it explains.
  const Incident* fault = nullptr;
  double fault_share = 0;
  Attribution attribution = Attribution::kDirect;
  // Null for an outage or a link's queue.
  const WaitSpan* span = nullptr;
};

// For the packets of one flow in one direction: its data, or its completion notice.
class WaitLocator {
 public:
  // `spans` are all that have the rack of `source` or are of kLinkLoss, and overlap the flow's
  // life.
  WaitLocator(const Evidence& evidence, FaultTimeline& faults, std::vector<const WaitSpan*> spans,
              HostIndex source, HostIndex destination, uint32_t flow_key);

  // The flow's packets had no way to their destination.
  [[nodiscard]] std::optional<Wait> FindOutage(Duration time) const {
    return FindOutage(destination_, time);
  }
  [[nodiscard]] std::optional<Wait> FindPacketWait(Duration time) const;
  // For a flow without a sample at `time`: the wait of another flow of its channel, of up to
  // `max_wait`.
  [[nodiscard]] std::optional<Wait> FindChannelWait(Duration time, Duration max_wait) const;
  // Returns the share of the time around `time` in which the ToR took no frame from the source.
  [[nodiscard]] double GetPausedShare(Duration time) const;
  // Returns what the packets waited for that had filled the buffer of the source's port.
  [[nodiscard]] Wait ExplainPause(Duration time) const;
  [[nodiscard]] bool IsInIngressQueue(Duration time) const;
  // Returns the link on which the flow last lost a copy that had to be sent again.
  [[nodiscard]] std::optional<Wait> FindLastLoss() const;
  // From now on the losses and the delay of `wire` rank below any queue.
  void DemoteLink(WireIndex wire) { demoted_wires_.insert(wire); }

 private:
  using Spans = std::vector<const WaitSpan*>;

  [[nodiscard]] RackPair GetRacks(HostIndex destination) const;
  [[nodiscard]] std::optional<Wait> FindOutage(HostIndex destination, Duration time) const;
  // Among those of `spans` for `destination` that lie between the ingress queue and the host.
  [[nodiscard]] std::optional<Wait> FindFabricWait(const Spans& spans, HostIndex destination,
                                                   Duration time) const;
  // `span` is a wait for the other packets of its channel.
  [[nodiscard]] Wait FollowChannel(const WaitSpan& span, Duration time) const;
  // The ingress keeps packets back while its links have no room, so their queues stay short.
  [[nodiscard]] std::optional<Wait> FindFullUplinks(HostIndex destination, Duration time) const;
  // Whether the copies of `span` had been sent again by `time`, so that nothing waited for them.
  [[nodiscard]] bool IsSuperseded(const WaitSpan& span, Duration time) const;
  [[nodiscard]] const WaitSpan* FindLoss(const WaitSpan& retransmission, Duration time) const;
  [[nodiscard]] Wait DescribeSpan(const WaitSpan& span, Duration time) const;
  [[nodiscard]] Wait DescribeLoss(const WaitSpan& retransmission, const WaitSpan& loss) const;
  [[nodiscard]] Wait DescribeLinkQueue(WireIndex wire, HostIndex destination, Duration time) const;

  const Evidence& evidence_;
  FaultTimeline& faults_;
  HostIndex source_;
  HostIndex destination_;
  RackId source_rack_;
  // How long routes can take to return after a repair.
  Duration recovery_time_;
  Spans flow_spans_;
  // Of the source's host port.
  Spans pauses_;
  Spans port_spans_;
  // Of the source's rack, by destination.
  std::map<HostIndex, Spans> channel_spans_;
  // By flow_key. The first has kLinkLoss and kQueueDiscard.
  std::map<uint32_t, Spans> losses_;
  std::map<uint32_t, Spans> retransmissions_;
  std::set<WireIndex> demoted_wires_;
};

}  // namespace suvi
