#include "lab/run/host_loop.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include "base/errors.h"
#include "base/system_time.h"

namespace suvi {
namespace {

constexpr size_t kTypicalFrameSize = 1500;

void PollUntil(std::span<pollfd> descriptors, TimePoint deadline) {
  const timespec timeout = ToTimespec(deadline - std::min(deadline, GetMonotonicTime()));
  CheckSystemCall(
      TEMP_FAILURE_RETRY(ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr)),
      "ppoll");
}

}  // namespace

HostLoop::HostLoop(Duration batch_interval, BatchCycle cycle)
    : batch_interval_(batch_interval),
      cycle_(std::move(cycle)),
      wake_event_(CheckSystemCall(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      descriptors_{{wake_event_.get(), POLLIN}},
      buffer_(HostConnection::kBufferSize) {}

void HostLoop::AddConnection(HostConnection connection, Rate link_rate) {
  link_rates_.push_back(link_rate);
  deadlines_.push_back(connection.GetDeadline());
  descriptors_.insert(descriptors_.end() - 1, {connection.socket().get(), POLLIN});
  connections_.push_back(std::move(connection));
}

void HostLoop::Wake() {
  if (!is_wake_pending_.exchange(true)) eventfd_write(wake_event_.get(), 1);
}

void HostLoop::Run(const std::stop_token& stop_token) {
  // The connections' descriptors are valid only in this thread.
  const absl::Cleanup close_connections = [this] { connections_.clear(); };
  // The default slack of 50 us is as long as the shortest batch interval.
  prctl(PR_SET_TIMERSLACK, 1000);
  // A wake-up then preempts no switch, which doubles the goodput of overloaded cores; see
  // journal/custody-status.md.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  const std::stop_callback wake_on_stop(stop_token, [this] { Wake(); });
  BatchScheduler scheduler(batch_interval_, link_rates_, cycle_);
  TimePoint interval_end = GetMonotonicTime();
  while (!stop_token.stop_requested()) {
    const TimePoint earliest_time = scheduler.GetEarliestTime();
    const TimePoint deadline = std::max(std::ranges::min(deadlines_), earliest_time);
    const TimePoint wait_start_time = GetMonotonicTime();
    // A released flow ends the sleep. Its wait for the phase would lengthen each step of a job.
    if (wait_start_time < earliest_time) PollUntil(std::span(descriptors_).last(1), earliest_time);
    WaitForEvents(deadline);

    const TimePoint pass_time = GetMonotonicTime();
    const Duration lateness = pass_time - std::min(std::max(deadline, interval_end), pass_time);
    lateness_.Record(lateness);
    if (lateness > kMinStallDuration)
      stalls_.emplace_back(pass_time - lateness - batch_interval_, pass_time);
    interval_end = pass_time + batch_interval_;
    const bool is_timer = wait_start_time < deadline && deadline <= pass_time;
    scheduler.BeginBatch(pass_time, is_timer ? std::optional(pass_time - deadline) : std::nullopt);
    ServeDueConnections(pass_time, scheduler);
  }
  for (HostConnection& connection : connections_) {
    connection.ReadFrames(GetMonotonicTime(), buffer_);
    connection.Close(GetMonotonicTime());
  }
}

void HostLoop::WaitForEvents(TimePoint deadline) {
  PollUntil(descriptors_, deadline);
  if (descriptors_.back().revents == 0) return;
  eventfd_t count = 0;
  eventfd_read(wake_event_.get(), &count);
  is_wake_pending_ = false;
  std::ranges::transform(connections_, deadlines_.begin(), &HostConnection::GetDeadline);
}

void HostLoop::ServeDueConnections(TimePoint pass_time, BatchScheduler& scheduler) {
  due_indexes_.clear();
  for (size_t index = 0; index < connections_.size(); ++index) {
    if (descriptors_[index].revents != 0 || deadlines_[index] <= pass_time) {
      due_indexes_.push_back(index);
    }
  }
  // The switches evict the hosts' state between passes. In short loops its cache misses overlap.
  for (const size_t index : due_indexes_) connections_[index].host().PrefetchState();
  for (const size_t index : due_indexes_) connections_[index].host().PrefetchDueFlows(pass_time);
  for (const size_t index : due_indexes_) {
    ServeConnection(index, GetMonotonicTime(), scheduler);
  }
}

void HostLoop::ServeConnection(size_t index, TimePoint now, BatchScheduler& scheduler) {
  HostConnection& connection = connections_[index];
  const HostTotals& totals = connection.host().totals();
  const HostTotals previous_totals = totals;
  if (descriptors_[index].revents != 0) connection.ReadFrames(now, buffer_);
  connection.ConnectIfDue(now);
  connection.WriteFrames(now, buffer_);
  if (connection.is_paused()) scheduler.RecordTransfer(0);
  descriptors_[index].fd = connection.socket().get();
  deadlines_[index] = connection.GetDeadline();
  for (const auto& [counter, packet_count] :
       {std::pair{&sent_count_, totals.sent_packets - previous_totals.sent_packets},
        std::pair{&received_count_, totals.received_packets - previous_totals.received_packets}}) {
    counter->Add(packet_count);
    if (packet_count > 0) scheduler.RecordTransfer(packet_count * kTypicalFrameSize);
  }
}

}  // namespace suvi
