// Releases flows when their dependencies have ended, completely or not.
//
// On one machine that takes no packet. For each other machine the tracker keeps a log of the local
// events that concern it: the end of a flow, of the local part of a job, and of all local flows. It
// sends each entry once as a notice. A machine that still waits polls for the entries it lacks, so
// a lost notice only costs time.
//
// A silent machine may be destroyed or only cut off, so its events can be neither awaited for ever
// nor taken for granted. After two silence timeouts, each that is overdue is *cancelled*: the flows
// that depend on it, directly or not, never start.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <mutex>

#include "base/random.h"
#include "lab/workload/custody_reader.h"
#include "lab/workload/earliest_ends.h"
#include "lab/workload/notice_queue.h"

namespace suvi {

struct HostPlacement {
  [[nodiscard]] bool IsLocal(HostIndex host) const { return host_machines[host] == local_machine; }

  // Indexed by HostIndex.
  std::vector<uint32_t> host_machines;
  // For each machine, the hosts that send or receive a flow.
  std::vector<std::vector<HostIndex>> active_hosts;
  uint32_t local_machine = 0;
};

// Thread-safe. Times count from the start of the run. `output` is the calling host's queue.
class DependencyTracker {
 public:
  using ReleaseFunction = std::function<void(std::span<const FlowIndex> flows, Duration now)>;

  // `topology`, `flows`, `placement` and `custody` must outlive the tracker. No silence counts
  // before `last_repair_time`.
  DependencyTracker(const Topology& topology, const FlowTable& flows,
                    const HostPlacement& placement, const CustodyReader& custody,
                    Duration silence_timeout, Duration last_repair_time, ReleaseFunction release);

  // Call once for each flow with a local source.
  void EndFlow(FlowIndex flow, Duration now, NoticeQueue& output);
  // How long a destination, a machine or a host's own port may be silent before it counts as dead.
  [[nodiscard]] Duration silence_timeout() const { return silence_timeout_.Get(); }
  void SetSilenceTimeout(Duration timeout) { silence_timeout_.Set(timeout); }
  // How long a run waits without progress for packets that a running ToR neither delivers nor gives
  // up. On a lossy path that time has no bound, so this only keeps a faulty ToR from hanging a run.
  [[nodiscard]] Duration GetCustodyTimeout() const { return 64 * silence_timeout(); }
  // Returns from when a silence counts that began at `progress_time`, if a ToR still held the
  // packets at `custody_time`.
  [[nodiscard]] Duration ExtendByCustody(Duration progress_time, Duration custody_time) const {
    return std::clamp(custody_time, progress_time, progress_time + GetCustodyTimeout());
  }
  // `flow` has completed after a timeout had ended it. Its end then counts as presumed.
  void RecordLateCompletion(FlowIndex flow);
  // Any packet from `source` shows that its machine is alive.
  void RecordArrival(HostIndex source, Duration now);
  // Sends kBacklog to every other machine.
  void ReportBacklog(Duration now, NoticeQueue& output);
  // Takes a notice of kind kEvent, kPoll, kPollReply or kBacklog.
  void HandleNotice(const Notice& notice, Duration now, NoticeQueue& output);
  // Polls the machines that `host` is responsible for in poll round `round_index`. That varies, so
  // that a dead rack does not hide its machine.
  void PollMachines(HostIndex host, uint64_t round_index, Duration now, NoticeQueue& output);

  [[nodiscard]] bool has_peers() const { return has_peers_; }
  [[nodiscard]] bool IsFinished() const;
  // No host may be running.
  [[nodiscard]] uint64_t presumed_event_count() const { return presumed_event_count_; }
  [[nodiscard]] uint64_t cancelled_flow_count() const { return cancelled_flow_count_; }

 private:
  // Set in an entry of a log if the event is cancelled.
  static constexpr EventIndex kCancelledBit = EventIndex{1} << 31;

  struct Peer {
    std::vector<EventIndex> log;
    // Of the peer's log.
    uint32_t contiguous_count = 0;
    absl::flat_hash_set<uint32_t> later_entries;
    absl::flat_hash_set<EventIndex> awaited_events;
    std::optional<Duration> first_unanswered_poll;
    // The sources and destinations of the first and the latest polls since then.
    std::vector<std::pair<HostIndex, HostIndex>> unanswered_polls;
    SharedValue<Duration> last_arrival_time;
    // Only until it is heard again.
    bool is_presumed_finished = false;
  };

  [[nodiscard]] EventIndex finish_event() const { return graph_.event_count(); }
  [[nodiscard]] uint32_t GetMachine(FlowIndex flow) const {
    return placement_.host_machines[flows_[flow].source];
  }
  void AwaitRemoteEvents(FlowIndex flow);
  [[nodiscard]] bool IsJobAwaited(JobIndex job) const {
    return job != kNoJob && !graph_.GetDependents(graph_.GetJobEvent(job)).empty();
  }
  void EndFlowEvents(FlowIndex flow, Duration now, NoticeQueue& output);
  void EndLocalEvent(EventIndex event, Duration now, NoticeQueue& output);
  // Leaves the flows that it cancels in `cancelled_flows_`.
  void ApplyEvent(EventIndex event, Duration now);
  void ApplyRemoteEvent(EventIndex event, bool is_cancelled, Duration now, NoticeQueue& output);
  void EndCancelledFlows(Duration now, NoticeQueue& output);
  void Publish(uint32_t machine, EventIndex event, NoticeQueue& output);
  void PublishFinish(NoticeQueue& output);
  HostIndex DrawHost(uint32_t machine);
  // See CustodyReader::GetHeldTime.
  [[nodiscard]] Duration GetHeldTime(const Peer& peer, Duration now) const;
  void SendPoll(HostIndex host, uint32_t machine, NoticeQueue& output);
  void HandleSilence(uint32_t machine, Duration now, Duration silence, NoticeQueue& output);

  const Topology& topology_;
  const FlowTable& flows_;
  const HostPlacement& placement_;
  const CustodyReader& custody_;
  const DependencyGraph graph_;
  SharedValue<Duration> silence_timeout_;
  const ReleaseFunction release_;
  bool has_peers_ = false;
  std::atomic<uint64_t> open_flow_count_ = 0;

  mutable std::mutex mutex_;
  // By FlowIndex: dependencies that have not ended.
  std::vector<uint32_t> open_dependency_counts_;
  // By JobIndex: local flows, and machines (this one included), that have not ended.
  std::vector<uint32_t> open_member_counts_;
  std::vector<uint32_t> open_part_counts_;
  std::vector<Peer> peers_;
  // By EventIndex. Empty without peers.
  std::vector<bool> is_cancelled_;
  // Those whose dependencies have all ended or been cancelled, and that have yet to be ended.
  std::vector<FlowIndex> cancelled_flows_;
  uint64_t cancelled_flow_count_ = 0;
  // Computed when first needed.
  std::future<EarliestEnds> future_ends_;
  std::optional<EarliestEnds> earliest_ends_;
  // Until then, a fault or a backlog can have held up every answer.
  Duration earliest_silence_time_;
  uint64_t presumed_event_count_ = 0;
  bool is_finish_published_ = false;
  Random random_{0};
};

}  // namespace suvi
