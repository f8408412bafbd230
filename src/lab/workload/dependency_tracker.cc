#include "lab/workload/dependency_tracker.h"

namespace suvi {
namespace {

// Bounds the burst of notices that one poll causes.
constexpr size_t kMaxEntriesPerPoll = 1024;
// The ToRs are asked about this many polls to a silent machine.
constexpr size_t kMaxRecordedPollCount = 32;
// A pass over more flows has its own thread: a stall of hold_timeout can lose packets.
constexpr size_t kMaxInlineFlowCount = 1 << 20;

}  // namespace

DependencyTracker::DependencyTracker(const Topology& topology, const FlowTable& flows,
                                     const HostPlacement& placement, const CustodyReader& custody,
                                     Duration silence_timeout, Duration last_repair_time,
                                     ReleaseFunction release)
    : topology_(topology),
      flows_(flows),
      placement_(placement),
      custody_(custody),
      graph_(flows),
      release_(std::move(release)),
      open_dependency_counts_(flows.has_dependencies() ? flows.size() : 0),
      open_member_counts_(flows.job_names().size()),
      open_part_counts_(flows.job_names().size()),
      peers_(placement.active_hosts.size()),
      earliest_silence_time_(last_repair_time) {
  SetSilenceTimeout(silence_timeout);
  if (placement.active_hosts[placement.local_machine].empty()) return;
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (machine == placement.local_machine || placement.active_hosts[machine].empty()) continue;
    peers_[machine].awaited_events.insert(finish_event());
    has_peers_ = true;
  }
  uint64_t local_flow_count = 0;
  std::vector<bool> is_job_awaited(flows.job_names().size());
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    if (GetMachine(flow) != placement.local_machine) continue;
    ++local_flow_count;
    AwaitRemoteEvents(flow);
    for (const Dependency dependency : flows.GetDependencies(flow)) {
      ++open_dependency_counts_[flow];
      if (dependency.is_job) is_job_awaited[dependency.index] = true;
    }
    const JobIndex job = flows[flow].job;
    if (job != kNoJob && open_member_counts_[job]++ == 0) ++open_part_counts_[job];
  }
  open_flow_count_ = local_flow_count;
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    const JobIndex job = flows[flow].job;
    if (job != kNoJob && is_job_awaited[job] && GetMachine(flow) != placement.local_machine &&
        peers_[GetMachine(flow)].awaited_events.insert(graph_.GetJobEvent(job)).second) {
      ++open_part_counts_[job];
    }
  }
  if (has_peers_) is_cancelled_.resize(graph_.event_count());
}

void DependencyTracker::AwaitRemoteEvents(FlowIndex flow) {
  for (const Dependency dependency : flows_.GetDependencies(flow)) {
    if (!dependency.is_job && GetMachine(dependency.index) != placement_.local_machine) {
      peers_[GetMachine(dependency.index)].awaited_events.insert(dependency.index);
    }
  }
}

void DependencyTracker::EndFlow(FlowIndex flow, Duration now, NoticeQueue& output) {
  if (IsJobAwaited(flows_[flow].job) || !graph_.GetDependents(flow).empty()) {
    const std::scoped_lock lock(mutex_);
    EndFlowEvents(flow, now, output);
    EndCancelledFlows(now, output);
  }
  if (--open_flow_count_ == 0) {
    const std::scoped_lock lock(mutex_);
    PublishFinish(output);
  }
}

void DependencyTracker::EndFlowEvents(FlowIndex flow, Duration now, NoticeQueue& output) {
  EndLocalEvent(flow, now, output);
  const JobIndex job = flows_[flow].job;
  if (!IsJobAwaited(job)) return;
  if (has_peers_ && is_cancelled_[flow]) is_cancelled_[graph_.GetJobEvent(job)] = true;
  if (--open_member_counts_[job] == 0) EndLocalEvent(graph_.GetJobEvent(job), now, output);
}

void DependencyTracker::EndCancelledFlows(Duration now, NoticeQueue& output) {
  while (!cancelled_flows_.empty()) {
    const FlowIndex flow = cancelled_flows_.back();
    cancelled_flows_.pop_back();
    ++cancelled_flow_count_;
    EndFlowEvents(flow, now, output);
    if (--open_flow_count_ == 0) PublishFinish(output);
  }
}

