// Releases flows when their dependencies have ended, completely or not.
//
// On one machine that takes no packet. For each other machine the tracker keeps a log of the local
// events that concern it: the end of a flow, of the local part of a job, and of all local flows. It
// sends each entry once as a notice. A machine that still waits polls for the entries it lacks, and
// treats all of a silent machine's events as ended, so a lost notice only costs time.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "base/random.h"
#include "lab/workload/dependency_graph.h"
#include "lab/workload/host_frames.h"

namespace suvi {

using NoticeQueue = std::deque<Notice>;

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

  // `flows` and `placement` must outlive the tracker.
  DependencyTracker(const FlowTable& flows, const HostPlacement& placement,
                    Duration silence_timeout, ReleaseFunction release);

  // Call once for each flow with a local source.
  void EndFlow(FlowIndex flow, Duration now, NoticeQueue& output);
  // Takes a notice of kind kEvent, kPoll or kPollReply.
  void HandleNotice(const Notice& notice, Duration now, NoticeQueue& output);
  // Polls the machines that `host` is responsible for in poll round `round_index`. That varies, so
  // that a dead rack does not hide its machine.
  void PollMachines(HostIndex host, uint64_t round_index, Duration now, NoticeQueue& output);

  [[nodiscard]] bool has_peers() const { return has_peers_; }
  [[nodiscard]] bool IsFinished() const;

 private:
  struct Peer {
    std::vector<EventIndex> log;
    // Of the peer's log.
    uint32_t contiguous_count = 0;
    absl::flat_hash_set<uint32_t> later_entries;
    absl::flat_hash_set<EventIndex> awaited_events;
    std::optional<Duration> first_unanswered_poll;
  };

  [[nodiscard]] EventIndex finish_event() const { return graph_.event_count(); }
  [[nodiscard]] uint32_t GetMachine(FlowIndex flow) const {
    return placement_.host_machines[flows_[flow].source];
  }
  void AwaitRemoteEvents(FlowIndex flow);
  void EndLocalEvent(EventIndex event, Duration now, NoticeQueue& output);
  void ApplyEvent(EventIndex event, Duration now);
  void Publish(uint32_t machine, EventIndex event, NoticeQueue& output);
  void PublishFinish(NoticeQueue& output);
  HostIndex DrawHost(uint32_t machine);

  const FlowTable& flows_;
  const HostPlacement& placement_;
  const DependencyGraph graph_;
  const Duration silence_timeout_;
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
  bool is_finish_published_ = false;
  Random random_{0};
};

}  // namespace suvi
