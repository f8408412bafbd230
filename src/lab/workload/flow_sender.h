// Sends one host's flows, round-robin by packet within each class, and learns their outcomes.
//
// The destination reports a complete flow. If that notice is overdue, the sender sends a query on
// the flow's own 5-tuple: the fabric delivers it after all of the data that it delivers at all, so
// the answer is final. A query can wait behind much data, so liveness is judged apart, by pings on
// another 5-tuple. A flow whose destination is silent for silence_timeout is incomplete.
//
// Queries and pings, together *requests*, must not add to an overload: none is sent while a ToR
// holds the packets that it would ask about, and they take a small part of a port that has data to
// send.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/workload/timer_queue.h"
#include "lab/workload/traffic_context.h"

namespace suvi {

class FlowSender {
 public:
  // Notices are appended to `notices`.
  FlowSender(TrafficContext& context, HostIndex host, NoticeQueue& notices);

  // Makes due flows ready.
  void ActivateFlows(Duration now);
  void HandleOverdueFlows(Duration now);
  // Takes a notice of kind kCompleted, kIncomplete or kPong.
  void HandleNotice(const Notice& notice, Duration now);

  [[nodiscard]] ClassSet request_classes() const { return requests_.waiting(); }
  // Returns the next request of `traffic_class`, unless a data frame goes first.
  std::optional<Notice> PollRequest(TrafficClass traffic_class, Duration now);

  [[nodiscard]] ClassSet ready_classes() const { return ready_flows_.waiting(); }
  // `traffic_class` must be in ready_classes. Returns the frame's size.
  size_t WriteFrame(TrafficClass traffic_class, Duration now, MutableBytes buffer);
  // Ends the ready flows of `traffic_class` as incomplete.
  void AbandonReadyFlows(TrafficClass traffic_class, Duration now);
  // Returns when ActivateFlows or HandleOverdueFlows next has work, or Duration::max().
  [[nodiscard]] Duration GetDeadline() const;

  // Cache hints. The second reads what the first loads.
  void PrefetchQueues() const;
  void PrefetchDueFlows(Duration now) const;

 private:
  using Timer = TimerQueue::Timer;
  struct AwaitedOutcome {
    Duration deadline;
    FlowIndex flow;
    uint32_t timeout_count;
  };
  struct Liveness {
    Duration last_notice_time{};
    Duration last_ping_time{};
    // Queries that may still be sent before `next_query_time`.
    uint32_t query_credit = 0;
    Duration next_query_time{};
    // Until then, answers have shown that queries are needed, so they need no credit.
    Duration unlimited_query_time{};
    // In requests_, where they would accumulate while the port is paused.
    uint32_t queued_query_count = 0;
    bool has_queued_ping = false;
    // When the first ping since `last_notice_time` left for the port; zero until one has.
    Duration first_ping_time{};
  };

  void TakeReleasedFlows();
  // Returns false if the destination counts as dead. Pings it if nothing has arrived from it
  // recently.
  bool CheckLiveness(FlowIndex flow, Duration now);
  // CustodyReader::MayHoldPackets for both directions.
  [[nodiscard]] bool MayBeHeld(HostIndex destination, Duration send_time) const;
  // Returns false if a ToR may hold packets of `flow` or its notice, its destination has had its
  // queries for this query interval, or earlier ones still wait for the port.
  bool TrySendQuery(FlowIndex flow, Duration now);
  void EndFlow(FlowIndex flow, FlowState state, Duration now);
  void DiscardEndedOutcomes();
  [[nodiscard]] SenderRecord& GetRecord(FlowIndex flow) const {
    return context_.records.senders[flow];
  }

  TrafficContext& context_;
  HostIndex host_;
  HostSharedState& shared_state_;
  NoticeQueue& notices_;
  // Flows without dependencies that have not started, latest first.
  std::vector<Timer> start_times_;
  // Released flows that have not started, and flows that wait for their rate.
  TimerQueue timers_;
  ClassQueues<FlowIndex> ready_flows_;
  NoticeQueue requests_;
  // Data frames that go before the next request, if any are ready.
  PerClass<uint8_t> data_credits_ = {};
  // When the port last took a frame of this sender.
  Duration write_time_{};
  // In order of deadline, because all use the same interval.
  std::deque<AwaitedOutcome> awaited_outcomes_;
  // Only destinations to which a flow has been overdue.
  absl::flat_hash_map<HostIndex, Liveness> destinations_;
};

}  // namespace suvi