void DependencyTracker::RecordLateCompletion(FlowIndex flow) {
  const JobIndex job = flows_[flow].job;
  const std::scoped_lock lock(mutex_);
  const bool has_ended_awaited_job = IsJobAwaited(job) && open_member_counts_[job] == 0;
  if (has_ended_awaited_job || !graph_.GetDependents(flow).empty()) ++presumed_event_count_;
}

void DependencyTracker::EndLocalEvent(EventIndex event, Duration now, NoticeQueue& output) {
  ApplyEvent(event, now);
  if (!has_peers_) return;
  for (const FlowIndex dependent : graph_.GetDependents(event)) {
    if (GetMachine(dependent) != placement_.local_machine) {
      Publish(GetMachine(dependent), is_cancelled_[event] ? event | kCancelledBit : event, output);
    }
  }
}

void DependencyTracker::ApplyEvent(EventIndex event, Duration now) {
  if (event >= flows_.size() && --open_part_counts_[event - flows_.size()] != 0) return;
  std::vector<FlowIndex> released_flows;
  for (const FlowIndex dependent : graph_.GetDependents(event)) {
    if (GetMachine(dependent) != placement_.local_machine) continue;
    if (has_peers_ && is_cancelled_[event]) is_cancelled_[dependent] = true;
    if (--open_dependency_counts_[dependent] != 0) continue;
    (has_peers_ && is_cancelled_[dependent] ? cancelled_flows_ : released_flows)
        .push_back(dependent);
  }
  release_(released_flows, now);
}

void DependencyTracker::ApplyRemoteEvent(EventIndex event, bool is_cancelled, Duration now,
                                         NoticeQueue& output) {
  if (event == finish_event()) return;
  if (is_cancelled) is_cancelled_[event] = true;
  ApplyEvent(event, now);
  EndCancelledFlows(now, output);
}

void DependencyTracker::Publish(uint32_t machine, EventIndex event, NoticeQueue& output) {
  std::vector<EventIndex>& log = peers_[machine].log;
  if (!log.empty() && log.back() == event) return;
  output.Add({NoticeKind::kEvent, DrawHost(machine), event, static_cast<uint32_t>(log.size())});
  log.push_back(event);
}

void DependencyTracker::PublishFinish(NoticeQueue& output) {
  if (std::exchange(is_finish_published_, true)) return;
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (machine != placement_.local_machine && !placement_.active_hosts[machine].empty()) {
      Publish(machine, finish_event(), output);
    }
  }
}

HostIndex DependencyTracker::DrawHost(uint32_t machine) {
  const std::vector<HostIndex>& hosts = placement_.active_hosts[machine];
  return hosts[random_.DrawBelow(hosts.size())];
}

void DependencyTracker::RecordArrival(HostIndex source, Duration now) {
  // Rarely written, so that the threads keep its cache line shared.
  SharedValue<Duration>& time = peers_[placement_.host_machines[source]].last_arrival_time;
  if (now - time.Get() > silence_timeout() / 16) time.Set(now);
}

void DependencyTracker::ReportBacklog(Duration now, NoticeQueue& output) {
  const std::scoped_lock lock(mutex_);
  earliest_silence_time_ = std::max(earliest_silence_time_, now);
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (machine != placement_.local_machine && !placement_.active_hosts[machine].empty()) {
      output.Add({NoticeKind::kBacklog, DrawHost(machine)});
    }
  }
}

void DependencyTracker::HandleNotice(const Notice& notice, Duration now, NoticeQueue& output) {
  const std::scoped_lock lock(mutex_);
  Peer& peer = peers_[placement_.host_machines[notice.peer]];
  peer.first_unanswered_poll.reset();
  peer.unanswered_polls.clear();
  if (notice.kind == NoticeKind::kEvent) {
    if (notice.value >= peer.contiguous_count) peer.later_entries.insert(notice.value);
    while (peer.later_entries.erase(peer.contiguous_count) != 0) ++peer.contiguous_count;
    const EventIndex event = notice.subject & ~kCancelledBit;
    if (peer.awaited_events.erase(event) != 0) {
      ApplyRemoteEvent(event, event != notice.subject, now, output);
    }
  } else if (notice.kind == NoticeKind::kPoll) {
    const size_t end = std::min(peer.log.size(), notice.value + kMaxEntriesPerPoll);
    for (uint32_t entry = notice.value; entry < end; ++entry) {
      output.Add({NoticeKind::kEvent, notice.peer, peer.log[entry], entry});
    }
    output.Add({NoticeKind::kPollReply, notice.peer});
  } else if (notice.kind == NoticeKind::kBacklog) {
    earliest_silence_time_ = std::max(earliest_silence_time_, now);
  }
}

void DependencyTracker::PollMachines(HostIndex host, uint64_t round_index, Duration now,
                                     NoticeQueue& output) {
  const std::scoped_lock lock(mutex_);
  const std::vector<HostIndex>& local_hosts = placement_.active_hosts[placement_.local_machine];
  if (open_flow_count_ == 0) PublishFinish(output);
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    Peer& peer = peers_[machine];
    // The peer's finish matters only after this machine's own.
    if (peer.awaited_events.empty() || (open_flow_count_ != 0 && peer.awaited_events.size() == 1 &&
                                        peer.awaited_events.contains(finish_event()))) {
      continue;
    }
    if (local_hosts[MixBits(round_index << 32 | machine) % local_hosts.size()] != host) continue;
    if (!peer.first_unanswered_poll) peer.first_unanswered_poll = now;
    const Duration silence =
        now - ExtendByCustody(std::max({*peer.first_unanswered_poll, peer.last_arrival_time.Get(),
                                        earliest_silence_time_}),
                              GetHeldTime(peer, now));
    if (silence < silence_timeout()) {
      peer.is_presumed_finished = false;
    } else if (!peer.is_presumed_finished) {
      HandleSilence(machine, now, silence, output);
    }
    if (!peer.is_presumed_finished) SendPoll(host, machine, output);
  }
}

void DependencyTracker::SendPoll(HostIndex host, uint32_t machine, NoticeQueue& output) {
  Peer& peer = peers_[machine];
  const HostIndex polled_host = DrawHost(machine);
  output.Add({NoticeKind::kPoll, polled_host, 0, peer.contiguous_count});
  auto& polls = peer.unanswered_polls;
  if (polls.size() == kMaxRecordedPollCount) polls.erase(polls.begin() + kMaxRecordedPollCount / 2);
  polls.emplace_back(host, polled_host);
}

Duration DependencyTracker::GetHeldTime(const Peer& peer, Duration now) const {
  Duration held_time{};
  for (const auto& [source, destination] : peer.unanswered_polls) {
    const auto time = custody_.GetHeldTime(source, destination, now - silence_timeout());
    if (!time) return Duration::zero();
    held_time = std::max(held_time, *time);
  }
  return held_time;
}

void DependencyTracker::HandleSilence(uint32_t machine, Duration now, Duration silence,
                                      NoticeQueue& output) {
  // A cancellation is final, and dependent flows can end much later than their earliest ends.
  if (flows_.has_dependencies() && silence < 2 * silence_timeout()) return;
  if (!earliest_ends_) {
    if (!future_ends_.valid()) {
      const std::launch policy =
          flows_.size() > kMaxInlineFlowCount ? std::launch::async : std::launch::deferred;
      future_ends_ = std::async(policy | std::launch::deferred, [this] {
        return ComputeEarliestEnds(topology_, flows_, graph_, placement_.host_machines);
      });
    }
    if (future_ends_.wait_for(Duration::zero()) == std::future_status::timeout) return;
    earliest_ends_ = future_ends_.get();
  }
  EarliestEnds& ends = *earliest_ends_;
  const auto is_overdue = [&](EventIndex event) {
    return now - ends[{machine, event}] >= silence_timeout();
  };
  Peer& peer = peers_[machine];
  absl::erase_if(peer.awaited_events, [&](EventIndex event) {
    if (event == finish_event() || !is_overdue(event)) return false;
    ApplyRemoteEvent(event, /*is_cancelled=*/true, now, output);
    return true;
  });
  peer.is_presumed_finished = is_overdue(finish_event());
}

bool DependencyTracker::IsFinished() const {
  if (open_flow_count_ != 0) return false;
  const std::scoped_lock lock(mutex_);
  return !has_peers_ || (is_finish_published_ && std::ranges::all_of(peers_, [](const Peer& peer) {
                           return peer.awaited_events.empty() || peer.is_presumed_finished;
                         }));
}

}  // namespace suvi
